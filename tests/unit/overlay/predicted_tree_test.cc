// A flush of one chunk stores its tree beside that chunk.

#include "overlay/open_file_fixture.h"

namespace sparsefs::overlay {
namespace {

TEST(PredictedTreeTest, FlushOfOneChunkMakesItsTwoPutsAtOnce) {
  std::atomic<int> request_count = 0;
  std::atomic<int> overlap_count = 0;
  OpenFileFixture fixture(1);
  fixture.backend.store.before_request = [&] {
    ++request_count;
    wait_until([&] { return request_count >= 2; });
    overlap_count += request_count == 2 ? 1 : 0;
    return Status();
  };
  for (const uint64_t offset : {100, 0, 300}) fixture.write(offset, fixture.generate_bytes(100));
  ASSERT_TRUE(fixture.flush());
  EXPECT_EQ(request_count, 2);
  EXPECT_EQ(overlap_count, 2);
  EXPECT_TRUE(fixture.get_history().back() == fixture.model);
}

TEST(PredictedTreeTest, IsUsedOnlyForTheSameArguments) {
  const format::ChunkRef chunk{.key = {7}, .length = 10, .scheme_hint = {4, 2}};
  const format::RangeEdit edit{{0, 5}, chunk, 1};
  const format::Revision result{.size = 20, .data_bytes = 5};
  LazyUploadPin pin;
  pin.set_composed_tree({{}, {edit}, result});
  EXPECT_EQ(pin.find_composed_tree({}, {&edit, 1}, 20), result);
  EXPECT_EQ(pin.find_composed_tree({}, {&edit, 1}, 21), std::nullopt);
  EXPECT_EQ(pin.find_composed_tree(result, {&edit, 1}, 20), std::nullopt);

  format::ChunkRef reencoded = chunk;
  reencoded.scheme_hint = {3, 2};
  using Edits = std::vector<format::RangeEdit>;
  for (const Edits& edits :
       {Edits{{{0, 5}, reencoded, 1}}, Edits{{{1, 5}, chunk, 1}}, Edits{{{0, 5}, chunk, 0}}, Edits{edit, {{9, 1}}}}) {
    EXPECT_EQ(pin.find_composed_tree({}, edits, 20), std::nullopt);
  }
}

}  // namespace
}  // namespace sparsefs::overlay
