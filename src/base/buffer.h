#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

namespace sparsefs {

using ByteSpan = std::span<const uint8_t>;
using MutableByteSpan = std::span<uint8_t>;

inline ByteSpan as_byte_span(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}
inline std::string_view as_string_view(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// A reference-counted view of a heap block. Copies and slices share the bytes, so write only before sharing.
// Blocks of 4 KiB or more are 4 KiB-aligned (for O_DIRECT). Large ones are recycled through a pool, because
// faulting in new pages costs more than copying into them.
class Buffer {
 public:
  Buffer() = default;
  // The contents are unspecified.
  static Buffer allocate(size_t size);
  static Buffer copy_from(ByteSpan bytes);

  uint8_t* data() const { return data_.get(); }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  MutableByteSpan span() const { return {data(), size_}; }
  Buffer slice(size_t offset, size_t length) const;

 private:
  Buffer(std::shared_ptr<uint8_t> data, size_t size) : data_(std::move(data)), size_(size) {}

  std::shared_ptr<uint8_t> data_;
  size_t size_ = 0;
};

// Returns to the system the pool's slabs that have been unused since the previous call. Call it every few seconds.
void trim_buffer_pool();

}  // namespace sparsefs
