#pragma once

#include <unordered_map>

#include "base/clock.h"
#include "maintenance/collection/collection.h"
#include "metadata/session/change_reader.h"

namespace sparsefs::maintenance {

// Decides when a full collection is due. One costs in proportion to the whole filesystem, so it waits until a fixed
// share of that has changed, or for a pause that grows with the filesystem. Its cost per change and its cost per idle
// hour are then both bounded. A wrong estimate only delays the freeing of space. Not thread-safe.
class CollectionPacer {
 public:
  static constexpr double kMaxGarbageRatio = 1.0 / 16;

  // The idle pause is `pause_unit` for each 250 revisions.
  CollectionPacer(Duration pause_unit, Clock& clock) : pause_unit_(pause_unit), clock_(clock) {}

  // Call it before each collection, whose snapshot will include the changes so far.
  void begin_collection();
  // `usage` is the store's after the sweep.
  void finish_collection(const CollectionReport& report, std::optional<store::StoreUsage> usage);
  void record_change(const metadata::FileChange& change);
  void record_usage(const store::StoreUsage& usage) { usage_ = usage; }

  bool is_collection_due() const;
  // Whether the changes since the last collection may have left kMaxGarbageRatio of garbage.
  bool exceeds_garbage_limit() const;

 private:
  const Duration pause_unit_;
  Clock& clock_;
  Deadline idle_deadline_ = Deadline::min();  // Stays in the past until a collection succeeds.
  uint64_t garbage_limit_ = UINT64_MAX;
  uint64_t changed_file_count_ = 0;
  uint64_t released_bytes_ = 0;      // By removals and truncations.
  uint64_t changed_data_bytes_ = 0;  // The size of the changed files, once per change.
  std::optional<store::StoreUsage> usage_after_collection_;
  std::optional<store::StoreUsage> usage_;
  std::unordered_map<metadata::InodeId, uint64_t> large_file_sizes_;
};

}  // namespace sparsefs::maintenance
