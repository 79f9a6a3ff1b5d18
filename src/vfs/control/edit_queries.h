#pragma once

#include <nlohmann/json_fwd.hpp>

#include "vfs/control/snapshot_view.h"
#include "vfs/edit/edit_call.h"
#include "vfs/process/author_resolver.h"

namespace sparsefs::vfs {

// Answers the queries {"command": "edit", "action": ACTION, ...}. docs/transactions.md has the protocol, which clients
// of other releases use: add actions and optional fields, and change none. Thread-safe.
class EditQueries {
 public:
  EditQueries(const Environment& environment, InodeTable& inodes, NameLocks& name_locks, FileCommitter& committer,
              FileLocks& file_locks, SnapshotView& snapshots, AuthorResolver& authors)
      : services_{environment, inodes, name_locks, committer, file_locks}, snapshots_(snapshots), authors_(authors) {}

  // `kind` and `inode` are those of the queried handle.
  // Returns once this host has no background commit of the file whose writers are gone.
  Status wait_for_commits(InodeId inode_id, const Caller& caller);
  Result<nlohmann::json> run_query(KernelInodeKind kind, const Inode& inode, std::string_view text,
                                   const Caller& caller);

  // Whether the client must show that it may write to the mount of the queried handle. Every edit begins with such an
  // action.
  static bool needs_write_token(const nlohmann::json& action);

 private:
  EditServices services_;
  SnapshotView& snapshots_;
  AuthorResolver& authors_;
};

}  // namespace sparsefs::vfs
