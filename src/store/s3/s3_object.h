#pragma once

#include <optional>

#include "format/chunk.h"

// The key and the contents of a chunk's object (docs/s3.md). A copy of the block hash table follows the first block of
// each pair of blocks, so one byte range holds any blocks together with the hashes that verify them.
namespace sparsefs::store {

inline constexpr uint32_t kS3FormatVersion = 1;
inline constexpr std::string_view kChunkKeyPrefix = "chunks/";

// Object keys are relative to s3.prefix.
std::string format_object_key(const format::ChunkKey& key);
// Returns nullopt unless format_object_key() could have returned `object_key`.
std::optional<format::ChunkKey> parse_object_key(std::string_view object_key);

// Each table starts with these bytes.
inline constexpr std::string_view kObjectMagic = "SFSO";
uint64_t compute_first_table_offset(uint32_t chunk_length);

// `chunk` is a whole chunk.
Buffer encode_object(const format::VerifiedBlocks& chunk);
// Returns the range of the object that holds the block-aligned range `blocks` and the tables of their pairs.
ByteRange compute_object_range(uint32_t chunk_length, ByteRange blocks);
// `bytes` is the untrusted content of compute_object_range(chunk.length, blocks). Fails with kCorrupt, or with
// kUnsupported for a newer format.
Result<format::VerifiedBlocks> decode_object_range(const format::ChunkRef& chunk, ByteRange blocks,
                                                   const Buffer& bytes);

}  // namespace sparsefs::store
