#include "vfs/inode/handle_list.h"

#include "base/weak_pointers.h"

namespace sparsefs::vfs {

void HandleList::add_handle(const FileHandlePointer& handle) {
  MutexLock lock(mutex_);
  handles_.push_back(handle);
}

void HandleList::remove_handle(const FileHandle& handle) {
  MutexLock lock(mutex_);
  std::erase_if(handles_, [&](const auto& other) { return other.expired() || other.lock().get() == &handle; });
}

std::vector<FileHandlePointer> HandleList::list_handles() {
  MutexLock lock(mutex_);
  return lock_live_pointers(handles_);
}

size_t HandleList::count_revoked_handles() {
  MutexLock lock(mutex_);
  return std::ranges::count_if(handles_, [](const auto& weak_handle) {
    const FileHandlePointer handle = weak_handle.lock();
    return handle && !handle->check_usable();
  });
}

FileHandlePointer HandleList::find_handle(const FileHandle* handle) {
  MutexLock lock(mutex_);
  for (const auto& weak_handle : handles_) {
    if (FileHandlePointer other = weak_handle.lock(); other.get() == handle) return other;
  }
  return nullptr;
}

FileHandlePointer HandleList::find_opened_handle(ThreadId thread_id) {
  const auto is_writable = [](const FileHandlePointer& handle) {
    return is_open_for_writing(handle->get_open_flags());
  };
  FileHandlePointer newest;
  MutexLock lock(mutex_);
  for (const auto& weak_handle : handles_) {
    FileHandlePointer handle = weak_handle.lock();
    if (!handle || handle->get_opener().thread_id != thread_id || !handle->check_usable()) continue;
    // Among the handles of all unknown threads, a writable one is the more likely.
    if (thread_id == kUnknownThread && newest && is_writable(newest) && !is_writable(handle)) continue;
    newest = std::move(handle);
  }
  return newest;
}

}  // namespace sparsefs::vfs
