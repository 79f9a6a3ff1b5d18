#include "overlay/revision_committer.h"

#include "overlay/open_file_fixture.h"
#include "support/manual_clock.h"

namespace sparsefs::overlay {
namespace {

// The test plays the uploader.
class RevisionCommitterTest : public testing::Test {
 protected:
  ~RevisionCommitterTest() override { state->cancel(); }

  // Sets one byte in a layer of its own, and returns the cut after it.
  ChangeNumber write_byte(uint64_t offset, uint8_t value) {
    ChangeNumber cut = 0;
    const Upload upload = state->access([&](WriteState& locked) {
      locked.layers.write({{offset, 1}}, {});
      cut = locked.layers.take_cut();
      return locked.layers.take_new_uploads().at(0);
    });
    const format::ChunkRef chunk = backend.store.add_chunk(
        make_chunk({value}), upload.pin->get_upload_id(backend.session, make_test_context()).value());
    state->update([&](WriteState& locked) { locked.layers.finish_upload(upload, chunk); });
    return cut;
  }

  static format::VerifiedBlocks make_chunk(const Bytes& bytes) {
    return format::VerifiedBlocks::create_chunk(Buffer::copy_from(bytes));
  }

  void release_cut(ChangeNumber cut) {
    state->update([&](WriteState& locked) { locked.layers.release_cut(cut); });
  }

  Status commit_and_release(ChangeNumber cut) {
    Status status = committer->commit_through(cut, {});
    release_cut(cut);
    return status;
  }

  MemoryBackend backend;
  ManualClock clock;
  OverlayResources resources{kSmallLimits, {backend.store, backend.trees, backend, backend.session, clock}};
  const std::shared_ptr<SharedWriteState> state = std::make_shared<SharedWriteState>(
      kSmallLimits, resources.budget,
      CommittedBase{.commit = {kInodeId}, .pin = backend.session.pin_head(kInodeId, {}, {}).value().pin});
  const std::shared_ptr<RevisionCommitter> committer =
      std::make_shared<RevisionCommitter>(resources, state, std::bind_front(&MemorySession::commit, &backend.session));
};

TEST_F(RevisionCommitterTest, AnyNumberOfFailedFlushesJoinsOneCommit) {
  for (uint8_t index = 0; index < 40; ++index) release_cut(write_byte(index, 1));
  ASSERT_TRUE(commit_and_release(write_byte(40, 1)));
  EXPECT_EQ(backend.get_history(kInodeId), std::vector<Bytes>{Bytes(41, 1)});
}

TEST_F(RevisionCommitterTest, RefusedFlushesKeepFewPinsAndJoinOneCommit) {
  backend.session.commit_error = ErrorCode::kStale;
  for (uint8_t index = 0; index < 40; ++index) {
    EXPECT_TRUE(has_error_code(commit_and_release(write_byte(index, 1)), ErrorCode::kStale));
  }
  wait_until([&] {
    const auto roots = backend.session.list_roots();
    return roots.pinned_upload_ids.size() + roots.revisions.size() < 10;
  });
  backend.session.commit_error = std::nullopt;
  ASSERT_TRUE(commit_and_release(write_byte(40, 1)));
  EXPECT_EQ(backend.get_history(kInodeId), std::vector<Bytes>{Bytes(41, 1)});
}

TEST_F(RevisionCommitterTest, BackgroundFoldPinsItsTreeAndCommitsNothing) {
  for (size_t index = 0; index < kSmallLimits.max_uploaded_range_count; ++index) release_cut(write_byte(index, index));
  committer->schedule_fold();
  wait_until([&] { return !state->access([](WriteState& locked) { return locked.is_fold_scheduled; }); });
  wait_until(
      [&] { return backend.session.list_roots().pinned_upload_ids.size() < kSmallLimits.max_uploaded_range_count; });
  EXPECT_TRUE(backend.get_history(kInodeId).empty());
  EXPECT_TRUE(state->access([](WriteState& locked) { return locked.layers.is_dirty(); }));
}

TEST_F(RevisionCommitterTest, FailedFoldIsRepeatedByTheNextFlush) {
  backend.store.put_error = ErrorCode::kUnavailable;
  EXPECT_FALSE(commit_and_release(write_byte(0, 1)));
  backend.store.put_error = std::nullopt;
  ASSERT_TRUE(commit_and_release(write_byte(1, 2)));
  EXPECT_EQ(backend.get_history(kInodeId), (std::vector<Bytes>{{1, 2}}));
}

TEST_F(RevisionCommitterTest, FencedBasePinIsRenewed) {
  ASSERT_TRUE(commit_and_release(write_byte(0, 1)));
  backend.session.fence();
  ASSERT_TRUE(commit_and_release(write_byte(1, 2)));
  EXPECT_EQ(backend.get_history(kInodeId), (std::vector<Bytes>{{1}, {1, 2}}));
}

TEST_F(RevisionCommitterTest, CommitMovesOntoACompactedBase) {
  ASSERT_TRUE(commit_and_release(write_byte(0, 1)));
  ASSERT_TRUE(commit_and_release(write_byte(1, 2)));
  const format::RangeEdit edit{{0, 2}, backend.store.add_chunk(make_chunk({1, 2}))};
  const auto write_node = [&](const format::VerifiedBlocks& node) {
    return backend.store.put(1, node, {Deadline::max()});
  };
  backend.session.replace_head_revision(
      kInodeId, backend.trees.compose({}, {&edit, 1}, 2, 1, write_node, make_test_context()).value());
  clock.advance(std::chrono::seconds(1));
  ASSERT_TRUE(commit_and_release(write_byte(2, 3)));
  EXPECT_EQ(backend.get_history(kInodeId).back(), (Bytes{1, 2, 3}));
  EXPECT_EQ(backend.session.get_head(kInodeId).revision.extent_count, 2);
}

}  // namespace
}  // namespace sparsefs::overlay
