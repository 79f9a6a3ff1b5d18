#include "overlay/open_file_fixture.h"

namespace sparsefs::overlay {
namespace {

// Cuts stay outstanding while later changes arrive, and some are dropped, as a failed flush drops its cut.
class OpenFileModel : public OpenFileFixture {
 public:
  using OpenFileFixture::OpenFileFixture;

  void run_random_operation() {
    const uint64_t choice = pick_below(100);
    if (choice < 5) return take_cut();
    if (choice < 10) return flush_oldest_cut();
    if (choice < 11 && !cuts_.empty()) return cuts_.pop_front();
    run_random_change_or_read();
  }

  void run_random_change_or_read() {
    const ByteRange range = pick_range();
    const uint64_t choice = pick_below(90);
    if (choice < 45) return write(range.offset, generate_bytes(range.length));
    if (choice < 50) return rewrite_unchanged(range);
    if (choice < 54) return truncate(range.offset);
    if (choice < 58) return clear(range);
    if (choice < 62) return clone(range, pick_below(kMaxModelSize));
    if (choice < 68) return check_seek(range.offset);
    check_read(range);
  }

  void finish() {
    take_cut();
    while (!cuts_.empty()) flush_oldest_cut();
    EXPECT_FALSE(file->get_state().is_dirty);
    reopen();
    check_read({0, 2 * kMaxModelSize});
  }

 private:
  // Writes what the head has at a chunk boundary, so that the chunk may match the base.
  void rewrite_unchanged(ByteRange range) {
    const std::vector<Bytes> history = get_history();
    const uint64_t offset = range.offset / kSmallLimits.chunk_size * kSmallLimits.chunk_size;
    if (history.empty() || offset + kSmallLimits.chunk_size > history.back().size()) return;
    write(offset, {&history.back()[offset], &history.back()[offset] + kSmallLimits.chunk_size});
  }

  void truncate(uint64_t size) {
    ASSERT_TRUE(file->truncate(size));
    model.resize(size);
  }

  void clear(ByteRange range) {
    const bool extend = pick_below(2) == 0;
    ASSERT_TRUE(file->allocate_range(range, true, extend));
    const size_t size = model.size();
    store_in_model(range.offset, Bytes(range.length));
    if (!extend) model.resize(size);
  }

  void clone(ByteRange source_range, uint64_t offset) {
    const std::vector<Bytes> history = get_history();
    if (history.empty() || source_range.offset >= history.back().size()) return;
    const auto source = open_inode(kInodeId);
    const PreparedClone prepared = retry_call([&] { return file->prepare_clone(*source, source_range); }).value();
    ASSERT_TRUE(file->apply_clone(prepared, offset));
    const uint64_t length = prepared.range.length;
    ASSERT_EQ(length + prepared.remaining_length,
              std::min(source_range.length, history.back().size() - source_range.offset));
    store_in_model(offset, {&history.back()[source_range.offset], &history.back()[source_range.offset] + length});
  }

  // Written bytes are never zero, except when they repeat the head's, so a hole must be zeros but not the reverse.
  void check_seek(uint64_t offset) {
    if (offset >= model.size()) return;
    const uint64_t data = file->find_data(offset).value();
    ASSERT_EQ(slice_model({offset, data - offset}), Bytes(data - offset));
    const uint64_t hole = file->find_hole(offset).value();
    ASSERT_TRUE(hole == model.size() || model.at(hole) == 0);
    ASSERT_NE(data == offset, hole == offset);
  }

  void take_cut() { cuts_.emplace_back(file->take_cut(), model); }

  void flush_oldest_cut() {
    if (cuts_.empty()) return;
    ASSERT_TRUE(file->flush(std::move(cuts_.front().first)));
    const std::vector<Bytes> history = get_history();
    ASSERT_EQ(history.empty() ? Bytes() : history.back(), cuts_.front().second);
    cuts_.pop_front();
  }

  std::deque<std::pair<Cut, Bytes>> cuts_;
};

TEST(OpenFileTest, MatchesByteArrayModel) {
  // With outstanding cuts and no flusher thread, the writer must not be made to wait for a commit.
  OverlayOptions options = kSmallLimits;
  options.max_uploaded_range_count = 100000;
  for (uint64_t seed = 0; seed < 150 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    OpenFileModel model(seed, options);
    for (int step = 0; step < 400 && !HasFailure(); ++step) model.run_random_operation();
    model.finish();
  }
}

// Every request to the store and to etcd can fail, replies to commits get lost, and failed flushes are followed by more
// changes, by a retry or by a discard.
class FaultyOpenFileModel : public OpenFileModel {
 public:
  FaultyOpenFileModel(uint64_t seed, const OverlayOptions& options) : OpenFileModel(seed, options) {
    const auto fail_some_requests = [count = std::make_shared<std::atomic<uint64_t>>(seed << 32)]() -> Status {
      if (std::mt19937(++*count)() % 12 == 0) return make_error(ErrorCode::kUnavailable, "injected");
      return {};
    };
    backend.store.before_request = backend.session.before_request = fail_some_requests;
  }

