#include "vfs/flush/unsynced_write_marker.h"

#include <spdlog/spdlog.h>

#include "base/hash.h"
#include "vfs/io_error.h"

namespace sparsefs::vfs {

using metadata::CommitPolicy;

std::string get_mount_name(const Services& services) {
  std::error_code error;
  const Hash hash = compute_hash({as_byte_span(weakly_canonical(services.discard_log_path, error).native())});
  return services.host_name + "#" + encode_hex(ByteSpan(hash.bytes).first(4));
}

Status UnsyncedWriteMarker::mark_first_save(const Caller& caller) {
  if (node_.get_commit_policy() != CommitPolicy::kFsync || is_first_save_checked_) return {};
  const InodeState state = inodes_.get_state(node_);
  if (state.inode.head.revision.size == 0) {
    TRY(put_key(state, /*is_closed=*/false,
                environment_.contexts.make_caller_context(caller.stop_token, Priority::kCommit)));
  }
  is_first_save_checked_ = true;
  return {};
}

Status UnsyncedWriteMarker::mark_closed_file(const Caller& caller, ProcessPhase phase,
                                             const std::function<void()>& wait_for_flushes) {
  const InodeState state = inodes_.get_state(node_);
  // Another host may have deleted the key of a first save by a truncation.
  const overlay::FileState file = state.open.file->get_state();
  if (!file.is_dirty || (file.size == 0 && file.committed_size == 0)) return {};
  const ContextFactory& contexts = environment_.contexts;
  // An outage must not keep a killed process alive.
  return put_key(state, /*is_closed=*/phase != ProcessPhase::kKilled,
                 phase == ProcessPhase::kKilled
                     ? contexts.make_context().with_timeout(environment_.options.resolution_timeout)
                     : contexts.make_caller_context(caller.stop_token, Priority::kCommit),
                 metadata::UnsyncedCause::kPolicy, wait_for_flushes);
}

// A failed writeback would lose the stores, so this gives up after a short time.
void UnsyncedWriteMarker::mark_late_stores() {
  if (!has_marked_stores_.exchange(true)) try_put_key(metadata::UnsyncedCause::kPolicy);
}

void UnsyncedWriteMarker::try_put_key(metadata::UnsyncedCause cause) {
  // A mount has one key for a file, and that of the policy is the strictest.
  if (cause != metadata::UnsyncedCause::kPolicy && node_.get_commit_policy() == CommitPolicy::kFsync) return;
  const CallContext context =
      environment_.contexts.make_context().with_timeout(environment_.options.resolution_timeout);
  const InodeState state = inodes_.get_state(node_);
  const bool is_closed = cause != metadata::UnsyncedCause::kBackgroundCommit;
  if (const Status status = put_key(state, is_closed, context, cause); !status) {
    spdlog::warn("other hosts do not know that inode {} has uncommitted writes: {}", state.inode.id,
                 status.error().message);
  }
}

// A key that is not deleted fails a later call, and loses nothing.
void UnsyncedWriteMarker::remove_first_save(const Caller& caller) {
  const Inode inode = inodes_.get_inode(node_);
  if (node_.get_commit_policy() != CommitPolicy::kFsync || inode.head.revision.size > 0) return;
  std::ignore =
      metadata::delete_unsynced_writes(environment_.services.directory_tree.get_etcd(), inode.id, std::nullopt,
                                       environment_.contexts.make_caller_context(caller.stop_token));
  reset();
}

Status UnsyncedWriteMarker::put_key(const InodeState& state, bool is_closed, const CallContext& context,
                                    metadata::UnsyncedCause cause, const std::function<void()>& wait_for_flushes) {
  const Services& services = environment_.services;
  metadata::UnsyncedWrite write{.inode_id = state.inode.id,
                                .host_name = get_mount_name(services),
                                .directory_id = state.last_name.parent,
                                .base_sequence = state.inode.head.sequence,
                                .is_closed = is_closed,
                                .cause = cause};
  // A close follows every commit so far, also if an open handle has kept this host at an older base.
  if (is_closed) {
    const Result<Inode> current = services.directory_tree.get_inode(write.inode_id, context);
    if (has_error_code(current, ErrorCode::kNotFound)) return {};
    write.base_sequence = TRY(convert_io_result(current)).head.sequence;
    // That head may be a commit of this host whose reply has not arrived.
    if (wait_for_flushes && write.base_sequence != state.inode.head.sequence) wait_for_flushes();
    // Another process's fsync has committed the writes meanwhile.
    if (cause == metadata::UnsyncedCause::kPolicy &&
        inodes_.get_inode(node_).head.sequence != state.inode.head.sequence && !state.open.file->get_state().is_dirty)
      return {};
  }
  return convert_io_result(metadata::put_unsynced_write(services.directory_tree.get_etcd(), write, context));
}

}  // namespace sparsefs::vfs
