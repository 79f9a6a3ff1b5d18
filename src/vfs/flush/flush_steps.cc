// How a FlushController takes a cut and commits it.

#include <spdlog/spdlog.h>

#include "vfs/flush/flush_controller.h"
#include "vfs/io_error.h"

namespace sparsefs::vfs {
namespace {

std::unexpected<Error> make_writeback_error() {
  return make_error(ErrorCode::kIo, "stores to a mapping of the file were lost in a failed page writeback");
}

}  // namespace

Result<FlushController::Flush> FlushController::begin_flush(const FileHandle* handle, CommitKind kind,
                                                            const Caller& caller) {
  record_ring_deaths();
  MutexLock lock(mutex_);
  if (kind != CommitKind::kSync) TRY(wait_for_classification(caller.stop_token));
  if (handle != nullptr) TRY(handle->check_usable());
  if (state_.get_phase() == ClosePhase::kAbandoned && kind != CommitKind::kSync) return make_failed_writer_error();
  // The caller may have seen a write fail because of the stop, so its changes are not known to be whole.
  if (is_stopped_ && inodes_.get_file(*node_)->get_state().is_dirty) return make_stopped_error();
  const std::optional<FlushGeneration> epoch = state_.begin_flush();
  if (!epoch) return make_writeback_error();
  return Flush{*epoch, kind, inodes_.get_file(*node_)};
}

void FlushController::end_flush(Flush& flush, const Status& status) {
  flush.cut.reset();
  state_.end_flush(flush.epoch, status.has_value());
  deaths_.remove_cut(flush.epoch, status.has_value());
  decide_deaths();
  if (status && !state_.is_pending(unreported_failure_epoch_)) unreported_failure_time_.reset();
  if (state_.get_phase() == ClosePhase::kNormal) is_discard_requested_ = false;
  start_resolution();
  state_changed_.notify_all();
}

std::optional<overlay::Cut> FlushController::try_take_cut(overlay::OpenFile& file, ThreadId thread_id, CutMode mode) {
  return mode == CutMode::kInodeIsLocked ? file.take_cut() : file.try_take_cut(thread_id);
}

void FlushController::assign_cut(Flush& flush, overlay::Cut cut) {
  deaths_.add_cut(flush.epoch, cut.get_last_change(), flush.kind == CommitKind::kSync);
  flush.cut.emplace(std::move(cut));
}

Status FlushController::take_cut(Flush& flush, const Caller& caller, CutMode mode) {
  const auto try_assign_cut = [&](CutMode present_mode) {
    MutexLock lock(mutex_);
    if (auto cut = try_take_cut(*flush.file, caller.thread_id, present_mode)) assign_cut(flush, *std::move(cut));
    return flush.cut.has_value();
  };
  if (try_assign_cut(mode)) return {};
  const auto assign_cut_at_barrier = [&] {
    record_torn_writes();
    try_assign_cut(CutMode::kInodeIsLocked);
  };
  return io_.run_at_barrier(assign_cut_at_barrier, caller.stop_token);
}

Status FlushController::check_cut(const Flush& flush, const std::stop_token& stop_token) {
  const auto start = SteadyClock::now();
  MutexLock lock(mutex_);
  if (flush.kind != CommitKind::kSync) {
    while (deaths_.follows_undecided_death(flush.epoch)) {
      TRY(flush.file->check_progress(start, stop_token));
      state_changed_.wait_until(mutex_, make_deadline(kStopPollInterval));
    }
    if (deaths_.has_abandoned_changes(flush.epoch)) return make_failed_writer_error();
  }
  // The writeback may have failed between begin_flush() and the cut.
  if (state_.get_phase() == ClosePhase::kWritebackFailed) return make_writeback_error();
  return {};
}

Status FlushController::run_flush(Flush& flush, const Caller& caller, CutMode mode) {
  Status status = flush.cut ? Status() : take_cut(flush, caller, mode);
  if (status) status = check_cut(flush, caller.stop_token);
  if (status) status = flush.file->commit_cut(flush.cut.value(), flush.kind, caller.stop_token);
  if (!status) spdlog::warn("flush of {} failed: {}", io_.describe_file(), status.error().message);
  return convert_io_result(status);
}

void FlushController::start_commit(overlay::Cut cut) {
  const std::optional<FlushGeneration> epoch = state_.begin_flush();
  if (!epoch) return;
  Flush flush{*epoch, CommitKind::kBackground, inodes_.get_file(*node_)};
  assign_cut(flush, std::move(cut));
  continue_flush(std::move(flush));
}

void FlushController::continue_flush(Flush flush) {
  start_task([this, flush = std::move(flush)]() mutable {
    const ProcessTime start_time = services_.processes.get_current_time();
    const Status status = run_flush(flush, {}, CutMode::kUseBarrier);
    MutexLock lock(mutex_);
    if (!status && !deaths_.has_abandoned_changes(flush.epoch)) {
      state_.record_failure(ClosePhase::kCloseFailed);
      record_unreported_failure(start_time, state_.get_epoch());
    }
    end_flush(flush, status);
  });
}

}  // namespace sparsefs::vfs
