#include "vfs/draft_saver.h"

#include <spdlog/spdlog.h>

namespace sparsefs::vfs {

DraftSaver::DraftSaver(const Environment& environment)
    : options_(environment.options),
      contexts_(environment.contexts),
      saved_counter_(get_counter("saved_drafts", "Sets of unsynced changes that were saved as a draft")),
      lost_counter_(get_counter("lost_drafts", "Sets of unsynced changes that could not be saved as a draft")),
      pool_("draft", options_.draft_thread_count) {}

void DraftSaver::save_draft(std::unique_ptr<overlay::DiscardedChanges> changes, std::string file_description) {
  MutexLock lock(mutex_);
  if (pending_draft_count_ >= options_.max_pending_draft_count) {
    record_result(make_error(ErrorCode::kUnavailable, "{} other drafts are being saved", pending_draft_count_),
                  file_description);
    return;
  }
  ++pending_draft_count_;
  // The timeout includes the time in the queue, during which the changes hold staging space.
  CallContext context{make_deadline(options_.draft_timeout), Priority::kCommit, contexts_.get_stop_token()};
  pool_.submit([this, changes = std::move(changes), file_description = std::move(file_description),
                context = std::move(context)]() mutable {
    const Status status = std::exchange(changes, nullptr)->save_draft(context);
    MutexLock result_lock(mutex_);
    record_result(status, file_description);
    --pending_draft_count_;
    draft_finished_.notify_all();
  });
}

void DraftSaver::wait_until_idle(Deadline deadline) {
  MutexLock lock(mutex_);
  while (pending_draft_count_ > 0 && draft_finished_.wait_until(mutex_, deadline)) {
  }
}

size_t DraftSaver::get_lost_draft_count() {
  MutexLock lock(mutex_);
  return lost_draft_count_;
}

void DraftSaver::record_result(const Status& status, const std::string& file_description) {
  if (status) {
    saved_counter_.Increment();
    spdlog::info("the unsynced changes to {} are in its history", file_description);
  } else {
    ++lost_draft_count_;
    lost_counter_.Increment();
    spdlog::error("the unsynced changes to {} are lost: {}", file_description, status.error().message);
  }
}

}  // namespace sparsefs::vfs
