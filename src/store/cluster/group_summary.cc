#include "store/cluster/group_summary.h"

#include <xxhash.h>

#include <algorithm>

namespace sparsefs::store {

uint64_t hash_swept_key(const format::ChunkKey& key) {
  static_assert(std::has_unique_object_representations_v<format::ChunkKey>);
  return uint64_t{get_group_cell(key.id)} << 58 | XXH3_64bits(&key, sizeof key) >> 6;
}

// Fragment i adds hash(i) - hash(i + 1), cyclically, so only a whole set cancels out. A fragment that is damaged, or
// shares the node with another of its set, adds a term that nothing cancels.
uint64_t compute_group_digest(std::span<const StoredFragment> fragments) {
  uint64_t digest = 0;
  for (size_t position = 0; position < fragments.size(); ++position) {
    const auto& [layout, index] = fragments[position].id;
    const std::array bytes = pack_fragment_id({layout});
    const auto hash_with_seed = [&](uint64_t seed) { return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed); };
    const bool is_unusable =
        fragments[position].is_damaged || (position > 0 && fragments[position - 1].id.layout == layout);
    digest += is_unusable ? hash_with_seed(UINT64_MAX)
                          : hash_with_seed(index) - hash_with_seed((index + 1) % layout.count_fragments());
  }
  return digest;
}

Buffer encode_summaries(std::span<const Summary> rows, size_t digest_count) {
  format::ByteEncoder encoder;
  for (size_t row = 0; row < rows.size(); ++row) {
    if (rows[row] == Summary()) continue;
    encoder.write_fixed<uint16_t>(row);
    encoder.write_fixed(rows[row].flags);
    for (const uint64_t digest : std::span(rows[row].digests).first(digest_count)) encoder.write_fixed(digest);
  }
  return Buffer::copy_from(encoder.get_bytes());
}

Status add_summaries(const Buffer& reply, size_t digest_count, std::span<Summary> sums) {
  std::vector<std::pair<uint16_t, Summary>> rows;
  for (format::ByteDecoder decoder(reply.span()); decoder.get_remaining_size() > 0;) {
    auto& [row, summary] = rows.emplace_back(decoder.read_fixed<uint16_t>(), Summary());
    summary.flags = decoder.read_fixed<uint8_t>();
    for (uint64_t& digest : std::span(summary.digests).first(digest_count)) digest = decoder.read_fixed<uint64_t>();
    if (!decoder.is_valid() || row >= sums.size() || rows.size() > sums.size()) {
      return make_error(ErrorCode::kCorrupt, "{} bytes are not a summary of {} rows", reply.size(), sums.size());
    }
  }
  for (const auto& [row, summary] : rows) {
    sums[row].flags |= summary.flags;
    std::ranges::transform(sums[row].digests, summary.digests, sums[row].digests.begin(), std::plus());
  }
  return {};
}

Buffer encode_cell_listing(const CellListing& listing) {
  format::ByteEncoder encoder;
  encoder.write_varint(listing.swept_keys.size());
  for (const uint64_t key_hash : listing.swept_keys) encoder.write_fixed(key_hash);
  encoder.write_bytes(encode_fragment_list(listing.fragments).span());
  return Buffer::copy_from(encoder.get_bytes());
}

Result<CellListing> decode_cell_listing(const Buffer& body) {
  format::ByteDecoder decoder(body.span());
  CellListing listing;
  listing.swept_keys.resize(decoder.read_varint(body.size() / sizeof(uint64_t)));
  for (uint64_t& key_hash : listing.swept_keys) key_hash = decoder.read_fixed<uint64_t>();
  if (!decoder.is_valid()) return make_error(ErrorCode::kInvalidArgument, "truncated list of tombstones");
  const size_t list_size = decoder.get_remaining_size();
  listing.fragments = TRY(decode_fragment_list(body.slice(body.size() - list_size, list_size)));
  return listing;
}

}  // namespace sparsefs::store
