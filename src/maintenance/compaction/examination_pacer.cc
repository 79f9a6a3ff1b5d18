#include "maintenance/compaction/examination_pacer.h"

namespace sparsefs::maintenance {
namespace {

bool exceeds_by_a_tenth(uint64_t value, uint64_t reference) { return value > reference + reference / 10; }

}  // namespace

void ExaminationPacer::record_stored_bytes(uint64_t stored_bytes) {
  stored_bytes_ = stored_bytes;
  min_stored_bytes_ = std::min(min_stored_bytes_.value_or(stored_bytes), stored_bytes);
}

void ExaminationPacer::record_examination(const std::optional<format::Revision>& compact_head) {
  compact_head_ = compact_head;
  if (min_stored_bytes_) min_stored_bytes_ = stored_bytes_;
  skipped_pass_count_ = 0;
}

bool ExaminationPacer::count_pass() {
  if (!compact_head_ || head_.extent_count < kMinPacedExtentCount) return true;
  return ++skipped_pass_count_ > kMaxSkippedPassCount ||
         exceeds_by_a_tenth(head_.extent_count, compact_head_->extent_count) ||
         exceeds_by_a_tenth(compact_head_->data_bytes, head_.data_bytes) ||
         exceeds_by_a_tenth(stored_bytes_, min_stored_bytes_.value_or(stored_bytes_));
}

}  // namespace sparsefs::maintenance
