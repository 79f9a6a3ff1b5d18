#include <fcntl.h>

#include "vfs/file_committer_fixture.h"

namespace sparsefs::vfs {
namespace {

// The file `name` is new, has `commit=fsync`, and has stores that followed its close, so it is unpublished.
class ClosedFilePublisherTest : public FileCommitterTest {
 protected:
  void SetUp() override {
    unwrap(names->set_policy(metadata::kRootInodeId, {{"commit", "fsync"}}, 0, context));
    name = "new";
    inode_id = create(metadata::kRootInodeId, name).id;
    const FileHandlePointer handle = open_and_write(process, 0, "s...");
    host.map_file(process, handle);
    ASSERT_TRUE(host.close_descriptor(process, handle));
    ASSERT_TRUE(host.store_text(handle, 1, "ave"));
    host.unmap_files(process);
    host.deliver_releases();
    wait_until([&] {
      return host.get_filesystem().get_committer().is_idle() &&
             !host.get_filesystem().get_inodes().get_file(*handle->get_node());
    });
  }

  const ProcessId process = host.start_process();
};

TEST_F(ClosedFilePublisherTest, FsyncPublishesTheDraftAndMovesItsHandle) {
  const FileHandlePointer handle = unwrap(host.open_file(process, name, O_RDONLY));
  ASSERT_TRUE(host.sync_file(process, handle));
  EXPECT_EQ(unwrap(host.read_text(handle)), "save");
  EXPECT_EQ(read_head(), "save");
}

TEST_F(ClosedFilePublisherTest, CloseSurvivesADiscardThatPrecedesItsAnnouncement) {
  const FileHandlePointer handle = open_and_write(process, 0, "next");
  const ProcessId worker = host.start_process();
  open_and_write(worker, 4, "half");
  host.end_process(worker, ProcessPhase::kKilled);
  host.deliver_releases();
  host.wait_until_settled();
  std::ignore = read_new_open(host);
  wait_until([&] { return !handle->check_usable(); });
  host.deliver_releases();
  wait_until([&] { return !host.get_filesystem().get_inodes().get_file(*handle->get_node()); });
  EXPECT_TRUE(handle->get_flush_controller().get_executor().marker.mark_closed_file(
      host.make_caller(process), ProcessPhase::kRunning, /*may_publish=*/true, [] {}));
  EXPECT_FALSE(host.close_descriptor(process, handle));
}

TEST_F(ClosedFilePublisherTest, RestoredKeyOfAnotherHostPreventsThePublication) {
  etcd::Transaction restore;
  const auto copy_key = [&](const etcd::KeyValue& key) -> Status {
    TRY(etcd.execute({{}, {etcd::Delete{key.key}}}, context));
    restore.on_success = {etcd::Put{key.key, key.value}, etcd::Put{key.key + "-other", key.value}};
    return {};
  };
  ASSERT_TRUE(etcd.scan("sparsefs/unsynced/", 0, copy_key, context));
  ASSERT_TRUE(etcd.execute(restore, context));
  EXPECT_FALSE(host.sync_file(process, unwrap(host.open_file(process, name, O_RDONLY))));
  EXPECT_EQ(read_head(), "");
}

TEST_F(ClosedFilePublisherTest, HostThatHasLostItsLockPublishesNothing) {
  const FileHandlePointer handle = unwrap(host.open_file(process, name, O_RDONLY));
  host.get_filesystem().get_inodes().get_locks().set_lock_key(*handle->get_node(), "sparsefs-lock/deleted");
  EXPECT_FALSE(host.sync_file(process, handle));
  EXPECT_EQ(read_head(), "");
}

}  // namespace
}  // namespace sparsefs::vfs
