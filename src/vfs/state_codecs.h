#pragma once

// The handover of a mount's inodes, handles, flush state and locks. No request and no background task runs meanwhile,
// so whatever only those hold is empty, and the codecs take no mutex that only those use.

#include "overlay/state_codecs.h"
#include "vfs/state_transfer.h"

#define WHILE_IDLE THREAD_ANNOTATION(no_thread_safety_analysis)

namespace sparsefs {

// Calls `transfer`, in which each OpenFile that is loaded belongs to `node`.
inline void transfer_files_of_node(StateArchive& archive, const vfs::KernelInodePointer& node, const auto& transfer) {
  overlay::CommitFunction commit = archive.get_context<vfs::CommitRouter>().make_commit_function(node);
  archive.set_context(commit);
  transfer();
}

// Not carried: mappable_, whose default is a superset.
template <>
struct StateCodec<vfs::PageCacheGuard> {
  static void transfer(StateArchive& archive, vfs::PageCacheGuard& self) WHILE_IDLE {
    TRANSFER_MEMBER(cached_);
    TRANSFER_MEMBER(stale_);
    TRANSFER_MEMBER(older_stale_);
    TRANSFER_MEMBER(deferred_);
    // Not carried: extension_, which only a running write sets.
  }
};

// Not carried: is_closed_ and waiter_, which only a running msync() sets.
template <>
struct StateCodec<vfs::WriteGate> {
  static void transfer(StateArchive& archive, vfs::WriteGate& self) WHILE_IDLE { TRANSFER_MEMBER(writer_id_); }
};

template <>
struct StateCodec<vfs::PageFaultTable> {
  static void transfer(StateArchive& archive, vfs::PageFaultTable& self) WHILE_IDLE {
    TRANSFER_MEMBER(faults_);
    TRANSFER_MEMBER(storing_processes_);
  }
};

template <>
struct StateCodec<vfs::PartialWriteTable> {
  static void transfer(StateArchive& archive, vfs::PartialWriteTable& self) WHILE_IDLE {
    TRANSFER_MEMBER(writes_);
    TRANSFER_MEMBER(write_count_);
    TRANSFER_MEMBER(unknown_end_);
    TRANSFER_MEMBER(unknown_short_end_);
  }
};

// Each FileHandle adds itself to handles_. Not carried: pending_open_count_, pending_writer_count_.
template <>
struct StateCodec<vfs::HandleSet> {
  static void transfer(StateArchive& archive, vfs::HandleSet& self) WHILE_IDLE {
    TRANSFER_MEMBER(active_count_);
    TRANSFER_MEMBER(open_count_);
    TRANSFER_MEMBER(generation_);
    TRANSFER_MEMBER(retirement_count_);
    TRANSFER_MEMBER(id_reservation_);
  }
};

// NodeIndex carries state_, and FlushController partial_writes_, which refers to handles.
// Not carried: page_read_count_.
template <>
struct StateCodec<vfs::KernelInode> {
  using KernelInode = vfs::KernelInode;

  static std::unique_ptr<KernelInode> create(StateArchive& archive, const KernelInode* saved) {
    const auto id = archive.transfer_argument("id", saved, &KernelInode::id_);
    const auto kind = archive.transfer_argument("kind", saved, &KernelInode::kind_);
    return archive.should_create() ? std::make_unique<KernelInode>(id, kind) : nullptr;
  }

  static void transfer(StateArchive& archive, KernelInode& self) {
    TRANSFER_MEMBER(page_cache_);
    TRANSFER_MEMBER(page_faults_);
    TRANSFER_MEMBER(write_gate_);
    TRANSFER_MEMBER(handles_);
    TRANSFER_MEMBER(last_holder_id_);
    TRANSFER_MEMBER(is_locked_);
    TRANSFER_MEMBER(has_only_shared_locks_);
    TRANSFER_MEMBER(has_set_id_bits_);
    TRANSFER_MEMBER(has_unknown_kernel_size_);
    TRANSFER_MEMBER(has_stale_kernel_cache_);
    TRANSFER_MEMBER(commit_policy_);
    TRANSFER_MEMBER(has_positioned_writes_);
    TRANSFER_MEMBER(is_size_change_pending_);
    TRANSFER_MEMBER(was_size_withheld_);
    TRANSFER_MEMBER(has_current_kernel_permissions_);
    // Not carried: size_before_extension_ and size_mutex_, which only a running call uses, and tail_readers_, whose
    // threads each announce their next read.
  }

