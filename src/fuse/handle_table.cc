#include "fuse/handle_table.h"

namespace sparsefs::fuse {
namespace {

constexpr int kAddressBitCount = 48;
constexpr uint64_t kAddressMask = (uint64_t{1} << kAddressBitCount) - 1;

// Both are constant once requests are served.
uint64_t id_prefix = 0;
std::unordered_map<uint64_t, vfs::Handle*> inherited_handles;

}  // namespace

void HandleTable::inherit_handles(uint64_t process_number, const vfs::OpenHandles& handles) {
  CHECK(process_number <= kMaxProcessNumber);
  id_prefix = process_number << kAddressBitCount;
  const auto insert_handles = [this](const auto& handles_by_id) {
    for (const auto& [id, handle] : handles_by_id) {
      inherited_handles[id] = handle.get();
      insert_handle(id, handle);
    }
  };
  insert_handles(handles.files);
  insert_handles(handles.directories);
}

vfs::OpenHandles HandleTable::list_handles() {
  vfs::OpenHandles result;
  MutexLock lock(mutex_);
  for (const auto& [id, handle] : handles_) {
    if (auto file = std::dynamic_pointer_cast<vfs::FileHandle>(handle)) {
      result.files[id] = std::move(file);
    } else {
      result.directories[id] = std::static_pointer_cast<vfs::DirectoryHandle>(handle);
    }
  }
  return result;
}

uint64_t HandleTable::add_handle(const std::shared_ptr<vfs::Handle>& handle) {
  const auto address = std::bit_cast<uint64_t>(handle.get());
  CHECK(address <= kAddressMask);
  insert_handle(id_prefix | address, handle);
  return id_prefix | address;
}

void HandleTable::remove_handle(uint64_t id) {
  recovery_table_.remove_handle(id);
  std::shared_ptr<vfs::Handle> handle;  // Destroyed after the mutex is released.
  MutexLock lock(mutex_);
  handle = std::move(handles_.extract(id).mapped());
}

vfs::Handle* HandleTable::find_handle(uint64_t id) {
  if ((id & ~kAddressMask) == id_prefix) return std::bit_cast<vfs::Handle*>(id & kAddressMask);
  const auto found = inherited_handles.find(id);
  return found == inherited_handles.end() ? nullptr : found->second;
}

void HandleTable::insert_handle(uint64_t id, const std::shared_ptr<vfs::Handle>& handle) {
  const auto* file = dynamic_cast<const vfs::FileHandle*>(handle.get());
  if (file != nullptr) {
    recovery_table_.add_handle(id, vfs::add_generation(file->get_node()->get_id(), file->get_generation()),
                               vfs::is_open_for_writing(file->get_open_flags()));
  }
  MutexLock lock(mutex_);
  handles_[id] = handle;
}

}  // namespace sparsefs::fuse
