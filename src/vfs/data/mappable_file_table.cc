#include "vfs/data/mappable_file_table.h"

namespace sparsefs::vfs {

bool MappableFileTable::add_handle(const FileHandlePointer& handle) {
  if (!handle->is_mappable()) return false;
  KernelInode& node = *handle->get_node();
  MutexLock lock(mutex_);
  std::vector<FileHandlePointer>& handles = handles_[node.get_id()];
  if (handle->get_mode() == HandleMode::kPageCache) {
    node.get_page_cache().include_cached_ranges_in_mappings();
  } else if (handles.empty()) {
    node.get_page_cache().exclude_cached_ranges_from_mappings();  // An mmap() of a direct handle drops every page.
  }
  handles.push_back(handle);
  return clone_targets_.contains(node.get_id());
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
  handle.get_node()->get_page_cache().include_cached_ranges_in_mappings();
  cached_files_.erase(id);
  cached_file_count_ = cached_files_.size();
}

bool MappableFileTable::record_cached_pages(const KernelInode& node) {
  MutexLock lock(mutex_);
  const bool is_new = handles_.contains(node.get_id()) && cached_files_.insert(node.get_id()).second;
  cached_file_count_ = cached_files_.size();
  return is_new;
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
