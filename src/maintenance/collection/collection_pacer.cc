#include "maintenance/collection/collection_pacer.h"

#include "base/metrics.h"

namespace sparsefs::maintenance {
namespace {

// The unit of cost is one root, which takes about 1 ms of CPU in the whole cluster; see journal/collection-pacing.md.
constexpr uint64_t kChunksPerUnit = 128;
constexpr uint64_t kImageKeysPerUnit = 100;
constexpr int64_t kUnitsPerPause = 250;
// A root or a changed file counts as this much data, so that a change to one of many small files counts too.
constexpr uint64_t kBytesPerFile = 256 * kKiB;

uint64_t subtract_saturating(uint64_t left, uint64_t right) { return left - std::min(left, right); }

// Unlike the available bytes, these do not change with other users of the store's disks.
uint64_t count_used_bytes(const store::StoreUsage& usage) {
  return subtract_saturating(usage.capacity_bytes, usage.available_bytes);
}

}  // namespace

void CollectionPacer::begin_collection() {
  idle_deadline_ = Deadline::min();
  changed_file_count_ = released_bytes_ = changed_data_bytes_ = 0;
}

void CollectionPacer::finish_collection(const CollectionReport& report, std::optional<store::StoreUsage> usage) {
  const uint64_t cost =
      report.root_count + report.marked_chunk_count / kChunksPerUnit + report.image_key_count / kImageKeysPerUnit;
  const Duration idle_pause = pause_unit_ * static_cast<int64_t>(cost) / kUnitsPerPause;
  idle_deadline_ = clock_.now() + idle_pause;
  get_gauge("collection_idle_pause_seconds", "Time between two collections if little changes")
      .Set(std::chrono::duration<double>(idle_pause).count());
  garbage_limit_ = kMaxGarbageRatio * (report.marked_bytes + report.root_count * kBytesPerFile);
  usage_after_collection_ = usage_ = usage;
  large_file_sizes_.clear();
  for (const MarkedFile& file : report.files) {
    if (file.head.data_bytes > kBytesPerFile) large_file_sizes_[file.inode_id] = file.head.data_bytes;
  }
}

void CollectionPacer::record_change(const metadata::FileChange& change) {
  const uint64_t data_bytes = change.head ? change.head->data_bytes : 0;
  ++changed_file_count_;
  changed_data_bytes_ += data_bytes;
  if (const auto previous = large_file_sizes_.extract(change.inode_id)) {
    released_bytes_ += subtract_saturating(previous.mapped(), data_bytes);
  }
  if (data_bytes > kBytesPerFile) large_file_sizes_[change.inode_id] = data_bytes;
}

bool CollectionPacer::exceeds_garbage_limit() const {
  // Each written byte may have replaced another. A bucket reports no usage, so there each change counts as a rewrite.
  uint64_t written_bytes = changed_data_bytes_;
  uint64_t limit = garbage_limit_;
  if (usage_ && usage_after_collection_ && count_used_bytes(*usage_) > 0) {
    written_bytes = subtract_saturating(count_used_bytes(*usage_), count_used_bytes(*usage_after_collection_));
    if (written_bytes + released_bytes_ > usage_after_collection_->available_bytes / 4) limit = 0;
  }
  return written_bytes + released_bytes_ + changed_file_count_ * kBytesPerFile > limit;
}

bool CollectionPacer::is_collection_due() const { return clock_.now() >= idle_deadline_ || exceeds_garbage_limit(); }

}  // namespace sparsefs::maintenance
