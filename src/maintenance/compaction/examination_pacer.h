#pragma once

#include <optional>

#include "format/extent_tree.h"

namespace sparsefs::maintenance {

// Decides when the compactor examines one changed file. An examination reads the whole extent tree, however small the
// change, so a large tree waits until the file has changed by a tenth, or for kMaxSkippedPassCount passes. Not
// thread-safe.
class ExaminationPacer {
 public:
  static constexpr uint64_t kMinPacedExtentCount = 16384;  // About 0.1 CPU-seconds.
  static constexpr int kMaxSkippedPassCount = 720;         // Two hours by default.

  void record_head(const format::Revision& head) { head_ = head; }
  // `stored_bytes` includes the history.
  void record_stored_bytes(uint64_t stored_bytes);
  // `compact_head` is the head that needed no work, or nothing if the file must be examined again.
  void record_examination(const std::optional<format::Revision>& compact_head);
  // Counts a pass in which the file has unexamined changes, and returns whether to examine it.
  bool count_pass();

 private:
  format::Revision head_;
  std::optional<format::Revision> compact_head_;
  uint64_t stored_bytes_ = 0;
  std::optional<uint64_t> min_stored_bytes_;  // The minimum over the marks since the last one before the examination.
  int skipped_pass_count_ = 0;
};

}  // namespace sparsefs::maintenance
