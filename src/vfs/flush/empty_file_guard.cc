#include "vfs/flush/empty_file_guard.h"

#include <spdlog/spdlog.h>

#include "metadata/records.h"
#include "vfs/flush/first_save.h"
#include "vfs/flush/unsynced_write_marker.h"
#include "vfs/io_error.h"

namespace sparsefs::vfs {

Status EmptyFileGuard::wait_for_open_save(KernelInode& node, const Caller& caller) {
  const InodeState state = inodes_.get_state(node);
  if (node.is_virtual() || state.open.file || state.inode.head.revision.size > 0) return {};
  const Result<bool> has_new_head = wait_for_new_head(environment_.services.directory_tree.get_etcd(), state.inode,
                                                      environment_.contexts.make_caller_context(caller.stop_token),
                                                      make_deadline(environment_.options.resolution_timeout));
  if (TRY(convert_io_result(has_new_head))) prefetcher_.take_head(caller.thread_id, state.inode.id);
  return {};
}

Result<bool> EmptyFileGuard::needs_direct_reads(KernelInode& node, const Caller& caller) {
  return TRY(find_unpublished_mount(node, /*is_for_writer=*/false, caller)).has_value();
}

Result<bool> EmptyFileGuard::lacks_closed_edit(KernelInode& node, const Caller& caller) {
  const InodeState state = inodes_.get_state(node);
  if (node.is_virtual() || !state.open.file || !may_have_first_save(state.inode) ||
      state.open.file->get_state().is_dirty)
    return false;
  return convert_io_result(has_edit_of_first_save(environment_.services.directory_tree.get_etcd(), state.inode,
                                                  environment_.contexts.make_caller_context(caller.stop_token)));
}

Status EmptyFileGuard::check_read(FileHandle& handle, const Caller& caller) {
  if (!handle.may_lack_edit()) return {};
  if (!TRY(lacks_closed_edit(*handle.get_node(), caller))) {
    handle.set_may_lack_edit(false);
    return {};
  }
  auto error = make_error(ErrorCode::kIo,
                          "inode {} has the policy commit=fsync, was never synced, and lacks a later edit. Restore its "
                          "draft, sync the file to keep its head, or save it again",
                          inodes_.get_inode(*handle.get_node()).id);
  spdlog::warn("a read fails: {}", error.error().message);
  return error;
}

Status EmptyFileGuard::check_empty_read(const FileHandle& handle, const Caller& caller) {
  KernelInode& node = *handle.get_node();
  const auto mount_name = TRY(find_unpublished_mount(node, is_open_for_writing(handle.get_open_flags()), caller));
  if (!mount_name) return {};
  auto error =
      make_error(ErrorCode::kIo,
                 "inode {} has the policy commit=fsync, and host {} has not published its first save. Sync the "
                 "file there, restore its draft, truncate it to 0 or remove it",
                 inodes_.get_inode(node).id, metadata::quote_name(*mount_name));
  spdlog::warn("a read fails: {}", error.error().message);
  return error;
}

Result<std::optional<std::string>> EmptyFileGuard::find_unpublished_mount(KernelInode& node, bool is_for_writer,
                                                                          const Caller& caller) {
  const InodeState state = inodes_.get_state(node);
  if (node.is_virtual() || !state.open.file || state.inode.head.revision.size > 0 ||
      !may_have_first_save(state.inode) || state.open.file->get_state().is_dirty) {
    return std::nullopt;
  }
  const Services& services = environment_.services;
  const auto writes = TRY(
      convert_io_result(metadata::list_unsynced_writes(services.directory_tree.get_etcd(), {state.inode.id},
                                                       environment_.contexts.make_caller_context(caller.stop_token))));
  // The key of this host precedes its first write.
  const bool has_local_writer = node.get_handles().has_handle(
      [](const FileHandle& handle) { return is_open_for_writing(handle.get_open_flags()) && handle.is_active(); });
  for (const metadata::UnsyncedWrite& write : writes) {
    const bool needs_close = is_for_writer || (has_local_writer && write.host_name == get_mount_name(services));
    if (metadata::is_unpublished_first_save(write, state.inode.head) && (write.is_closed || !needs_close))
      return write.host_name;
  }
  return std::nullopt;
}

}  // namespace sparsefs::vfs
