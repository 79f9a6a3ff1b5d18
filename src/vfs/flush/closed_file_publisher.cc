#include "vfs/flush/closed_file_publisher.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "base/hash.h"
#include "metadata/locks/guard_lock_selection.h"
#include "metadata/records.h"
#include "vfs/flush/subtree_filter.h"
#include "vfs/flush/unsynced_write_marker.h"
#include "vfs/io_error.h"
#include "vfs/locks/file_locks.h"

namespace sparsefs::vfs {
namespace {

using metadata::CommitKind;
using metadata::CommitPolicy;
using metadata::UnsyncedCause;
using metadata::UnsyncedWrite;

constexpr Duration kOpenPollInterval{1};

std::unexpected<Error> make_unsynced_error(const UnsyncedWrite& write) {
  return make_error(ErrorCode::kIo,
                    "inode {} has the policy commit=fsync, and host {} has written it without an fsync. Sync the file "
                    "there, restore its draft, truncate it to 0 or remove it",
                    write.inode_id, metadata::quote_name(write.host_name));
}

}  // namespace

ClosedFilePublisher::ClosedFilePublisher(const Environment& environment, InodeTable& inodes, FileCommitter& committer,
                                         CommitRouter& commits, FileLocks& file_locks, CopyFallbackGuard& copy_guard)
    : environment_(environment),
      services_(environment.services),
      etcd_(services_.directory_tree.get_etcd()),
      inodes_(inodes),
      committer_(committer),
      commits_(commits),
      file_locks_(file_locks),
      copy_guard_(copy_guard) {}

Status ClosedFilePublisher::prepare_open_file(KernelInode& node, FirstSaveAction action, const Caller& caller) {
  const Inode inode = inodes_.get_inode(node);
  do {
    TRY(record_result(inode, CommitKind::kClose, caller, committer_.prepare_publication(node, action, caller)));
  } while (TRY(wait_for_first_save(node, caller)));
  const auto file = inodes_.get_file(node);
  const overlay::FileState state = file ? file->get_state() : overlay::FileState();
  if (inode.policy.commit != CommitPolicy::kFsync || !state.is_dirty || state.size > 0 || state.committed_size > 0)
    return {};
  // The truncation of an empty file has deleted the earlier keys, and its commit would delete those of later saves.
  const auto list_writes = [&] { return metadata::list_unsynced_writes(etcd_, {inode.id}, make_context(caller)); };
  TRY(check_unsynced_writes(TRY(confirm_files(list_writes, caller)), CommitKind::kClose, caller));
  const Result<Inode> current = services_.directory_tree.get_inode(inode.id, make_context(caller));
  if (has_error_code(current, ErrorCode::kNotFound)) return {};
  const metadata::Head head = TRY(convert_io_result(current)).head;
  if (head.revision.size == 0 || head.is_synced) return {};
  return record_result(
      inode, CommitKind::kClose, caller,
      make_error(ErrorCode::kIo, "another host has saved inode {}, which this host has open and empty", inode.id));
}

Result<bool> ClosedFilePublisher::wait_for_first_save(KernelInode& node, const Caller& caller) {
  const CallContext context = make_context(caller);
  bool has_waited = false;
  for (; committer_.is_publishing_first_save(node); std::this_thread::sleep_for(kOpenPollInterval)) {
    TRY(convert_io_result(metadata::check_context(context, "waiting for the commit of a closed file")));
    has_waited = true;
  }
  return has_waited;
}

Result<std::vector<UnsyncedWrite>> ClosedFilePublisher::confirm_files(const UnsyncedWriteLister& list_writes,
                                                                      const Caller& caller) {
  std::vector<UnsyncedWrite> writes = TRY(convert_io_result(wait_for_publications(list_writes, make_context(caller))));
  TRY(convert_io_result(metadata::confirm_heads(etcd_, writes, make_context(caller))));
  std::erase_if(writes, [](const UnsyncedWrite& write) { return write.cause == UnsyncedCause::kUnconfirmedHead; });
  return writes;
}

Status ClosedFilePublisher::publish_file(const Inode& inode, CommitKind kind, const Caller& caller) {
  if (!S_ISREG(inode.mode) || environment_.options.is_read_only) return {};
  // The flush of an fsync reports a discard itself, in order with its cut.
  if (kind == CommitKind::kSync && has_local_changes(inode.id)) {
    forget_overwritten_discard(inode.id);
    return {};
  }
  if (kind != CommitKind::kSync) copy_guard_.clear_refusals(caller.thread_id);
  TRY(record_result(inode, kind, caller, publish_or_report_discard(inode, kind, caller)));
  // With another policy, an fsync that has nothing to commit must not depend on etcd.
  const bool ignores_other_hosts = kind == CommitKind::kSync && inode.policy.commit != CommitPolicy::kFsync;
  if (ignores_other_hosts || has_local_changes(inode.id)) return {};
  const auto list_writes = [&] { return metadata::list_unsynced_writes(etcd_, {inode.id}, make_context(caller)); };
  return check_unsynced_writes(TRY(confirm_files(list_writes, caller)), kind, caller);
}

Status ClosedFilePublisher::publish_directory(InodeId directory_id, const Caller& caller) {
  copy_guard_.clear_refusals(caller.thread_id);
  SubtreeFilter filter(services_.directory_tree, directory_id);
  for (const KernelInodePointer& node : inodes_.list_open_nodes()) {
    if (node->is_virtual() || !committer_.may_need_discard(*node)) continue;
    const InodeState state = inodes_.get_state(*node);
    if (!TRY(filter.contains_file(state.inode.id, state.last_name.parent, make_context(caller)))) continue;
    TRY(prepare_open_file(*node, FirstSaveAction::kDiscard, caller));
  }
  TRY(convert_io_result(committer_.get_discards().move_to_replacements(std::nullopt, make_context(caller))));
  Status status;
  for (const auto& [file_id, parent_id] : committer_.get_discards().list_files()) {
    if (!TRY(filter.contains_file(file_id, parent_id, make_context(caller)))) continue;
    const Result<Inode> inode = services_.directory_tree.get_inode(file_id, make_context(caller));
    if (has_error_code(inode, ErrorCode::kNotFound)) {
      committer_.get_discards().remove_entry(file_id);
      continue;
    }
    Status file_status = publish_or_report_discard(TRY(inode), CommitKind::kClose, caller);
    if (!file_status) status = record_result(*inode, CommitKind::kClose, caller, std::move(file_status));
  }
  std::vector<UnsyncedWrite> writes =
      TRY(confirm_files([&] { return filter.list_unsynced_writes(make_context(caller)); }, caller));
  std::erase_if(writes, [&](const UnsyncedWrite& write) { return has_local_changes(write.inode_id); });
  TRY(check_unsynced_writes(writes, CommitKind::kClose, caller));
  return status;
}

// A first save is published with the stored mtime, and the head of a file with `ranges_after_sync` is that save.
Status ClosedFilePublisher::check_explicit_mtime(KernelInode& node, Timestamp mtime) {
  if (node.is_virtual()) return {};
  if (inodes_.get_inode(node).head.revision.size > 0) committer_.wait_for_unsynced_discard(node);
  const Inode inode = inodes_.get_inode(node);
  const std::optional<DiscardEntry> entry = committer_.get_discards().find_entry(inode.id);
  if (!entry || !entry->facts.is_unsynced_close || entry->facts.was_written_since || entry->facts.has_empty_base ||
      !entry->ranges_after_sync.empty() || entry->stored_mtime != inode.mtime || mtime == inode.mtime ||
      entry->is_reported_by_utime) {
    return {};
  }
  committer_.get_discards().record_failed_utime(inode.id);
  return make_error(ErrorCode::kIo,
                    "inode {} was closed without an fsync, so the mtime would describe its old contents", inode.id);
}

Status ClosedFilePublisher::publish_or_report_discard(const Inode& inode, CommitKind kind, const Caller& caller) {
  const InodeId inode_id = inode.id;
  DiscardTable& discards = committer_.get_discards();
  std::optional<DiscardEntry> entry = discards.find_entry(inode_id);
  if (!entry) return {};
  if (entry->facts.is_unsynced_close && entry->facts.has_empty_base) {
    TRY(convert_io_result(committer_.wait_until_draft_is_saved(inode_id, make_context(caller))));
    entry = discards.find_entry(inode_id);
  }
  if (entry && is_draft_publishable(entry->facts) && TRY(is_only_save(inode, *entry, caller))) {
    const Status status = publish_draft(inode_id, *entry, kind, caller);
    if (status) {
      discards.record_publication(inode_id, entry->close_number);
      published_counter_.Increment();
    } else if (status.error().code != ErrorCode::kStale) {
      return convert_io_result(status);
    }
  }
  Status status = discards.take_error(inode_id, caller.thread_id);
  if (status) return {};
  // If this fails, the key gives one more error.
  if (!has_local_changes(inode_id)) {
    std::ignore = retire_own_key(inode, make_context(caller).with_timeout(environment_.options.resolution_timeout));
  }
  return status;
}

// A truncation to 0 deletes the keys of all hosts.
Result<bool> ClosedFilePublisher::is_only_save(const Inode& inode, const DiscardEntry& entry, const Caller& caller) {
  const auto writes = TRY(convert_io_result(metadata::list_unsynced_writes(etcd_, {inode.id}, make_context(caller))));
  const auto own_write = std::ranges::find(writes, get_mount_name(services_), &UnsyncedWrite::host_name);
  if (own_write == writes.end()) return writes.empty() && !entry.has_unsynced_key;
  if (const UnsyncedWrite* other = find_other_part(writes, *own_write)) return make_unsynced_error(*other);
  return true;
}

Status ClosedFilePublisher::retire_own_key(const Inode& inode, const CallContext& context) {
  for (UnsyncedWrite& write : TRY(metadata::list_unsynced_writes(etcd_, {inode.id}, context))) {
    if (write.host_name != get_mount_name(services_)) continue;
    if (inode.head.revision.size > 0 || write.cause != UnsyncedCause::kPolicy)
      return metadata::delete_unsynced_writes(etcd_, inode.id, write.host_name, context);
    write.is_reported = true;
    return metadata::put_unsynced_write(etcd_, write, context);
  }
  return {};
}

Status ClosedFilePublisher::publish_draft(InodeId inode_id, const DiscardEntry& entry, CommitKind kind,
                                          const Caller& caller) {
  const CallContext context = make_context(caller);
  metadata::PinnedInode base = TRY(services_.session.pin_head(inode_id, {}, context));
  const std::vector<metadata::HistoryEntry> history = TRY(services_.directory_tree.list_history(inode_id, context));
  const auto found = std::ranges::find_if(history, [&](const metadata::HistoryEntry& other) {
    return entry.draft_sequence == 0 ? other.host == services_.host_name : other.head.sequence == entry.draft_sequence;
  });
  const auto make_stale_error = [&] {
    return make_error(ErrorCode::kStale, "inode {} has no draft {} of its head, commit {}", inode_id,
                      entry.draft_sequence, base.inode.head.sequence);
  };
  if (found == history.end() || found->was_head || found->base_sequence != base.inode.head.sequence) {
    return make_stale_error();
  }
  const Result<metadata::PinnedInode> draft = services_.session.pin_history(inode_id, found->head.sequence, context);
  if (has_error_code(draft, ErrorCode::kNotFound)) return make_stale_error();
  TRY(draft);
  const bool was_mtime_set = entry.stored_mtime && base.inode.mtime != *entry.stored_mtime;
  metadata::CommitRequest request{.commit_id = generate_random_id(),
                                  .base_pin = base.pin,
                                  .revision = draft->inode.head.revision,
                                  .mtime = was_mtime_set ? base.inode.mtime : entry.mtime,
                                  .source_pins = {draft->pin},
                                  .kind = kind,
                                  .conflict = metadata::ConflictPolicy::kRefuse,
                                  .author = found->author,
                                  .published_draft_key = draft->pin->get_state().history_key};
  request.guard_locks =
      metadata::select_guard_locks(file_locks_.get_guard_locks().list_held_locks(caller.thread_id), inode_id);
  if (const KernelInodePointer node = inodes_.find_open_node(inode_id)) {
    const InodeState::Open open = inodes_.get_state(*node).open;
    if (!open.is_lock_released) request.lock_key = open.lock_key;
  }
  const metadata::CommitResult result = TRY(services_.session.commit(request, context));
  base.inode.head = {.revision = request.revision, .sequence = result.sequence, .is_synced = result.is_synced};
  base.inode.mtime = request.mtime;
  move_open_file(base);
  return {};
}

// Not FileOpener::try_move_to_head(), whose barrier waits for the caller's inode lock. An empty file has no pages.
void ClosedFilePublisher::move_open_file(const metadata::PinnedInode& head) {
  const KernelInodePointer node = inodes_.record_publication(head.inode);
  if (!node) return;
  const auto keeps_revision = [](const FileHandle&) { return false; };
  const auto create_file = [&](const KernelInodePointer& open_node, metadata::PinnedInode base) {
    return services_.overlay.open_file(std::move(base), commits_.make_commit_function(open_node));
  };
  const Deadline deadline = make_deadline(environment_.options.resolution_timeout);
  for (InodeState state; (state = inodes_.get_state(*node)).open.file; std::this_thread::sleep_for(kOpenPollInterval)) {
    if (state.inode.head.get_order() >= head.inode.head.get_order()) break;
    if (inodes_.try_replace_base(node, head, keeps_revision, create_file)) {
      // An invalidation leaves the kernel's size, which sendfile(), page faults and RWF_APPEND use without a request.
      // After a timeout the helper goes on by itself.
      const CallContext context =
          environment_.contexts.make_context().with_timeout(environment_.options.root_lock_timeout);
      if (const auto file = inodes_.get_file(*node))
        std::ignore = services_.kernel_cache.refresh_backing_size(*node, *file, context);
      if (!services_.barrier.refresh_size(node->get_id(), context)) node->mark_kernel_size_unknown();
      break;
    }
    // Otherwise an open is pending.
    if (state.open.file->get_state().is_dirty || SteadyClock::now() >= deadline) {
      state.open.file->refuse_commits({ErrorCode::kStale, "an earlier save of the file was published after its open"});
      break;
    }
  }
  services_.kernel_cache.invalidate_attributes(*node);
}

// The error for another host's first save lasts, because the head is no version of the file. Any other is given once.
Status ClosedFilePublisher::check_unsynced_writes(std::span<const UnsyncedWrite> writes, CommitKind kind,
                                                  const Caller& caller) {
  Status status;
  for (const UnsyncedWrite& write : writes) {
    const Result<Inode> inode = services_.directory_tree.get_inode(write.inode_id, make_context(caller));
    if (has_error_code(inode, ErrorCode::kNotFound)) continue;
    const metadata::Head head = TRY(convert_io_result(inode)).head;
    const bool is_own = write.host_name == get_mount_name(services_);
    // DiscardTable decides on this host's own failed close.
    const bool is_current =
        head.sequence == write.base_sequence && !(is_own && write.cause == UnsyncedCause::kFailedClose);
    if (is_current && write.cause == UnsyncedCause::kBackgroundCommit) continue;
    if (is_current && is_own && write.is_reported) continue;
    if (is_current) status = record_result(*inode, kind, caller, make_unsynced_error(write));
    if (!is_current || head.revision.size > 0 || write.cause != UnsyncedCause::kPolicy) {
      TRY(convert_io_result(
          metadata::delete_unsynced_writes(etcd_, write.inode_id, write.host_name, make_context(caller))));
    } else if (is_own) {
      TRY(convert_io_result(retire_own_key(*inode, make_context(caller))));
    }
  }
  return status;
}

Status ClosedFilePublisher::record_result(const Inode& inode, CommitKind kind, const Caller& caller, Status status) {
  if (status) return {};
  spdlog::warn("an fsync, a rename or a link fails: {}", status.error().message);
  if (kind != CommitKind::kSync) copy_guard_.record_refusal(caller.thread_id, inode);
  return status;
}

void ClosedFilePublisher::forget_overwritten_discard(InodeId inode_id) {
  const std::optional<DiscardEntry> entry = committer_.get_discards().find_entry(inode_id);
  const auto file = entry ? find_open_file(inode_id) : nullptr;
  if (!entry || !file) return;
  const auto are_overwritten = [&](std::span<const ByteRange> ranges) {
    return !ranges.empty() &&
           std::ranges::all_of(ranges, [&](ByteRange range) { return file->has_overwritten(range); });
  };
  const uint64_t size = file->get_state().size;
  if (are_overwritten(entry->ranges_after_sync)) {
    committer_.get_discards().record_publication(inode_id, entry->close_number);
  } else if (entry->closed_size && (are_overwritten(entry->closed_ranges) ||
                                    (entry->closed_size == size && file->has_overwritten({0, size})))) {
    committer_.get_discards().forget_closers(inode_id);
  }
}

std::shared_ptr<overlay::OpenFile> ClosedFilePublisher::find_open_file(InodeId inode_id) {
  const KernelInodePointer node = inodes_.find_open_node(inode_id);
  return node ? inodes_.get_file(*node) : nullptr;
}

bool ClosedFilePublisher::has_local_changes(InodeId inode_id) {
  const auto file = find_open_file(inode_id);
  return file && file->get_state().is_dirty;
}

}  // namespace sparsefs::vfs
