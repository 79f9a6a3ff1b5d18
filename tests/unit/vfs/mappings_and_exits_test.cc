#include "vfs/file_committer_fixture.h"

namespace sparsefs::vfs {
namespace {

// A killed job has left `orphan` with a mapping of `orphan_handle`, and `reader` keeps the file open.
class OrphanMappingTest : public FileCommitterTest {
 protected:
  OrphanMappingTest() { kill_job(); }

  void kill_job() {
    const ProcessId job = host.start_process();
    orphan_handle = open_and_write(job, 0, "K");
    host.map_file(job, orphan_handle);
    orphan = host.fork_process(job);
    host.end_process(job, ProcessPhase::kKilled);
  }

  // As through /proc/PID/fd: the kernel repeats the open after ESTALE, with no lookup.
  Result<FileHandlePointer> reopen_reader(int flags) {
    const KernelInodeId id = add_generation(reader->get_node()->get_id(), reader->get_generation());
    const auto open = [&] { return host.get_filesystem().open_file(id, flags, host.make_caller(next_job)); };
    const Result<FileHandlePointer> handle = open();
    return handle ? handle : open();
  }

  const FileHandlePointer reader = unwrap(host.open_file(host.start_process(), name, O_RDONLY));
  const ProcessId next_job = host.start_process();
  FileHandlePointer orphan_handle;
  ProcessId orphan = kUnknownProcess;
};

TEST_F(OrphanMappingTest, EachRestartedJobGetsANewGeneration) {
  std::set<CacheGeneration> generations{orphan_handle->get_generation()};
  for (int index = 0; index < 3; ++index) {
    kill_job();
    EXPECT_TRUE(generations.insert(orphan_handle->get_generation()).second);
  }
  const FileHandlePointer first = open_and_write(next_job, 1, "A");
  EXPECT_FALSE(generations.contains(first->get_generation()));
  EXPECT_EQ(open_and_write(host.start_process(), 2, "S")->get_generation(), first->get_generation());
  EXPECT_EQ(unwrap(host.read_text(reader)), "bASe");
}

TEST_F(OrphanMappingTest, ForgetOfALaterGenerationCountsForItsNode) {
  const KernelInodePointer node = open_and_write(next_job, 1, "A")->get_node();
  ASSERT_NE(node->get_current_id(), node->get_id());
  InodeTable& inodes = host.get_filesystem().get_inodes();
  inodes.forget_node(node->get_current_id(), inodes.get_state(*node).lookup_count);
  EXPECT_EQ(inodes.get_state(*node).lookup_count, 0);
}

TEST_F(OrphanMappingTest, WritebackOfARevokedHandleIsDropped) {
  const FileHandlePointer handle = open_and_write(next_job, 1, "A");
  EXPECT_TRUE(host.store_text(orphan_handle, 0, "KKKK"));
  EXPECT_FALSE(host.sync_file(orphan, orphan_handle));
  EXPECT_EQ(unwrap(host.read_text(handle)), "bAse");
}

TEST_F(OrphanMappingTest, WritersNeverUseTwoGenerations) {
  const FileHandlePointer handle = unwrap(host.open_file(next_job, name, O_RDWR));
  EXPECT_TRUE(has_error_code(reopen_reader(O_RDWR), ErrorCode::kStale));
  host.get_filesystem().release_handle(*unwrap(reopen_reader(O_RDONLY)));
  ASSERT_TRUE(host.close_descriptor(next_job, handle));
}

TEST_F(OrphanMappingTest, OpenWithoutANameKeepsItsGeneration) {
  const FileHandlePointer handle = unwrap(reopen_reader(O_RDWR));
  EXPECT_FALSE(handle->has_retired_generation());
  // This writeback may hold stores to a mapping of `handle`.
  EXPECT_FALSE(host.store_text(orphan_handle, 0, "KKKK"));
  host.get_filesystem().release_handle(*handle);
}

class InheritedMappingTest : public FileCommitterTest {
 protected:
  void read_page(ProcessId process) {
    ASSERT_TRUE(host.get_filesystem().get_data_path().read_range(*handle, {0, 4096}, IoPath::kPageCache,
                                                                 {.thread_id = process}));
  }

  const ProcessId parent = host.start_process();
  const FileHandlePointer handle = unwrap(host.open_file(parent, name, O_RDWR));
  const ProcessId child = host.fork_process(parent);
};

TEST_F(InheritedMappingTest, CloseOfTheChildThatStoredCommits) {
  read_page(child);
  ASSERT_TRUE(host.store_text(handle, 0, "BA"));
  host.end_process(host.fork_process(parent), ProcessPhase::kExiting);
  EXPECT_EQ(read_head(), "base");
  ASSERT_TRUE(host.close_descriptor(child, handle));
  EXPECT_EQ(read_head(), "BAse");
}

TEST_F(InheritedMappingTest, ChildThatOnlyLoadedCommitsNothing) {
  read_page(child);
  ASSERT_TRUE(host.write_text(parent, handle, 0, "BA"));
  host.end_process(child, ProcessPhase::kExiting);
  EXPECT_EQ(read_head(), "base");
}

TEST_F(InheritedMappingTest, OnlyASyncCommitsAfterTheDeathOfTheChildThatStored) {
  read_page(child);
  ASSERT_TRUE(host.store_text(handle, 0, "BA"));
  host.end_process(child, ProcessPhase::kKilled);
  host.duplicate_descriptor(parent, handle);
  ASSERT_FALSE(host.close_descriptor(parent, handle));
  EXPECT_EQ(read_head(), "base");
  ASSERT_TRUE(host.sync_file(parent, handle));
  EXPECT_EQ(read_head(), "BAse");
}

TEST_F(InheritedMappingTest, KilledChildWhosePagesASiblingReadAheadIsAWriter) {
  const ProcessId sibling = host.fork_process(parent);
  read_page(sibling);
  ASSERT_TRUE(host.store_text(handle, 0, "BA"));
  host.end_process(child, ProcessPhase::kKilled);
  host.end_process(sibling, ProcessPhase::kExiting);
  host.end_process(parent, ProcessPhase::kExiting);
  host.deliver_releases();
  expect_draft();
}

TEST_F(InheritedMappingTest, KilledIdleChildDoesNotFailTheStoresOfItsParent) {
  read_page(parent);
  ASSERT_TRUE(host.store_text(handle, 0, "BA"));
  host.end_process(child, ProcessPhase::kKilled);
  ASSERT_TRUE(host.close_descriptor(parent, handle));
  EXPECT_EQ(read_head(), "BAse");
}

// A thread of `job` is in a write() of two requests, and the first one has been applied.
class TornWriteTest : public FileCommitterTest {
 protected:
  static constexpr uint64_t kRequestLength = TornWriteDetector::kMinInspectedLength;

