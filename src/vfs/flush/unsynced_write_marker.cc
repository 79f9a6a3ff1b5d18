#include "vfs/flush/unsynced_write_marker.h"

#include <spdlog/spdlog.h>

#include "base/hash.h"
#include "vfs/flush/first_save.h"
#include "vfs/io_error.h"

namespace sparsefs::vfs {

using metadata::CommitPolicy;
using metadata::UnsyncedCause;

std::string get_mount_name(const Services& services) {
  std::error_code error;
  const Hash hash = compute_hash({as_byte_span(weakly_canonical(services.discard_log_path, error).native())});
  return services.host_name + "#" + encode_hex(ByteSpan(hash.bytes).first(4));
}

Status UnsyncedWriteMarker::mark_first_save(const Caller& caller) {
  if (node_.get_commit_policy() != CommitPolicy::kFsync || is_first_save_checked_) return {};
  const InodeState state = inodes_.get_state(node_);
  if (state.inode.head.revision.size == 0) {
    TRY(put_key(state, state.inode.head.sequence, /*is_closed=*/false,
                environment_.contexts.make_caller_context(caller.stop_token, Priority::kCommit)));
  }
  is_first_save_checked_ = true;
  return {};
}

Status UnsyncedWriteMarker::mark_closed_file(const Caller& caller, ProcessPhase phase, bool may_publish,
                                             const std::function<void()>& wait_for_commits) {
  is_first_save_closed_ = false;
  const bool is_killed = phase == ProcessPhase::kKilled;
  if (!is_killed) wait_for_commits();  // They delete the key, also if their cuts precede the closer's writes.
  const InodeState state = inodes_.get_state(node_);
  if (!state.open.file) return {};  // A discard has revoked the closer's handle, with its reference to the file.
  // Another host may have deleted the key of a first save by a truncation.
  const overlay::FileState file = state.open.file->get_state();
  if (!file.is_dirty || (file.size == 0 && file.committed_size == 0)) return {};
  const ContextFactory& contexts = environment_.contexts;
  // An outage must not keep a killed process alive.
  if (is_killed) {
    record_missing_key(put_key(state, state.inode.head.sequence, /*is_closed=*/false,
                               contexts.make_context().with_timeout(environment_.options.resolution_timeout)));
    return {};
  }
  is_key_missing_ = true;  // Until the put below.
  const auto make_context = [&] { return contexts.make_caller_context(caller.stop_token, Priority::kCommit); };
  const std::optional<etcd::Sequence> head_sequence = TRY(read_head_sequence(state.inode.id, make_context()));
  if (!head_sequence) return {};
  // That head may be another process's commit of these writes, whose reply has not arrived.
  if (*head_sequence != state.inode.head.sequence) wait_for_commits();
  if (!state.open.file->get_state().is_dirty) return {};
  const bool is_due =
      may_publish && *head_sequence == state.inode.head.sequence && TRY(has_first_save(state, make_context()));
  TRY(put_key(state, *head_sequence, /*is_closed=*/true, make_context(), UnsyncedCause::kPolicy,
              is_due ? get_wall_time() + kPublicationTimeout : Timestamp()));
  is_key_missing_ = false;
  is_first_save_closed_ = is_due;
  return {};
}

Result<bool> UnsyncedWriteMarker::has_first_save(const InodeState& state, const CallContext& context) {
  etcd::KeyValueStore& etcd = environment_.services.directory_tree.get_etcd();
  // Without that key, a save that is repeated after an exception would be an overwrite, and its rename would fail.
  if (!metadata::can_store_unconfirmed_head(etcd) || !may_have_first_save(state.inode)) return false;
  const auto writes = TRY(convert_io_result(metadata::list_unsynced_writes(etcd, {state.inode.id}, context)));
  return is_first_save(state.open.file->get_state(), state.inode.head, writes, get_mount_name(environment_.services));
}

bool UnsyncedWriteMarker::is_publication_due() const {
  const auto file = is_first_save_closed_ ? inodes_.get_file(node_) : nullptr;
  return file && file->get_state().is_saved;
}

// A failed writeback would lose the stores, so a failure is only logged. No signal interrupts the wait for a writeback,
// so its timeout also bounds the exit of a killed process.
void UnsyncedWriteMarker::mark_late_stores() {
  if (has_marked_stores_.exchange(true)) return;
  const CallContext context =
      environment_.contexts.make_context(Priority::kCommit).with_timeout(environment_.options.resolution_timeout);
  record_missing_key(put_key_of_late_stores(context));
}

Status UnsyncedWriteMarker::put_key_of_late_stores(const CallContext& context) {
  while (true) {
    const InodeState state = inodes_.get_state(node_);
    const std::optional<etcd::Sequence> head_sequence = TRY(read_head_sequence(state.inode.id, context));
    if (head_sequence) TRY(put_key(state, *head_sequence, /*is_closed=*/true, context));
    // A commit in between lacks the stores, and the put may have replaced the key of remark_late_stores().
    if (inodes_.get_inode(node_).head.sequence == state.inode.head.sequence) return {};
  }
}

void UnsyncedWriteMarker::remark_late_stores(const InodeState& state, const Caller& caller) {
  record_missing_key(put_key(state, state.inode.head.sequence, /*is_closed=*/true,
                             environment_.contexts.make_caller_context(caller.stop_token, Priority::kCommit)));
}

void UnsyncedWriteMarker::try_put_key(UnsyncedCause cause, bool covers_later_head) {
  // A mount has one key for a file, and that of the policy is the strictest.
  if (node_.get_commit_policy() == CommitPolicy::kFsync) return;
  const CallContext context = environment_.contexts.make_context(Priority::kCommit).with_timeout(kKeyTimeout);
  const InodeState state = inodes_.get_state(node_);
  const bool is_closed = cause == UnsyncedCause::kFailedClose;
  etcd::Sequence base_sequence = state.inode.head.sequence;
  if (covers_later_head) {
    // A head that is read later may be that of a job which has been restarted on another host.
    const auto head_sequence =
        read_head_sequence(state.inode.id, context.with_timeout(environment_.options.resolution_timeout));
    base_sequence = head_sequence.value_or(std::nullopt).value_or(base_sequence);
  }
  record_missing_key(put_key(state, base_sequence, is_closed, context, cause));
}

void UnsyncedWriteMarker::record_missing_key(const Status& status) {
  is_key_missing_ = !status;
  if (status) return;
  spdlog::warn("other hosts do not know that inode {} has uncommitted writes: {}", inodes_.get_inode(node_).id,
               status.error().message);
}

std::optional<metadata::UnsyncedWrite> UnsyncedWriteMarker::take_missing_write() {
  if (!is_key_missing_.exchange(false)) return std::nullopt;
  const InodeState state = inodes_.get_state(node_);
  const bool needs_fsync = node_.get_commit_policy() == CommitPolicy::kFsync;
  // A first save has had its key since before its first write.
  if (needs_fsync && state.inode.head.revision.size == 0) return std::nullopt;
  return metadata::UnsyncedWrite{.inode_id = state.inode.id,
                                 .host_name = get_mount_name(environment_.services),
                                 .directory_id = state.last_name.parent,
                                 .base_sequence = state.inode.head.sequence,
                                 .is_closed = true,
                                 .cause = needs_fsync ? UnsyncedCause::kPolicy : UnsyncedCause::kFailedClose};
}

// A key that is not deleted fails a later call, and loses nothing.
void UnsyncedWriteMarker::remove_first_save(const Caller& caller) {
  const Inode inode = inodes_.get_inode(node_);
  const bool may_have_key = node_.get_commit_policy() == CommitPolicy::kFsync || may_have_first_save(inode);
  if (!may_have_key || inode.head.revision.size > 0) return;
  std::ignore =
      metadata::delete_unsynced_writes(environment_.services.directory_tree.get_etcd(), inode.id, std::nullopt,
                                       environment_.contexts.make_caller_context(caller.stop_token));
  reset();
}

Status UnsyncedWriteMarker::remove_unused_key(const Caller& caller) {
  const Services& services = environment_.services;
  const InodeId inode_id = inodes_.get_inode(node_).id;
  const CallContext context = environment_.contexts.make_caller_context(caller.stop_token).with_timeout(kKeyTimeout);
  const auto history = TRY(services.directory_tree.list_history(inode_id, context));
  if (!std::ranges::all_of(history, &metadata::HistoryEntry::was_head)) return {};
  // A save that a crash has lost leaves a key but no draft, and the refused change has overwritten that key.
  const auto writes = TRY(metadata::list_unsynced_writes(services.directory_tree.get_etcd(), {inode_id}, context));
  const std::string mount_name = get_mount_name(services);
  const auto own_write = std::ranges::find(writes, mount_name, &metadata::UnsyncedWrite::host_name);
  if (own_write != writes.end() && own_write->was_overwritten) return {};
  Status status = metadata::delete_unsynced_writes(services.directory_tree.get_etcd(), inode_id, mount_name, context);
  reset();
  return status;
}

Result<std::optional<etcd::Sequence>> UnsyncedWriteMarker::read_head_sequence(InodeId inode_id,
                                                                              const CallContext& context) {
  const Result<Inode> current = environment_.services.directory_tree.get_inode(inode_id, context);
  if (has_error_code(current, ErrorCode::kNotFound)) return std::nullopt;
  return TRY(convert_io_result(current)).head.sequence;
}

Status UnsyncedWriteMarker::put_key(const InodeState& state, etcd::Sequence base_sequence, bool is_closed,
                                    const CallContext& context, UnsyncedCause cause, Timestamp publication_deadline) {
  const Services& services = environment_.services;
  const metadata::UnsyncedWrite write{.inode_id = state.inode.id,
                                      .host_name = get_mount_name(services),
                                      .directory_id = state.last_name.parent,
                                      .base_sequence = base_sequence,
                                      .is_closed = is_closed,
                                      .cause = cause,
                                      .publication_deadline = publication_deadline};
  return convert_io_result(metadata::put_unsynced_write(services.directory_tree.get_etcd(), write, context));
}

}  // namespace sparsefs::vfs
