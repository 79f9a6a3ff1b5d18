#pragma once

#include <memory>

#include "overlay/staging_segment.h"

namespace sparsefs::overlay {

// The bytes of one write that is not staged yet. If they are all of a Buffer that nothing will change, staging may keep
// that in place of a copy, or free it while the write waits.
class WriteData {
 public:
  template <std::convertible_to<ByteSpan> Range>
  WriteData(const Range& bytes) : bytes_(bytes), size_(bytes_.size()) {}
  explicit WriteData(Buffer buffer) : bytes_(buffer.span()), size_(buffer.size()), buffer_(std::move(buffer)) {}

  size_t get_size() const { return size_; }
  const Buffer& get_buffer() const { return buffer_; }
  // Returns the offset of the bytes in `segment`.
  Result<uint32_t> append_to(StagingSegment& segment) const {
    return overflow_ ? segment.append(TRY(overflow_->load(0, size_)).span()) : segment.append(bytes_);
  }
  // Copies the bytes to `segment`, which is empty, and releases the buffer. A failure changes nothing.
  Status move_to(std::shared_ptr<StagingSegment> segment) {
    TRY(append_to(*segment));
    overflow_ = std::move(segment);
    bytes_ = {};
    buffer_ = {};
    return {};
  }

 private:
  ByteSpan bytes_;
  size_t size_;
  Buffer buffer_;
  std::shared_ptr<StagingSegment> overflow_;
};

}  // namespace sparsefs::overlay
