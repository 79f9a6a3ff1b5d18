#include <future>

#include "vfs/file_committer_fixture.h"

namespace sparsefs::vfs {
namespace {

class KilledWriterTest : public FileCommitterTest {
 protected:
  using FileCommitterTest::FileCommitterTest;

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

  // Closes as a process that is killed during the call.
  void cancel_close(ProcessId process, const FileHandlePointer& handle) {
    std::stop_source stop_source;
    stop_source.request_stop();
    Caller caller = host.make_caller(process);
    caller.stop_token = stop_source.get_token();
    host.get_processes().update_process(process, [](auto& state) { state.descriptors.clear(); });
    EXPECT_FALSE(host.get_filesystem().close_descriptor(*handle, caller));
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

TEST_F(KilledWriterTest, OpenThatExpiresDuringADiscardDoesNotGetTheOldBase) {
  sync_base();
  const ProcessId writer = host.start_process();
  const KernelInodeId node_id = open_and_write(writer, 0, "K")->get_node()->get_id();
  publish_text("newer");
  std::atomic<bool> is_invalidating = false;
  std::atomic<bool> has_open_ended = false;
  host.get_kernel().on_invalidation = [&, test_thread_id = std::this_thread::get_id()] {
    if (std::this_thread::get_id() == test_thread_id) return;
    is_invalidating = true;
    wait_until([&] { return has_open_ended.load(); });
  };
  host.end_process(writer, ProcessPhase::kKilled);
  host.deliver_releases();
  wait_until([&] { return is_invalidating.load(); });
  std::stop_source stop_source;
  stop_source.request_stop();
  host.set_stop_token(stop_source.get_token());
  const Result<FileHandlePointer> handle =
      host.get_filesystem().open_file(node_id, O_RDONLY, host.make_caller(host.start_process()));
  has_open_ended = true;
  host.set_stop_token({});
  host.wait_until_settled();
  host.get_kernel().on_invalidation = nullptr;
  ASSERT_FALSE(handle);
  EXPECT_TRUE(handle.error().message.contains("a writer that was killed")) << handle.error().message;
  EXPECT_EQ(read_new_open(host), "newer");
}

TEST_F(KilledWriterTest, DeathOfARingWriterIsFoundBeforeItsRelease) {
  for (const bool has_survivor : {false, true}) {
    create_file();
    const ProcessId remaining_writer = host.start_process();
    const FileHandlePointer handle = has_survivor ? open_and_write(remaining_writer, 3, "!") : nullptr;
    const ProcessId writer = host.start_process();
    ASSERT_TRUE(host.write_text(writer, unwrap(host.open_file(writer, name, O_WRONLY | O_NONBLOCK)), 0, "K"));
    host.get_processes().update_process(writer, [](auto& state) { state = {.phase = ProcessPhase::kKilled}; });
    EXPECT_FALSE(has_survivor && host.close_descriptor(remaining_writer, handle));
    EXPECT_EQ(read_new_open(host), "base");
    expect_draft();
  }
}

TEST_F(KilledWriterTest, CloseThatOutlastsItsWaitForADyingWriterCommitsNothing) {
  const ProcessId remaining_writer = host.start_process();
  const FileHandlePointer handle = open_and_write(remaining_writer, 3, "!");
  sync_base();
  const ProcessId killed_process = host.fork_process(remaining_writer);
  ASSERT_TRUE(host.write_text(killed_process, handle, 0, "K"));
  host.get_processes().update_process(killed_process, [](auto& state) { state.phase = ProcessPhase::kKilled; });
  EXPECT_FALSE(host.close_descriptor(remaining_writer, handle));
  EXPECT_EQ(read_head(), "base");
}

TEST_F(KilledWriterTest, SyncedBaseIsProtectedAfterTheHeadHasMoved) {
  const ProcessId remaining_writer = host.start_process();
  const FileHandlePointer handle = open_and_write(remaining_writer, 4, "tail");
  sync_base();
  publish_text("newer");
  const ProcessId killed_process = host.fork_process(remaining_writer);
  ASSERT_TRUE(host.write_text(killed_process, handle, 0, "K"));
  kill_process(killed_process);
  EXPECT_FALSE(host.close_descriptor(remaining_writer, handle));
  EXPECT_EQ(read_head(), "newer");
}

TEST_F(KilledWriterTest, ExitThatClosesAnIdleHandleFirstStillCommits) {
  const ProcessId parent = host.start_process();
  unwrap(host.open_file(parent, name, O_RDWR));
  const FileHandlePointer handle = unwrap(host.open_file(parent, name, O_RDWR));
  ASSERT_TRUE(host.write_text(host.fork_process(parent), handle, 0, "B"));
  host.end_process(parent, ProcessPhase::kExiting);
  EXPECT_EQ(read_head(), "Base");
}

TEST_F(KilledWriterTest, ProcessThatWritesDuringTheCloseOfADuplicateRemainsALivingWriter) {
  const ProcessId writer = host.start_process();
  const FileHandlePointer handle = open_and_write(writer, 0, "B");
  host.duplicate_descriptor(writer, handle);
  host.get_kernel().on_barrier = [&](bool has_passed) {
    EXPECT_TRUE(!has_passed || host.write_text(writer, handle, 1, "A"));
  };
  ASSERT_TRUE(host.close_descriptor(writer, handle));
  host.get_kernel().on_barrier = nullptr;
  const ProcessId killed_process = host.start_process();
  open_and_write(killed_process, 4, "!");
  kill_process(killed_process);
  EXPECT_EQ(read_head(), "Base");
  ASSERT_TRUE(host.close_descriptor(writer, handle));
  EXPECT_EQ(read_head(), "BAse!");
}

TEST_F(KilledWriterTest, FailedClosesOfTwoHandlesKeepTheWritesOfADuplicate) {
  const ProcessId writer = host.start_process();
  const FileHandlePointer handle = open_and_write(writer, 0, "B");
  host.duplicate_descriptor(writer, handle);
  EXPECT_FALSE(fail_close(writer, unwrap(host.open_file(writer, name, O_RDWR))));
  EXPECT_FALSE(fail_close(writer, handle));
  EXPECT_TRUE(host.close_descriptor(writer, handle));
  EXPECT_EQ(read_head(), "Base");
}

TEST_F(KilledWriterTest, ReleaseIsNoDeathIfALivingProcessClosedAfterAKilledInheritor) {
  const ProcessId writer = host.start_process();
  const FileHandlePointer first = open_and_write(writer, 0, "B");
  kill_process(host.fork_process(writer));
  const FileHandlePointer second = open_and_write(writer, 1, "A");
  EXPECT_FALSE(fail_close(writer, first));
  host.deliver_releases();
  EXPECT_TRUE(host.close_descriptor(writer, second));
  EXPECT_EQ(read_head(), "BAse");
}

TEST_F(KilledWriterTest, OpenWaitsForAPostponedDiscard) {
  const ProcessId writer = host.start_process();
  const FileHandlePointer handle = open_and_write(writer, 0, "B");
  std::optional writeback(unwrap(handle->get_flush_controller().begin_writeback(*handle)));
  EXPECT_FALSE(fail_close(writer, handle));
  auto text = std::async(std::launch::async, [&] { return read_new_open(host); });
  EXPECT_EQ(text.wait_for(Duration(50)), std::future_status::timeout);
  writeback.reset();
  EXPECT_EQ(text.get(), "base");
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

TEST_F(KilledWriterTest, BytesOfARefusedCommitAreNotPartOfTheSyncedBase) {
  for (const bool overwrites_base : {false, true}) {
    create_file();
    sync_base();
    const ProcessId remaining_writer = host.start_process();
    const FileHandlePointer handle = unwrap(host.open_file(remaining_writer, name, O_RDWR));
    const auto kill_writing_child = [&](uint64_t offset, std::string_view text) {
      const ProcessId child = host.fork_process(remaining_writer);
      ASSERT_TRUE(host.write_text(child, handle, offset, text));
      kill_process(child);
    };
    publish_text("newer");
    kill_writing_child(4, "tail");
    kill_writing_child(overwrites_base ? 3 : 4, "K");
    EXPECT_EQ(read_head(), "newer");
    ASSERT_TRUE(host.write_text(remaining_writer, handle, 8, "S"));
    EXPECT_EQ(host.close_descriptor(remaining_writer, handle).has_value(), !overwrites_base);
    EXPECT_EQ(read_head(), overwrites_base ? "newer" : "baseKailS");
  }
}

TEST_F(KilledWriterTest, WritesOfAFailedUnlockKeepTheKeyWhenAKilledHolderReleasesItLast) {
  const auto lock_byte = [&](ProcessId process, FileHandle& handle, uint64_t offset, std::optional<LockMode> mode) {
    const Caller caller = host.make_caller(process);
    FileLock lock{LockFamily::kRecord, caller.lock_owner, mode};
    lock.first = lock.last = offset;
    return host.get_filesystem().get_file_locks().try_set_lock(handle, lock, caller);
  };
  const ProcessId closer = host.start_process();
  store.stalls_puts = true;
  cancel_close(closer,
               open_and_write(closer, 0, "B"));  // The commit of this other file delays the killed_process's release.
  name = "locked";
  create(metadata::kRootInodeId, name);
  const ProcessId killed_process = host.start_process();
  const ProcessId writer = host.start_process();
  const FileHandlePointer handle = unwrap(host.open_file(writer, name, O_RDWR));
  EXPECT_TRUE(
      lock_byte(killed_process, *unwrap(host.open_file(killed_process, name, O_RDWR)), 0, LockMode::kExclusive));
  EXPECT_TRUE(lock_byte(writer, *handle, 1, LockMode::kExclusive));
  host.end_process(killed_process, ProcessPhase::kKilled);
  EXPECT_TRUE(host.write_text(writer, handle, 1, "W"));
  host.get_kernel().fails_barriers = true;
  EXPECT_FALSE(lock_byte(writer, *handle, 1, std::nullopt));
  host.get_kernel().fails_barriers = false;
  store.stalls_puts = false;
  wait_until([&] { return host.get_filesystem().get_file_locks().is_idle(); });
  publish_text("newer");
  EXPECT_FALSE(host.sync_file(writer, handle));
  EXPECT_EQ(read_head(), "newer");
}

TEST_F(KilledWriterTest, CommitThatOutlivesItsCloseCoversNoLaterWrite) {
  const ProcessId closer = host.start_process();
  const ProcessId writer = host.start_process();
  const FileHandlePointer handle = unwrap(host.open_file(writer, name, O_RDWR));
  store.stalls_puts = true;
  const FileHandlePointer closed_handle = open_and_write(closer, 0, "B");
  host.get_kernel().on_barrier = [&](bool has_passed) {
    EXPECT_TRUE(!has_passed || host.write_text(writer, handle, 1, "A"));
  };
  cancel_close(closer, closed_handle);
  store.stalls_puts = false;
  EXPECT_EQ(read_head(), "Base");
  host.get_kernel().on_barrier = nullptr;
  const ProcessId other = host.start_process();
  EXPECT_FALSE(fail_close(other, open_and_write(other, 2, "S")));
  EXPECT_TRUE(host.close_descriptor(writer, handle));
  EXPECT_EQ(read_head(), "BASe");
}

TEST_F(KilledWriterTest, CloseThatIsCancelledDuringAClassificationCommits) {
  const ProcessId closer = host.start_process();
  ASSERT_TRUE(host.close_descriptor(closer, open_and_write(closer, 6, "!")));  // Leaves a hole.
  const FileHandlePointer handle = open_and_write(closer, 5, "2");
  const ProcessId killed_process = host.start_process();
  open_and_write(killed_process, 3, "e1");
  store.stalls_gets = true;
  auto death = std::async(std::launch::async, [&] { host.end_process(killed_process, ProcessPhase::kKilled); });
  wait_until([&] { return host.get_filesystem().get_committer().has_failed_changes(*handle); });
  cancel_close(closer, handle);
  store.stalls_gets = false;
  death.get();
  EXPECT_EQ(read_head(), "base12!");
}

TEST_F(KilledWriterTest, StopCommitsATrimmedLogBesideAnIdleHandle) {
  sync_base();
  const ProcessId logger = host.start_process();
  unwrap(host.open_file(host.start_process(), name, O_RDWR));
  ASSERT_TRUE(host.write_text(logger, unwrap(host.open_file(logger, name, O_WRONLY | O_APPEND | O_TRUNC)), 0, "log"));
  ASSERT_TRUE(host.get_filesystem().shut_down(/*is_connected=*/true));
  EXPECT_EQ(read_head(), "log");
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
  const ProcessId remaining_writer = host.start_process();
  const FileHandlePointer survivor_handle = unwrap(host.open_file(remaining_writer, name, O_RDWR));
  unwrap(host.open_file(host.start_process(), name, O_RDONLY));  // Keeps the file open through the discard.
  const ProcessId writer = host.start_process();
  const FileHandlePointer handle = unwrap(host.open_file(writer, name, O_RDWR));
  ASSERT_TRUE(set_lock(writer, *handle, LockMode::kExclusive));
  ASSERT_TRUE(host.write_text(writer, handle, 0, "K"));
  kill_process(writer);
  EXPECT_TRUE(has_error_code(host.sync_file(remaining_writer, survivor_handle), ErrorCode::kStale));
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

TEST_F(KilledWriterTest, ExitDoesNotTakeTheErrorOfAnotherSurvivor) {
  const ProcessId parent = host.start_process();
  const ProcessId sibling = host.start_process();
  kill_new_writer();
  const FileHandlePointer handle = open_and_write(parent, 3, "!");
  open_and_write(sibling, 2, "S");
  host.end_process(sibling, ProcessPhase::kExiting);
  EXPECT_FALSE(host.sync_file(parent, handle));
  EXPECT_TRUE(host.sync_file(parent, handle));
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
  const ProcessId remaining_writer = host.start_process();
  const FileHandlePointer handle = open_and_write(remaining_writer, 3, "!");
  kill_new_writer();
  EXPECT_FALSE(rename_file(remaining_writer));
  ASSERT_TRUE(host.sync_file(remaining_writer, handle));
  EXPECT_EQ(read_head(), "Kas!");
  EXPECT_TRUE(rename_file(remaining_writer));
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

// A killed process does not wait for its commit, so a test can go on while the store is stalled.
class DeathDuringCommitTest : public KilledWriterTest {
 protected:
  DeathDuringCommitTest() : KilledWriterTest(make_options()) {
    host.get_kernel().on_barrier = [count = barrier_count](bool has_passed) { *count += has_passed ? 1 : 0; };
  }

  static Options make_options() {
    Options options = kOptions;
    options.resolution_timeout = {};
    return options;
  }

  // Returns once the commit for the killed `writer` has its cut. That commit runs until resume_store().
  void start_stalled_commit(ProcessId writer) {
    store.stalls_puts = true;
    const size_t earlier_count = *barrier_count;
    host.end_process(writer, ProcessPhase::kKilled);
    wait_until([&] { return *barrier_count > earlier_count; });
  }

  void start_stalled_commit(uint64_t offset, std::string_view text) {
    const ProcessId writer = host.start_process();
    open_and_write(writer, offset, text);
    start_stalled_commit(writer);
  }

  // Returns once the flush, by a process that has not written, has its cut. A stop of `flush_stop_source` fails it.
  std::future<Status> start_stalled_flush(const FileHandlePointer& handle, metadata::CommitKind kind) {
    const Caller caller{.thread_id = host.start_process(), .stop_token = flush_stop_source.get_token()};
    store.stalls_puts = true;
    const size_t earlier_count = *barrier_count;
    InodeTable& inodes = host.get_filesystem().get_inodes();
    inodes.copy_reference(*handle->get_node());
    auto result = std::async(std::launch::async, [=, &inodes] {
      Status status = handle->get_flush_controller().flush_file(nullptr, caller, CutMode::kUseBarrier, kind);
      inodes.remove_reference(*handle->get_node());
      return status;
    });
    wait_until([&] { return *barrier_count > earlier_count; });
    return result;
  }

  FileHandlePointer write_and_kill(uint64_t offset, std::string_view text) {
    const ProcessId writer = host.start_process();
    FileHandlePointer handle = open_and_write(writer, offset, text);
    host.end_process(writer, ProcessPhase::kKilled);
    return handle;
  }

  void wait_until_accepted(const FileHandlePointer& handle) {
    wait_until([&] { return !handle->get_flush_controller().has_failed_changes(); });
  }

  void resume_store() {
    store.stalls_puts = store.stalls_gets = false;
    host.wait_until_settled();
    host.deliver_releases();
    host.get_filesystem().get_committer().wait_until_idle(context.deadline);
  }

  const std::shared_ptr<std::atomic<size_t>> barrier_count = std::make_shared<std::atomic<size_t>>();
  std::stop_source flush_stop_source;
};

TEST_F(DeathDuringCommitTest, EarlierResizeIsNoPartOfAnEdit) {
  start_stalled_commit(4, "tail");
  write_and_kill(0, "K");
  resume_store();
  EXPECT_EQ(read_head(), "basetail");
  EXPECT_EQ(count_revisions(/*was_head=*/false), 1);
}

TEST_F(DeathDuringCommitTest, LockAfterTheDeathKeepsTheProtection) {
  const ProcessId reader = host.start_process();
  const FileHandlePointer handle = unwrap(host.open_file(reader, name, O_RDONLY));
  start_stalled_commit(4, "tail");
  write_and_kill(0, "K");
  EXPECT_TRUE(set_lock(reader, *handle, LockMode::kShared));
  std::ignore = handle->get_flush_controller().check_abandoned_changes({});  // Waits for the classification.
  resume_store();
  EXPECT_EQ(read_head(), "basetail");
}

TEST_F(DeathDuringCommitTest, LockOfAnEarlierKilledWriterKeepsTheProtection) {
  const ProcessId lock_holder = host.start_process();
  FileHandlePointer handle = unwrap(host.open_file(lock_holder, name, O_RDWR));
  ASSERT_TRUE(set_lock(lock_holder, *handle, LockMode::kExclusive));
  ASSERT_TRUE(host.write_text(lock_holder, handle, 4, "tail"));
  start_stalled_commit(lock_holder);
  handle.reset();  // RELEASE destroys it.
  host.deliver_releases();
  write_and_kill(0, "K");
  resume_store();
  EXPECT_EQ(read_head(), "basetail");
}

TEST_F(DeathDuringCommitTest, ResizeAfterTheDeathKeepsTheProtection) {
  const ProcessId remaining_writer = host.start_process();
  const FileHandlePointer handle = unwrap(host.open_file(remaining_writer, name, O_RDWR));
  start_stalled_commit(4, "tail");
  write_and_kill(0, "K");
  EXPECT_TRUE(host.write_text(remaining_writer, handle, 8, "!"));
  resume_store();
  EXPECT_FALSE(host.close_descriptor(remaining_writer, handle));
  EXPECT_EQ(read_head(), "basetail");
}

TEST_F(DeathDuringCommitTest, OverwriteAfterTheDeathIsNoPartOfItsEdit) {
  const ProcessId remaining_writer = host.start_process();
  const FileHandlePointer handle = unwrap(host.open_file(remaining_writer, name, O_RDWR));
  start_stalled_commit(5, "!");
  write_and_kill(3, "e1!");  // Fills the hole, and repeats a byte of the base and one of the running commit.
  EXPECT_TRUE(host.write_text(remaining_writer, handle, 3, "E"));
  resume_store();
  EXPECT_TRUE(host.close_descriptor(remaining_writer, handle));
  EXPECT_EQ(read_head(), "basE1!");
}

TEST_F(DeathDuringCommitTest, BytesOfTheRunningCommitOfASparseFileAreProtected) {
  start_stalled_commit(5, "!");
  write_and_kill(4, "1?");
  resume_store();
  EXPECT_EQ(read_head(), std::string("base\0!", 6));
}

TEST_F(DeathDuringCommitTest, EarlierOverwriteOfASyncedBaseIsNoPartOfAnEdit) {
  sync_base();
  const ProcessId lock_holder = host.start_process();
  open_and_write(lock_holder, 0, "B")->record_range_lock();
  start_stalled_commit(lock_holder);
  const FileHandlePointer handle = write_and_kill(4, "tail");
  EXPECT_TRUE(handle->get_flush_controller().check_abandoned_changes({}));
  resume_store();
  EXPECT_EQ(read_head(), "Basetail");
  EXPECT_TRUE(sync_new_handle(host.start_process()));
}

TEST_F(DeathDuringCommitTest, OpenAndTruncationDoNotWaitForTheCommits) {
  start_stalled_commit(4, "tail");
  const FileHandlePointer handle = write_and_kill(8, "!");
  wait_until_accepted(handle);
  EXPECT_EQ(read_new_open(host), "basetail!");
  auto truncation = std::async(std::launch::async, [&, caller = host.make_caller(host.start_process())] {
    return host.get_filesystem().truncate_file(handle->get_node()->get_id(), nullptr, 5, caller);
  });
  wait_until([&] { return handle->get_file()->get_state().size == 5; });
  store.stalls_puts = false;
  EXPECT_TRUE(truncation.get());
  EXPECT_EQ(read_head(), "baset");
}

TEST_F(DeathDuringCommitTest, RangeLockHolderIsCommittedAfterAnotherDeathIsClassified) {
  const ProcessId remaining_writer = host.start_process();
  ASSERT_TRUE(host.close_descriptor(remaining_writer, open_and_write(remaining_writer, 7, "!")));  // Leaves a hole.
  open_and_write(remaining_writer, 6, "3");
  const ProcessId lock_holder = host.start_process();
  open_and_write(lock_holder, 5, "2")->record_range_lock();
  store.stalls_gets = true;
  write_and_kill(3, "e1");
  start_stalled_commit(lock_holder);
  resume_store();
  EXPECT_EQ(read_head(), "base123!");
}

TEST_F(DeathDuringCommitTest, RangeLockHolderDoesNotPublishAnUnclassifiedEdit) {
  const ProcessId lock_holder = host.start_process();
  ASSERT_TRUE(host.close_descriptor(lock_holder, open_and_write(lock_holder, 5, "!")));
  open_and_write(lock_holder, 4, "1")->record_range_lock();
  store.stalls_gets = true;
  write_and_kill(0, "K");
  start_stalled_commit(lock_holder);
  resume_store();
  EXPECT_EQ(read_head(), std::string("base\0!", 6));
}

TEST_F(DeathDuringCommitTest, OnlyARunningFsyncMakesASyncedBase) {
  for (const auto kind : {metadata::CommitKind::kClose, metadata::CommitKind::kSync}) {
    create_file();
    const ProcessId writer = host.start_process();
    const FileHandlePointer handle = open_and_write(writer, 4, "tail");
    std::future<Status> flush = start_stalled_flush(handle, kind);
    EXPECT_TRUE(host.write_text(writer, handle, 7, "L!"));
    host.end_process(writer, ProcessPhase::kKilled);
    std::ignore = handle->get_flush_controller().check_abandoned_changes({});  // Waits for the classification.
    resume_store();
    EXPECT_TRUE(flush.get());
    EXPECT_EQ(read_head(), kind == metadata::CommitKind::kSync ? "basetail" : "basetaiL!");
  }
}

TEST_F(DeathDuringCommitTest, RefusedCloseDuringAnFsyncDoesNotProlongTheAbandonment) {
  const ProcessId closer = host.start_process();
  const FileHandlePointer closed_handle = open_and_write(closer, 1, "A");
  const ProcessId remaining_writer = host.start_process();
  const FileHandlePointer handle = open_and_write(remaining_writer, 2, "S");
  write_and_kill(0, "K");
  host.wait_until_settled();
  std::future<Status> sync = start_stalled_flush(handle, metadata::CommitKind::kSync);
  EXPECT_FALSE(host.close_descriptor(closer, closed_handle));
  EXPECT_TRUE(host.write_text(remaining_writer, handle, 3, "E"));
  store.stalls_puts = false;
  EXPECT_TRUE(sync.get());
  EXPECT_TRUE(host.close_descriptor(remaining_writer, handle));
  EXPECT_EQ(read_head(), "KASE");
}

TEST_F(DeathDuringCommitTest, ChangesOfAFlushThatFailsArePartOfTheEdit) {
  for (const auto kind : {metadata::CommitKind::kClose, metadata::CommitKind::kSync}) {
    for (const bool overwrites_base : {false, true}) {
      create_file();
      sync_base();
      const ProcessId writer = host.start_process();
      const FileHandlePointer handle = open_and_write(writer, overwrites_base ? 3 : 4, "12");
      std::future<Status> flush = start_stalled_flush(handle, kind);
      EXPECT_TRUE(host.write_text(writer, handle, 6, "!"));
      start_stalled_commit(writer);
      std::exchange(flush_stop_source, {}).request_stop();
      EXPECT_FALSE(flush.get());
      resume_store();
      EXPECT_EQ(read_head(), overwrites_base ? "base" : "base12!");
      EXPECT_EQ(count_revisions(/*was_head=*/false), overwrites_base ? 1 : 0);
      EXPECT_EQ(sync_new_handle(host.start_process()).has_value(), !overwrites_base);
    }
  }
}

}  // namespace
}  // namespace sparsefs::vfs
