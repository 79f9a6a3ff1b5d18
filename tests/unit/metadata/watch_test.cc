#include <gtest/gtest.h>

#include <future>

#include "metadata/keys.h"
#include "metadata/watch/change_feed.h"
#include "metadata/watch/path_timeline.h"

namespace sparsefs::metadata {
namespace {

// The sequence of a revision, its position, and the sequence of its predecessor or 0.
using Events = std::vector<std::array<etcd::Sequence, 3>>;

class PathTimelineTest : public testing::Test {
 protected:
  // Adds the segment of a file that the earlier ones have replaced. Its rename was planned at `link_sequence`.
  void add_segment(InodeId id, etcd::Sequence link_sequence, const std::vector<etcd::Sequence>& newest_first) {
    HistorySegment& segment = segments_.emplace_back(HistoryLink{file_.id, id, link_sequence});
    etcd::Sequence end_sequence = link_sequence == 0 ? 0 : link_sequence + 1;
    for (const etcd::Sequence sequence : newest_first) {
      segment.entries.push_back(
          {{.head = {.sequence = sequence}, .inode_id = id, .end_sequence = std::exchange(end_sequence, sequence)}});
    }
  }

  Events list_events(etcd::Sequence name_sequence, ReaderPosition reader) const {
    Events events;
    for (const PathRevision& revision : list_new_revisions(file_, name_sequence, segments_, reader)) {
      events.push_back(
          {revision.entry.head.sequence, revision.position, revision.previous ? revision.previous->head.sequence : 0});
    }
    return events;
  }

  Inode file_{.id = 7, .head = {.sequence = 25}};
  std::vector<HistorySegment> segments_;
};

TEST_F(PathTimelineTest, CommitsFollowTheCursorOrTheKnownRevision) {
  add_segment(7, 0, {30, 20, 10});
  EXPECT_EQ(list_events(5, {15}), (Events{{20, 20, 10}, {30, 30, 20}}));
  EXPECT_EQ(list_events(5, {15, 15}), (Events{{20, 20, 10}, {30, 30, 20}}));
  EXPECT_EQ(list_events(5, {25, 10}), (Events{{20, 26, 10}, {30, 30, 20}}));
  EXPECT_EQ(list_events(5, {30, 30}), Events());
  EXPECT_EQ(list_events(5, {0}), (Events{{10, 10, 0}, {20, 20, 10}, {30, 30, 20}}));
}

TEST_F(PathTimelineTest, SyncedRevisionBehindAGapIsNoPredecessor) {
  add_segment(7, 0, {40, 30, 10});
  segments_[0].trimmed_head = 20;
  EXPECT_EQ(list_events(5, {10, 10}), (Events{{30, 30, 0}, {40, 40, 30}}));
  EXPECT_EQ(list_events(5, {25}), (Events{{30, 30, 0}, {40, 40, 30}}));
  EXPECT_EQ(list_events(5, {45, 10}), (Events{{40, 46, 0}}));
}

TEST_F(PathTimelineTest, TemporaryFileCountsFromItsRename) {
  add_segment(7, 0, {60, 42, 41});
  add_segment(6, 49, {45, 22, 21});
  add_segment(5, 29, {10});
  EXPECT_EQ(list_events(52, {10, 10}), (Events{{22, 30, 10}, {45, 45, 22}, {42, 52, 45}, {60, 60, 42}}));
  EXPECT_EQ(list_events(52, {42, 42}), (Events{{60, 60, 42}}));
  // Without the reader's revision, the history cannot prove which file had the path.
  EXPECT_EQ(list_events(52, {42}), (Events{{45, 45, 0}, {42, 52, 45}, {60, 60, 42}}));
  EXPECT_EQ(list_events(52, {52}), (Events{{60, 60, 42}}));
}

TEST_F(PathTimelineTest, EmptyFileCountsOnlyIfItReplacesAnother) {
  add_segment(7, 0, {});
  EXPECT_EQ(list_events(25, {20}), Events());
  add_segment(5, 29, {10});
  EXPECT_EQ(list_events(30, {10, 10}), (Events{{25, 30, 10}}));
}

TEST_F(PathTimelineTest, RestoreOfTheMetadataMakesTheReaderOfALostCommitReadEverything) {
  add_segment(7, 0, {20, 10});
  EXPECT_EQ(list_events(1000, {30, 30}), (Events{{20, 1000, 0}}));
  EXPECT_EQ(list_events(1000, {25, 20}), Events());
}

// Delivers one batch of changes to each watch, and then ends it with the next error.
class ScriptedStore final : public etcd::KeyValueStore {
 public:
  struct Step {
    std::vector<etcd::KeyChange> changes;
    ErrorCode error;
  };
  static constexpr etcd::Sequence kCurrentSequence = 500'000;

