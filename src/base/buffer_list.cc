#include "base/buffer_list.h"

#include <algorithm>

#include "base/result.h"

namespace sparsefs {

template <typename Visitor>
void BufferList::visit_parts(ByteRange range, Visitor visitor) const {
  CHECK(range.end() <= size_);
  uint64_t position = 0;
  for (auto part = parts_.begin(); position < range.end(); position += part->size(), ++part) {
    const uint64_t begin = std::max(range.offset, position);
    const uint64_t end = std::min(range.end(), position + part->size());
    if (begin < end) visitor(*part, ByteRange{begin - position, end - begin});
  }
}

void BufferList::append(Buffer buffer) {
  size_ += buffer.size();
  if (!buffer.empty()) parts_.push_back(std::move(buffer));
}

BufferList BufferList::slice(ByteRange range) const {
  BufferList result;
  visit_parts(
      range, [&](const Buffer& part, ByteRange overlap) { result.append(part.slice(overlap.offset, overlap.length)); });
  return result;
}

ByteSpan BufferList::find_contiguous(ByteRange range) const {
  ByteSpan bytes;
  visit_parts(range, [&](const Buffer& part, ByteRange overlap) {
    if (overlap.length == range.length) bytes = part.span().subspan(overlap.offset, overlap.length);
  });
  return bytes;
}

void BufferList::copy_to(uint64_t offset, MutableByteSpan output) const {
  uint8_t* target = output.data();
  visit_parts({offset, output.size()}, [&](const Buffer& part, ByteRange overlap) {
    target = std::copy_n(part.data() + overlap.offset, overlap.length, target);
  });
}

Buffer BufferList::join() const {
  if (parts_.size() == 1) return parts_.front();
  Buffer joined = Buffer::allocate(size_);
  copy_to(0, joined.span());
  return joined;
}

}  // namespace sparsefs