  static void transfer_with_state(StateArchive& archive, vfs::KernelInodePointer& node) {
    archive.transfer_field("node", node);
    if (node) transfer_files_of_node(archive, node, [&] { archive.transfer_field("state", node->state_); });
  }
};

template <>
struct StateCodec<vfs::NameTable> {
  static void transfer(StateArchive& archive, vfs::NameTable& self) {
    TRANSFER_MEMBER(bindings_);
    TRANSFER_MEMBER(names_by_node_);
  }
};

template <>
struct StateCodec<vfs::NodeIndex> {
  static void transfer(StateArchive& archive, vfs::NodeIndex& self) {
    TRANSFER_MEMBER(next_node_id_);
    size_t node_count = self.nodes_.size();
    archive.transfer_field("node_count", node_count);
    if (archive.is_loading()) self.nodes_.clear();
    for (auto& [id, node] : self.nodes_) StateCodec<vfs::KernelInode>::transfer_with_state(archive, node);
    for (size_t index = 0; index < node_count && archive.should_create(); ++index) {
      vfs::KernelInodePointer node;
      StateCodec<vfs::KernelInode>::transfer_with_state(archive, node);
      if (node) self.nodes_[node->get_id()] = node;
    }
    TRANSFER_MEMBER(current_nodes_);
    TRANSFER_MEMBER(names_);
  }
};

// Not carried: base_versions_, which only validates the cache of PathPrefetcher. names_ and locks_ have no state.
template <>
struct StateCodec<vfs::InodeTable> {
  static void transfer(StateArchive& archive, vfs::InodeTable& self) WHILE_IDLE {
    TRANSFER_MEMBER(table_.change_count);
    TRANSFER_MEMBER(table_.index);
    TRANSFER_MEMBER(table_.last_changes);
  }
};

// Not carried: reply_memory_ is reserved by the next query.
template <>
struct StateCodec<vfs::Handle> {
  static vfs::KernelInodePointer transfer_node(StateArchive& archive, const vfs::Handle* saved) {
    return archive.transfer_argument("node", saved, &vfs::Handle::node_);
  }

  static void transfer(StateArchive& archive, vfs::Handle& self) WHILE_IDLE { TRANSFER_MEMBER(control_reply_); }
};

// FlushController sets flush_controller_.
template <>
struct StateCodec<vfs::FileHandle> {
  using FileHandle = vfs::FileHandle;

  static std::unique_ptr<FileHandle> create(StateArchive& archive, const FileHandle* saved) {
    const auto node = StateCodec<vfs::Handle>::transfer_node(archive, saved);
    const auto opener = archive.transfer_argument("opener", saved, &FileHandle::opener_);
    const auto open_flags = archive.transfer_argument("open_flags", saved, &FileHandle::open_flags_);
    const auto mode = archive.transfer_argument("mode", saved, &FileHandle::mode_);
    const auto generation = archive.transfer_argument("generation", saved, &FileHandle::generation_);
    const auto opener_facts = archive.transfer_argument("opener_facts", saved, &FileHandle::opener_facts_);
    if (!archive.should_create()) return nullptr;
    return std::make_unique<FileHandle>(node, nullptr, opener, open_flags, mode, generation, opener_facts);
  }

  static void transfer(StateArchive& archive, FileHandle& self) {
    StateCodec<vfs::Handle>::transfer(archive, self);
    // That of a revoked handle may no longer be the node's.
    transfer_files_of_node(archive, self.get_node(), [&] { TRANSFER_MEMBER(file_); });
    TRANSFER_MEMBER(has_accessed_);
    TRANSFER_MEMBER(is_active_);
    TRANSFER_MEMBER(has_read_pages_);
    TRANSFER_MEMBER(is_mapped_);
    // Not carried: synchronous_writer_id_, which only saves time.
    TRANSFER_MEMBER(has_taken_range_lock_);
    TRANSFER_MEMBER(has_taken_non_sqlite_lock_);
    TRANSFER_MEMBER(is_revoked_);
    TRANSFER_MEMBER(has_lost_changes_);
    TRANSFER_MEMBER(has_requested_lock_);
    TRANSFER_MEMBER(author_);
    TRANSFER_MEMBER(is_appending_);
    if (archive.should_create() && self.is_mapped_) self.mark_mapped();
  }
};

// Not carried: prefetch_ is read again, and the next page sets page_memory_ and is_over_limit_. Without
// listed_entries_, a seek needs an unchanged directory.
template <>
struct StateCodec<vfs::DirectoryHandle> {
  using DirectoryHandle = vfs::DirectoryHandle;

