#include "vfs/flush/close_state.h"

namespace sparsefs::vfs {
namespace {

void check_invariants(const CloseState& state) {
  CHECK(state.completed_flush < state.next_flush && state.failure_flush <= state.next_flush);
  CHECK(state.phase == ClosePhase::kNormal || state.is_pending(state.failure_flush));
}

}  // namespace

std::optional<FlushNumber> CloseState::begin_flush() {
  if (phase == ClosePhase::kWritebackFailed) return std::nullopt;
  ++running_flush_count;
  return next_flush++;
}

void CloseState::end_flush(FlushNumber flush, bool has_succeeded) {
  CHECK(running_flush_count > 0 && flush < next_flush);
  --running_flush_count;
  if (has_succeeded) {
    completed_flush = std::max(completed_flush, flush);
    if (phase == ClosePhase::kAbandoned && !is_pending(abandonment_flush)) phase = ClosePhase::kCloseFailed;
    if (!is_pending(failure_flush)) phase = ClosePhase::kNormal;
  }
  check_invariants(*this);
}

void CloseState::record_failure(ClosePhase failure_phase, FlushNumber flush) {
  CHECK(failure_phase != ClosePhase::kNormal);
  phase = std::max(phase, failure_phase);
  failure_flush = std::max(failure_flush, flush);
  if (failure_phase == ClosePhase::kAbandoned) abandonment_flush = std::max(abandonment_flush, flush);
  check_invariants(*this);
}

FailureAction CloseState::resolve(const overlay::FileState& file, bool may_be_flushed) {
  if (phase == ClosePhase::kNormal || is_flushing()) return FailureAction::kKeep;
  const bool has_changes = phase == ClosePhase::kWritebackFailed || (file.is_dirty && !file.is_unlinked);
  if (has_changes && may_be_flushed) return FailureAction::kKeep;
  phase = ClosePhase::kNormal;
  completed_flush = next_flush++;
  check_invariants(*this);
  return has_changes ? FailureAction::kDiscard : FailureAction::kKeep;
}

}  // namespace sparsefs::vfs
