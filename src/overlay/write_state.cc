#include "overlay/write_state.h"

#include <spdlog/spdlog.h>

namespace sparsefs::overlay {

WriteState WriteState::create(const OverlayOptions& options, const CommittedBase& base) {
  return {{.base_commit = base.commit, .base_mtime = base.mtime, .mtime = base.mtime},
          LayerStack(options, base.revision),
          base.pin,
          base.discarded_commit,
          base.moved_append_pin};
}

CommittedBase WriteState::get_committed_base() const {
  // No commit starts before the discarded one is resolved, so at most one of the two exists.
  return {layers.get_base(),
          base_commit,
          base_mtime,
          base_pin,
          discarded_commit ? discarded_commit : layers.get_pending_commit(),
          moved_append_pin};
}

Status WriteState::check_upload_access(SteadyClock::time_point start) const {
  constexpr Duration kDeniedUploadTimeout = std::chrono::seconds(5);
  const bool is_denied = last_background_error && last_background_error->code == ErrorCode::kPermissionDenied &&
                         last_upload_error_time > std::max(start, last_progress_time) + kDeniedUploadTimeout;
  return is_denied ? Status(std::unexpected(*last_background_error)) : Status();
}

void WriteState::record_progress() {
  last_progress_time = SteadyClock::now();
  last_background_error.reset();
}

// A composition that is repeated after a failure needs time to get as far again. Each wait allows that to one whole
// attempt after the last progress, so it ends even if every attempt fails.
SteadyClock::time_point WriteState::get_progress_time(SteadyClock::time_point start) const {
  const SteadyClock::time_point progress_time = std::max(start, last_progress_time);
  return previous_composition_time <= progress_time ? std::max(progress_time, last_step_time) : progress_time;
}

void WriteState::fail_permanently(const Error& error) {
  if (permanent_error) return;
  spdlog::error("uncommitted writes of an open file cannot be committed: {}", error.message);
  permanent_error = {ErrorCode::kIo, error.message};
}

void SharedWriteState::notify_change() {
  {
    const MutexLock lock(mutex_);
    account_.set_range_count(state_.layers.count_ranges());
  }
  state_changed_.notify_all();
}

Status SharedWriteState::wait_until(const std::function<bool(const WriteState&)>& is_ready, const CallContext& limit) {
  const auto start = SteadyClock::now();
  const std::stop_callback on_stop(limit.stop_token, [this] { notify_change(); });
  const MutexLock lock(mutex_);
  while (!is_ready(state_)) state_changed_.wait_until(mutex_, TRY(find_wait_deadline(start, limit)));
  return {};
}

Status SharedWriteState::check_progress(SteadyClock::time_point start, const CallContext& limit) {
  const MutexLock lock(mutex_);
  TRY(find_wait_deadline(start, limit));
  return {};
}

Result<Deadline> SharedWriteState::find_wait_deadline(SteadyClock::time_point start, const CallContext& limit) const {
  if (state_.permanent_error) return std::unexpected(*state_.permanent_error);
  if (limit.stop_token.stop_requested()) return make_error(ErrorCode::kCancelled, "the wait for uploads was cancelled");
  const Deadline progress_deadline = state_.get_progress_time(start) + io_timeout_;
  const Deadline deadline = std::min(progress_deadline, limit.deadline);
  if (SteadyClock::now() < deadline) return deadline;
  const Error cause = state_.last_background_error.value_or(Error{ErrorCode::kUnavailable, "no reply"});
  const ErrorCode code = cause.code == ErrorCode::kNoSpace ? ErrorCode::kNoSpace : ErrorCode::kUnavailable;
  if (deadline < progress_deadline) return make_error(code, "uploads did not finish in time: {}", cause.message);
  return make_error(code, "no upload progress within io_timeout = {}: {}", io_timeout_, cause.message);
}

void SharedWriteState::cancel() {
  update([](WriteState& state) {
    if (!state.permanent_error) state.permanent_error = {ErrorCode::kCancelled, "the file was abandoned"};
  });
  stop_source_.request_stop();
}

}  // namespace sparsefs::overlay
