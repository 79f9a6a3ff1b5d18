#include "store/cluster/sweep_filter.h"

#include <xxhash.h>

#include <algorithm>
#include <random>

#include "base/checksum.h"
#include "store/cluster/fragment.h"

namespace sparsefs::store {
namespace {

// With 8 probes, 16 bits a key give 0.06% false positives. The minimum size makes a small store's sweep nearly exact.
constexpr size_t kBytesPerKey = 2;
constexpr size_t kMinFilterSize = 256 * kKiB;

}  // namespace

SweepFilter::SweepFilter(const SweepRequest& request, size_t key_count, uint32_t generation_tag)
    : min_upload_id_(request.min_upload_id),
      max_upload_id_(request.max_upload_id),
      pinned_upload_ids_(request.pinned_upload_ids),
      seed_(uint64_t{generation_tag} << 32 | std::random_device{}()),
      bits_(Buffer::allocate(std::clamp(key_count * kBytesPerKey, kMinFilterSize, kMaxKeyCount * kBytesPerKey))) {
  std::ranges::sort(pinned_upload_ids_);
  std::ranges::fill(bits_.span(), 0);
}

std::vector<Buffer> SweepFilter::encode(GroupRange groups) const {
  format::ByteEncoder encoder;
  encoder.write_varint(groups.begin);
  encoder.write_varint(groups.end);
  encoder.write_varint(min_upload_id_);
  encoder.write_varint(max_upload_id_);
  encoder.write_varint(seed_);
  encoder.write_varint(pinned_upload_ids_.size());
  for (const format::UploadId upload_id : pinned_upload_ids_) encoder.write_varint(upload_id);
  encoder.write_fixed(compute_crc32c(bits_.span()));
  encoder.write_fixed(compute_crc32c(encoder.get_bytes()));
  return {Buffer::copy_from(encoder.get_bytes()), bits_};
}

Result<SweepFilter> SweepFilter::decode(const Buffer& body) {
  SweepFilter filter;
  format::ByteDecoder decoder(body.span());
  filter.groups_.begin = decoder.read_varint(kGroupCount);
  filter.groups_.end = decoder.read_varint(kGroupCount);
  filter.min_upload_id_ = decoder.read_varint();
  filter.max_upload_id_ = decoder.read_varint();
  filter.seed_ = decoder.read_varint();
  filter.pinned_upload_ids_.resize(decoder.read_varint(decoder.get_remaining_size()));
  for (format::UploadId& upload_id : filter.pinned_upload_ids_) upload_id = decoder.read_varint();
  const auto bits_checksum = decoder.read_fixed<uint32_t>();
  const ByteSpan header = body.span().first(body.size() - decoder.get_remaining_size());
  const auto header_checksum = decoder.read_fixed<uint32_t>();
  filter.bits_ = body.slice(body.size() - decoder.get_remaining_size(), decoder.get_remaining_size());
  if (!decoder.is_valid() || filter.bits_.empty() || header_checksum != compute_crc32c(header) ||
      bits_checksum != compute_crc32c(filter.bits_.span()) || !std::ranges::is_sorted(filter.pinned_upload_ids_)) {
    return make_error(ErrorCode::kInvalidArgument, "malformed sweep filter");
  }
  return filter;
}

std::array<uint64_t, 8> SweepFilter::compute_bit_indexes(const format::ChunkKey& key) const {
  static_assert(std::has_unique_object_representations_v<format::ChunkKey>);
  XXH128_hash_t hash = XXH3_128bits_withSeed(&key, sizeof key, seed_);
  std::array<uint64_t, 8> indexes{};
  for (uint64_t& index : indexes) index = ((hash.low64 += hash.high64) >> 32) * (bits_.size() * 8) >> 32;
  return indexes;
}

void SweepFilter::mark(const format::ChunkKey& key) {
  for (const uint64_t index : compute_bit_indexes(key)) bits_.data()[index / 8] |= 1 << index % 8;
}

bool SweepFilter::is_garbage(const format::ChunkKey& key) const {
  const auto is_set = [this](uint64_t index) { return (bits_.data()[index / 8] >> index % 8 & 1) != 0; };
  return key.upload_id >= min_upload_id_ && key.upload_id <= max_upload_id_ &&
         !std::ranges::binary_search(pinned_upload_ids_, key.upload_id) &&
         !std::ranges::all_of(compute_bit_indexes(key), is_set);
}

SweepPlan::SweepPlan(const SweepRequest& request, size_t max_filter_key_count, uint32_t generation_tag) {
  const size_t shard_count = std::min<size_t>(kGroupCount, request.marked_keys.size() / max_filter_key_count + 1);
  for (size_t shard = 0; shard < shard_count; ++shard) {
    filters_.try_emplace(get_group_shard(shard, shard_count).end, request, request.marked_keys.size() / shard_count,
                         generation_tag);
  }
  std::vector<SweepFilter*> filters_by_group;
  for (auto& [end_group, filter] : filters_) filters_by_group.resize(end_group, &filter);
  for (const format::ChunkKey& key : request.marked_keys) filters_by_group[get_placement_group(key.id)]->mark(key);
}

std::vector<Buffer> SweepPlan::encode_request(uint32_t first_group) const {
  CHECK(first_group < kGroupCount);
  const auto& [end_group, filter] = *filters_.upper_bound(first_group);
  return filter.encode({first_group, end_group});
}

}  // namespace sparsefs::store
