#pragma once

#include <array>
#include <atomic>

#include "base/file.h"
#include "base/mutex.h"

namespace sparsefs::overlay {

// Append-only space for staged bytes. One thread appends at a time; reads of what it has appended are thread-safe.
class StagingSegment {
 public:
  static constexpr uint32_t kCapacity = kMiB;

  virtual ~StagingSegment() = default;

  // Returns the offset of `bytes`, which must fit. A failure changes no earlier byte.
  virtual Result<uint32_t> append(ByteSpan bytes) = 0;
  // These return exactly what was appended, or fail with kIo. The result of load() may share the segment's memory.
  virtual Status read(uint32_t offset, MutableByteSpan output) const = 0;
  virtual Result<Buffer> load(uint32_t offset, uint32_t length) const = 0;
  virtual uint32_t get_size() const = 0;
};

class MemorySegment final : public StagingSegment {
 public:
  // The first `size` bytes of `memory` count as appended.
  MemorySegment(Buffer memory, uint32_t size) : memory_(std::move(memory)), size_(size) {}

  Result<uint32_t> append(ByteSpan bytes) override;
  Status read(uint32_t offset, MutableByteSpan output) const override;
  Result<Buffer> load(uint32_t offset, uint32_t length) const override;
  uint32_t get_size() const override { return size_; }

 private:
  const Buffer memory_;
  std::atomic<uint32_t> size_;
};

// A part of a staging file, with the checksum of each page in memory. After a failed writeback the kernel drops the
// page and later reads whatever the disk held before, and some filesystems never report that.
class FileSegment final : public StagingSegment {
 public:
  FileSegment(const File& file, uint64_t file_offset) : file_(file), file_offset_(file_offset) {}

  Result<uint32_t> append(ByteSpan bytes) override EXCLUDES(mutex_);
  Status read(uint32_t offset, MutableByteSpan output) const override EXCLUDES(mutex_);
  Result<Buffer> load(uint32_t offset, uint32_t length) const override EXCLUDES(mutex_);
  uint32_t get_size() const override EXCLUDES(mutex_);

 private:
  static constexpr uint32_t kChecksumPageSize = 4 * kKiB;
  using Checksums = std::array<uint64_t, kCapacity / kChecksumPageSize>;

  const File& file_;
  const uint64_t file_offset_;
  mutable Mutex mutex_;
  uint32_t size_ GUARDED_BY(mutex_) = 0;
  Checksums checksums_ GUARDED_BY(mutex_){};  // CRC-64 of each page's bytes below `size_`.
};

}  // namespace sparsefs::overlay
