#include "vfs/flush/draft_saver.h"

#include <spdlog/spdlog.h>

#include "vfs/flush/file_tasks.h"

namespace sparsefs::vfs {
namespace {

std::string_view describe_failure(ClosePhase phase) {
  if (phase == ClosePhase::kUnsynced) return "it has the policy commit=fsync, and was closed without fsync";
  if (phase == ClosePhase::kAbandoned) return "its writer was killed, or the mount is stopping";
  return phase == ClosePhase::kCloseFailed ? "its last close or its commit in the background failed"
                                           : "a page writeback failed";
}

}  // namespace

DraftSaver::DraftSaver(const Environment& environment)
    : options_(environment.options),
      contexts_(environment.contexts),
      abandoned_counter_(
          get_counter("unfinished_saves", "Files whose killed writer left changes that did not become the head")),
      lost_close_counter_(get_counter("lost_closes", "Closed files whose writes did not become the head")),
      unsynced_counter_(
          get_counter("unsynced_closes", "Files with commit=fsync that were closed with unsynced changes")),
      saved_counter_(get_counter("saved_drafts", "Sets of unsynced changes that were saved as a draft")),
      lost_counter_(get_counter("lost_drafts", "Sets of unsynced changes that could not be saved as a draft")),
      pool_("draft", options_.draft_thread_count) {}

void DraftSaver::save_draft(Discard discard, std::shared_ptr<overlay::DiscardedChanges> changes) {
  spdlog::warn("the unsynced changes to {} are not committed: {}", discard.file_description,
               describe_failure(discard.cause));
  if (discard.cause == ClosePhase::kUnsynced) {
    unsynced_counter_.Increment();
  } else {
    (discard.cause == ClosePhase::kAbandoned ? abandoned_counter_ : lost_close_counter_).Increment();
  }
  if (!changes) return;
  MutexLock lock(mutex_);
  const auto draft =
      pending_drafts_.emplace(discard.inode_id, PendingDraft{make_deadline(options_.draft_wait_timeout), changes});
  // The timeout includes the time in the queue, during which the changes hold staging space.
  CallContext context{make_deadline(options_.draft_timeout), Priority::kCommit, contexts_.get_stop_token()};
  pool_.submit([this, draft, changes = std::move(changes), discard = std::move(discard),
                context = std::move(context)]() mutable {
    if (discard.on_start) discard.on_start(discard);
    // A rename may publish this draft, which can have stores that followed the last close.
    const auto timeout = discard.cause == ClosePhase::kUnsynced ? overlay::DraftTimeout::kWithoutProgress
                                                                : overlay::DraftTimeout::kFixed;
    const Result<etcd::Sequence> sequence =
        std::exchange(changes, nullptr)->save_draft(context, discard.fallback, timeout);
    if (sequence.value_or(0) != 0 && discard.on_saved) discard.on_saved(*sequence);
    const Status status = sequence.transform([](etcd::Sequence) {});
    MutexLock result_lock(mutex_);
    record_result(status, discard.file_description);
    pending_drafts_.erase(draft);
    draft_finished_.notify_all();
  });
}

void DraftSaver::wait_for_file(InodeId inode_id) {
  MutexLock lock(mutex_);
  if (!pending_drafts_.contains(inode_id)) return;
  const Deadline deadline = std::prev(pending_drafts_.upper_bound(inode_id))->second.wait_deadline;
  while (pending_drafts_.contains(inode_id) && draft_finished_.wait_until(mutex_, deadline)) {
  }
}

Status DraftSaver::wait_until_saved(InodeId inode_id, const CallContext& context) {
  const auto start = SteadyClock::now();
  MutexLock lock(mutex_);
  while (pending_drafts_.contains(inode_id)) {
    TRY(metadata::check_context(context, "waiting for a draft"));
    if (const auto changes = pending_drafts_.find(inode_id)->second.changes.lock())
      TRY(changes->check_upload_access(start));
    draft_finished_.wait_until(mutex_, make_deadline(kStopPollInterval));
  }
  return {};
}

bool DraftSaver::is_idle() {
  MutexLock lock(mutex_);
  return pending_drafts_.empty();
}

void DraftSaver::wait_until_idle(Deadline deadline) {
  MutexLock lock(mutex_);
  while (!pending_drafts_.empty() && draft_finished_.wait_until(mutex_, deadline)) {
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
