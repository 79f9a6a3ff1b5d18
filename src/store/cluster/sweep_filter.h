#pragma once

#include <map>

#include "store/policy/placement.h"
#include "store/store_maintenance.h"

namespace sparsefs::store {

// What a node needs to sweep a range of placement groups. The marked keys are a Bloom filter with a random seed: a
// false positive keeps garbage, and only until a later sweep.
class SweepFilter {
 public:
  static constexpr size_t kMaxKeyCount = 2'000'000;  // More keys are safe, but raise the false positive rate.

  SweepFilter(const SweepRequest& request, size_t key_count, uint32_t generation_tag = 0);
  static Result<SweepFilter> decode(const Buffer& body);
  // The last part is the bit array, without a copy.
  std::vector<Buffer> encode(GroupRange groups) const;

  void mark(const format::ChunkKey& key);
  bool is_garbage(const format::ChunkKey& key) const;
  // The range that encode() was given.
  GroupRange groups() const { return groups_; }
  format::UploadId max_upload_id() const { return max_upload_id_; }
  // See etcd::read_generation_tag(). It is 0 in a filter of release 0.3.0.
  uint32_t get_generation_tag() const { return seed_ >> 32; }

 private:
  SweepFilter() = default;
  std::array<uint64_t, 8> compute_bit_indexes(const format::ChunkKey& key) const;

  GroupRange groups_;
  format::UploadId min_upload_id_ = 0;
  format::UploadId max_upload_id_ = 0;
  std::vector<format::UploadId> pinned_upload_ids_;  // Sorted.
  uint64_t seed_ = 0;  // Its upper half is the generation tag, so that a node of 0.3.0 can decode the filter.
  Buffer bits_;
};

// Returns the tag of a sweep whose collector has consulted the metadata log.
inline uint32_t get_logged_sweep_tag(uint32_t generation_tag) { return generation_tag ^ 2; }

// The filters of one sweep, each for a range of placement groups.
class SweepPlan {
 public:
  explicit SweepPlan(const SweepRequest& request, size_t max_filter_key_count = SweepFilter::kMaxKeyCount,
                     uint32_t generation_tag = 0);

  // Returns the request for the groups from `first_group` to the end of its filter's range.
  std::vector<Buffer> encode_request(uint32_t first_group) const;
  format::UploadId max_upload_id() const { return filters_.begin()->second.max_upload_id(); }

 private:
  std::map<uint32_t, SweepFilter> filters_;  // By the end of the range.
};

}  // namespace sparsefs::store
