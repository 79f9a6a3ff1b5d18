#pragma once

#include <set>

#include "vfs/flush/close_rules.h"
#include "vfs/flush/flush_state.h"

// What the WriterTable of a FlushState says about handles and processes. A `handle_id` must be tracked, unless its
// function says otherwise.

namespace sparsefs::vfs {

// Returns nothing if the two have no known member in common.
std::optional<bool> compare_processes(ProcessIdentity left, ProcessIdentity right);
bool is_same_process(ProcessIdentity left, ProcessIdentity right);
// Returns nothing once the opener has exited.
std::optional<ProcessId> find_opener(const HandleRecord& handle);
bool has_unclosed_process(const HandleRecord& handle);
// False while `process` has a pending change: it may still hold a duplicate, whose close must be a flush.
bool can_forget(const FlushState& state, const ProcessRecord& process);
// Writeback does not say whose mapping the stores came from.
bool may_have_pending_stores(const FlushState& state, const HandleRecord& handle);

// An unidentified process counts as a writer unless it certainly is none. With `closed_handle_id`, the opener of
// another handle is an inheritor: a worker may open its parent's file to read it.
ProcessRole get_role(const FlushState& state, ProcessIdentity process, HandleId closed_handle_id = kUntrackedHandle);
// Whether a writer with a pending change certainly still holds the file; with `process_id`, whether that one does.
bool has_active_writer(const FlushState& state, std::optional<ProcessId> process_id = {});
std::set<ProcessId> list_active_writers(const FlushState& state);
// Whether a handle that no failed writer shares has pending stores or a deferred close. Its close or its RELEASE will
// commit them.
bool has_unfinished_edit(const FlushState& state);
// The handles that have a part in the pending changes, or in their failure.
std::vector<HandleId> list_affected_handles(const FlushState& state);
// The handles other than `handle_id`, which may be untracked, that `process` certainly still has a descriptor of.
size_t count_other_open_handles(const FlushState& state, HandleId handle_id, ProcessIdentity process);
// Of the oldest O_RDWR handle. See OpenerFacts.
uint64_t get_first_open_tick_count(const FlushState& state);
bool has_mappable_handle(const FlushState& state);
// A handle that the process certainly still holds or may have mapped, or kUntrackedHandle. A mapping counts if the file
// has pending stores or, with `includes_unseen_stores`, which needs an observation, cached pages.
HandleId find_held_handle(const FlushState& state, ProcessId process_id, bool includes_unseen_stores = false);

// The remaining functions need an observation (see events::NeedsObservation).

// The checks of a handle end at its first change, so that they cost a writer nothing.
bool may_opener_have_mapping(const HandleRecord& handle);
// Whether no handle but `handle_id` has a pending change or can have stored to a mapping.
bool are_other_handles_idle(const FlushState& state, HandleId handle_id);
// The opener of `handle_id`, which may be untracked, if the opener has closed that handle, the handle has no other
// known process, and the other handles are idle. Beside any other, it may only have read its mapping.
std::optional<ProcessId> find_closed_mapper(const FlushState& state, HandleId handle_id);
// The processes of `handle` that may have made a pending change through it, or stores that are not written back.
std::set<ProcessId> list_possible_writers(const FlushState& state, const HandleRecord& handle);
// The openers and writers that have not ended, with kUnknownProcess for any that is unidentified. Nothing if one of
// them certainly still holds the file.
std::optional<std::set<ProcessId>> list_possible_holders(const FlushState& state);
// Whether the pending changes began while the file had no write lock, their writer still holds it, and none can be from
// `handle_id`, which may be untracked, from its opener `opener_thread_id`, or from `process`.
bool has_only_foreign_edit(const FlushState& state, HandleId handle_id, ThreadId opener_thread_id,
                           ProcessIdentity process);
// Describes `handle_id` and the other handles of `process`.
std::vector<HandleFacts> describe_handles(const FlushState& state, HandleId handle_id, ProcessIdentity process);
CloseFacts get_close_facts(const FlushState& state, HandleId handle_id, ProcessIdentity process, ProcessPhase phase);
ReleaseFacts get_release_facts(const FlushState& state, HandleId handle_id);

}  // namespace sparsefs::vfs
