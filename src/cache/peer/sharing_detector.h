#pragma once

#include <unordered_map>

#include "base/mutex.h"
#include "format/chunk.h"

namespace sparsefs::cache {

// Follows whether other hosts read the chunks of one open file, and samples the lookups where none does. It counts by
// upload ID, because a clone's own chunks say nothing about those of its base. Thread-safe.
class SharingDetector {
 public:
  // After this many misses in a row, only every kSamplingInterval-th chunk of the upload is looked up, the same ones on
  // all hosts.
  static constexpr uint32_t kMaxMissCount = 64;
  static constexpr uint32_t kSamplingInterval = 8;

  // `served_count` is the number of responses with blocks that this host has sent so far.
  explicit SharingDetector(uint64_t served_count) : served_count_(served_count) {}

  // The host that is ahead of the others has only misses, and learns of them from the blocks that it serves.
  void update_served_count(uint64_t served_count) EXCLUDES(mutex_);
  void record_lookup(const format::ChunkKey& chunk, bool is_hit) EXCLUDES(mutex_);

  bool should_look_up(const format::ChunkKey& chunk) EXCLUDES(mutex_);
  // Whether a lookup has hit, or this host has served blocks, since the file was opened.
  bool is_shared() EXCLUDES(mutex_);

 private:
  Mutex mutex_;
  std::unordered_map<format::UploadId, uint32_t> miss_counts_ GUARDED_BY(mutex_);
  uint64_t served_count_ GUARDED_BY(mutex_);
  bool is_shared_ GUARDED_BY(mutex_) = false;
};

}  // namespace sparsefs::cache
