#pragma once

#include "support/etcd_fixture.h"
#include "vfs/simulated_host.h"

namespace sparsefs::vfs {

// The file `name` starts as "base", which is not synced. `observer` is a second host.
class FileCommitterTest : public MetadataTest {
 protected:
  explicit FileCommitterTest(const Options& options = kOptions, Clock& clock = get_system_clock())
      : host_options(options), host_clock(clock) {
    create_file();
  }

  void create_file() {
    name = std::format("file-{}", ++file_count);
    inode_id = create(metadata::kRootInodeId, name).id;
    publish_text("base");
  }

  void publish_text(const std::string& text) {
    const ProcessId process = observer.start_process();
    const FileHandlePointer handle = unwrap(observer.open_file(process, name, O_WRONLY | O_TRUNC));
    ASSERT_TRUE(observer.write_text(process, handle, 0, text));
    ASSERT_TRUE(observer.close_descriptor(process, handle));
    observer.deliver_releases();
  }

  std::string read_new_open(SimulatedHost& reader_host) {
    const ProcessId process = reader_host.start_process();
    std::string text = unwrap(reader_host.read_text(unwrap(reader_host.open_file(process, name, O_RDONLY))));
    reader_host.end_process(process, ProcessPhase::kExiting);
    return text;
  }

  std::string read_head() {
    host.wait_until_settled();
    std::string text = read_new_open(observer);
    observer.deliver_releases();
    return text;
  }

  size_t count_revisions(bool was_head) {
    return std::ranges::count(unwrap(names->list_history(inode_id, context)), was_head,
                              &metadata::HistoryEntry::was_head);
  }

  void expect_draft() {
    EXPECT_EQ(read_head(), "base");
    wait_until([&] { return count_revisions(false) == 1; });
  }

  FileHandlePointer open_and_write(ProcessId process, uint64_t offset, std::string_view text) {
    FileHandlePointer handle = unwrap(host.open_file(process, name, O_RDWR));
    EXPECT_TRUE(host.write_text(process, handle, offset, text));
    return handle;
  }

  Status fail_close(ProcessId process, const FileHandlePointer& handle) {
    host.get_kernel().fails_barriers = true;
    Status status = host.close_descriptor(process, handle);
    host.get_kernel().fails_barriers = false;
    return status;
  }

  static constexpr Options kOptions{.release_timeout = Duration{20},
                                    .resolution_timeout = std::chrono::minutes(1),
                                    .max_tracked_process_count = 2,
                                    .max_discard_record_count = 2,
                                    .draft_wait_timeout = std::chrono::minutes(1)};
  static constexpr overlay::OverlayOptions kOverlayOptions{.staging_size = 8 * kMiB};

  const Options host_options;
  Clock& host_clock;
  FaultyChunkStore store;
  std::unique_ptr<metadata::Session> session = start_host(etcd, "host");
  std::unique_ptr<metadata::Session> observer_session = start_host(etcd, "observer");
  metadata::ClusterLocks locks{etcd, get_system_clock(), "host"};
  metadata::ClusterLocks observer_locks{etcd, get_system_clock(), "observer"};
  SimulatedHost host{*names, *session, locks, store, host_options, kOverlayOptions, {}, host_clock};
  SimulatedHost observer{*names, *observer_session, observer_locks, store, kOptions, kOverlayOptions};
  size_t file_count = 0;
  std::string name;
  InodeId inode_id = 0;
};

}  // namespace sparsefs::vfs
