#include "vfs/handle_set.h"

#include "vfs/handle.h"

namespace sparsefs::vfs {

HandleSet::PendingOpen::PendingOpen(HandleSet& handles) : handles_(&handles) {
  ++handles.active_count_;
  ++handles.open_count_;
  MutexLock lock(handles.mutex_);
  ++handles.pending_open_count_;
}

HandleSet::PendingOpen::~PendingOpen() {
  if (handles_ == nullptr) return;
  --handles_->active_count_;
  MutexLock lock(handles_->mutex_);
  --handles_->pending_open_count_;
}

bool HandleSet::has_handle(const std::function<bool(const FileHandle&)>& predicate) {
  MutexLock lock(mutex_);
  return std::ranges::any_of(handles_,
                             [&](const FileHandle* handle) { return !handle->is_revoked_ && predicate(*handle); });
}

bool HandleSet::try_replace_file(const std::function<std::shared_ptr<overlay::OpenFile>()>& create_file) {
  MutexLock lock(mutex_);
  const auto has_accessed = [](const FileHandle* handle) { return !handle->is_revoked_ && handle->has_accessed(); };
  if (pending_open_count_ > 0 || std::ranges::any_of(handles_, has_accessed)) return false;
  const std::shared_ptr<overlay::OpenFile> file = create_file();
  if (!file) return false;
  for (FileHandle* handle : handles_) {
    if (!handle->is_revoked_) handle->file_ = file;
  }
  return true;
}

}  // namespace sparsefs::vfs