  explicit ScriptedStore(std::vector<Step> steps) : steps_(std::move(steps)) {}

  // Returns the start of each watch, once all steps have run.
  std::vector<etcd::Sequence> wait_for_starts() { return starts_promise_.get_future().get(); }

  Error watch_keys(const etcd::WatchRequest& request, const CallContext& context) override {
    starts_.push_back(request.after_sequence);
    if (starts_.size() > steps_.size()) {
      starts_promise_.set_value(starts_);
      sleep_unless_stopped(std::chrono::hours(1), context.stop_token);
      return {ErrorCode::kCancelled, "stopped"};
    }
    request.receive_changes(steps_[starts_.size() - 1].changes);
    return {steps_[starts_.size() - 1].error, "scripted"};
  }
  Result<etcd::TransactionResult> execute(const etcd::Transaction&, const CallContext&) override {
    return etcd::TransactionResult{.revision = kCurrentSequence};
  }
  Status check_sequence(etcd::Sequence, const CallContext&) override { return {}; }
  uint64_t get_format_version() override { return etcd::kSupportedFormatVersion; }

 private:
  etcd::Sequence get_sequence_offset() override { return 0; }

  const std::vector<Step> steps_;
  std::vector<etcd::Sequence> starts_;
  std::promise<std::vector<etcd::Sequence>> starts_promise_;
};

TEST(ChangeFeedTest, WatchContinuesAfterItsLastChange) {
  ScriptedStore store({{{{keys::format_change(7), 11}, {keys::format_change(7), 12, true}}, ErrorCode::kUnavailable},
                       {{{keys::kCollection, 13}, {keys::format_entry({1, "a"}), 14, true}}, ErrorCode::kUnavailable}});
  ChangeFeed feed(store);
  const auto subscription = feed.subscribe(10);
  EXPECT_EQ(store.wait_for_starts(), (std::vector<etcd::Sequence>{10, 12, 14}));
  const auto changes = feed.wait_for_changes(10, {}).value_or(std::vector<MetadataChange>());
  ASSERT_EQ(changes.size(), 2);
  EXPECT_EQ(std::tie(changes[0].sequence, changes[0].inode_id, changes[0].name), std::tuple(11, 7, ""));
  EXPECT_EQ(std::tie(changes[1].sequence, changes[1].inode_id, changes[1].name), std::tuple(14, 1, "a"));
  EXPECT_FALSE(feed.wait_for_changes(9, {}));
}

TEST(ChangeFeedTest, CompactionLeavesEveryReaderBehind) {
  ScriptedStore store({{{{keys::format_change(7), 11}}, ErrorCode::kConflict}});
  ChangeFeed feed(store);
  const auto subscription = feed.subscribe(10);
  EXPECT_EQ(store.wait_for_starts().back(), ScriptedStore::kCurrentSequence);
  EXPECT_FALSE(feed.wait_for_changes(11, {}));
  EXPECT_TRUE(feed.wait_for_changes(ScriptedStore::kCurrentSequence, {}));
}

TEST(ChangeFeedTest, OverflowLeavesSlowReadersBehind) {
  ScriptedStore::Step step{.error = ErrorCode::kUnavailable};
  for (size_t index = 0; index <= ChangeFeed::kMaxChangeCount; ++index) {
    step.changes.push_back({keys::format_change(index), 11 + index / 2});
  }
  ScriptedStore store({step});
  ChangeFeed feed(store);
  const auto subscription = feed.subscribe(10);
  store.wait_for_starts();
  EXPECT_FALSE(feed.wait_for_changes(10, {}));
  EXPECT_EQ(feed.wait_for_changes(11, {}).value_or(std::vector<MetadataChange>()).size(),
            ChangeFeed::kMaxChangeCount - 1);
}

}  // namespace
}  // namespace sparsefs::metadata
