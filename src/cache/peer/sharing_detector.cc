#include "cache/peer/sharing_detector.h"

#include <utility>

namespace sparsefs::cache {
namespace {

constexpr size_t kMaxUploadIdCount = 4096;

}  // namespace

void SharingDetector::update_served_count(uint64_t served_count) {
  MutexLock lock(mutex_);
  if (std::exchange(served_count_, served_count) == served_count) return;
  miss_counts_.clear();
  is_shared_ = true;
}

void SharingDetector::record_lookup(const format::ChunkKey& chunk, bool is_hit) {
  MutexLock lock(mutex_);
  if (miss_counts_.size() >= kMaxUploadIdCount) miss_counts_.clear();
  uint32_t& miss_count = miss_counts_[chunk.upload_id];
  miss_count = is_hit ? 0 : miss_count + 1;
  is_shared_ |= is_hit;
}

bool SharingDetector::should_look_up(const format::ChunkKey& chunk) {
  if (chunk.id.bytes.back() % kSamplingInterval == 0) return true;
  MutexLock lock(mutex_);
  const auto entry = miss_counts_.find(chunk.upload_id);
  return entry == miss_counts_.end() || entry->second < kMaxMissCount;
}

bool SharingDetector::is_shared() {
  MutexLock lock(mutex_);
  return is_shared_;
}

}  // namespace sparsefs::cache