  TornWriteTest() {
    publish_text(base);
    host.get_processes().write_call = WriteCall{{0, 2 * kRequestLength}};
    handle = open_and_write(job, 0, request);
  }

  const std::string base = std::string(2 * kRequestLength, 'b');
  const std::string request = std::string(kRequestLength, 'x');
  const ProcessId job = host.start_process();
  FileHandlePointer handle;
};

TEST_F(TornWriteTest, ExitLeavesADraft) {
  host.end_process(job, ProcessPhase::kExiting);
  host.deliver_releases();
  EXPECT_TRUE(read_head() == base);
  wait_until([&] { return count_revisions(false) == 1; });
}

TEST_F(TornWriteTest, CloseThatWaitsForTheWriteCommitsNothing) {
  host.get_processes().write_call.reset();
  host.get_kernel().on_barrier = [&](bool) {
    host.get_processes().update_process(job, [](auto& process) { process.phase = ProcessPhase::kKilled; });
  };
  const ProcessId closer = host.start_process();
  EXPECT_FALSE(host.close_descriptor(closer, open_and_write(closer, 0, "C")));
  EXPECT_TRUE(read_head() == base);
}

TEST_F(TornWriteTest, ExitOfALockHolderCommitsNothing) {
  host.get_processes().update_process(job, [](auto& process) { process.phase = ProcessPhase::kExiting; });
  CloserStatus closer_status(host.get_processes(), host.make_caller(job).thread_id);
  host.get_filesystem().get_committer().close_remaining_files(host.make_caller(job), closer_status);
  EXPECT_TRUE(read_head() == base);
}

TEST_F(TornWriteTest, ExitAfterTheLastRequestCommits) {
  host.end_process(host.fork_process(job), ProcessPhase::kExiting);
  ASSERT_TRUE(host.write_text(job, handle, kRequestLength, request));
  host.end_process(job, ProcessPhase::kExiting);
  EXPECT_TRUE(read_head() == request + request);
}

TEST_F(TornWriteTest, CloseAfterAShortCountCommits) {
  ASSERT_TRUE(host.close_descriptor(job, handle));
  EXPECT_TRUE(read_head() == request + base.substr(kRequestLength));
}

class TornAppendTest : public TornWriteTest {
 protected:
  TornAppendTest() {
    EXPECT_TRUE(host.write_text(job, handle, kRequestLength, request));
    EXPECT_TRUE(host.get_filesystem().sync_file(*handle, host.make_caller(job)));
    host.get_processes().write_call.reset();
    EXPECT_TRUE(host.write_text(job, handle, 0, "edit"));
  }

  // Sends the first `request_count` of the four requests of an append with the unused offset `offset`, and exits.
  void append_and_exit(uint64_t offset, size_t request_count, bool is_first_request_inspected) {
    for (size_t index = 0; index < request_count; ++index) {
      host.get_processes().write_call =
          WriteCall{.range = {offset, 4 * kRequestLength}, .buffer_count = 4 * kRequestLength, .has_append_flag = true};
      if (index == 0 && !is_first_request_inspected) host.get_processes().write_call.reset();
      ASSERT_TRUE(host.write_text(job, handle, (2 + index) * kRequestLength, request));
    }
    host.end_process(job, ProcessPhase::kExiting);
    host.deliver_releases();
  }
};

TEST_F(TornAppendTest, ExitBeforeTheLastRequestCommitsNothing) {
  append_and_exit(/*offset=*/0, /*request_count=*/3, /*is_first_request_inspected=*/true);
  EXPECT_TRUE(read_head() == request + request);
}

TEST_F(TornAppendTest, ExitAfterTheLastRequestCommits) {
  append_and_exit(/*offset=*/0, /*request_count=*/4, /*is_first_request_inspected=*/true);
  EXPECT_EQ(read_head().size(), 6 * kRequestLength);
}

TEST_F(TornAppendTest, CompleteAppendCommitsIfItsFirstInspectionTimedOut) {
  append_and_exit(/*offset=*/kRequestLength, /*request_count=*/4, /*is_first_request_inspected=*/false);
  EXPECT_EQ(read_head().size(), 6 * kRequestLength);
}

}  // namespace
}  // namespace sparsefs::vfs
