#pragma once

#include <array>
#include <functional>

#include "base/file.h"
#include "base/mutex.h"

namespace sparsefs::overlay {

// An append-only part of a staging file, with the checksum of each page in memory. After a failed writeback the kernel
// drops the page and later reads whatever the disk held before, and some filesystems never report that.
// One thread appends at a time; reads are thread-safe.
class StagingSegment {
 public:
  static constexpr uint32_t kCapacity = kMiB;

  // The destructor calls `release`, with true if an append has succeeded.
  StagingSegment(const File& file, uint64_t file_offset, std::move_only_function<void(bool)> release)
      : file_(file), file_offset_(file_offset), release_(std::move(release)) {}
  ~StagingSegment() { release_(get_size() > 0); }

  // Returns the offset of `bytes`, which must fit. A failure changes no earlier byte.
  Result<uint32_t> append(ByteSpan bytes) EXCLUDES(mutex_);
  // Fails with kIo unless the disk returns exactly what was appended.
  Status read(uint32_t offset, MutableByteSpan output) const EXCLUDES(mutex_);
  uint32_t get_size() const EXCLUDES(mutex_);

 private:
  static constexpr uint32_t kChecksumPageSize = 4 * kKiB;
  using Checksums = std::array<uint64_t, kCapacity / kChecksumPageSize>;

  const File& file_;
  const uint64_t file_offset_;
  std::move_only_function<void(bool)> release_;
  mutable Mutex mutex_;
  uint32_t size_ GUARDED_BY(mutex_) = 0;
  Checksums checksums_ GUARDED_BY(mutex_){};  // CRC-64 of each page's bytes below `size_`.
};

}  // namespace sparsefs::overlay
