#include "vfs/locks/locked_file_table.h"

namespace sparsefs::vfs {

InodeId LockedFileTable::get_locked_inode_number(KernelInode& node) {
  const struct stat attributes = inodes.describe_node(node).attributes;
  const InodeId replacement_id = inodes.get_state(node).open.replacement_id.value_or(0);
  return replacement_id != 0 && attributes.st_size == 0 ? replacement_id : attributes.st_ino;
}

LockedFilePointer LockedFileTable::find_file(KernelInode& node) {
  {
    MutexLock lock(mutex);
    if (const auto id = index.file_ids.find(node.get_id()); id != index.file_ids.end())
      return index.files.at(id->second);
    if (index.files.empty() || node.is_virtual()) return nullptr;
  }
  const InodeId inode_number = get_locked_inode_number(node);  // Another kernel inode of the file may have the locks.
  MutexLock lock(mutex);
  const auto found = index.files.find(inode_number);
  return found == index.files.end() || found->second->inode_id == 0 ? nullptr : found->second;
}

LockedFilePointer LockedFileTable::get_or_add_file(const KernelInodePointer& node, LockScope scope) {
  inodes.get_locks().record_lock_request(*node);
  const InodeId inode_number = get_locked_inode_number(*node);
  MutexLock lock(mutex);
  LockedFilePointer& file = index.files[index.file_ids.emplace(node->get_id(), inode_number).first->second];
  if (!file) {
    file = std::make_shared<LockedFile>(node->is_virtual() ? 0 : inode_number);
    file->scope = scope;
  }
  file->nodes.insert(node);
  return file;
}

// Pointers are copied from the table and dropped only under the mutex, so their count is exact here.
void LockedFileTable::remove_if_unused(LockedFilePointer file) {
  MutexLock lock(mutex);
  if (file.use_count() == 2 && file->locks.list_locks().empty()) {
    index.files.erase(index.file_ids.at((*file->nodes.begin())->get_id()));
    for (const KernelInodePointer& node : file->nodes) index.file_ids.erase(node->get_id());
  }
  file.reset();
}

LocalLocks LockedFileTable::get_locks(LockedFile& file) {
  MutexLock lock(mutex);
  return file.locks;
}

SteadyClock::time_point LockedFileTable::get_lock_time(LockedFile& file) {
  MutexLock lock(mutex);
  return file.lock_time;
}

LockScope LockedFileTable::get_scope(LockedFile& file) {
  MutexLock lock(mutex);
  return file.scope;
}

void LockedFileTable::retire_owners(LockedFile& file, const FileHandle& handle) {
  MutexLock lock(mutex);
  for (FileLock& held_lock : file.locks.locks) {
    if (held_lock.handle == &handle) held_lock.owner = ++index.detached_owner_count;
  }
}

void LockedFileTable::retire_reused_owner(LockedFile& file, const FileHandle& handle, const FileLock& request) {
  MutexLock lock(mutex);
  for (FileLock& held_lock : file.locks.locks) {
    if (!held_lock.has_same_owner(request) || held_lock.handle == &handle) continue;
    // The owner of a POSIX lock may use several handles.
    const auto found = file.description_owners.find(held_lock.handle);
    const bool is_ofd_lock = found != file.description_owners.end() && found->second == held_lock.owner;
    if (held_lock.family == LockFamily::kFlock || is_ofd_lock) held_lock.owner = ++index.detached_owner_count;
  }
}

bool LockedFileTable::is_idle() {
  MutexLock lock(mutex);
  return std::ranges::all_of(index.files, [](const auto& entry) { return entry.second.use_count() == 1; });
}

}  // namespace sparsefs::vfs