  void run_faulty_operation() {
    const uint64_t choice = pick_below(100);
    if (choice < 90) return run_random_change_or_read();
    if (choice < 92) {
      file->take_cut();
    } else if (choice < 98) {
      flush_with_faults();
    } else {
      discard_changes();
    }
  }

  void flush_until_success() {
    ASSERT_TRUE(retry_call([&] { return flush(); }));
    ASSERT_FALSE(file->get_state().is_dirty);
    ASSERT_TRUE(get_head() == model);
    record_head();
  }

 private:
  Bytes get_head() {
    const std::vector<Bytes> history = get_history();
    return history.empty() ? Bytes() : history.back();
  }

  void record_head() {
    committed_ = model;
    committed_head_count_ = get_history().size();
  }

  void flush_with_faults() {
    const size_t head_count = get_history().size();
    backend.session.drops_commit_replies = pick_below(4) == 0;
    const bool is_flushed = flush().has_value();
    backend.session.drops_commit_replies = false;
    const std::vector<Bytes> history = get_history();
    ASSERT_LE(history.size(), head_count + 1);
    ASSERT_TRUE(get_head() == (is_flushed || history.size() > head_count ? model : committed_));
    ASSERT_EQ(file->get_state().is_dirty, !is_flushed);
    if (is_flushed) {
      record_head();
    } else if (pick_below(2) == 0) {
      for (uint64_t step = pick_below(2) * pick_below(80); step > 0; --step) run_random_change_or_read();
      flush_until_success();
    } else {
      discard_changes();
    }
  }

  void discard_changes() {
    const size_t draft_count = get_drafts().size();
    const Bytes head = get_head();
    const auto changes = file->discard_changes();
    const Bytes discarded = std::exchange(model, committed_);
    if (changes && changes->save_draft(make_test_context())) {
      ASSERT_TRUE((get_drafts().size() > draft_count ? get_drafts().back() : head) == discarded);
    }
    ASSERT_TRUE(get_head() == head);
    ASSERT_FALSE(file->get_state().is_dirty);
    // A file whose discarded commit has applied must be reopened.
    if (get_history().size() != committed_head_count_ || pick_below(2) == 0) reopen();
    model = head;
    record_head();
    check_read({0, 2 * kMaxModelSize});
  }

