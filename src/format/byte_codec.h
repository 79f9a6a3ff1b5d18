#pragma once

#include <bit>
#include <concepts>
#include <cstring>
#include <string>
#include <vector>

#include "base/hash.h"

namespace sparsefs::format {

static_assert(std::endian::native == std::endian::little, "stored integers are little-endian");

// Appends fixed-width little-endian integers, unsigned LEB128 integers and hashes.
class ByteEncoder {
 public:
  void write_bytes(ByteSpan bytes) { bytes_.insert(bytes_.end(), bytes.begin(), bytes.end()); }
  void write_hash(const Hash& hash) { write_bytes(hash.bytes); }

  template <std::unsigned_integral Integer>
  void write_fixed(Integer value) {
    for (size_t index = 0; index < sizeof value; ++index) bytes_.push_back(static_cast<uint8_t>(value >> (index * 8)));
  }

  void write_varint(uint64_t value) {
    for (; value >= 0x80; value >>= 7) bytes_.push_back(static_cast<uint8_t>(value | 0x80));
    bytes_.push_back(static_cast<uint8_t>(value));
  }

  // Writes the length as a varint, and then the bytes.
  void write_string(std::string_view text) {
    write_varint(text.size());
    write_bytes(as_byte_span(text));
  }

  ByteSpan get_bytes() const { return bytes_; }

 private:
  std::vector<uint8_t> bytes_;
};

// Reads what ByteEncoder wrote from untrusted input. A failed read returns zeros and makes is_valid() false for good.
class ByteDecoder {
 public:
  explicit ByteDecoder(ByteSpan bytes) : remaining_(bytes) {}

  Hash read_hash() {
    Hash hash;
    read_into(hash.bytes.data(), hash.bytes.size());
    return hash;
  }

  template <std::unsigned_integral Integer>
  Integer read_fixed() {
    Integer value = 0;
    read_into(&value, sizeof value);
    return value;
  }

  // Fails on a value above `maximum`, and on any encoding but the shortest.
  uint64_t read_varint(uint64_t maximum = UINT64_MAX) {
    uint64_t value = 0;
    for (unsigned shift = 0; shift < 64 && is_valid_; shift += 7) {
      const uint64_t byte = read_fixed<uint8_t>();
      value |= (byte & 0x7f) << shift;
      if (byte >= 0x80) continue;
      const bool is_canonical = (byte != 0 || shift == 0) && (value >> shift) == byte;
      if (is_canonical && value <= maximum) return value;
      break;
    }
    is_valid_ = false;
    return 0;
  }

  std::string read_string() {
    std::string text(read_varint(remaining_.size()), '\0');
    read_into(text.data(), text.size());
    return text;
  }

  bool is_valid() const { return is_valid_; }
  size_t get_remaining_size() const { return remaining_.size(); }

 private:
  void read_into(void* output, size_t size) {
    is_valid_ = is_valid_ && size <= remaining_.size();
    if (!is_valid_) return;
    std::memcpy(output, remaining_.data(), size);
    remaining_ = remaining_.subspan(size);
  }

  ByteSpan remaining_;
  bool is_valid_ = true;
};

}  // namespace sparsefs::format
