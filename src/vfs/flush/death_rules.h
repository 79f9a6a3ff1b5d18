#pragma once

#include <functional>
#include <span>
#include <string_view>

#include "metadata/policy.h"

// What becomes of the unsynced changes of a killed writer (docs/semantics.md, "Unfinished saves"). No I/O and no state.

namespace sparsefs::vfs {

// The most protective comes first.
enum class DeathPolicy {
  kAbandon,            // Whatever the changes are.
  kProtectCheckpoint,  // A checkpoint edit is abandoned, and anything else is treated as under kCommit.
  kProtectSyncedBase,  // An overwrite of a synced base is abandoned, and anything else is committed at once.
  kCommit,             // At once, or by the flush of a living writer that has unsynced changes.
  kCommitAtOnce,       // The next holder of a database's lock must find the changes.
};

constexpr bool may_abandon_changes(DeathPolicy policy) { return policy < DeathPolicy::kCommit; }

// One writable handle of the killed process.
struct HandleFacts {
  bool has_changes = true;
  bool appends = false;
  bool has_taken_range_lock = false;
  bool has_taken_non_sqlite_lock = false;  // One of those range locks.
  bool has_positioned_write = false;       // Unlike a store, which may be that of another handle.
};

// Whether the name is that of LMDB's table of readers, which each host rebuilds for itself.
bool is_reader_table_name(std::string_view name);
// Whether the name is that of a file which a database recovers by itself, and may not sync: a rollback journal or a
// write-ahead log of SQLite, or a reader table.
bool is_journal_name(std::string_view file_name);

// The `commit` that applies to a file whose directories set `policy`. SQLite commits a transaction by a change of its
// journal that it may never sync, so a journal that only an fsync published would roll the database back.
metadata::CommitPolicy choose_commit_policy(const metadata::Policy& policy, std::string_view file_name);

DeathPolicy choose_death_policy(metadata::CommitPolicy commit_policy, std::string_view file_name,
                                std::span<const HandleFacts> handles);

// The unsynced changes of a file, by any process.
struct EditFacts {
  bool is_base_synced = false;
  bool overwrites_base = false;  // They overwrite or remove something below the size of the base, holes included.
  bool changes_size = false;
  bool truncates = false;
  bool is_file_locked = false;
};

// `changes_committed_data` is false if the changes only fill holes and repeat bytes. It may read the base, and is
// called only if nothing else decides.
bool is_checkpoint_edit(const EditFacts& facts, const std::function<bool()>& changes_committed_data);

// An fsync, a rename, a link or a writer's close of a file, after a discard that none of the first three has reported.
struct DiscardFacts {
  bool caller_started_after_death = false;
  // Set from the start for a journal, which the recovery of its database syncs without writing it.
  bool was_written_since = false;
  bool is_unsynced_close = false;  // The file has `commit=fsync`, and was closed without one.
  bool has_empty_base = false;     // At that close, and at each write since.
  bool has_saved_draft = false;
  // A close failed, and no process is known to have seen that, so a later one may be the next step of the same save.
  bool applies_to_later_processes = false;
  bool is_reported_by_close = false;
  bool caller_has_seen_failure = false;  // Its own flush of the discarded changes returned an error.

  bool operator==(const DiscardFacts&) const = default;
};

// False only for a restarted job or a repeated save, which has made its own changes. A write to a file that an unsynced
// close has left empty may continue that save, so only a truncation to 0 shows that it is repeated.
bool must_report_discard(const DiscardFacts& facts);
// A close that fails is a discard too, so at most one close fails for each discard, and none for that of a close.
bool must_fail_close(const DiscardFacts& facts);
// The facts of a file after two discards.
DiscardFacts merge_discard_facts(const DiscardFacts& earlier, const DiscardFacts& later);
// Whether a rename or an fsync commits the draft, as for a temporary file. With a base that has bytes, a rename may
// instead be the rotation of a checkpoint whose last save was interrupted.
bool is_draft_publishable(const DiscardFacts& facts);

}  // namespace sparsefs::vfs
