#include "overlay/memory_budget.h"

#include <algorithm>

namespace sparsefs::overlay {

void MemoryBudget::Account::set_range_count(size_t range_count) {
  if (range_count == range_count_) return;
  if (range_count_ == 0) ++budget_.file_count_;
  if (range_count == 0) --budget_.file_count_;
  budget_.range_count_ += range_count - range_count_;
  range_count_ = range_count;
}

MemoryBudget::MemoryBudget(const OverlayOptions& options)
    : default_limits_{options.max_layer_range_count, options.max_uploaded_range_count},
      max_range_count_(options.write_memory_size / kBytesPerRange) {}

RangeLimits MemoryBudget::get_limits() const {
  const size_t range_count = range_count_;
  if (range_count < max_range_count_ / 4 * 3) return default_limits_;
  // seal_count and fold_count add up to less than the share, so a file whose writers wait always has work to start.
  const size_t share = std::max<size_t>(4, max_range_count_ / std::max<size_t>(1, file_count_));
  return {.seal_count = std::min(default_limits_.seal_count, share / 4),
          .fold_count = std::min(default_limits_.fold_count, share / 2),
          .wait_count = range_count < max_range_count_ ? SIZE_MAX : share};
}

}  // namespace sparsefs::overlay
