#include <random>

#include "metadata/history/history_trimmer.h"
#include "metadata/history/revision_replacement.h"
#include "metadata/keys.h"
#include "support/etcd_fixture.h"
#include "support/memory_key_value_store.h"

namespace sparsefs::metadata {
namespace {

using Fault = MemoryKeyValueStore::Fault;
using Marks = std::vector<bool>;

class SyncedMarkTest : public testing::Test {
 protected:
  CommitResult commit_revision(CommitKind kind, bool is_draft = false) {
    return unwrap(session->commit({.commit_id = generate_random_id(),
                                   .base_pin = pin,
                                   .revision = make_revision(++revision_count),
                                   .is_draft = is_draft,
                                   .kind = kind},
                                  context));
  }

  std::shared_ptr<BasePin> pin_head() { return unwrap(session->pin_head(id, {}, context)).pin; }
  Head get_head() { return unwrap(names->get_inode(id, context)).head; }
  std::vector<HistoryEntry> list_history() { return unwrap(names->list_history(id, context)); }

  Marks list_marks() {
    Marks marks;
    for (const HistoryEntry& entry : list_history()) marks.push_back(entry.head.is_synced);
    return marks;
  }

  // Calls `hook` before each request that `action` sends, but not for those of the session's background thread.
  void run_with_hook(const std::function<void()>& action, const std::function<Fault(const etcd::Transaction&)>& hook) {
    store.set_fault_hook([&hook, thread_id = std::this_thread::get_id()](const etcd::Transaction& transaction) {
      return std::this_thread::get_id() == thread_id ? hook(transaction) : Fault::kNone;
    });
    action();
    store.set_fault_hook(nullptr);
  }

  size_t count_requests(const std::function<void()>& action) {
    size_t request_count = 0;
    run_with_hook(action, [&](const etcd::Transaction&) {
      ++request_count;
      return Fault::kNone;
    });
    return request_count;
  }

