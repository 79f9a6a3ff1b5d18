#include "metadata/keys.h"
#include "metadata/records.h"
#include "metadata/watch/path_watcher.h"
#include "support/counting_key_value_store.h"
#include "support/etcd_fixture.h"
#include "support/memory_key_value_store.h"

namespace sparsefs::metadata {
namespace {

constexpr size_t kHistoryLength = 50;
constexpr size_t kEventCount = 10;

class WatchCostTest : public MetadataTest {
 protected:
  WatchCostTest() {
    for (size_t index = 0; index < kHistoryLength; ++index) commit(file.id);
  }

  etcd::Sequence commit(InodeId id) { return commit_revision(*session, id, ++revision_count).sequence; }

  std::unique_ptr<PathWatcher> start_watcher(const std::string& target) {
    auto watcher = std::make_unique<PathWatcher>(counter, feeds, kRootInodeId, target, std::nullopt,
                                                 [](uint64_t) { return Status(); });
    unwrap(watcher->read_events(can_access, context));
    counter.request_count = counter.key_count = 0;
    return watcher;
  }

  // Returns the sequences of the next `count` events, each after that of its predecessor.
  std::vector<etcd::Sequence> take_events(PathWatcher& watcher, size_t count) {
    std::vector<etcd::Sequence> sequences;
    while (sequences.size() < 2 * count && !context.is_expired()) {
      watcher.wait_for_change(context);
      for (const WatchEvent& event : unwrap(watcher.read_events(can_access, context))) {
        sequences.insert(sequences.end(), {event.previous.value_or(Head()).sequence, event.head.sequence});
      }
    }
    return sequences;
  }

  const AccessCheck can_access = [](const Permissions&, uint32_t) { return true; };
  const std::unique_ptr<Session> session = start_host(etcd, "writer");
  const Inode directory = create(kRootInodeId, "run", S_IFDIR | 0755);
  const Inode file = create(directory.id, "model");
  uint64_t revision_count = 0;
  CountingKeyValueStore counter{etcd};
  ChangeFeeds feeds{counter};
};

TEST_F(WatchCostTest, CommitCostsOneRequestForEachHostAndOtherFilesNothing) {
  const std::array watchers{start_watcher("/run/model"), start_watcher("/run/model"), start_watcher("/run/model")};
  etcd::Sequence previous = get_inode(file.id).head.sequence;
  for (size_t index = 0; index < kEventCount; ++index) {
    commit(create(directory.id, std::to_string(index)).id);
    const etcd::Sequence sequence = commit(file.id);
    for (const auto& watcher : watchers) EXPECT_EQ(take_events(*watcher, 1), (std::vector{previous, sequence}));
    previous = sequence;
  }
  EXPECT_EQ(counter.request_count, kEventCount);
  EXPECT_LE(counter.key_count, 12 * kEventCount);
  EXPECT_EQ(counter.change_count, kEventCount);
}

TEST_F(WatchCostTest, DirectoryWatchReadsNoHistoryForSeveralCommits) {
  const auto watcher = start_watcher("/run");
  const etcd::Sequence base = get_inode(file.id).head.sequence;
  const std::array sequences{commit(file.id), commit(file.id), commit(file.id)};
  EXPECT_EQ(take_events(*watcher, 3),
            (std::vector{base, sequences[0], sequences[0], sequences[1], sequences[1], sequences[2]}));
  EXPECT_LT(counter.key_count, kHistoryLength);
}

TEST_F(WatchCostTest, RenameOverTheFileReadsNoHistory) {
  const auto watcher = start_watcher("/run/model");
  etcd::Sequence previous = get_inode(file.id).head.sequence;
  for (size_t index = 0; index < kEventCount; ++index) {
    const etcd::Sequence sequence = commit(create(directory.id, "next").id);
    unwrap(names->rename({directory.id, "next"}, {directory.id, "model"}, RenameMode::kReplace, context));
    EXPECT_EQ(take_events(*watcher, 1), (std::vector{previous, sequence}));
    previous = sequence;
  }
  EXPECT_LE(counter.key_count, 20 * kEventCount);
}

TEST_F(WatchCostTest, PathsBeyondTheLimitShareTheFeedOfTheFilesystem) {
  std::vector<std::pair<InodeId, std::unique_ptr<PathWatcher>>> watchers;
  for (size_t index = 0; index < ChangeFeeds::kMaxPathFeedCount + 2; ++index) {
    const InodeId id = create(directory.id, std::to_string(index)).id;
    watchers.emplace_back(id, start_watcher(std::format("/run/{}", index)));
  }
  for (const auto& [id, watcher] : watchers) {
    const etcd::Sequence sequence = commit(id);
    EXPECT_EQ(take_events(*watcher, 1), (std::vector<etcd::Sequence>{0, sequence}));
  }
  EXPECT_LE(counter.running_watch_count, ChangeFeeds::kMaxPathFeedCount + 1);
}

TEST(WatchedTreeTest, LimitCountsOnlyTheEntriesBelowTheTarget) {
  MemoryKeyValueStore etcd;
  const CallContext context = make_context();
  const auto make_put = [](InodeId parent, std::string name, InodeId id, bool is_directory) {
    return etcd::Put{keys::format_entry({parent, std::move(name)}), encode_entry({id, is_directory})};
  };
  std::vector<etcd::Operation> puts{make_put(kRootInodeId, "run", 10, true), make_put(10, "step", 11, true)};
  for (size_t index = 1; index < WatchedTree::kMaxEntryCount; ++index) {
    const InodeId parent = index <= 100 ? 11 : 101 + index % 100;
    puts.emplace_back(make_put(parent, std::to_string(index), 100 + index, index <= 100));
  }
  unwrap(etcd.execute_in_batches(puts, context));
  WatchedTree tree(kRootInodeId, "/run");
  const auto read_subtrees = [&](const WatchedTree::Invalidation& invalidation) -> Status {
    return tree.read_entries(
                   etcd, invalidation, etcd.get_revision(), [](uint64_t) { return Status(); }, context)
        .transform([&](const WatchedTree::Entries& entries) { tree.replace_entries(invalidation, entries); });
  };
  EXPECT_TRUE(read_subtrees({{""}}));
  const etcd::Delete deletion{keys::format_entry({10, "step"})};
  unwrap(etcd.execute({.on_success = {deletion, make_put(10, "renamed", 11, true)}}, context));
  EXPECT_TRUE(read_subtrees({{"/run/step", "/run/renamed"}}));
  unwrap(etcd.execute({.on_success = {make_put(10, "extra", 12, false)}}, context));
  EXPECT_ERROR(read_subtrees({{"/run/extra"}}), kTooLarge);
}

}  // namespace
}  // namespace sparsefs::metadata
