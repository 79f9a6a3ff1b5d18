#include "vfs/data/partial_write_table.h"

#include "vfs/inode/handle.h"

namespace sparsefs::vfs {

void PartialWriteTable::add_write(ThreadId thread_id, PartialWrite write) {
  MutexLock lock(mutex_);
  writes_[thread_id] = write;
  write_count_ = writes_.size();
}

std::optional<PartialWrite> PartialWriteTable::take_write(ThreadId thread_id) {
  if (write_count_ == 0) return std::nullopt;
  MutexLock lock(mutex_);
  const auto entry = writes_.extract(thread_id);
  write_count_ = writes_.size();
  return entry && entry.mapped().handle->check_usable() ? std::optional(entry.mapped()) : std::nullopt;
}

std::vector<ThreadId> PartialWriteTable::list_threads() {
  std::vector<ThreadId> thread_ids;
  if (write_count_ == 0) return thread_ids;
  MutexLock lock(mutex_);
  for (const auto& [thread_id, write] : writes_) thread_ids.push_back(thread_id);
  return thread_ids;
}

void PartialWriteTable::remove_handle(const FileHandle& handle) {
  MutexLock lock(mutex_);
  std::erase_if(writes_, [&](const auto& entry) { return entry.second.handle == &handle; });
  write_count_ = writes_.size();
}

}  // namespace sparsefs::vfs
