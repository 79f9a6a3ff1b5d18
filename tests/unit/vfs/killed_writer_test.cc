#include "vfs/file_committer_fixture.h"

namespace sparsefs::vfs {
namespace {

class KilledWriterTest : public FileCommitterTest {
 protected:
  void sync_base() {
    const ProcessId process = observer.start_process();
    ASSERT_TRUE(observer.sync_file(process, unwrap(observer.open_file(process, name, O_RDONLY))));
    observer.end_process(process, ProcessPhase::kExiting);
    observer.deliver_releases();
  }

  void kill_process(ProcessId process) {
    host.end_process(process, ProcessPhase::kKilled);
    host.deliver_releases();
    host.wait_until_settled();
  }

  void kill_new_writer() {
    const ProcessId writer = host.start_process();
    open_and_write(writer, 0, "K");
    kill_process(writer);
  }

  Status sync_new_handle(ProcessId process) {
    return host.sync_file(process, unwrap(host.open_file(process, name, O_RDONLY)));
  }

  Status rename_file(ProcessId process) {
    return host.get_filesystem().rename_entry({metadata::kRootInodeId, name}, {metadata::kRootInodeId, name + ".new"},
                                              metadata::RenameMode::kReplace, host.make_caller(process));
  }

  Status set_lock(ProcessId process, FileHandle& handle, std::optional<LockMode> mode) {
    return host.get_filesystem().get_file_locks().try_set_lock(handle, {LockFamily::kFlock, process, mode},
                                                               host.make_caller(process));
  }
};

TEST_F(KilledWriterTest, RewriteIsProtectedOnlyOnASyncedBase) {
  for (const bool is_synced : {false, true}) {
    create_file();
    const ProcessId writer = host.start_process();
    const FileHandlePointer handle = unwrap(host.open_file(writer, name, O_WRONLY | O_TRUNC));
    ASSERT_TRUE(host.write_text(writer, handle, 0, "half"));
    if (is_synced) sync_base();  // After this host has opened it.
    kill_process(writer);
    EXPECT_EQ(read_head(), is_synced ? "base" : "half");
    EXPECT_EQ(sync_new_handle(host.start_process()).has_value(), !is_synced);
  }
}

TEST_F(KilledWriterTest, TruncationThatRemovesNothingKeepsTheProtection) {
  const ProcessId writer = host.start_process();
  const FileHandlePointer handle = open_and_write(writer, 0, "K");
  ASSERT_TRUE(
      host.get_filesystem().truncate_file(handle->get_node()->get_id(), handle.get(), 4, host.make_caller(writer)));
  kill_process(writer);
  expect_draft();
}

TEST_F(KilledWriterTest, OnlyALockThatIsHeldEndsTheProtectionOfAnUnsyncedBase) {
  for (const LockMode mode : {LockMode::kShared, LockMode::kExclusive}) {
    for (const bool is_held : {false, true}) {
      create_file();
      const ProcessId writer = host.start_process();
      const FileHandlePointer handle = unwrap(host.open_file(writer, name, O_RDWR));
      ASSERT_TRUE(set_lock(writer, *handle, mode));
      ASSERT_TRUE(is_held || set_lock(writer, *handle, std::nullopt));
      ASSERT_TRUE(host.write_text(writer, handle, 0, "K"));
      kill_process(writer);
      EXPECT_EQ(read_head(), is_held ? "Kase" : "base");
    }
  }
}

TEST_F(KilledWriterTest, AppendingHandleDoesNotPublishTheEditOfAnotherHandle) {
  sync_base();
  const ProcessId writer = host.start_process();
  ASSERT_TRUE(host.write_text(writer, unwrap(host.open_file(writer, name, O_WRONLY | O_APPEND)), 4, "tail"));
  open_and_write(writer, 0, "K");
  kill_process(writer);
  expect_draft();
}

TEST_F(KilledWriterTest, AppendIsCommittedByTheCloseOfALivingEditor) {
  sync_base();
  const ProcessId editor = host.start_process();
  const FileHandlePointer handle = open_and_write(editor, 0, "B");
  const ProcessId logger = host.start_process();
  ASSERT_TRUE(host.write_text(logger, unwrap(host.open_file(logger, name, O_WRONLY | O_APPEND)), 4, "tail"));
  kill_process(logger);
  EXPECT_EQ(read_head(), "base");
  ASSERT_TRUE(host.close_descriptor(editor, handle));
  EXPECT_EQ(read_head(), "Basetail");
}

TEST_F(KilledWriterTest, CommitHasNoPartOfASaveThatBeganAfterTheDeath) {
  const ProcessId next = host.start_process();
  const FileHandlePointer handle = unwrap(host.open_file(next, name, O_RDWR));
  const ProcessId writer = host.start_process();
  open_and_write(writer, 4, "tail");
  host.get_kernel().on_barrier = [&](bool has_passed) {
    EXPECT_TRUE(has_passed || host.write_text(next, handle, 0, "B"));
  };
  kill_process(writer);
  host.get_kernel().on_barrier = nullptr;
  EXPECT_EQ(read_head(), "base");
  ASSERT_TRUE(host.close_descriptor(next, handle));
  EXPECT_EQ(read_head(), "Basetail");
}

TEST_F(KilledWriterTest, CommitBecomesADraftIfTheHeadHasMoved) {
  const ProcessId writer = host.start_process();
  open_and_write(writer, 4, "tail");
  publish_text("newer");
  kill_process(writer);
  EXPECT_EQ(read_new_open(host), "newer");
  EXPECT_EQ(count_revisions(/*was_head=*/false), 1);
}

TEST_F(KilledWriterTest, DraftIsInTheHistoryWhenTheOpenReturns) {
  const ProcessId writer = host.start_process();
  open_and_write(writer, 0, "K");
  host.fork_process(writer);  // An orphan keeps the handle.
  kill_process(writer);
  EXPECT_EQ(count_revisions(/*was_head=*/false), 0);
  EXPECT_EQ(read_new_open(host), "base");
  EXPECT_EQ(count_revisions(/*was_head=*/false), 1);
}

TEST_F(KilledWriterTest, ChangesUnderAnEndedLockCannotBeSynced) {
  sync_base();
  const ProcessId survivor = host.start_process();
  const FileHandlePointer survivor_handle = unwrap(host.open_file(survivor, name, O_RDWR));
  unwrap(host.open_file(host.start_process(), name, O_RDONLY));  // Keeps the file open through the discard.
  const ProcessId writer = host.start_process();
  const FileHandlePointer handle = unwrap(host.open_file(writer, name, O_RDWR));
  ASSERT_TRUE(set_lock(writer, *handle, LockMode::kExclusive));
  ASSERT_TRUE(host.write_text(writer, handle, 0, "K"));
  kill_process(writer);
  EXPECT_TRUE(has_error_code(host.sync_file(survivor, survivor_handle), ErrorCode::kStale));
  const ProcessId next = host.start_process();
  ASSERT_TRUE(host.close_descriptor(next, open_and_write(next, 3, "!")));
  EXPECT_EQ(read_head(), "bas!");
}

TEST_F(KilledWriterTest, SurvivorGetsOneErrorAndItsRetryCommits) {
  for (const bool is_in_namespace : {false, true}) {
    create_file();
    const ProcessId parent = host.start_process(is_in_namespace);
    kill_new_writer();
    const FileHandlePointer handle = open_and_write(parent, 3, "!");
    EXPECT_TRUE(has_error_code(host.sync_file(parent, handle), ErrorCode::kIo));
    EXPECT_EQ(read_head(), "base");
    EXPECT_TRUE(host.sync_file(parent, handle));
    EXPECT_EQ(read_head(), "bas!");
  }
}

TEST_F(KilledWriterTest, CloseThatReportsTheErrorCommitsNothing) {
  const ProcessId parent = host.start_process();
  kill_new_writer();
  EXPECT_FALSE(host.close_descriptor(parent, open_and_write(parent, 3, "!")));
  EXPECT_EQ(read_new_open(host), "base");
  EXPECT_TRUE(host.close_descriptor(parent, open_and_write(parent, 1, "A")));
  EXPECT_EQ(read_head(), "bAse");
}

TEST_F(KilledWriterTest, ExitOfASurvivorLeavesTheErrorToTheNextCaller) {
  const ProcessId parent = host.start_process();
  kill_new_writer();
  open_and_write(parent, 3, "!");
  host.end_process(parent, ProcessPhase::kExiting);
  EXPECT_EQ(read_head(), "base");
  EXPECT_FALSE(rename_file(host.start_process()));
  EXPECT_TRUE(rename_file(host.start_process()));
}

TEST_F(KilledWriterTest, RestartedJobNeitherGetsNorClearsTheError) {
  const ProcessId parent = host.start_process();
  kill_new_writer();
  const FileHandlePointer parent_handle = open_and_write(parent, 3, "!");
  const ProcessId restarted = host.start_process();
  const FileHandlePointer handle = open_and_write(restarted, 0, "R");
  EXPECT_TRUE(host.sync_file(restarted, handle));
  EXPECT_TRUE(host.close_descriptor(restarted, handle));
  EXPECT_TRUE(rename_file(restarted));
  EXPECT_FALSE(host.close_descriptor(parent, parent_handle));
}

TEST_F(KilledWriterTest, FailedRenameLeavesAbandonedChangesToASurvivor) {
  const ProcessId survivor = host.start_process();
  const FileHandlePointer handle = open_and_write(survivor, 3, "!");
  kill_new_writer();
  EXPECT_FALSE(rename_file(survivor));
  ASSERT_TRUE(host.sync_file(survivor, handle));
  EXPECT_EQ(read_head(), "Kas!");
  EXPECT_TRUE(rename_file(survivor));
}

TEST_F(KilledWriterTest, RenameThatOvertakesTheReleaseFailsOnce) {
  const ProcessId writer = host.start_process();
  open_and_write(writer, 0, "K");
  host.end_process(writer, ProcessPhase::kKilled);
  EXPECT_FALSE(rename_file(host.start_process()));
  host.deliver_releases();
  EXPECT_TRUE(rename_file(host.start_process()));
}

TEST_F(KilledWriterTest, OldestErrorIsForgottenPastTheLimit) {
  std::vector<std::string> file_names;
  for (size_t index = 0; index <= kOptions.max_discard_record_count; ++index) {
    create_file();
    file_names.push_back(name);
    kill_new_writer();
  }
  for (const std::string& file_name : file_names) {
    name = file_name;
    EXPECT_EQ(sync_new_handle(host.start_process()).has_value(), name == file_names.front());
  }
}

}  // namespace
}  // namespace sparsefs::vfs
