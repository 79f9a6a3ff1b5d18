#pragma once

#include "metadata/policy.h"

// What the `conflict` and `visibility` keys decide (docs/policies.md). close_rules.h and death_rules.h apply `commit`.
// No I/O and no state.

namespace sparsefs::vfs {

inline bool has_open_visibility(const metadata::Policy& policy) {
  return policy.visibility == metadata::VisibilityPolicy::kOpen;
}

// Whether a refused commit of the file is an aborted LMDB transaction, which must not fail the database's other users.
bool may_hold_lmdb_data(const metadata::Policy& policy, std::string_view file_name);

// The `conflict` of an open file. `previous` stays if the file has lost it, as by a move to another directory.
metadata::ConflictPolicy choose_conflict_policy(const metadata::Policy& policy, metadata::ConflictPolicy previous);

struct ConflictFacts {
  metadata::Policy policy;       // With the result of choose_conflict_policy().
  bool is_append = false;        // The commit only adds bytes after its base, all written with O_APPEND.
  bool is_moved_append = false;  // See metadata::CommitRequest.
  bool is_under_range_lock = false;
  bool may_have_concurrent_writer = false;  // See DatabaseLocks.
  bool was_emptied = false;                 // See overlay::FileState.
  bool is_truncating_creation = false;      // See InodeState::Open.
  bool has_unflushed_truncation = false;    // The same.
  bool has_appending_handle = false;
  bool is_in_edit = false;  // Not even a truncation may then drop the commit of another host.
};

// What a commit does if its base is no longer the head.
metadata::ConflictPolicy choose_conflict_action(const ConflictFacts& facts);
// See metadata::Head::is_rewrite.
bool is_rewrite(const ConflictFacts& facts);
// Whether the commit is a rewrite whose truncation an earlier commit has published. Other hosts may have appended rows
// since, so it may replace only another rewrite.
bool is_later_concurrent_save(const ConflictFacts& facts);

// One handle of a clean file that is behind the head when a lock is granted.
struct LockedHandleFacts {
  bool has_open_visibility = false;
  bool has_accessed = false;
  bool has_requested_lock = false;
  bool may_have_writable_mapping = false;
};

// If so for any handle, the lock call cannot move the file to the head: all its handles share one page cache.
bool must_keep_revision(const LockedHandleFacts& facts);

}  // namespace sparsefs::vfs
