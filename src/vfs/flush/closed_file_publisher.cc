#include "vfs/flush/closed_file_publisher.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "base/hash.h"
#include "metadata/records.h"
#include "vfs/flush/subtree_filter.h"
#include "vfs/io_error.h"

namespace sparsefs::vfs {
namespace {

using metadata::CommitKind;
using metadata::CommitPolicy;
using metadata::UnsyncedWrite;

constexpr Duration kOpenPollInterval{1};

}  // namespace

ClosedFilePublisher::ClosedFilePublisher(const Environment& environment, InodeTable& inodes, FileCommitter& committer,
                                         CommitRouter& commits)
    : environment_(environment),
      services_(environment.services),
      etcd_(services_.directory_tree.get_etcd()),
      inodes_(inodes),
      committer_(committer),
      commits_(commits) {}

Status ClosedFilePublisher::publish_file(const Inode& inode, CommitKind kind, const Caller& caller) {
  if (!S_ISREG(inode.mode) || environment_.options.is_read_only) return {};
  // The flush of an fsync reports a discard itself, in order with its cut.
  if (kind == CommitKind::kSync && has_local_changes(inode.id)) return {};
  if (kind != CommitKind::kSync) copy_guard_.clear_refusals(caller.thread_id);
  TRY(settle_discard(inode, kind, caller));
  if (inode.policy.commit != CommitPolicy::kFsync || has_local_changes(inode.id)) return {};
  const auto writes = TRY(convert_io_result(metadata::list_unsynced_writes(etcd_, inode.id, make_context(caller))));
  return check_unsynced_writes(writes, kind, caller);
}

Status ClosedFilePublisher::publish_directory(InodeId directory_id, const Caller& caller) {
  copy_guard_.clear_refusals(caller.thread_id);
  SubtreeFilter filter(services_.directory_tree, directory_id);
  for (const KernelInodePointer& node : inodes_.list_open_nodes()) {
    if (node->is_virtual() || !committer_.may_need_discard(*node)) continue;
    if (!TRY(filter.contains_directory(inodes_.get_state(*node).last_name.parent, make_context(caller)))) continue;
    TRY(committer_.settle_published_file(*node, FirstSaveAction::kDiscard, caller));
  }
  Status status;
  for (const auto& [parent_id, file_ids] : committer_.get_discards().list_files()) {
    if (!TRY(filter.contains_directory(parent_id, make_context(caller)))) continue;
    for (const InodeId file_id : file_ids) {
      const Result<Inode> inode = services_.directory_tree.get_inode(file_id, make_context(caller));
      if (has_error_code(inode, ErrorCode::kNotFound)) {
        committer_.get_discards().remove_entry(file_id);
        continue;
      }
      if (Status file_status = settle_discard(TRY(inode), CommitKind::kClose, caller); !file_status) {
        status = std::move(file_status);
      }
    }
  }
  std::vector<UnsyncedWrite> writes;
  for (UnsyncedWrite& write : TRY(metadata::list_unsynced_writes(etcd_, std::nullopt, make_context(caller)))) {
    if (has_local_changes(write.inode_id)) continue;
    if (TRY(filter.contains_directory(write.directory_id, make_context(caller)))) writes.push_back(std::move(write));
  }
  TRY(check_unsynced_writes(writes, CommitKind::kClose, caller));
  return status;
}

Status ClosedFilePublisher::check_read_only_open(KernelInode& node, const Caller& caller) {
  const Inode inode = inodes_.get_inode(node);
  if (node.is_virtual() || inode.head.revision.size > 0 || has_local_changes(inode.id)) return {};
  return copy_guard_.check_open(caller.thread_id, inode.id);
}

Status ClosedFilePublisher::settle_discard(const Inode& inode, CommitKind kind, const Caller& caller) {
  const InodeId inode_id = inode.id;
  DiscardTable& discards = committer_.get_discards();
  std::optional<DiscardEntry> entry = discards.find_entry(inode_id);
  if (!entry) return {};
  if (entry->facts.is_unsynced_close && entry->facts.has_empty_base) {
    TRY(convert_io_result(committer_.wait_until_draft_is_saved(inode_id, make_context(caller))));
    entry = discards.find_entry(inode_id);
  }
  if (entry && is_draft_publishable(entry->facts)) {
    const Status status = publish_draft(inode_id, *entry, kind, make_context(caller));
    if (status) {
      discards.record_publication(inode_id, entry->close_number);
      published_counter_.Increment();
    } else if (status.error().code != ErrorCode::kStale) {
      return convert_io_result(status);
    }
  }
  Status status = discards.take_error(inode_id, caller.thread_id);
  if (status) return {};
  record_refusal(inode, kind, caller, status.error());
  // If this fails, the key gives one more error.
  if (!has_local_changes(inode_id)) {
    const CallContext context = make_context(caller).with_timeout(environment_.options.resolution_timeout);
    std::ignore = metadata::delete_unsynced_writes(etcd_, inode_id, services_.host_name, context);
  }
  return status;
}

Status ClosedFilePublisher::publish_draft(InodeId inode_id, const DiscardEntry& entry, CommitKind kind,
                                          const CallContext& context) {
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
    if (inodes_.try_replace_base(node, head, keeps_revision, create_file)) break;
    // Otherwise an open is pending.
    if (state.open.file->get_state().is_dirty || SteadyClock::now() >= deadline) {
      state.open.file->refuse_commits({ErrorCode::kStale, "an earlier save of the file was published after its open"});
      break;
    }
  }
  services_.kernel_cache.invalidate_attributes(*node);
}

// The writer's host can still publish a first save, so the error for that lasts. Any other is given once.
Status ClosedFilePublisher::check_unsynced_writes(std::span<const UnsyncedWrite> writes, CommitKind kind,
                                                  const Caller& caller) {
  Status status;
  for (const UnsyncedWrite& write : writes) {
    const Result<Inode> inode = services_.directory_tree.get_inode(write.inode_id, make_context(caller));
    if (has_error_code(inode, ErrorCode::kNotFound)) continue;
    const metadata::Head head = TRY(convert_io_result(inode)).head;
    const bool is_current = head.sequence == write.base_sequence;
    if (is_current) {
      status = make_error(ErrorCode::kIo,
                          "inode {} has the policy commit=fsync, and host {} has written it without an fsync. Sync "
                          "the file there, restore its draft, truncate it to 0 or remove it",
                          write.inode_id, metadata::quote_name(write.host_name));
      record_refusal(*inode, kind, caller, status.error());
    }
    if (!is_current || head.revision.size > 0 || write.host_name == services_.host_name) {
      TRY(convert_io_result(
          metadata::delete_unsynced_writes(etcd_, write.inode_id, write.host_name, make_context(caller))));
    }
  }
  return status;
}

void ClosedFilePublisher::record_refusal(const Inode& inode, CommitKind kind, const Caller& caller,
                                         const Error& error) {
  spdlog::warn("an fsync, a rename or a link fails: {}", error.message);
  if (kind != CommitKind::kSync && inode.head.revision.size == 0)
    copy_guard_.record_refusal(caller.thread_id, inode.id);
}

bool ClosedFilePublisher::has_local_changes(InodeId inode_id) {
  const KernelInodePointer node = inodes_.find_open_node(inode_id);
  const auto file = node ? inodes_.get_file(*node) : nullptr;
  return file && file->get_state().is_dirty;
}

}  // namespace sparsefs::vfs
