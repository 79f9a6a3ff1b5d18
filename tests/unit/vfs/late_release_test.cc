// close() returns before the kernel sends RELEASE, which ends a flock.

#include "vfs/file_committer_fixture.h"

namespace sparsefs::vfs {
namespace {

class LateReleaseTest : public FileCommitterTest {
 protected:
  FileHandlePointer open_and_lock() {
    FileHandlePointer handle = unwrap(host.open_file(process, name, O_RDWR));
    EXPECT_TRUE(host.get_filesystem().get_file_locks().try_set_lock(
        *handle, {LockFamily::kFlock, process, LockMode::kExclusive}, host.make_caller(process)));
    return handle;
  }

  const ProcessId process = host.start_process();
};

TEST_F(LateReleaseTest, EditAfterTheCloseOfALockIsNotUnderThatLock) {
  for (const char* policy : {"close", "fsync"}) {
    SCOPED_TRACE(policy);
    unwrap(names->set_policy(metadata::kRootInodeId, {{"commit", "close"}}, 0, context));
    create_file();
    unwrap(names->set_policy(metadata::kRootInodeId, {{"commit", policy}}, 0, context));
    const FileHandlePointer locked_handle = open_and_lock();
    ASSERT_TRUE(host.close_descriptor(process, locked_handle));
    const FileHandlePointer handle = open_and_write(process, 0, "ed");
    host.deliver_release(locked_handle);
    EXPECT_EQ(read_head(), "base");
    ASSERT_TRUE(host.write_text(process, handle, 2, "it"));
    EXPECT_TRUE(host.sync_file(process, handle));
    EXPECT_EQ(read_head(), "edit");
  }
}

TEST_F(LateReleaseTest, EditBeforeTheLastCloseOfALockIsCommittedAtItsRelease) {
  const FileHandlePointer locked_handle = open_and_lock();
  host.duplicate_descriptor(process, locked_handle);
  ASSERT_TRUE(host.close_descriptor(process, locked_handle));
  open_and_write(process, 0, "edit");
  ASSERT_TRUE(host.close_descriptor(process, locked_handle));
  host.deliver_release(locked_handle);
  EXPECT_EQ(read_head(), "edit");
}

TEST_F(LateReleaseTest, EditWhileAMappingKeepsTheLockIsCommittedAtItsRelease) {
  const FileHandlePointer locked_handle = open_and_lock();
  host.map_file(process, locked_handle);
  ASSERT_TRUE(host.close_descriptor(process, locked_handle));
  open_and_write(process, 0, "edit");
  host.unmap_files(process);
  host.deliver_release(locked_handle);
  EXPECT_EQ(read_head(), "edit");
}

}  // namespace
}  // namespace sparsefs::vfs
