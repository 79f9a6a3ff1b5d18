#include "store_server/fragment_disk.h"

#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <future>

#include "base/metrics.h"
#include "base/range_map.h"
#include "store/cluster/erasure_code.h"
#include "store_server/scrubber.h"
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

// Applies to the calling thread and the threads that it starts, as a container's seccomp profile would. A call whose
// first argument is `exempt_descriptor` still works.
void forbid_system_call(uint32_t number, uint32_t exempt_descriptor = UINT32_MAX, uint32_t error_number = EPERM) {
  std::array<sock_filter, 6> filter = {{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, number, 0, 3),
                                        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args)),
                                        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, exempt_descriptor, 1, 0),
                                        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | error_number),
                                        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog program{filter.size(), filter.data()};
  ASSERT_EQ(::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
  ASSERT_EQ(::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
}

class FragmentDiskTest : public testing::Test {
 protected:
  FragmentDiskTest() {
    unwrap(create_private_directory(directory));
    reopen_disk();
  }
  ~FragmentDiskTest() override { std::filesystem::remove_all(directory); }

  void reopen_disk(uint64_t capacity = 0) {
    disk.reset();
    disk = unwrap(FragmentDisk::open(directory, capacity));
  }
  std::future<Status> start_write(const TestFragment& fragment) {
    std::promise<Status> promise;
    std::future<Status> future = promise.get_future();
    disk->start_write(fragment.id, fragment.record,
                      [promise = std::move(promise)](Status status) mutable { promise.set_value(std::move(status)); });
    return future;
  }
  Status write_fragment(const TestFragment& fragment) { return start_write(fragment).get(); }
  // Every fragment is written twice at once, so that batches also hold replacements.
  void check_concurrent_writes() {
    std::vector<TestFragment> fragments;
    fragments.reserve(600);
    for (uint64_t seed = 0; seed < 600; ++seed) fragments.emplace_back(1 + seed * 97, seed);
    std::vector<std::future<Status>> results;
    // The thread exits before its writes end, which makes io_uring cancel those that it has queued.
    std::jthread([&] {
      for (const TestFragment& fragment : fragments) {
        for (int count = 0; count < 2; ++count) results.push_back(start_write(fragment));
      }
    }).join();
    for (auto& result : results) unwrap(result.get());
    EXPECT_EQ(disk->get_usage().fragment_count, fragments.size());
    reopen_disk();
    for (const TestFragment& fragment : fragments) ASSERT_TRUE(is_intact(fragment));
  }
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

TEST_F(FragmentDiskTest, ConcurrentWritesOutliveTheirThread) { check_concurrent_writes(); }

class ForbiddenIoUringTest : public FragmentDiskTest, public testing::WithParamInterface<int> {};

TEST_P(ForbiddenIoUringTest, WorkerThreadsWrite) {
  std::jthread([this] {
    forbid_system_call(GetParam());
    reopen_disk();
    const TestFragment fragment(kMiB, 1);
    unwrap(write_fragment(fragment));
    EXPECT_FALSE(disk->uses_io_uring());
    unwrap(disk->remove({&fragment.id, 1}));
    check_concurrent_writes();
  }).join();
}

INSTANTIATE_TEST_SUITE_P(SystemCalls, ForbiddenIoUringTest,
                         testing::Values(SYS_io_uring_setup, SYS_io_uring_register, SYS_io_uring_enter));

TEST_F(FragmentDiskTest, RecordThatIsNotSyncedGetsNoIndexEntry) {
  disk.reset();
  std::jthread([this] {
    // The index is opened first, so it gets the lowest free descriptor.
    const int index_descriptor = unwrap(File::open(directory, O_RDONLY)).descriptor();
    forbid_system_call(SYS_fdatasync, index_descriptor);
    reopen_disk();
    EXPECT_ERROR(write_fragment({kMiB, 1}), kIo);
    EXPECT_FALSE(disk->get_usage().is_writable);
    EXPECT_EQ(disk->get_usage().used_bytes, 0);
  }).join();
  EXPECT_EQ(std::filesystem::file_size(directory / "index"), 0);
}

TEST_F(FragmentDiskTest, SyncWithoutSpaceFailsOnlyItsOperation) {
  const TestFragment kept(kMiB, 1);
  const TestFragment removed(kMiB, 2);
  unwrap(write_fragment(kept));
  unwrap(write_fragment(removed));
  std::jthread([&] {
    forbid_system_call(SYS_fdatasync, UINT32_MAX, ENOSPC);
    EXPECT_ERROR(disk->remove({&removed.id, 1}), kNoSpace);
  }).join();
  EXPECT_FALSE(disk->locate(kept.id.layout.chunk.key).at(0).is_damaged);
  EXPECT_TRUE(write_fragment({kMiB, 3}));
}

TEST_F(FragmentDiskTest, WriteThatPrecedesTheFailedSyncOfAnotherThreadIsNotDurable) {
  SyncedFile file(unwrap(File::open(directory / "other", O_RDWR | O_CREAT)));
  const uint64_t failure_count = file.get_failure_count();
  std::jthread([&] {
    forbid_system_call(SYS_fdatasync, UINT32_MAX, ENOSPC);
    EXPECT_ERROR(file.sync(failure_count), kNoSpace);
  }).join();
  EXPECT_TRUE(file.sync(file.get_failure_count()));
  EXPECT_ERROR(file.sync(failure_count), kNoSpace);
}

TEST_F(FragmentDiskTest, OpenWaitsUntilTheDataFilesOfThePreviousProcessAreClosed) {
  disk.reset();
  File file_of_pending_write = unwrap(File::open(directory / "data.2", O_RDWR));
  unwrap(file_of_pending_write.lock(make_deadline(std::chrono::seconds(10))));
  const auto opening = std::async(std::launch::async, [this] { reopen_disk(); });
  EXPECT_EQ(opening.wait_for(std::chrono::milliseconds(200)), std::future_status::timeout);
  file_of_pending_write = File();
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

TEST_F(FragmentDiskTest, MarkOfDamageIsStoredOnlyOnceThatIsEnabled) {
  const TestFragment fragment(2 * format::kBlockSize, 1);
  unwrap(write_fragment(fragment));
  const std::string unmarked_entry = unwrap(read_file(directory / "index"));
  overwrite_file("data.1", format::kBlockSize, "damage");
  EXPECT_FALSE(is_intact(fragment));
  EXPECT_EQ(unwrap(read_file(directory / "index")), unmarked_entry);
  disk->enable_durable_marks();
  reopen_disk();
  EXPECT_EQ(disk->get_usage().damaged_fragment_count, 1);
  EXPECT_TRUE(disk->read(fragment.id, {0, format::kBlockSize}));

  // A crash during the replacement leaves both entries.
  const std::string marked_entry = unwrap(read_file(directory / "index"));
  const std::string damaged_record = unwrap(read_file(directory / "data.1"));
  unwrap(write_fragment(fragment));
  overwrite_file("index", 0, marked_entry);
  overwrite_file("data.1", 0, damaged_record);
  reopen_disk();
  EXPECT_EQ(disk->get_usage().damaged_fragment_count, 0);
  EXPECT_TRUE(is_intact(fragment));
}

// Repair skips its pass unless the token or `is_writable` changes, and a full or draining node is not writable anyway.
TEST_F(FragmentDiskTest, FailureChangesTheChangeToken) {
  unwrap(write_fragment({1000, 1}));
  disk->set_read_only(true);
  const uint64_t previous_token = disk->get_usage().change_token;
  std::filesystem::remove(directory / "index");
  EXPECT_FALSE(disk->check_files());
  EXPECT_TRUE(disk->list({}).at(0).is_damaged);
  EXPECT_NE(disk->get_usage().change_token, previous_token);
}

TEST_F(FragmentDiskTest, RepeatedWriteErrorsFailTheDiskAndItsFragmentsStayReadable) {
  const TestFragment fragment(1000, 1);
  unwrap(write_fragment(fragment));
  std::jthread([&] {
    for (const int number : {SYS_io_uring_setup, SYS_pwritev}) forbid_system_call(number);
    reopen_disk();
    for (size_t index = 0; index < DiskHealth::kMaxErrorCount; ++index) EXPECT_FALSE(write_fragment({1000, 2}));
  }).join();
  EXPECT_FALSE(disk->get_usage().is_writable);
  EXPECT_TRUE(disk->list({}).at(0).is_damaged);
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

TEST_F(FragmentDiskTest, ScrubStoresTheGroupOfItsNextFragment) {
  for (uint64_t seed = 0; seed < 128; ++seed) unwrap(write_fragment({100, seed}));
  std::set<uint64_t> groups;
  for (const store::StoredFragment& fragment : disk->list({}))
    groups.insert(store::get_placement_group(fragment.id.layout.chunk.key.id));
  auto& scrubbed_bytes = get_counter("node_scrubbed_bytes", "Fragment bytes read to detect bit rot");
  // A stop between two passes leaves the first group of a segment.
  wait_until([&] {
    const double initial_bytes = scrubbed_bytes.Value();
    std::jthread scrubber([&](const std::stop_token& token) {
      Scrubber(*disk, directory, std::chrono::seconds(1)).run_until_stopped(token);
    });
    wait_until([&] { return scrubbed_bytes.Value() > initial_bytes; });
    scrubber = {};
    return std::stoul(unwrap(read_file(directory / "scrub"))) % (store::kGroupCount / 16) != 0;
  });
  EXPECT_TRUE(groups.contains(std::stoul(unwrap(read_file(directory / "scrub")))));
}

TEST_F(FragmentDiskTest, ScrubAgeSurvivesARestartAndEndsWithAPass) {
  using namespace std::chrono_literals;
  for (uint64_t seed = 0; seed < 8; ++seed) unwrap(write_fragment({100, seed}));
  const auto old_time = std::chrono::floor<std::chrono::seconds>(get_wall_time() - 1h).time_since_epoch().count();
  unwrap(write_file(directory / "scrub", std::format("5000 {0} {0}", old_time)));
  Scrubber scrubber(*disk, directory, 1s);
  EXPECT_GE(scrubber.get_age(), 1h);
  EXPECT_TRUE(scrubber.is_overdue());
  EXPECT_FALSE(Scrubber(*disk, directory, 1h).is_overdue());
  {
    const std::jthread thread([&](const std::stop_token& token) { scrubber.run_until_stopped(token); });
    wait_until([&] { return !scrubber.is_overdue(); });
  }
  EXPECT_LT(Scrubber(*disk, directory, 1s).get_age(), 1h);
}

TEST_F(FragmentDiskTest, ScrubContinuesWhereItStopped) {
  constexpr size_t kFragmentCount = 128;
  for (uint64_t seed = 0; seed < kFragmentCount; ++seed) unwrap(write_fragment({100, seed}));
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (!entry.path().filename().string().starts_with("data.")) continue;
    const std::string garbage(std::min<uint64_t>(entry.file_size(), 4 * kMiB), 'x');
    unwrap(unwrap(File::open(entry.path(), O_WRONLY)).write_at(0, as_byte_span(garbage)));
  }
  for (int start = 0; start < 4; ++start) {
    const uint64_t expected_count = std::min(disk->get_usage().damaged_fragment_count + 4, kFragmentCount);
    const std::jthread scrubber([&](const std::stop_token& token) {
      Scrubber(*disk, directory, std::chrono::seconds(1)).run_until_stopped(token);
    });
    wait_until([&] { return disk->get_usage().damaged_fragment_count >= expected_count; });
  }
  // The fragments that were read, and so marked, are one run in the cyclic order of the groups.
  const std::vector<store::StoredFragment> fragments = disk->list({});
  size_t boundary_count = 0;
  for (size_t index = 0; index < kFragmentCount; ++index)
    boundary_count += fragments.at(index).is_damaged != fragments.at((index + 1) % kFragmentCount).is_damaged;
  EXPECT_LE(boundary_count, 2);
}

}  // namespace
}  // namespace sparsefs::store_server
