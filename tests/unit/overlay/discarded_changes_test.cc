#include <future>

#include "overlay/open_file_fixture.h"

namespace sparsefs::overlay {
namespace {

class DiscardedChangesTest : public testing::Test, public OpenFileFixture {
 protected:
  DiscardedChangesTest() : OpenFileFixture(1) {
    write(0, generate_bytes(20000));
    EXPECT_TRUE(flush());
    base = model;
  }

  // Sets `changed` to the contents that are discarded.
  std::unique_ptr<DiscardedChanges> discard_changes() {
    changed = std::exchange(model, base);
    return file->discard_changes();
  }

  void fail_flush_with_lost_reply() {
    backend.session.drops_commit_replies = true;
    EXPECT_FALSE(flush());
    backend.session.drops_commit_replies = false;
  }

  Bytes base;
  Bytes changed;
};

TEST_F(DiscardedChangesTest, FileReturnsToItsLastCommit) {
  EXPECT_EQ(file->discard_changes(), nullptr);
  const FileState committed = file->get_state();
  for (uint64_t index = 0; index < 100; ++index) write(300 * index, generate_bytes(10));
  EXPECT_NE(discard_changes(), nullptr);
  EXPECT_FALSE(file->get_state().is_dirty);
  EXPECT_EQ(file->get_state().mtime, committed.mtime);
  check_read({0, kMaxModelSize});
  write(5, generate_bytes(5));
  ASSERT_TRUE(flush());
  EXPECT_EQ(get_history(), (std::vector{base, model}));
  EXPECT_TRUE(get_drafts().empty());
}

TEST_F(DiscardedChangesTest, DestructionFreesStagingSpaceAndPins) {
  backend.store.stalls_puts = true;
  write(0, generate_bytes(30000));
  discard_changes();
  wait_until([&] { return overlay->get_staging().get_used_bytes() == 0; });
  wait_until([&] { return backend.session.list_roots().pinned_upload_ids.empty(); });
}

TEST_F(DiscardedChangesTest, DraftHasEveryEpochAndOutlivesTheFile) {
  for (uint64_t index = 0; index < 100; ++index) {
    write(300 * index, generate_bytes(10));
    if (index % 30 == 0) file->take_cut();
  }
  const auto changes = discard_changes();
  std::exchange(file, nullptr)->abandon();
  ASSERT_TRUE(changes->save_draft(make_test_context()));
  EXPECT_EQ(get_drafts(), std::vector<Bytes>{changed});
  EXPECT_EQ(get_history(), std::vector<Bytes>{base});
}

TEST_F(DiscardedChangesTest, DraftAfterANewerCommitNeedsItsBaseInTheHistory) {
  for (const size_t kept_head_count : {1, 2}) {
    backend.session.kept_head_count = kept_head_count;
    write(10, generate_bytes(10));
    const auto changes = discard_changes();
    write(0, generate_bytes(20000));
    ASSERT_TRUE(flush());
    base = model;
    EXPECT_EQ(changes->save_draft(make_test_context()).has_value(), kept_head_count == 2);
  }
  EXPECT_EQ(get_drafts(), std::vector<Bytes>{changed});
}

TEST_F(DiscardedChangesTest, DraftEndsAtItsDeadline) {
  backend.store.stalls_puts = true;
  write(0, generate_bytes(10));
  const auto status = discard_changes()->save_draft({make_deadline(Duration(20))});
  ASSERT_TRUE(has_error_code(status, ErrorCode::kUnavailable));
  EXPECT_FALSE(status.error().message.contains("io_timeout"));
}

TEST(DraftTest, OutlastsIoTimeout) {
  OverlayOptions options = kSmallLimits;
  options.io_timeout = Duration(200);
  OpenFileFixture fixture(1, options);
  fixture.backend.store.stalls_puts = true;
  fixture.write(0, fixture.generate_bytes(10));
  auto draft =
      std::async(std::launch::async, [&] { return fixture.file->discard_changes()->save_draft(make_test_context()); });
  EXPECT_EQ(draft.wait_for(3 * options.io_timeout), std::future_status::timeout);
  fixture.backend.store.stalls_puts = false;
  ASSERT_TRUE(draft.get());
  EXPECT_EQ(fixture.get_drafts(), std::vector<Bytes>{fixture.model});
}

TEST_F(DiscardedChangesTest, DraftEndsAtOnceInAFullStore) {
  backend.store.put_error = ErrorCode::kNoSpace;
  write(0, generate_bytes(10));
  const CallContext context = make_test_context();
  EXPECT_TRUE(has_error_code(discard_changes()->save_draft(context), ErrorCode::kNoSpace));
  EXPECT_FALSE(context.is_expired());
}

TEST_F(DiscardedChangesTest, CommitThatDidNotApplyIsNeverSentAgain) {
  write(0, generate_bytes(10));
  backend.session.commit_error = ErrorCode::kUnavailable;
  EXPECT_FALSE(flush());
  backend.session.commit_error = std::nullopt;
  write(100, generate_bytes(10));
  ASSERT_TRUE(discard_changes()->save_draft(make_test_context()));
  EXPECT_EQ(get_drafts(), std::vector<Bytes>{changed});
  write(200, generate_bytes(10));
  ASSERT_TRUE(flush());
  EXPECT_EQ(get_history(), (std::vector{base, model}));
}

TEST_F(DiscardedChangesTest, CommitThatAppliedNeedsNoDraft) {
  write(0, generate_bytes(10));
  fail_flush_with_lost_reply();
  ASSERT_TRUE(discard_changes()->save_draft(make_test_context()));
  EXPECT_TRUE(get_drafts().empty());
  EXPECT_EQ(get_history(), (std::vector{base, changed}));
}

TEST_F(DiscardedChangesTest, FilePinsItsBaseAgainAfterADiscardedCommitHasApplied) {
  backend.session.kept_head_count = 2;
  write(0, generate_bytes(20000));
  fail_flush_with_lost_reply();
  discard_changes();
  const format::Revision head = backend.session.get_head(kInodeId).revision;
  wait_until([&] { return std::ranges::count(backend.session.list_roots().revisions, head) == 1; });
  const auto other_host = open_inode(kInodeId);
  ASSERT_TRUE(other_host->truncate(0).and_then([&] { return other_host->flush(other_host->take_cut()); }));
  check_read({0, kMaxModelSize});
  write(0, generate_bytes(10));
  ASSERT_TRUE(flush());
  EXPECT_EQ(get_history(), (std::vector{base, changed, Bytes(), model}));
}

TEST_F(DiscardedChangesTest, FileDoesNotBuildOnABaseThatADiscardedCommitHasLost) {
  write(0, generate_bytes(20000));
  fail_flush_with_lost_reply();
  discard_changes();
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_FALSE(file->truncate(10).and_then([&] { return flush(); }));
    EXPECT_TRUE(file->has_failed());
    file->discard_changes();
  }
  EXPECT_EQ(get_history(), (std::vector{base, changed}));
}

TEST_F(DiscardedChangesTest, BackgroundCommitOnAnEmptyBaseDoesNotReplaceADiscardedCommit) {
  const auto commit_in_background = [&] {
    return file->commit_cut(file->take_cut(), metadata::CommitKind::kBackground, {});
  };
  ASSERT_TRUE(file->truncate(0).and_then(commit_in_background));
  write(0, generate_bytes(10));
  fail_flush_with_lost_reply();
  discard_changes();
  write(0, generate_bytes(10));
  EXPECT_TRUE(has_error_code(commit_in_background(), ErrorCode::kStale));
}

TEST_F(DiscardedChangesTest, DiscardClearsTheErrorOfFencedUploads) {
  write(0, generate_bytes(10));
  file->take_cut();
  wait_until([&] { return overlay->get_staging().get_used_bytes() == 0; });
  backend.session.fence();
  EXPECT_FALSE(flush());
  EXPECT_FALSE(discard_changes()->save_draft(make_test_context()));
  write(0, generate_bytes(10));
  ASSERT_TRUE(flush());
  EXPECT_EQ(get_history(), (std::vector{base, model}));
}

TEST_F(DiscardedChangesTest, UnlinkedFileSavesNoDraft) {
  write(0, generate_bytes(10));
  file->mark_unlinked();
  EXPECT_TRUE(has_error_code(discard_changes()->save_draft(make_test_context()), ErrorCode::kStale));
  EXPECT_TRUE(file->get_state().is_unlinked);
}

}  // namespace
}  // namespace sparsefs::overlay
