#pragma once

#include <vector>

#include "base/buffer.h"
#include "base/units.h"

namespace sparsefs {

// A sequence of bytes that is held in several buffers. Lookups are linear in their number.
class BufferList {
 public:
  BufferList() = default;
  explicit BufferList(Buffer buffer) { append(std::move(buffer)); }

  void append(Buffer buffer);

  size_t size() const { return size_; }
  const std::vector<Buffer>& get_parts() const { return parts_; }
  // Shares the bytes of `range`.
  BufferList slice(ByteRange range) const;
  // Returns the bytes of `range` in place if one part has them all, and otherwise an empty span.
  ByteSpan find_contiguous(ByteRange range) const;
  void copy_to(uint64_t offset, MutableByteSpan output) const;
  // Copies only if there are several parts.
  Buffer join() const;

 private:
  // Calls visitor(const Buffer&, ByteRange) for each part that overlaps `range`, with the overlap within that part.
  template <typename Visitor>
  void visit_parts(ByteRange range, Visitor visitor) const;

  std::vector<Buffer> parts_;  // None is empty.
  size_t size_ = 0;
};

}  // namespace sparsefs