  static std::unique_ptr<DirectoryHandle> create(StateArchive& archive, const DirectoryHandle* saved) {
    const auto node = StateCodec<vfs::Handle>::transfer_node(archive, saved);
    if (!archive.should_create()) return nullptr;
    return std::make_unique<DirectoryHandle>(archive.get_context<vfs::Environment>(),
                                             archive.get_context<vfs::InodeTable>(),
                                             archive.get_context<vfs::HistoryView>(), node);
  }

  static void transfer(StateArchive& archive, DirectoryHandle& self) WHILE_IDLE {
    StateCodec<vfs::Handle>::transfer(archive, self);
    TRANSFER_MEMBER(page_);
    TRANSFER_MEMBER(page_index_);
    TRANSFER_MEMBER(is_at_end_);
    TRANSFER_MEMBER(last_name_);
    TRANSFER_MEMBER(fetch_time_);
    TRANSFER_MEMBER(change_count_);
    TRANSFER_MEMBER(listing_ctime_);
  }
};

template <>
struct StateCodec<vfs::HandleList> {
  static void transfer(StateArchive& archive, vfs::HandleList& self) WHILE_IDLE { TRANSFER_MEMBER(handles_); }

  static void set_controller(vfs::HandleList& self, vfs::FlushController& controller) WHILE_IDLE {
    for (const auto& weak_handle : self.handles_) {
      if (const auto handle = weak_handle.lock()) handle->set_flush_controller(controller.shared_from_this());
    }
  }
};

// Not carried: has_marked_stores_, which is a cache, and is_key_missing_.
template <>
struct StateCodec<vfs::UnsyncedWriteMarker> {
  static void transfer(StateArchive& archive, vfs::UnsyncedWriteMarker& self) {
    TRANSFER_MEMBER(is_first_save_checked_);
    TRANSFER_MEMBER(is_first_save_closed_);
  }
};

// Not carried: the caches of the controller and of its WriterInspector.
template <>
struct StateCodec<vfs::FlushController> {
  using FlushController = vfs::FlushController;

  static std::unique_ptr<FlushController> create(StateArchive& archive, const FlushController* saved) {
    vfs::KernelInodePointer node = saved != nullptr ? saved->get_node() : nullptr;
    archive.transfer_field("node", node);
    if (!archive.should_create()) return nullptr;
    return std::make_unique<FlushController>(archive.get_context<vfs::FlushEnvironment>(), node);
  }

