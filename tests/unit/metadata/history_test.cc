#include "metadata/history/history.h"

#include <random>
#include <ranges>

#include "metadata/backup/backup.h"
#include "metadata/history/history_trimmer.h"
#include "metadata/keys.h"
#include "support/etcd_fixture.h"
#include "support/memory_key_value_store.h"

namespace sparsefs::metadata {
namespace {

using Fault = MemoryKeyValueStore::Fault;
using Numbers = std::vector<uint64_t>;

// Revisions are identified by their size, which make_revision() sets to its argument.
class HistoryTest : public testing::Test {
 protected:
  InodeId get_id(const std::string& name) { return unwrap(names->lookup({kRootInodeId, name}, context)).id; }

  uint64_t commit(const std::string& name, bool is_draft = false) {
    std::ignore = names->create({kRootInodeId, name}, {.mode = S_IFREG}, context);
    unwrap(session->commit({.commit_id = generate_random_id(),
                            .base_pin = unwrap(session->pin_head(get_id(name), {}, context)).pin,
                            .revision = make_revision(++revision_count),
                            .is_draft = is_draft},
                           context));
    return revision_count;
  }

  void rename(const std::string& source, const std::string& target) {
    unwrap(names->rename({kRootInodeId, source}, {kRootInodeId, target}, RenameMode::kReplace, context));
  }

  void replace(const std::string& name) {
    commit("temporary");
    rename("temporary", name);
  }

  Numbers list_history(const std::string& name) {
    Numbers numbers;
    for (const HistoryEntry& entry : unwrap(names->list_history(get_id(name), context))) {
      numbers.push_back(entry.head.revision.size);
    }
    return numbers;
  }

  // Counts those that hold a commit record or a link.
  size_t count_keys(std::string_view table) {
    size_t count = 0;
    const auto count_key = [&](const etcd::KeyValue& key) {
      count += !key.key.ends_with("/trimmed");
      return Status();
    };
    unwrap(store.scan(std::string(table), 0, count_key, context));
    return count;
  }

  void expect_no_history_keys() {
    etcd::Transaction check{{etcd::require_no_keys("sparsefs/history")}};
    EXPECT_TRUE(unwrap(store.execute(check, context)).succeeded);
  }

  std::vector<etcd::Operation> take_backup() {
    std::vector<etcd::Operation> puts;
    const auto add_key = [&](const etcd::Put& key) {
      puts.emplace_back(key);
      return Status();
    };
    unwrap(scan_backup_keys(store, 0, add_key, context));
    return puts;
  }

  // Restores `backup` just before the next transaction that deletes history entries.
  void restore_before_next_deletion(std::vector<etcd::Operation> backup) {
    const auto deletes_entries = [](const etcd::Operation& operation) {
      const auto* deletion = std::get_if<etcd::Delete>(&operation);
      return deletion != nullptr && deletion->key.starts_with(keys::kHistories);
    };
    store.set_fault_hook([=, this, backup = std::move(backup)](const etcd::Transaction& transaction) {
      if (std::ranges::any_of(transaction.on_success, deletes_entries) && !std::exchange(is_restored, true)) {
        unwrap(store.execute({.on_success = {etcd::make_prefix_delete(keys::kAll)}}, context));
        unwrap(store.execute_in_batches(backup, context));
      }
      return Fault::kNone;
    });
  }

  TrimCounts trim(uint64_t keep_revisions) { return unwrap(trim_history(store, {keep_revisions}, context)).total; }

