#include "store_server/fragment_index.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <random>

#include "store_server/index_loader.h"

namespace sparsefs::store_server {
namespace {

constexpr uint32_t kGroup = 0x0102;

// Few distinct values, so that tags, keys and layouts collide.
store::FragmentId generate_id(std::mt19937& random) {
  const auto pick = [&](int count) { return static_cast<uint8_t>(random() % count); };
  const format::ChunkKey key{pick(2), {{1, 2, static_cast<uint8_t>(pick(3) * 100), 0, pick(2)}}};
  return {{{key, (2 + pick(2)) * format::kBlockSize}, {2, static_cast<uint8_t>(1 + pick(2))}}, pick(3)};
}

std::vector<store::StoredFragment> list_model(const std::map<store::FragmentId, bool>& damage_by_id) {
  std::vector<store::StoredFragment> fragments;
  fragments.reserve(damage_by_id.size());
  for (const auto& [id, is_damaged] : damage_by_id) fragments.push_back({id, is_damaged});
  return fragments;
}

void expect_contents(const FragmentIndex& index, const std::vector<store::StoredFragment>& expected) {
  const auto get_fields = [](const store::StoredFragment& entry) { return std::pair(entry.id, entry.is_damaged); };
  ASSERT_TRUE(std::ranges::equal(index.list_groups({kGroup, kGroup + 1}), expected, {}, get_fields, get_fields));
  ASSERT_EQ(index.get_counters().damaged_count, std::ranges::count(expected, true, &store::StoredFragment::is_damaged));
  const IndexSummary summary = index.summarize_group(kGroup, {});
  ASSERT_EQ(summary.digests[0], store::compute_group_digest(expected));
  uint64_t cell_sum = 0;
  for (const IndexSummary& cell : index.summarize_cells(kGroup, {})) cell_sum += cell.digests[0];
  ASSERT_EQ(cell_sum, summary.digests[0]);
  std::vector<FragmentShape> shapes;
  for (const auto& [id, is_damaged, age] : expected) {
    const FragmentShape shape(id.layout.scheme, id.layout.chunk.length / format::kBlockSize, id.index);
    if (!std::ranges::contains(shapes, shape)) shapes.push_back(shape);
  }
  ASSERT_TRUE(std::ranges::is_permutation(summary.shapes, shapes));
}

TEST(FragmentIndex, SummariesEqualThoseOfAFullScanAfterEveryChange) {
  std::mt19937 random(1);
  FragmentIndex index;
  std::map<store::FragmentId, bool> model;
  std::vector<IndexedFragment> loaded;
  for (int count = 0; count < 100; ++count) {
    const IndexedFragment& entry = loaded.emplace_back(generate_id(random), Location{.is_damaged = count % 2 == 0});
    model.try_emplace(entry.get_id(), true).first->second &= entry.location.is_damaged;
  }
  EXPECT_EQ(index.load_group(kGroup, loaded).size(), loaded.size() - model.size());
  for (int step = 0; step < 2000; ++step) {
    ASSERT_NO_FATAL_FAILURE(expect_contents(index, list_model(model))) << step;
    const store::FragmentId id = generate_id(random);
    ASSERT_EQ(index.find(id).has_value(), model.contains(id));
    if (step % 5 == 0) {
      ASSERT_EQ(index.mark_damaged(id, {}), model.contains(id) && !std::exchange(model[id], true));
    } else if (step % 2 == 0) {
      ASSERT_EQ(index.insert({id, {}}).has_value(), !model.insert_or_assign(id, false).second);
    } else {
      ASSERT_EQ(index.erase(id, 0).has_value(), model.erase(id) == 1);
    }
  }
}

TEST(FragmentIndex, TombstonesRestoreTheDigestFromBeforeEachOfTheLatestSweeps) {
  std::mt19937 random(2);
  FragmentIndex index;
  for (int count = 0; count < 100; ++count) index.insert({generate_id(random), {}});
  const std::vector<store::StoredFragment> fragments = index.list_groups({});
  std::map<uint64_t, uint64_t> digest_before_sweep;
  for (uint64_t sequence = 1; sequence <= 6; ++sequence) {
    digest_before_sweep[sequence] = index.summarize_group(kGroup, {}).digests[0];
    for (size_t position = sequence - 1; position < fragments.size(); position += 6)
      index.erase(fragments[position].id, sequence);
  }
  const std::vector<uint64_t> cutoffs = index.list_sweep_sequences();
  ASSERT_EQ(cutoffs, (std::vector<uint64_t>{3, 4, 5, 6}));
  const store::Digests expected{0, digest_before_sweep[3], digest_before_sweep[4], digest_before_sweep[5],
                                digest_before_sweep[6]};
  EXPECT_EQ(index.summarize_group(kGroup, cutoffs).digests, expected);
  store::Digests sums{};
  for (const IndexSummary& cell : index.summarize_cells(kGroup, cutoffs))
    std::ranges::transform(sums, cell.digests, sums.begin(), std::plus());
  EXPECT_EQ(sums, expected);
}

TEST(FragmentIndex, DamageOfAReplacedRecordIsNotMarked) {
  std::mt19937 random(3);
  const store::FragmentId id = generate_id(random);
  FragmentIndex index;
  index.insert({id, {.write_time = SteadyClock::now()}});
  EXPECT_FALSE(index.mark_damaged(id, {}));
}

TEST(IndexLoader, LargeFileIsLoadedInPartsWithoutItsInvalidEntries) {
  constexpr uint32_t kValidCount = 200'000;
  constexpr uint64_t kFileSize = kValidCount / kDataFileCount * 2 * kPageSize;
  const auto make_entry = [](uint32_t number) {
    const Hash id = compute_hash({as_byte_span(std::to_string(number))});
    return IndexEntry({{{{1, id}, 100}, {1, 2}}, 0}, number / kDataFileCount * 2 * kPageSize, number % kDataFileCount);
  };
  format::ByteEncoder encoder;
  for (uint32_t number = 0; number < kValidCount; ++number) encoder.write_bytes(encode_index_entry(make_entry(number)));
  encoder.write_bytes(encode_index_entry({make_entry(7).id, kPageSize, 0, true}));  // A damaged duplicate.
  std::array past_end = encode_index_entry(make_entry(kValidCount));
  encoder.write_bytes(past_end);
  past_end.back() ^= 1;
  encoder.write_bytes(past_end);
  const File file = File::open(std::filesystem::temp_directory_path(), O_RDWR | O_TMPFILE).value();
  ASSERT_TRUE(file.write_at(0, encoder.get_bytes()));
  FragmentIndex index;
  ThreadPool pool("test-load", 4);
  LoadedSpace space = load_index(file, {kFileSize, kFileSize, kFileSize, kFileSize}, pool, index).value();
  EXPECT_EQ(space.rejected_slots, (std::vector{kValidCount, kValidCount + 1}));
  EXPECT_EQ(space.slot_allocator.allocate(1), kValidCount);
  EXPECT_EQ(space.data_files[0].gaps.size(), kValidCount / kDataFileCount - 1);
  EXPECT_EQ(index.list_groups({}).size(), kValidCount);
  for (uint32_t number = 0; number < kValidCount; ++number)
    ASSERT_EQ(index.find(make_entry(number).id).transform([](const Location& found) { return found.slot; }), number);
}

}  // namespace
}  // namespace sparsefs::store_server