  static void transfer(StateArchive& archive, FlushController& self) WHILE_IDLE {
    vfs::FlushExecutor& executor = self.get_executor();
    archive.transfer_field("handles", executor.handles);
    vfs::SavedFlushState saved = executor.save_state();
    if (saved.state.close.is_flushing()) archive.record_failure("a flush is running");
    archive.transfer_field("state", saved);
    if (archive.should_create()) executor.load_state(std::move(saved));
    archive.transfer_field("partial_writes", executor.node.get_partial_writes());
    archive.transfer_field("discards", executor.discards);
    archive.transfer_field("marker", executor.marker);
    if (archive.is_loading()) StateCodec<vfs::HandleList>::set_controller(executor.handles, self);
  }
};

// Not carried: last_closer_.
template <>
struct StateCodec<vfs::DiscardRecorder> {
  static void transfer(StateArchive& archive, vfs::DiscardRecorder& self) {
    TRANSFER_MEMBER(changes_);
    TRANSFER_MEMBER(mapped_inode_id_);
    TRANSFER_MEMBER(has_flushed_);
  }
};

// Not carried: closers_, crashed_mappings_. log_ is written again.
template <>
struct StateCodec<vfs::DiscardTable> {
  static void transfer(StateArchive& archive, vfs::DiscardTable& self) WHILE_IDLE {
    TRANSFER_MEMBER(entries_);
    TRANSFER_MEMBER(unsynced_close_count_);
    TRANSFER_MEMBER(dirty_files_);
    if (archive.is_loading()) self.unchecked_names_.clear();  // They belong to the entries of the constructor.
    TRANSFER_MEMBER(unchecked_names_);
    if (archive.should_create()) self.store_all_records();
  }
};

// Not carried: submitted_files_, is_paused_.
template <>
struct StateCodec<vfs::PeriodicCommitter> {
  static void transfer(StateArchive& archive, vfs::PeriodicCommitter& self) {
    vfs::PeriodicCommitter::ControllerSet files;
    {
      const MutexLock lock(self.mutex_);
      files = self.files_;
    }
    archive.transfer_field("files", files);
    for (const auto& file : files) {
      if (const auto controller = file.lock()) self.add_file(controller);
    }
  }
};

// Not carried: torn_writes_ has no state, and cleanup_threshold_ adapts. The process registry only limits a wait.
template <>
struct StateCodec<vfs::FileCommitter> {
  static void transfer(StateArchive& archive, vfs::FileCommitter& self) WHILE_IDLE {
    archive.set_context(self.shared_);
    if (self.shared_.is_stopped) archive.record_failure("the mount is shutting down");
    TRANSFER_MEMBER(controllers_);
    TRANSFER_MEMBER(shared_.discards);
    TRANSFER_MEMBER(periodic_commits_);
  }
};

// Each waiting request is repeated, and the files of GrantDirectory stay.
template <>
struct StateCodec<vfs::FileLocks> {
  static void transfer(StateArchive& archive, vfs::FileLocks& self) WHILE_IDLE {
    archive.transfer_field("locked_files", self.get_table().index);
    self.get_guard_locks().visit_state(
        [&](vfs::GuardLockState& state) { archive.transfer_field("guard_locks", state); });
  }
};

// A system call can have its LOOKUP before the handover, and its OPEN or RENAME after it.
template <>
struct StateCodec<vfs::LookupHistory> {
  static void transfer(StateArchive& archive, vfs::LookupHistory& self) {
    const MutexLock lock(self.mutex_);
    TRANSFER_MEMBER(records_);
    TRANSFER_MEMBER(retries_);
  }
};

// Not carried: scans_ and suspended_plans_ are detected again; running_stores_, is_stopped_, is_paused_.
template <>
struct StateCodec<vfs::PagePrefiller> {
  static void transfer(StateArchive& archive, vfs::PagePrefiller& self) WHILE_IDLE { TRANSFER_MEMBER(writers_); }
};

template <>
struct StateCodec<vfs::MappableFileTable> {
  static void transfer(StateArchive& archive, vfs::MappableFileTable& self) WHILE_IDLE {
    TRANSFER_MEMBER(handles_);
    TRANSFER_MEMBER(cached_files_);
    TRANSFER_MEMBER(cached_file_count_);
    TRANSFER_MEMBER(clone_targets_);
  }
};

// Not carried, because they have no state: direct_writer_, cloner_, torn_writes_.
template <>
struct StateCodec<vfs::DataPath> {
  static void transfer(StateArchive& archive, vfs::DataPath& self) {
    TRANSFER_MEMBER(prefiller_);
    TRANSFER_MEMBER(mappable_files_);
  }
};

// Needs the OpenHandles as a context. Not carried, because they have no state while the mount is idle: name_locks_,
// close_detector_, opener_, publisher_, attributes_, resolver_, names_, lock_validator_, control_queries_, authors_.
//
// copy_guard_ and empty_files_ have none either. snapshots_ and prefetcher_ are caches.
template <>
struct StateCodec<vfs::Filesystem> {
  static void transfer(StateArchive& archive, vfs::Filesystem& self) {
    archive.set_context(self.environment_);
    archive.set_context(self.environment_.services.overlay);
    archive.set_context(self.inodes_);
    archive.set_context(self.commit_router_);
    archive.set_context(self.history_);
    archive.transfer_field("cluster_locks", self.environment_.services.cluster_locks);
    TRANSFER_MEMBER(inodes_);
    archive.transfer_field("handles", archive.get_context<vfs::OpenHandles>());
    TRANSFER_MEMBER(committer_);
    TRANSFER_MEMBER(file_locks_);
    TRANSFER_MEMBER(lookups_);
    TRANSFER_MEMBER(data_path_);
  }
};

}  // namespace sparsefs
