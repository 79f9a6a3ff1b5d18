#include "store/cluster/sweep_filter.h"

#include <gtest/gtest.h>

#include "support/random_chunk.h"

namespace sparsefs::store {
namespace {

format::ChunkKey make_key(uint64_t number) { return {5, compute_hash({as_byte_span(std::to_string(number))})}; }

Buffer encode_filter(const SweepFilter& filter) {
  const std::vector<Buffer> parts = filter.encode({});
  return join_record({parts[0], parts[1]});
}

TEST(SweepFilter, KeepsMarkedKeysAndDifferentGarbageInEachRun) {
  constexpr uint64_t kKeyCount = 200'000;
  std::map<uint64_t, int> survival_counts;
  for (int run = 0; run < 3; ++run) {
    SweepFilter original({10}, kKeyCount);
    for (uint64_t number = 0; number < kKeyCount; ++number) original.mark(make_key(number));
    const SweepFilter filter = SweepFilter::decode(encode_filter(original)).value();
    for (uint64_t number = 0; number < kKeyCount; ++number) {
      ASSERT_FALSE(filter.is_garbage(make_key(number)));
      if (!filter.is_garbage(make_key(kKeyCount + number))) ++survival_counts[number];
    }
  }
  EXPECT_LT(survival_counts.size(), 3 * kKeyCount / 1000);
  EXPECT_LT(std::ranges::count_if(survival_counts, [](const auto& entry) { return entry.second == 3; }), 3);
}

TEST(SweepFilter, KeepsPinnedOlderAndNewerUploads) {
  const SweepFilter filter = SweepFilter::decode(encode_filter(SweepFilter({10, {7, 3}, {}, 2}, 0))).value();
  for (format::UploadId upload_id = 1; upload_id < 13; ++upload_id) {
    EXPECT_EQ(filter.is_garbage({upload_id, {}}),
              upload_id >= 2 && upload_id <= 10 && upload_id != 3 && upload_id != 7);
  }
}

TEST(SweepFilter, DamagedFilterIsRefused) {
  const Buffer body = encode_filter(SweepFilter({10, {7}}, 0));
  for (const size_t offset : {size_t{4}, body.size() - 1}) {
    body.data()[offset] ^= 1;
    EXPECT_FALSE(SweepFilter::decode(body));
    body.data()[offset] ^= 1;
  }
  EXPECT_FALSE(SweepFilter::decode(body.slice(0, body.size() - 1)));
}

}  // namespace
}  // namespace sparsefs::store
