#include "store_server/fragment_disk.h"

#include <fcntl.h>

#include "base/range_map.h"
#include "store/cluster/erasure_code.h"
#include "support/etcd_fixture.h"
#include "support/random_chunk.h"

namespace sparsefs::store_server {
namespace {

struct TestFragment {
  TestFragment(size_t size, uint64_t seed)
      : chunk(store::make_random_chunk(size, seed)),
        id{{store::make_chunk_ref(chunk, seed), {1, 0}}, 0},
        record(store::join_record(store::encode_chunk(id.layout, chunk)[0])) {}

  format::VerifiedBlocks chunk;
  store::FragmentId id;
  Buffer record;
};

class FragmentDiskTest : public testing::Test {
 protected:
  FragmentDiskTest() {
    unwrap(create_private_directory(directory));
    reopen_disk();
  }
  ~FragmentDiskTest() override { std::filesystem::remove_all(directory); }

  void reopen_disk(uint64_t capacity = 0) { disk = unwrap(FragmentDisk::open(directory, capacity)); }
  Status write_fragment(const TestFragment& fragment) { return disk->write(fragment.id, fragment.record); }
  bool is_intact(const TestFragment& fragment) {
    const auto record = disk->read(fragment.id, {0, fragment.id.get_payload_size()});
    return record && store::have_equal_bytes(record->payload, fragment.chunk.data());
  }
  void overwrite_file(const std::string& name, uint64_t offset, std::string_view bytes) {
    unwrap(unwrap(File::open(directory / name, O_WRONLY)).write_at(offset, as_byte_span(bytes)));
  }
  uint64_t count_allocated_bytes() {
    uint64_t total = 0;
    for (const auto& entry : std::filesystem::directory_iterator(directory)) {
      struct stat attributes{};
      EXPECT_EQ(::stat(entry.path().c_str(), &attributes), 0);
      total += attributes.st_blocks * 512;
    }
    return total;
  }

  const std::filesystem::path directory =
      std::filesystem::temp_directory_path() / ("disk-test-" + generate_random_id());
  std::unique_ptr<FragmentDisk> disk;
};

TEST_F(FragmentDiskTest, MatchesAModelAcrossRestarts) {
  std::vector<TestFragment> fragments;
  fragments.reserve(30);
  std::mt19937 random(1);
  for (uint64_t seed = 0; seed < 30; ++seed) fragments.emplace_back(1 + random() % (seed % 2 ? 5000 : 300'000), seed);
  std::set<size_t> stored;
  for (int step = 0; step < 300; ++step) {
    const size_t index = random() % fragments.size();
    if (random() % 3 == 0) {
      EXPECT_EQ(unwrap(disk->remove({&fragments[index].id, 1})) > 0, stored.erase(index) > 0);
    } else {
      unwrap(write_fragment(fragments[index]));
      stored.insert(index);
    }
    if (step % 25 != 0) continue;
    reopen_disk();
    ASSERT_EQ(disk->list({}).size(), stored.size());
    ASSERT_EQ(disk->get_usage().fragment_count, stored.size());
    for (size_t other = 0; other < fragments.size(); ++other)
      ASSERT_EQ(is_intact(fragments[other]), stored.contains(other));
  }
}

TEST_F(FragmentDiskTest, FullDiskRefusesWritesAndRemovalReturnsTheSpace) {
  reopen_disk(5 * kMiB);
  std::vector<store::FragmentId> ids;
  for (uint64_t seed = 0; seed < 4; ++seed) {
    const TestFragment fragment(kMiB, seed);
    unwrap(write_fragment(fragment));
    ids.push_back(fragment.id);
  }
  EXPECT_ERROR(write_fragment({kMiB, 9}), kNoSpace);
  EXPECT_GT(count_allocated_bytes(), 4 * kMiB);
  unwrap(disk->remove(ids));
  EXPECT_LT(count_allocated_bytes(), 256 * kKiB);
  EXPECT_TRUE(write_fragment({kMiB, 9}));
}

TEST_F(FragmentDiskTest, PreallocationIsBoundedAndRemovalReturnsIt) {
  std::vector<store::FragmentId> ids;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    const TestFragment fragment(200'000 + seed * 1000, seed);
    unwrap(write_fragment(fragment));
    ids.push_back(fragment.id);
    ASSERT_LT(count_allocated_bytes(), disk->get_usage().used_bytes * 9 / 8 + 256 * kKiB);
    if (seed % 50 != 25) continue;
    disk->trim_if_idle(Duration::zero());
    ASSERT_LT(count_allocated_bytes(), disk->get_usage().used_bytes + 256 * kKiB);
  }
  unwrap(disk->remove(ids));
  EXPECT_LT(count_allocated_bytes(), 256 * kKiB);
}

TEST_F(FragmentDiskTest, DamagedFragmentServesItsOtherBlocksUntilItIsReplaced) {
  const TestFragment fragment(4 * format::kBlockSize, 1);
  unwrap(write_fragment(fragment));
  overwrite_file("data.1", format::kBlockSize + 5, "damage");
  EXPECT_ERROR(disk->read(fragment.id, {format::kBlockSize, format::kBlockSize}), kCorrupt);
  EXPECT_TRUE(disk->read(fragment.id, {0, format::kBlockSize}));
  EXPECT_TRUE(disk->locate(fragment.id.layout.chunk.key).at(0).is_damaged);
  unwrap(write_fragment(fragment));
  EXPECT_EQ(disk->get_usage().damaged_fragment_count, 0);
  reopen_disk();
  EXPECT_TRUE(is_intact(fragment));
}

TEST_F(FragmentDiskTest, TornWritesLoseOnlyTheirOwnFragment) {
  const TestFragment torn(kMiB, 1);
  const TestFragment intact(1000, 2);
  unwrap(write_fragment(torn));
  unwrap(write_fragment(intact));
  overwrite_file("index", 32, std::string(32, '\0'));
  overwrite_file("index", 128, "partial entry");
  overwrite_file("data.2", 4096, std::string(kMiB, 'x'));
  reopen_disk();
  EXPECT_TRUE(is_intact(intact));
  EXPECT_EQ(disk->list({}).size(), 1);
  EXPECT_LT(count_allocated_bytes(), 256 * kKiB);
}

TEST_F(FragmentDiskTest, CrashDuringReplacementLeavesOneCopy) {
  const TestFragment fragment(kMiB, 1);
  unwrap(write_fragment(fragment));
  const std::string old_entry = unwrap(read_file(directory / "index"));
  const std::string old_record = unwrap(read_file(directory / "data.1"));
  unwrap(write_fragment(fragment));
  overwrite_file("index", 0, old_entry);
  overwrite_file("data.1", 0, old_record);
  reopen_disk();
  EXPECT_TRUE(is_intact(fragment));
  EXPECT_LT(count_allocated_bytes(), 2 * kMiB);
  unwrap(disk->remove({&fragment.id, 1}));
  reopen_disk();
  EXPECT_TRUE(disk->list({}).empty());
}

TEST_F(FragmentDiskTest, ReadThatRacesWithReplacementReportsNoDamage) {
  const std::array fragments = {TestFragment(2 * format::kBlockSize, 1), TestFragment(2 * format::kBlockSize, 2)};
  unwrap(write_fragment(fragments[0]));
  std::jthread reader([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) ASSERT_TRUE(disk->read(fragments[0].id, {0, format::kBlockSize}));
  });
  for (int count = 0; count < 200; ++count) unwrap(write_fragment(fragments[count % 2]));
}

}  // namespace
}  // namespace sparsefs::store_server
