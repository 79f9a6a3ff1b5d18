#pragma once

#include <csignal>

#include "vfs/flush/flush_actions.h"
#include "vfs/flush/flush_events.h"
#include "vfs/flush/writer_queries.h"

// What the flush rules say about a FlushState between two events: what a request waits for, and what it must look up.

namespace sparsefs::vfs {

// A process pool ends its finished workers by this signal (journal/bugs/finished-pool-loses-memmap-rows.md).
inline constexpr int kPoolSignal = SIGTERM;

// Whether the cut of `flush` must wait until an earlier death is decided.
bool must_delay_cut(const FlushState& state, FlushNumber flush, metadata::CommitKind kind);
// After that wait: why the cut of `flush` must not be committed, if so.
std::optional<Refusal> find_cut_refusal(const FlushState& state, FlushNumber flush, metadata::CommitKind kind);
// Whether a caller of DiscardRequested must go on waiting.
bool is_discard_pending(const FlushState& state);
// Whether a process that certainly holds the file could still sync its abandoned changes.
bool can_sync_abandoned_changes(const FlushState& state);
// Whether `signal_number`, which is 0 if unknown, certainly is not kPoolSignal.
bool may_interrupt_stores(int signal_number);

// The remaining functions need an observation (see events::NeedsObservation).

// For the death of `process`, which has closed `handle_id` or is about to.
DeathPolicy get_death_policy(const FlushState& state, HandleId handle_id, ProcessIdentity process = {});
// Whether the death of `closer` depends on who else has a mapping: the stores under its range lock are its own only if
// no other process has one.
bool needs_mapper_search(const FlushState& state, HandleId handle_id, const ClosingProcess& closer);
// Whether a process that has not closed the file has uncommitted writes, or a mapping that may have pending stores.
bool has_living_writer(const FlushState& state);
// The kind of the next periodic commit, or nothing if there must be none. It replaces another host's commit only for a
// living writer. After the last one's death or RELEASE, it applies only to its base.
std::optional<metadata::CommitKind> choose_periodic_commit(const FlushState& state);
// Whether the file is dirty, and all its handles have been closed but not released.
bool is_release_expected(const FlushState& state);
// With `commit=fsync`, after a commit: whether stores have arrived since its cut that no close will announce.
bool has_unannounced_stores(const FlushState& state);

// Processes that must be looked up in /proc.
struct ProcessSearch {
  std::set<ProcessId> process_ids;
  // An inheritor that stores to a mapping becomes a writer only at its close, so PageFaultTable has further ones.
  bool may_be_mapped = false;
  bool is_log = false;  // All changes are appends.
};

// The processes whose death could abandon the changes; with `includes_logs`, every possible writer.
ProcessSearch plan_dying_writer_search(const FlushState& state, bool includes_logs);
// With `commit=fsync`: the processes that may still hold the unsynced changes. Nothing if one certainly does, or there
// is nothing to discard. With `keeps_first_save`, that includes the changes to an empty base.
std::optional<ProcessSearch> plan_holder_search(const FlushState& state, bool keeps_first_save);

}  // namespace sparsefs::vfs
