#include "vfs/inode/handle_set.h"

#include "vfs/inode/handle.h"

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
  if (is_for_writing_) --handles_->pending_writer_count_;
}

bool HandleSet::PendingOpen::try_join_generation(std::optional<CacheGeneration> generation, bool is_for_writing) {
  MutexLock lock(handles_->mutex_);
  generation_ = generation.value_or(handles_->generation_);
  if (!is_for_writing) return true;
  if (generation_ != handles_->generation_ && handles_->has_writer()) return false;
  handles_->generation_ = generation_;
  ++handles_->pending_writer_count_;
  is_for_writing_ = true;
  return true;
}

void HandleSet::retire_revoked_mappings() {
  MutexLock lock(mutex_);
  if (has_revoked_mappable_handle(generation_) && !has_writer() && id_reservation_.expired()) {
    generation_ = static_cast<CacheGeneration>(++retirement_count_);
  }
}

HandleSet::IdReservation HandleSet::reserve_id() {
  retire_revoked_mappings();
  return reserve_current_id();
}

HandleSet::IdReservation HandleSet::reserve_current_id() {
  MutexLock lock(mutex_);
  IdReservation reservation = id_reservation_.lock();
  if (!reservation) id_reservation_ = reservation = std::make_shared<bool>();
  return reservation;
}

bool HandleSet::is_id_reserved() {
  MutexLock lock(mutex_);
  return !id_reservation_.expired();
}

bool HandleSet::may_have_revoked_mapping(CacheGeneration generation) {
  MutexLock lock(mutex_);
  return has_revoked_mappable_handle(generation);
}

bool HandleSet::has_revoked_mappable_handle(CacheGeneration generation) const {
  return std::ranges::any_of(handles_, [&](const FileHandle* handle) {
    return handle->is_revoked_ && handle->is_mappable() && handle->get_generation() == generation;
  });
}

std::optional<ThreadId> HandleSet::find_only_opener() {
  std::optional<ThreadId> opener_id;
  MutexLock lock(mutex_);
  for (const FileHandle* handle : handles_) {
    if (handle->get_generation() != generation_) continue;
    if (opener_id) return std::nullopt;
    opener_id = handle->get_opener().thread_id;
  }
  return opener_id;
}

std::set<CacheGeneration> HandleSet::list_retired_generations() {
  std::set<CacheGeneration> generations;
  if (retirement_count_ == 0) return generations;
  MutexLock lock(mutex_);
  for (const FileHandle* handle : handles_) {
    if (!handle->is_revoked_ && handle->get_generation() != generation_) generations.insert(handle->get_generation());
  }
  return generations;
}

bool HandleSet::has_writer() const {
  return pending_writer_count_ > 0 || std::ranges::any_of(handles_, [](const FileHandle* handle) {
           return !handle->is_revoked_ && is_open_for_writing(handle->get_open_flags());
         });
}

bool HandleSet::has_handle(const HandlePredicate& predicate) {
  MutexLock lock(mutex_);
  return std::ranges::any_of(handles_,
                             [&](const FileHandle* handle) { return !handle->is_revoked_ && predicate(*handle); });
}

bool HandleSet::try_replace_file(const HandlePredicate& keeps_revision,
                                 const std::function<std::shared_ptr<overlay::OpenFile>()>& create_file) {
  MutexLock lock(mutex_);
  const auto prevents_replacement = [&](const FileHandle* handle) {
    return !handle->is_revoked_ && keeps_revision(*handle);
  };
  if (pending_open_count_ > 0 || std::ranges::any_of(handles_, prevents_replacement)) return false;
  const std::shared_ptr<overlay::OpenFile> file = create_file();
  if (!file) return false;
  for (FileHandle* handle : handles_) {
    if (!handle->is_revoked_) handle->file_ = file;
  }
  return true;
}

}  // namespace sparsefs::vfs