  CallContext context = make_context();
  MemoryKeyValueStore store;
  std::unique_ptr<Namespace> names = unwrap(Namespace::open(store, context));
  std::unique_ptr<Session> session = unwrap(start_session(store, {"host", "", std::chrono::hours(1)}, context));
  uint64_t revision_count = 0;
  bool is_restored = false;
};

TEST_F(HistoryTest, DeletionOfARemovedHistorySparesTheFileThatARestoreBringsBack) {
  commit("model");
  replace("model");
  const auto backup = take_backup();
  unwrap(names->unlink({kRootInodeId, "model"}, context));
  restore_before_next_deletion(backup);
  unwrap(delete_removed_histories(store, context));
  ASSERT_TRUE(is_restored);
  EXPECT_EQ(list_history("model"), (Numbers{2, 1}));
}

TEST_F(HistoryTest, TrimmingSparesAReplacedFileThatARestoreBringsBack) {
  commit("model");
  commit("temporary");
  const auto backup = take_backup();
  rename("temporary", "model");
  restore_before_next_deletion(backup);
  trim(1);
  ASSERT_TRUE(is_restored);
  EXPECT_EQ(list_history("model"), Numbers{1});
}

TEST_F(HistoryTest, RenameOverAFileContinuesItsHistory) {
  commit("model");
  commit("model");
  replace("model");
  commit("model");
  replace("model");
  EXPECT_EQ(list_history("model"), (Numbers{5, 4, 3, 2, 1}));
  const InodeId id = get_id("model");
  for (const HistoryEntry& entry : unwrap(names->list_history(id, context))) {
    EXPECT_EQ(unwrap(session->pin_history(id, entry.head.sequence, context)).inode.head.revision, entry.head.revision);
    EXPECT_EQ(entry.replaced_sequence, entry.base_sequence);
  }
  EXPECT_EQ(trim(2).revision_count, 3);
  EXPECT_EQ(list_history("model"), (Numbers{5, 4}));
  unwrap(names->unlink({kRootInodeId, "model"}, context));
  trim(2);
  expect_no_history_keys();
}

TEST_F(HistoryTest, OlderFileThatIsRenamedOverANewerOneIsTheHead) {
  commit("backup");
  commit("model");
  commit("model");
  rename("backup", "model");
  EXPECT_EQ(list_history("model"), (Numbers{1, 3, 2}));
  trim(1);
  EXPECT_EQ(list_history("model"), Numbers{1});
}

TEST_F(HistoryTest, ReplacedFileWithAnotherNameLeavesItsHistoryUnderBoth) {
  commit("model");
  commit("model");
  unwrap(names->link(get_id("model"), {kRootInodeId, "backup"}, context));
  replace("model");
  commit("backup");
  EXPECT_EQ(list_history("model"), (Numbers{3, 2, 1}));
  EXPECT_EQ(list_history("backup"), (Numbers{4, 2, 1}));
  rename("backup", "model");
  trim(4);
  EXPECT_EQ(list_history("model"), (Numbers{4, 2, 1, 3}));
}

TEST_F(HistoryTest, ManyReplacementsTakeFewReads) {
  for (int index = 0; index < 640; ++index) replace("model");
  const InodeId id = get_id("model");
  session.reset();
  int read_count = 0;
  store.set_fault_hook([&](const etcd::Transaction&) { return ++read_count, Fault::kNone; });
  EXPECT_EQ(unwrap(names->list_history(id, context)).size(), 640);
  EXPECT_LT(read_count, 40);
  EXPECT_EQ(trim(100).revision_count, 540);
  EXPECT_EQ(list_history("model"), std::views::iota(541U, 641U) | std::views::reverse | std::ranges::to<Numbers>());
  store.set_fault_hook(nullptr);
}

TEST_F(HistoryTest, ReplacementsByEmptyFilesLeaveNoLinks) {
  commit("flag");
  for (int index = 0; index < 200; ++index) {
    unwrap(names->create({kRootInodeId, "temporary"}, {.mode = S_IFREG}, context));
    rename("temporary", "flag");
  }
  trim(8);
  EXPECT_EQ(list_history("flag"), Numbers{1});
  EXPECT_EQ(count_keys(keys::kHistoryLinks), 1);
}

TEST_F(HistoryTest, DraftsPushOutNoHeadAndExpireOnTheirOwn) {
  for (int index = 0; index < 4; ++index) commit("model");
  for (int index = 0; index < 10; ++index) commit("model", true);
  const TrimCounts counts = trim(4);
  EXPECT_EQ(std::tuple(counts.revision_count, counts.draft_count), std::tuple(0, 7));
  EXPECT_EQ(list_history("model"), (Numbers{14, 13, 12, 4, 3, 2, 1}));
  commit("model");
  trim(2);
  EXPECT_EQ(list_history("model"), (Numbers{15, 14, 13, 4}));
  unwrap(trim_history(store, {.keep_revisions = 2, .keep_drafts = 0}, context));
  EXPECT_EQ(list_history("model"), (Numbers{15, 4}));
}

TEST_F(HistoryTest, BaseOfAnOpenFileIsFoundWithoutReadingTheHistory) {
  commit("model");
  const PinnedInode base = unwrap(session->pin_head(get_id("model"), {}, context));
  commit("model");
  store.set_fault_hook([](const etcd::Transaction& transaction) {
    for (const etcd::Operation& operation : transaction.on_success) {
      const auto* get = std::get_if<etcd::Get>(&operation);
      EXPECT_FALSE(get != nullptr && get->key.starts_with(keys::kHistories) && !get->range_end.empty());
    }
    return Fault::kNone;
  });
  const PinnedInode retained = unwrap(session->pin_history(base.inode.id, base.inode.head.sequence, context));
  EXPECT_EQ(retained.inode.head.revision, make_revision(1));
}

// Trimming is interrupted at random requests, or overtaken by a rename or by another trimmer.
TEST_F(HistoryTest, RandomOperationsMatchAListPerName) {
  std::mt19937 generator(1);
  struct Entry {
    uint64_t number = 0;
    uint64_t replacement_time = UINT64_MAX;
    uint64_t end_time = UINT64_MAX;  // When it lost the name: 2n by commit n, and 2n + 1 by the rename after that.
  };
  std::map<std::string, std::vector<Entry>> expected;
  const auto rename_randomly = [&] {
    const std::string source(1, "abc"[generator() % 3]);
    const std::string target(1, "abc"[generator() % 3]);
    if (source == target) return;
    std::vector<Entry>& history = expected[source];
    history.insert(history.begin(), {commit(source)});
    if (history.size() > 1) history[1].end_time = 2 * revision_count;
    rename(source, target);
    for (const Entry& entry : expected[target]) {
      history.push_back({entry.number, std::min(entry.replacement_time, revision_count),
                         std::min(entry.end_time, 2 * revision_count + 1)});
    }
    std::ranges::stable_sort(history, std::greater(), &Entry::replacement_time);
    expected[target] = std::move(expected.extract(source).mapped());
  };
  for (int round = 0; round < 40; ++round) {
    context = make_context();  // On a slow machine, all rounds together can outlast one deadline.
    for (size_t count = generator() % 300; count > 0; --count) rename_randomly();
    const uint64_t keep_count = 1 + generator() % 150;
    bool is_nested = false;
    store.set_fault_hook([&, thread = std::this_thread::get_id()](const etcd::Transaction&) {
      if (std::this_thread::get_id() != thread || std::exchange(is_nested, true)) return Fault::kNone;
      const uint64_t choice = generator() % 40;
      if (choice < 4) rename_randomly();
      if (choice == 4) trim(keep_count + generator() % 20);
      is_nested = false;
      return choice == 5 ? Fault::kReplyLost : choice == 6 ? Fault::kResent : Fault::kNone;
    });
    std::ignore = trim_history(store, {keep_count}, context);
    store.set_fault_hook(nullptr);
    if (round % 5 == 0 && names->unlink({kRootInodeId, "a"}, context)) expected.erase("a");
    trim(keep_count);
    size_t entry_count = 0;
    for (auto& [name, history] : expected) {
      if (history.size() > keep_count) {
        auto end_times = history | std::views::transform(&Entry::end_time) | std::ranges::to<Numbers>();
        std::ranges::sort(end_times, std::greater());
        std::erase_if(history, [&](const Entry& entry) { return entry.end_time <= end_times[keep_count]; });
      }
      const auto numbers = history | std::views::transform(&Entry::number) | std::ranges::to<Numbers>();
      ASSERT_EQ(list_history(name), numbers) << "round " << round;
      entry_count += history.size();
    }
    ASSERT_EQ(count_keys(keys::kHistories), entry_count) << "round " << round;
  }
  for (const std::string& name : expected | std::views::keys) unwrap(names->unlink({kRootInodeId, name}, context));
  trim(1);
  expect_no_history_keys();
}

HistoryEntry make_entry(etcd::Sequence sequence, bool was_head, uint64_t written_bytes = 0, etcd::Sequence base = 1) {
  return {
      .head = {{kGiB, kGiB}, sequence}, .base_sequence = base, .was_head = was_head, .written_bytes = written_bytes};
}

TEST(RetentionTest, DraftsHoldAtMostOneMoreCopyOfTheFile) {
  const HistoryEntry head = make_entry(1, true);
  const auto select = [&](const HistoryEntry& newer, const HistoryEntry& older) {
    return select_retained_entries(std::vector{newer, older, head}, {});
  };
  EXPECT_EQ(select(make_entry(3, false, kGiB / 2), make_entry(2, false, kGiB / 2)), (std::vector{true, true, true}));
  EXPECT_EQ(select(make_entry(3, false, kGiB), make_entry(2, false, 1)), (std::vector{true, false, true}));
  // This draft also holds a base that is no longer retained.
  EXPECT_EQ(select(make_entry(3, false, 1), make_entry(2, false, 1, 0)), (std::vector{true, false, true}));
}

TEST_F(HistoryTest, TrimWithAnOutdatedRetentionDeletesNothing) {
  for (int index = 0; index < 4; ++index) replace("renamed");
  for (int index = 0; index < 4; ++index) commit("edited");
  const std::array outdated_policies{unwrap(adopt_configured_retention(store, 1, context)),
                                     unwrap(resolve_retention(store, {}, context)).value()};
  unwrap(set_retention(store, 3, context));
  for (const RetentionPolicy& policy : outdated_policies) {
    unwrap(trim_history(store, policy, context));
    unwrap(trim_file_history(store, get_id("edited"), policy, context));
  }
  EXPECT_EQ(list_history("renamed"), (Numbers{4, 3, 2, 1}));
  EXPECT_EQ(list_history("edited"), (Numbers{8, 7, 6, 5}));
  unwrap(trim_history(store, unwrap(adopt_configured_retention(store, 1, context)), context));
  EXPECT_EQ(list_history("edited"), (Numbers{8, 7, 6}));
}

TEST_F(HistoryTest, ConfigFilesNeverLowerTheRetention) {
  const auto adopt = [&](std::optional<uint64_t> configured) {
    return unwrap(adopt_configured_retention(store, configured, context)).keep_revisions;
  };
  const auto resolve = [&](std::optional<uint64_t> configured) {
    return unwrap(resolve_retention(store, configured, context)).transform([](const RetentionPolicy& policy) {
      return policy.keep_revisions;
    });
  };
  EXPECT_EQ(resolve({}), 8);
  unwrap(store.execute({.on_success = {etcd::Delete{keys::kRetention}}}, context));  // As version 1 leaves it.
  EXPECT_EQ(resolve({}), std::nullopt);
  EXPECT_EQ(resolve(3), 3);
  EXPECT_EQ(adopt(100), 100);
  EXPECT_EQ((Numbers{adopt({}), adopt(5), resolve({}).value(), resolve(5).value()}), Numbers(4, 100));
  EXPECT_EQ((Numbers{resolve(300).value(), adopt(200)}), (Numbers{300, 200}));
  unwrap(set_retention(store, 2, context));
  EXPECT_EQ((Numbers{adopt(200), resolve(200).value()}), Numbers(2, 2));
  EXPECT_ERROR(set_retention(store, 0, context), kInvalidArgument);
}

}  // namespace
}  // namespace sparsefs::metadata
