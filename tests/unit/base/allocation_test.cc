#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/buffer.h"
#include "base/extent_allocator.h"
#include "base/range_map.h"

namespace sparsefs {
namespace {

TEST(ExtentAllocator, AllocationsAreDisjointAndFreeSpaceCoalesces) {
  ExtentAllocator allocator;
  RangeSet used;
  std::vector<ByteRange> ranges;
  std::mt19937 random(1);
  for (int step = 0; step < 10'000 || !ranges.empty(); ++step) {
    if (step < 10'000 && (ranges.empty() || random() % 5 < 3)) {
      const uint64_t length = 1 + random() % 50;
      ranges.push_back({allocator.allocate(length), length});
      ASSERT_FALSE(used.overlaps(ranges.back()));
      used.assign(ranges.back(), {});
      continue;
    }
    std::swap(ranges[random() % ranges.size()], ranges.back());
    allocator.release(ranges.back());
    used.erase(ranges.back());
    ranges.pop_back();
  }
  EXPECT_EQ(allocator.allocate(kGiB), 0);
}

TEST(Buffer, TrimmingKeepsLiveBlocks) {
  std::vector<Buffer> buffers(24);
  for (Buffer& buffer : buffers) std::ranges::fill((buffer = Buffer::allocate(4 * kMiB)).span(), 7);
  const Buffer survivor = buffers[12];
  buffers.clear();
  for (int round = 0; round < 3; ++round) trim_buffer_pool();
  std::ranges::fill(Buffer::allocate(4 * kMiB).span(), 8);
  EXPECT_EQ(std::ranges::count(survivor.span(), 7), 4 * kMiB);
}

TEST(Buffer, LiveBlocksAreAlignedAndKeepTheirBytes) {
  std::mt19937 random(1);
  std::vector<std::pair<Buffer, uint8_t>> blocks;
  // Each round exceeds the pool's idle limit, so slabs are freed and added again.
  for (int round = 0; round < 3; ++round) {
    while (blocks.size() < 400) {
      const Buffer block = Buffer::allocate(4 * kKiB + (random() % (10 * kMiB) >> random() % 10));
      ASSERT_EQ(reinterpret_cast<uintptr_t>(block.data()) % (4 * kKiB), 0);
      blocks.emplace_back(block, random());
      std::ranges::fill(block.span(), blocks.back().second);
    }
    std::ranges::shuffle(blocks, random);
    for (; blocks.size() > 10; blocks.pop_back()) {
      const auto& [block, value] = blocks.back();
      for (size_t offset = 0; offset < block.size(); offset += 4 * kKiB) ASSERT_EQ(block.data()[offset], value);
      ASSERT_EQ(block.span().back(), value);
    }
  }
}

}  // namespace
}  // namespace sparsefs
