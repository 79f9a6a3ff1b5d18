#include <future>

#include "support/etcd_fixture.h"
#include "vfs/simulated_host.h"

namespace sparsefs::vfs {
namespace {

// No scan of /proc ends before resume_scans().
class CloseDetectorTest : public MetadataTest {
 protected:
  ~CloseDetectorTest() override { resume_scans(); }

  void start_local_host(Duration scan_timeout) {
    host.emplace(*names, *session, locks, store, Options{.reference_scan_timeout = scan_timeout}, kOverlayOptions);
    process = host->start_process();
    host->get_processes().on_scan = [this] {
      ++scan_count;
      are_scans_paused.wait(true);
    };
  }

  void resume_scans() {
    are_scans_paused = false;
    are_scans_paused.notify_all();
  }

  void publish_text(const std::string& name, const std::string& text) {
    const ProcessId writer = remote_host.start_process();
    ASSERT_TRUE(remote_host.write_text(writer, unwrap(remote_host.open_file(writer, name, O_WRONLY)), 0, text));
    remote_host.end_process(writer, ProcessPhase::kExiting);
    remote_host.deliver_releases();
  }

  // Leaves a flushed handle on a revision of 3 bytes, which `keep_handle` keeps from its RELEASE. The head has 5 bytes.
  void create_outdated_file(const std::string& name,
                            void (SimulatedHost::*keep_handle)(ProcessId, const FileHandlePointer&)) {
    create(metadata::kRootInodeId, name);
    publish_text(name, "old");
    const FileHandlePointer handle = unwrap(host->open_file(process, name, O_RDONLY));
    std::invoke(keep_handle, *host, process, handle);
    ASSERT_TRUE(host->close_descriptor(process, handle));
    publish_text(name, "newer");
  }

  Result<off_t> lookup_size(const std::string& name, const std::stop_token& stop_token = {}) {
    const Caller caller{.thread_id = process, .stop_token = stop_token};
    return TRY(host->get_filesystem().get_name_resolver().lookup_entry(kRootKernelInodeId, name, caller))
        .attributes.st_size;
  }

  static constexpr Duration kUnreachedTimeout = std::chrono::hours(1);
  static constexpr overlay::OverlayOptions kOverlayOptions{.staging_size = 8 * kMiB};

  std::atomic<bool> are_scans_paused = true;
  std::atomic<size_t> scan_count = 0;
  FaultyChunkStore store;
  std::unique_ptr<metadata::Session> session = start_host(etcd, "local");
  std::unique_ptr<metadata::Session> remote_session = start_host(etcd, "remote");
  metadata::ClusterLocks locks{etcd, get_system_clock(), "local"};
  metadata::ClusterLocks remote_locks{etcd, get_system_clock(), "remote"};
  SimulatedHost remote_host{*names, *remote_session, remote_locks, store, Options{}, kOverlayOptions};
  std::optional<SimulatedHost> host;
  ProcessId process = kUnknownProcess;
};

TEST_F(CloseDetectorTest, ScanTimeoutGivesAnErrorAndNeverTheOldRevision) {
  start_local_host(Duration{50});
  create_outdated_file("model", &SimulatedHost::map_file);
  EXPECT_TRUE(has_error_code(lookup_size("model"), ErrorCode::kIo));
  resume_scans();
  Result<off_t> size;
  wait_until([&] { return (size = lookup_size("model")).has_value(); });
  EXPECT_EQ(size.value(), 5);
}

TEST_F(CloseDetectorTest, BlockedProcessFailsOnlyTheLookupThatDependsOnIt) {
  start_local_host(std::chrono::seconds(2));
  resume_scans();
  create_outdated_file("unknown", &SimulatedHost::map_file);
  host->unmap_files(process);  // With no RELEASE, as if the blocked process had the mapping.
  create_outdated_file("mapped", &SimulatedHost::map_file);
  host->get_processes().has_blocked_process = true;
  EXPECT_EQ(unwrap(lookup_size("mapped")), 5);
  EXPECT_TRUE(has_error_code(lookup_size("unknown"), ErrorCode::kIo));
}

TEST_F(CloseDetectorTest, KilledCallerDoesNotWaitForTheScan) {
  start_local_host(kUnreachedTimeout);
  create_outdated_file("model", &SimulatedHost::map_file);
  const std::stop_source stop_source;
  auto size = std::async(std::launch::async, [&] { return lookup_size("model", stop_source.get_token()); });
  wait_until([&] { return scan_count == 1; });
  stop_source.request_stop();
  EXPECT_FALSE(size.get());
  resume_scans();
  EXPECT_EQ(unwrap(lookup_size("model")), 5);
}

TEST_F(CloseDetectorTest, DescriptorOfTheOpenerNeedsNoScan) {
  start_local_host(kUnreachedTimeout);
  resume_scans();
  create_outdated_file("model", &SimulatedHost::duplicate_descriptor);
  EXPECT_EQ(unwrap(lookup_size("model")), 3);
  EXPECT_EQ(scan_count, 0U);
}

TEST_F(CloseDetectorTest, EveryLookupBehindASlowScanGetsTheHead) {
  constexpr size_t kFileCount = 16;
  start_local_host(kUnreachedTimeout);
  for (size_t index = 0; index < kFileCount; ++index) {
    create_outdated_file(std::to_string(index), &SimulatedHost::map_file);
  }
  std::array<std::future<Result<off_t>>, kFileCount> sizes;
  for (size_t index = 0; index < kFileCount; ++index) {
    sizes[index] = std::async(std::launch::async, [this, index] { return lookup_size(std::to_string(index)); });
  }
  wait_until([&] { return scan_count > 0; });
  resume_scans();
  for (auto& size : sizes) EXPECT_EQ(unwrap(size.get()), 5);
}

}  // namespace
}  // namespace sparsefs::vfs
