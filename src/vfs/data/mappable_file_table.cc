#include "vfs/data/mappable_file_table.h"

namespace sparsefs::vfs {

bool MappableFileTable::add_handle(const FileHandlePointer& handle) {
  if (!handle->is_mappable()) return false;
  KernelInode& node = *handle->get_node();
  bool has_unaligned_clone = false;
  {
    MutexLock lock(mutex_);
    handles_[node.get_id()].push_back(handle);
    has_unaligned_clone = clone_targets_.contains(node.get_id());
  }
  if (node.get_page_cache().may_have_cached_pages()) record_cached_pages(node);
  return has_unaligned_clone;
}

void MappableFileTable::remove_handle(const FileHandle& handle) {
  const KernelInodeId id = handle.get_node()->get_id();
  MutexLock lock(mutex_);
  if (const auto found = clone_targets_.find(id); found != clone_targets_.end()) {
    found->second.erase(&handle);
    if (found->second.empty()) clone_targets_.erase(found);
  }
  const auto found = handles_.find(id);
  if (found == handles_.end()) return;
  std::erase_if(found->second, [&](const FileHandlePointer& other) { return other.get() == &handle; });
  if (!found->second.empty()) return;
  handles_.erase(found);
  cached_files_.erase(id);
  cached_file_count_ = cached_files_.size();
}

void MappableFileTable::record_cached_pages(const KernelInode& node) {
  MutexLock lock(mutex_);
  if (handles_.contains(node.get_id())) cached_files_.insert(node.get_id());
  cached_file_count_ = cached_files_.size();
}

bool MappableFileTable::try_begin_unaligned_clone(const FileHandle& target) {
  const KernelInodeId id = target.get_node()->get_id();
  MutexLock lock(mutex_);
  if (handles_.contains(id)) return false;
  clone_targets_[id].insert(&target);
  return true;
}

bool MappableFileTable::is_mappable(const KernelInode& node) {
  MutexLock lock(mutex_);
  return handles_.contains(node.get_id());
}

bool MappableFileTable::has_page_cache_handle(const KernelInode& node) {
  MutexLock lock(mutex_);
  const auto found = handles_.find(node.get_id());
  return found != handles_.end() && std::ranges::contains(found->second, HandleMode::kPageCache, &FileHandle::get_mode);
}

std::vector<FileHandlePointer> MappableFileTable::list_cached_files() {
  std::vector<FileHandlePointer> handles;
  MutexLock lock(mutex_);
  handles.reserve(cached_files_.size());
  for (const KernelInodeId id : cached_files_) {
    std::map<CacheGeneration, FileHandlePointer> newest_handles;
    for (const FileHandlePointer& handle : handles_.at(id)) newest_handles[handle->get_generation()] = handle;
    for (auto& [generation, handle] : newest_handles) handles.push_back(std::move(handle));
  }
  return handles;
}

}  // namespace sparsefs::vfs
