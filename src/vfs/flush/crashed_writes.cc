#include "vfs/flush/crashed_writes.h"

#include <spdlog/spdlog.h>

#include "vfs/flush/unsynced_write_marker.h"

namespace sparsefs::vfs {
namespace {

using metadata::UnsyncedCause;
using metadata::UnsyncedWrite;

// The log does not have the base of the lost writes. `change_time` is between the first of them and the crash.
Status mark_file(const Services& services, InodeId inode_id, InodeId directory_id, Timestamp change_time,
                 const CallContext& context) {
  metadata::Namespace& tree = services.directory_tree;
  const Inode inode = TRY(tree.get_inode(inode_id, context));
  // Such a file has had its key since its first save or its close, and that key is the strictest.
  if (inode.policy.commit == metadata::CommitPolicy::kFsync) return {};
  for (const UnsyncedWrite& write : TRY(metadata::list_unsynced_writes(tree.get_etcd(), {inode_id}, context))) {
    if (write.host_name == get_mount_name(services) && write.cause == UnsyncedCause::kPolicy) return {};
  }
  for (const metadata::HistoryEntry& entry : TRY(tree.list_history(inode_id, context))) {
    // The job was restarted elsewhere, and its rename must succeed.
    if (entry.head.sequence == inode.head.sequence && entry.host != services.host_name && entry.time > change_time) {
      return {};
    }
  }
  const UnsyncedWrite write{.inode_id = inode_id,
                            .host_name = get_mount_name(services),
                            .directory_id = directory_id,
                            .base_sequence = inode.head.sequence,
                            .is_closed = true,
                            .cause = UnsyncedCause::kFailedClose};
  return metadata::put_unsynced_write(tree.get_etcd(), write, context);
}

}  // namespace

void mark_crashed_writes(FlushEnvironment& shared) {
  const Environment& environment = shared.environment;
  if (environment.options.is_read_only) return;
  for (const auto& [inode_id, change_time] : shared.discards.take_crashed_files()) {
    const std::optional<DiscardEntry> entry = shared.discards.find_entry(inode_id);
    if (!entry || entry->facts.was_written_since) continue;
    const CallContext context = environment.contexts.make_context().with_timeout(UnsyncedWriteMarker::kKeyTimeout);
    const Status status = mark_file(environment.services, inode_id, entry->directory_id, change_time, context);
    if (status || has_error_code(status, ErrorCode::kNotFound)) continue;
    spdlog::warn("other hosts do not know that a crash has lost writes to inode {}: {}", inode_id,
                 status.error().message);
    if (context.is_expired()) return;  // An outage of etcd must not delay the start once for each file.
  }
}

}  // namespace sparsefs::vfs