  const CallContext context = make_context();
  MemoryKeyValueStore store;
  std::unique_ptr<Namespace> names = unwrap(Namespace::open(store, context));
  std::unique_ptr<Session> session = unwrap(start_session(store, {"host"}, context));
  const InodeId id = unwrap(names->create({kRootInodeId, "model"}, {.mode = S_IFREG}, context)).id;
  std::shared_ptr<BasePin> pin = pin_head();
  uint64_t revision_count = 0;
};

TEST_F(SyncedMarkTest, OnlyASyncCommitIsSynced) {
  EXPECT_FALSE(get_head().is_synced);
  for (const CommitKind kind : {CommitKind::kClose, CommitKind::kSync, CommitKind::kBackground}) {
    EXPECT_EQ(commit_revision(kind).is_synced, kind == CommitKind::kSync);
    EXPECT_EQ(get_head().is_synced, kind == CommitKind::kSync);
  }
  commit_revision(CommitKind::kSync, /*is_draft=*/true);
  EXPECT_EQ(list_marks(), (Marks{false, false, true, false}));
}

TEST_F(SyncedMarkTest, CommitBeforeFormatVersion3IsSyncedAndStoresNoMark) {
  store.set_format_version(2);
  unwrap(names->create({kRootInodeId, "empty"}, {.mode = S_IFREG}, context));
  EXPECT_TRUE(commit_revision(CommitKind::kClose).is_synced);
  commit_revision(CommitKind::kClose, /*is_draft=*/true);
  const auto check_key = [](const etcd::KeyValue& key) {
    EXPECT_FALSE(key.value.contains("synced")) << key.key;
    return Status();
  };
  unwrap(store.scan(keys::kAll, 0, check_key, context));
  store.set_format_version(3);
  commit_revision(CommitKind::kClose);
  EXPECT_EQ(list_marks(), (Marks{false, false, true}));
}

TEST_F(SyncedMarkTest, MarkTakesOneRequestAndAddsNoneToTheNextCommit) {
  for (const bool is_reopened : {false, true}) {
    const etcd::Sequence sequence = commit_revision(CommitKind::kClose).sequence;
    if (is_reopened) pin = pin_head();
    const auto mark_synced = [&] { unwrap(session->mark_synced(*pin, sequence, context)); };
    EXPECT_EQ(count_requests(mark_synced), 1);
    EXPECT_EQ(count_requests(mark_synced), 0);
    EXPECT_TRUE(get_head().is_synced);
    EXPECT_EQ(get_head().sequence, sequence);
    EXPECT_EQ(count_requests([&] { commit_revision(CommitKind::kClose); }), 1);
  }
  EXPECT_EQ(list_marks(), (Marks{false, true, false, true}));
}

TEST_F(SyncedMarkTest, MarkOfAReplacedCommitLeavesTheHead) {
  const etcd::Sequence sequence = commit_revision(CommitKind::kClose).sequence;
  const auto reader_pin = pin_head();
  const etcd::Sequence head_sequence = commit_revision(CommitKind::kClose).sequence;
  unwrap(session->mark_synced(*reader_pin, sequence, context));
  EXPECT_EQ(list_marks(), (Marks{false, true}));
  EXPECT_EQ(get_head().sequence, head_sequence);
  EXPECT_FALSE(get_head().is_synced);
}

TEST_F(SyncedMarkTest, MarkDoesNotRecreateATrimmedEntry) {
  const etcd::Sequence sequence = commit_revision(CommitKind::kClose).sequence;
  const auto reader_pin = pin_head();
  commit_revision(CommitKind::kClose);
  unwrap(trim_history(store, {.keep_revisions = 1}, context));
  unwrap(session->mark_synced(*reader_pin, sequence, context));
  EXPECT_EQ(list_marks(), Marks{false});
}

TEST_F(SyncedMarkTest, FailedMarkIsReportedAndCanBeRepeated) {
  for (const Fault fault : {Fault::kRequestLost, Fault::kReplyLost, Fault::kRequestDelayed}) {
    const etcd::Sequence sequence = commit_revision(CommitKind::kClose).sequence;
    run_with_hook([&] { EXPECT_ERROR(session->mark_synced(*pin, sequence, context), kUnavailable); },
                  [&](const etcd::Transaction&) { return fault; });
    unwrap(session->mark_synced(*pin, sequence, context));
    EXPECT_TRUE(get_head().is_synced);
    const etcd::Sequence head_sequence = commit_revision(CommitKind::kClose).sequence;
    store.deliver_delayed_requests();
    EXPECT_EQ(get_head().sequence, head_sequence);
  }
}

TEST_F(SyncedMarkTest, MarkAndCompactionKeepEachOtherInAnyOrder) {
  enum class MarkTime { kNever, kBefore, kDuring, kAfter };
  for (const MarkTime mark_time : {MarkTime::kNever, MarkTime::kBefore, MarkTime::kDuring, MarkTime::kAfter}) {
    commit_revision(CommitKind::kClose);
    const Head head = get_head();
    const format::Revision compacted = make_revision(++revision_count);
    const auto mark_at = [&](MarkTime time) {
      if (time == mark_time) unwrap(session->mark_synced(*pin, head.sequence, context));
    };
    mark_at(MarkTime::kBefore);
    run_with_hook([&] { unwrap(replace_head_revision(store, id, head, compacted, {}, context)); },
                  [&](const etcd::Transaction& transaction) {
                    if (!transaction.conditions.empty()) std::jthread(mark_at, MarkTime::kDuring).join();
                    return Fault::kNone;
                  });
    mark_at(MarkTime::kAfter);
    for (const Head& stored : {get_head(), list_history().front().head}) {
      EXPECT_EQ(stored.revision, compacted);
      EXPECT_EQ(stored.is_synced, mark_time != MarkTime::kNever);
    }
  }
}

TEST_F(SyncedMarkTest, RepeatedTrimsKeepTheNewestSyncedRevisionAndReportNoConflict) {
  commit_revision(CommitKind::kSync);
  const etcd::Sequence synced_sequence = commit_revision(CommitKind::kSync).sequence;
  for (int index = 0; index < 6; ++index) {
    commit_revision(CommitKind::kClose);
    unwrap(trim_history(store, {.keep_revisions = 3}, context));
  }
  EXPECT_EQ(list_marks(), (Marks{false, false, true}));
  EXPECT_EQ(list_history().back().head.sequence, synced_sequence);
  for (const HistoryEntry& entry : list_history()) EXPECT_EQ(entry.replaced_sequence, entry.base_sequence);

  commit_revision(CommitKind::kSync);
  unwrap(trim_history(store, {.keep_revisions = 3}, context));
  EXPECT_EQ(list_marks(), (Marks{true, false, false}));
  for (const HistoryEntry& entry : list_history()) EXPECT_EQ(entry.replaced_sequence, entry.base_sequence);
}

TEST(SyncedRetentionTest, RandomHistoriesKeepTheNewestHeadsAndTheNewestSyncedOne) {
  std::mt19937 random(1);
  for (int round = 0; round < 5000; ++round) {
    std::vector<HistoryEntry> history(random() % 14);
    std::vector<size_t> expected_indexes;
    std::optional<size_t> synced_index;
    for (size_t index = 0; index < history.size(); ++index) {
      HistoryEntry& entry = history[index];
      entry.was_head = random() % 4 != 0;
      entry.head = {.sequence = history.size() - index, .is_synced = entry.was_head && random() % 5 == 0};
      if (entry.was_head) expected_indexes.push_back(index);
      if (entry.head.is_synced && !synced_index) synced_index = index;
    }
    const uint64_t keep_revisions = 1 + random() % 5;
    expected_indexes.resize(std::min<size_t>(expected_indexes.size(), keep_revisions));
    if (keep_revisions >= 2 && synced_index) expected_indexes.back() = std::max(expected_indexes.back(), *synced_index);

    const std::vector<bool> is_retained = select_retained_entries(history, {.keep_revisions = keep_revisions});
    std::vector<size_t> retained_indexes;
    for (size_t index = 0; index < history.size(); ++index) {
      if (is_retained[index] && history[index].was_head) retained_indexes.push_back(index);
    }
    ASSERT_EQ(retained_indexes, expected_indexes) << "round " << round;
  }
}

}  // namespace
}  // namespace sparsefs::metadata
