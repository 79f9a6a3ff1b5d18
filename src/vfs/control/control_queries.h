#pragma once

#include <nlohmann/json_fwd.hpp>

#include "vfs/control/edit_queries.h"
#include "vfs/control/snapshot_queries.h"
#include "vfs/control/watch_queries.h"
#include "vfs/control/write_token_table.h"
#include "vfs/flush/file_committer.h"

namespace sparsefs::vfs {

// Answers the queries of the command-line tools, which fuse/control_client.h lists. Thread-safe.
class ControlQueries {
 public:
  ControlQueries(const Environment& environment, InodeTable& inodes, NameLocks& name_locks, FileCommitter& committer,
                 FileLocks& file_locks, SnapshotView& snapshots, AuthorResolver& authors);

  // Runs the JSON query `text` on the file or directory of `handle`. Returns {"result": ...}, or {"error": "...",
  // "code": "..."}. A query that changes a policy, a snapshot or a file needs a "write_token" from get_write_tokens().
  // Without one, the reply also has "needs_write_token".
  std::string answer_query(Handle& handle, std::string_view text, const Caller& caller);
  WriteTokenTable& get_write_tokens() { return write_tokens_; }

 private:
  bool lacks_write_token(const KernelInode& node, std::string_view text);
  Result<nlohmann::json> run_query(Handle& handle, std::string_view text, const Caller& caller);
  // Returns the inode that a query on `node` describes. If another host has replaced the file and its name still leads
  // to `node`, that is the replacement, to which the history has passed. Its mode must grant `access_bits`.
  Result<Inode> resolve_inode(KernelInode& node, uint32_t access_bits, const Caller& caller,
                              const CallContext& context);
  Result<nlohmann::json> set_policy(KernelInode& node, const nlohmann::json& values, uint32_t caller_uid,
                                    const CallContext& context);
  Result<nlohmann::json> describe_history(InodeId inode_id, const CallContext& context);
  Result<nlohmann::json> describe_holders(const nlohmann::json& inode_id, bool includes_unsynced_writes,
                                          const Caller& caller, const CallContext& context);
  Result<nlohmann::json> describe_differences(InodeId inode_id, const nlohmann::json& from, const nlohmann::json& to,
                                              const nlohmann::json& offset, const Caller& caller,
                                              const CallContext& context);
  Result<nlohmann::json> restore_revision(Handle& handle, InodeId inode_id, const nlohmann::json& sequence,
                                          const Caller& caller, const CallContext& context);

  const Environment& environment_;
  const Options& options_;
  const ContextFactory& contexts_;
  metadata::Namespace& directory_tree_;
  metadata::Session& session_;
  format::ExtentTrees& trees_;
  InodeTable& inodes_;
  FileCommitter& committer_;
  SnapshotQueries snapshot_queries_;
  EditQueries edit_queries_;
  WatchQueries watch_queries_{environment_, inodes_};
  WriteTokenTable write_tokens_;
};

}  // namespace sparsefs::vfs
