#include "vfs/edit/pending_commits.h"

#include <atomic>

#include "metadata/history/unsynced_writes.h"
#include "metadata/records.h"
#include "metadata/session/file_holders.h"
#include "net/retry.h"
#include "vfs/flush/file_committer.h"

namespace sparsefs::vfs {
namespace {

// RELEASE follows the exit of the last holder, and does not come while a process that /proc hides has the file.
constexpr Duration kReleaseTimeout{5000};
// A host that is still uploading cannot be told from one that has crashed.
constexpr Duration kRemoteCommitTimeout{10000};
// For more files, one scan reads the keys of all.
constexpr size_t kMaxListedFileCount = 1000;

net::Backoff make_backoff() { return {Duration(1), Duration(100)}; }

// The key of a crashed host stays until the next commit, and its pin until it is fenced.
Result<std::optional<metadata::UnsyncedWrite>> find_running_commit(const EditCall& call, const std::set<InodeId>& ids) {
  const CallContext context = call.make_context();
  for (const auto& write :
       TRY(ids.size() > kMaxListedFileCount ? metadata::list_all_unsynced_writes(call.etcd, context)
                                            : metadata::list_unsynced_writes(call.etcd, ids, context))) {
    if (write.cause != metadata::UnsyncedCause::kBackgroundCommit || !ids.contains(write.inode_id)) continue;
    const Result<Inode> inode = call.directory_tree.get_inode(write.inode_id, context);
    if (has_error_code(inode, ErrorCode::kNotFound) || TRY(inode).head.sequence != write.base_sequence) continue;
    for (const auto& [host, holder] : TRY(metadata::list_file_holders(call.etcd, write.inode_id, context))) {
      if (holder.is_open && write.host_name.starts_with(host + "#")) return write;
    }
  }
  return std::nullopt;
}

}  // namespace

PendingCommits::PendingCommits(const EditCall& call)
    : call_(call), changed_nodes_(call.mount.inodes.list_open_nodes()) {
  std::erase_if(changed_nodes_, [&](const KernelInodePointer& node) { return !call.may_have_changes(*node); });
}

Result<bool> PendingCommits::wait_for_local_commits(const std::set<InodeId>& ids) const {
  std::multimap<InodeId, KernelInodePointer> nodes;
  AccessModesByInode files;
  for (const KernelInodePointer& node : changed_nodes_) {
    const InodeId id = call_.mount.inodes.get_inode(*node).id;
    if (!ids.contains(id)) continue;
    nodes.emplace(id, node);
    files[id] = kAllAccessModes;
  }
  if (nodes.empty()) return false;
  FileCommitter& committer = call_.mount.committer;
  ReferencesByInode references =
      call_.services.processes.find_file_references(call_.services.kernel_cache.get_device(), files);
  const CallContext release_context = call_.make_context().with_timeout(kReleaseTimeout);
  for (const auto& [id, node] : nodes) {
    const bool is_held = references[id].has_descriptor || references[id].has_shared_mapping;
    for (auto backoff = make_backoff(); !is_held && std::ranges::contains(committer.list_writable_nodes(id), node);) {
      if (!backoff.wait(release_context)) break;
    }
    const auto is_idle = std::make_shared<std::atomic<bool>>(false);
    committer.run_after_pending_tasks(*node, [is_idle] { *is_idle = true; });
    const CallContext context = call_.make_context();
    for (auto backoff = make_backoff(); !*is_idle;) {
      if (!backoff.wait(context))
        return make_error(ErrorCode::kIo, "the background commit of inode {} has not ended", id);
    }
  }
  return true;
}

Result<bool> PendingCommits::wait_for_remote_commits(const std::set<InodeId>& ids) const {
  const CallContext context = call_.make_context().with_timeout(kRemoteCommitTimeout);
  auto backoff = make_backoff();
  for (bool has_waited = false;; has_waited = true) {
    const auto write = TRY(find_running_commit(call_, ids));
    if (!write) return has_waited;
    if (backoff.wait(context)) continue;
    return make_error(ErrorCode::kConflict,
                      "host {} is committing inode {} in the background, or has crashed meanwhile",
                      metadata::quote_name(write->host_name), write->inode_id);
  }
}

}  // namespace sparsefs::vfs