  Bytes committed_;
  size_t committed_head_count_ = 0;
};

TEST(OpenFileTest, MatchesByteArrayModelUnderFaults) {
  for (uint64_t seed = 0; seed < 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    OverlayOptions options = kSmallLimits;
    if (seed % 2 == 0) options.write_memory_size = 24 * MemoryBudget::kBytesPerRange;
    if (seed % 3 == 0) options.staging_memory_size = 0;
    FaultyOpenFileModel model(seed, options);
    for (int step = 0; step < 200 && !HasFailure(); ++step) model.run_faulty_operation();
    model.flush_until_success();
  }
}

TEST(OpenFileTest, FoldsManyRangesWithoutCommitting) {
  for (uint64_t seed = 0; seed < 20 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    OpenFileFixture fixture(seed);
    for (int step = 0; step < 1000; ++step) {
      const ByteRange range = fixture.pick_range();
      fixture.write(range.offset, fixture.generate_bytes(range.length));
      if (step % 97 == 0) {
        fixture.model.resize(fixture.pick_below(kMaxModelSize));
        ASSERT_TRUE(fixture.file->truncate(fixture.model.size()));
      }
      if (step % 211 == 0) fixture.file->take_cut();
      fixture.check_read(fixture.pick_range());
    }
    ASSERT_TRUE(fixture.get_history().empty());
    ASSERT_TRUE(fixture.flush());
    ASSERT_EQ(fixture.get_history(), std::vector<Bytes>{fixture.model});
  }
}

TEST(OpenFileTest, ConcurrentFlushesCommitExactlyTheirCuts) {
  OpenFileFixture fixture(1);
  std::vector<Bytes> expected;
  {
    std::vector<std::jthread> flushers;
    for (int step = 0; step < 2000; ++step) {
      const ByteRange range = fixture.pick_range();
      fixture.write(range.offset, fixture.generate_bytes(range.length));
      fixture.check_read(fixture.pick_range());
      if (step % 25 != 0) continue;
      expected.push_back(fixture.model);
      flushers.emplace_back(
          [&, cut = fixture.file->take_cut()]() mutable { EXPECT_TRUE(fixture.file->flush(std::move(cut))); });
    }
  }
  EXPECT_EQ(fixture.get_history(), expected);
}

TEST(OpenFileTest, FailedFlushKeepsWritesForTheNextOne) {
  OverlayOptions options = kSmallLimits;
  options.io_timeout = std::chrono::seconds(3);
  OpenFileFixture fixture(2, options);
  fixture.backend.store.put_error = ErrorCode::kUnavailable;
  fixture.write(10, fixture.generate_bytes(5000));
  EXPECT_FALSE(fixture.flush());
  fixture.check_read({0, 6000});
  fixture.backend.store.put_error = std::nullopt;
  fixture.write(4000, fixture.generate_bytes(5000));
  ASSERT_TRUE(fixture.flush());
  EXPECT_EQ(fixture.get_history(), std::vector<Bytes>{fixture.model});
}

TEST(OpenFileTest, FlushCommitsChangesThatWereFoldedAfterAFailedFlush) {
  OverlayOptions options = kSmallLimits;
  options.max_layer_range_count = 1000;
  OpenFileFixture fixture(2, options);
  fixture.backend.store.put_error = ErrorCode::kUnavailable;
  for (size_t index = 0; index < 2 * options.max_uploaded_range_count; ++index) fixture.write(2 * index, {1});
  fixture.file->take_cut();  // As a failed flush drops its cut.
  fixture.backend.store.put_error = std::nullopt;
  wait_until([&] { return fixture.backend.session.list_roots().revisions.size() == 3; });
  wait_until([&] { return fixture.overlay->get_budget().get_used_bytes() == 0; });
  EXPECT_TRUE(fixture.file->get_state().is_dirty);
  ASSERT_TRUE(fixture.flush());
  EXPECT_EQ(fixture.get_history(), std::vector<Bytes>{fixture.model});
}

TEST(OpenFileTest, CommitWithLostReplyAppliesOnce) {
  OpenFileFixture fixture(3);
  fixture.write(0, fixture.generate_bytes(100));
  const Bytes first = fixture.model;
  fixture.backend.session.drops_commit_replies = true;
  EXPECT_FALSE(fixture.flush());
  fixture.backend.session.drops_commit_replies = false;
  fixture.write(50, fixture.generate_bytes(100));
  ASSERT_TRUE(fixture.flush());
  EXPECT_EQ(fixture.get_history(), (std::vector{first, fixture.model}));
}

TEST(OpenFileTest, CommitOfUnknownOutcomeDoesNotStopLaterWrites) {
  for (const bool has_applied : {false, true}) {
    OpenFileFixture fixture(3);
    MemorySession& session = fixture.backend.session;
    fixture.write(0, fixture.generate_bytes(100));
    std::vector<Bytes> expected(has_applied ? 1 : 0, fixture.model);
    session.drops_commit_replies = true;
    if (!has_applied) session.commit_error = ErrorCode::kUnavailable;
    EXPECT_FALSE(fixture.flush());
    session.drops_commit_replies = false;
    session.commit_error = std::nullopt;
    for (size_t index = 0; index < 20 * kSmallLimits.max_uploaded_range_count && !HasFailure(); ++index) {
      fixture.write(2 * index, {1});
    }
    EXPECT_EQ(fixture.get_history(), expected);
    ASSERT_TRUE(fixture.flush());
    expected.push_back(fixture.model);
    EXPECT_EQ(fixture.get_history(), expected);
  }
}

TEST(OpenFileTest, FencedUploadFailsEveryLaterFlush) {
  OpenFileFixture fixture(4);
  fixture.write(0, fixture.generate_bytes(100));
  fixture.backend.session.commit_error = ErrorCode::kFenced;
  EXPECT_FALSE(fixture.flush());
  fixture.backend.session.commit_error = std::nullopt;
  EXPECT_FALSE(fixture.flush());
  EXPECT_TRUE(fixture.get_history().empty());
}

TEST(OpenFileTest, UnchangedRewriteUploadsOnlyTreeNodesAndStillCommits) {
  OverlayOptions options = kSmallLimits;
  options.max_layer_range_count = 1000;
  options.max_uploaded_range_count = 1000;
  options.chunk_size = 64 * kKiB;
  options.min_layer_bytes = 200 * kKiB;
  OpenFileFixture fixture(5, options);
  const Bytes contents = fixture.generate_bytes(4 * kMiB);
  const auto write_in_unaligned_pieces = [&](size_t piece_length) {
    for (size_t offset = 0; offset < contents.size(); offset += piece_length) {
      fixture.write(offset, {&contents[offset], &contents[offset] + std::min(piece_length, contents.size() - offset)});
    }
    ASSERT_TRUE(fixture.flush());
  };
  write_in_unaligned_pieces(50000);
  fixture.backend.store.put_bytes = 0;
  write_in_unaligned_pieces(30011);
  EXPECT_LT(fixture.backend.store.put_bytes, contents.size() / 10);
  EXPECT_EQ(fixture.get_history(), (std::vector{contents, contents}));
}

TEST(OpenFileTest, BytesOverwrittenBeforeTheirUploadAreNotSent) {
  OverlayOptions options = kSmallLimits;
  options.upload_concurrency = 1;
  options.max_sealed_layer_count = 100;
  options.max_layer_range_count = 1;  // Every write is a layer.
  OpenFileFixture fixture(1, options);
  fixture.backend.store.put_error = ErrorCode::kUnavailable;
  for (int round = 0; round < 10; ++round) fixture.write(round, fixture.generate_bytes(40000));
  fixture.backend.store.put_error = std::nullopt;
  ASSERT_TRUE(fixture.flush());
  EXPECT_EQ(fixture.get_history().back(), fixture.model);
  EXPECT_LT(fixture.backend.store.put_bytes, 2 * 40000);
}

TEST(OpenFileTest, CutNeedsBarrierOnlyAfterAnotherThreadWrote) {
  OpenFileFixture fixture(6);
  EXPECT_TRUE(fixture.file->try_take_cut(kUnknownWriter));
  fixture.write(0, {1}, 7);
  EXPECT_FALSE(fixture.file->try_take_cut(8));
  EXPECT_TRUE(fixture.file->try_take_cut(7));
  fixture.write(0, {1}, 8);
  fixture.write(0, {1}, 7);
  EXPECT_FALSE(fixture.file->try_take_cut(7));
  EXPECT_FALSE(fixture.file->try_take_cut(kUnknownWriter));
}

TEST(OpenFileTest, StopTokenEndsAFlushAndAWaitForTheBacklog) {
  OpenFileFixture fixture(8);
  fixture.backend.store.stalls_puts = true;
  for (size_t layer = 0; layer < kSmallLimits.max_sealed_layer_count; ++layer) {
    fixture.write(layer, fixture.generate_bytes(1));
    fixture.file->take_cut();
  }
  std::stop_source stop_source;
  {
    const std::jthread flusher([&] {
      const Status status = fixture.file->flush(fixture.file->take_cut(), stop_source.get_token());
      EXPECT_TRUE(has_error_code(status, ErrorCode::kCancelled));
    });
    const std::jthread writer([&] {
      EXPECT_TRUE(has_error_code(fixture.file->stage_bytes(Bytes{1}, stop_source.get_token()), ErrorCode::kCancelled));
    });
    stop_source.request_stop();
  }
  fixture.backend.store.stalls_puts = false;
  ASSERT_TRUE(fixture.flush());
  EXPECT_EQ(fixture.get_history(), std::vector<Bytes>{fixture.model});
}

TEST(OpenFileTest, RefusalFailsEveryFlushUntilTheChangesAreDiscarded) {
  OpenFileFixture fixture(9);
  fixture.file->refuse_commits({ErrorCode::kIo, "page writeback failed"});
  EXPECT_FALSE(fixture.flush());
  fixture.write(0, fixture.generate_bytes(100));
  EXPECT_FALSE(fixture.flush());
  fixture.check_read({0, 100});
  EXPECT_TRUE(fixture.file->discard_changes()->save_draft(make_test_context()));
  EXPECT_EQ(fixture.get_drafts(), std::vector<Bytes>{fixture.model});
  EXPECT_TRUE(fixture.flush());
  EXPECT_TRUE(fixture.get_history().empty());
}

TEST(OpenFileTest, WritesMoreThanTheStagingArea) {
  OpenFileFixture fixture(7, {.staging_size = 8 * kMiB});
  const Bytes block = fixture.generate_bytes(kMiB - 1);
  for (uint64_t index = 0; index < 40; ++index) fixture.write(index * (kMiB + 5), block);
  ASSERT_TRUE(fixture.flush());
  EXPECT_TRUE(fixture.get_history() == std::vector<Bytes>{fixture.model});
}

}  // namespace
}  // namespace sparsefs::overlay
