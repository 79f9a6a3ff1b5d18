#pragma once

#include <random>

#include "store/cluster/fragment.h"

namespace sparsefs::store {

// The contents depend only on `size` and `seed`.
inline format::VerifiedBlocks make_random_chunk(size_t size, uint64_t seed) {
  const Buffer data = Buffer::allocate(size);
  std::mt19937_64 random(seed);
  for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
    const uint64_t word = random();
    std::memcpy(data.data() + offset, &word, std::min(sizeof word, size - offset));
  }
  return format::VerifiedBlocks::create_chunk(data);
}

inline format::ChunkRef make_chunk_ref(const format::VerifiedBlocks& chunk, format::UploadId upload_id = 1) {
  return {{upload_id, chunk.chunk_id()}, static_cast<uint32_t>(chunk.data().size())};
}

// Returns a record as a node receives it.
inline Buffer join_record(const FragmentRecord& record) {
  const Buffer bytes = Buffer::allocate(record.payload.size() + record.trailer.size());
  std::ranges::copy(record.trailer.span(), std::ranges::copy(record.payload.span(), bytes.data()).out);
  return bytes;
}

inline bool have_equal_bytes(const Buffer& left, const Buffer& right) {
  return as_string_view(left.span()) == as_string_view(right.span());
}

}  // namespace sparsefs::store
