#include "vfs/flush/close_state.h"

namespace sparsefs::vfs {

std::optional<FlushGeneration> CloseState::begin_flush() {
  if (phase_ == ClosePhase::kWritebackFailed) return std::nullopt;
  ++flush_count_;
  return epoch_++;
}

void CloseState::end_flush(FlushGeneration epoch, bool has_succeeded) {
  CHECK(flush_count_ > 0 && epoch < epoch_);
  --flush_count_;
  if (has_succeeded) {
    settled_epoch_ = std::max(settled_epoch_, epoch);
    if (phase_ == ClosePhase::kAbandoned && !is_pending(abandonment_epoch_)) phase_ = ClosePhase::kCloseFailed;
    if (!is_pending(failure_epoch_)) phase_ = ClosePhase::kNormal;
  }
  check_invariants();
}

void CloseState::record_failure(ClosePhase phase, FlushGeneration epoch) {
  CHECK(phase != ClosePhase::kNormal);
  phase_ = std::max(phase_, phase);
  failure_epoch_ = std::max(failure_epoch_, epoch);
  if (phase == ClosePhase::kAbandoned) abandonment_epoch_ = std::max(abandonment_epoch_, epoch);
  check_invariants();
}

FailureAction CloseState::resolve(const overlay::FileState& file, bool may_be_flushed) {
  if (phase_ == ClosePhase::kNormal || is_flushing()) return FailureAction::kKeep;
  if (phase_ != ClosePhase::kWritebackFailed && (!file.is_dirty || file.is_unlinked)) {
    settle_pending_events();
    return FailureAction::kKeep;
  }
  if (may_be_flushed) return FailureAction::kKeep;
  settle_pending_events();
  return FailureAction::kDiscard;
}

void CloseState::settle_pending_events() {
  phase_ = ClosePhase::kNormal;
  settled_epoch_ = epoch_++;
  check_invariants();
}

void CloseState::check_invariants() const {
  CHECK(settled_epoch_ < epoch_ && failure_epoch_ <= epoch_);
  CHECK(phase_ == ClosePhase::kNormal || is_pending(failure_epoch_));
}

}  // namespace sparsefs::vfs
