#include <random>

#include "metadata/history/history_trimmer.h"
#include "metadata/keys.h"
#include "metadata/namespace/policy_inheritance.h"
#include "support/etcd_fixture.h"
#include "support/memory_key_value_store.h"

namespace sparsefs::metadata {
namespace {

using Fault = MemoryKeyValueStore::Fault;

class PolicyTest : public testing::Test {
 protected:
  InodeId create_entry(InodeId parent_id, const std::string& name, uint32_t mode, uint32_t uid = 0) {
    return unwrap(names->create({parent_id, name}, {.mode = mode, .uid = uid}, context)).id;
  }
  void set_policy(InodeId id, const PolicyValues& values) { unwrap(names->set_policy(id, values, 0, context)); }
  PolicyValues get_policy(InodeId id) { return format_policy_values(unwrap(names->get_inode(id, context)).policy); }

  void expect_inherited_policies(InodeId id, const Policy& parent_policy = {}) {
    const Inode inode = unwrap(names->get_inode(id, context));
    const Policy expected = merge_policies(inode.own_policy, parent_policy);
    EXPECT_EQ(format_policy_values(inode.policy), format_policy_values(expected));
    if (!S_ISDIR(inode.mode)) return;
    for (const auto& entry : unwrap(names->list_directory(id, "", context)))
      expect_inherited_policies(entry.inode.id, expected);
  }

  Result<CommitResult> commit_revision(const std::shared_ptr<BasePin>& pin, ConflictPolicy conflict = {}) {
    return session->commit({.commit_id = generate_random_id(),
                            .base_pin = pin,
                            .revision = make_revision(++revision_count),
                            .conflict = conflict},
                           context);
  }
  std::shared_ptr<BasePin> pin_head(InodeId id) { return unwrap(session->pin_head(id, {}, context)).pin; }

  // Calls `hook` before each request of `action`, but not for its own requests.
  void run_with_hook(const std::function<void()>& action, const std::function<void()>& hook) {
    bool is_in_hook = false;
    store.set_fault_hook([&, thread_id = std::this_thread::get_id()](const etcd::Transaction&) {
      if (std::this_thread::get_id() != thread_id || std::exchange(is_in_hook, true)) return Fault::kNone;
      hook();
      is_in_hook = false;
      return Fault::kNone;
    });
    action();
    store.set_fault_hook(nullptr);
  }

  const CallContext context = make_context();
  MemoryKeyValueStore store;
  std::unique_ptr<Namespace> names = unwrap(Namespace::open(store, context));
  std::unique_ptr<Session> session = unwrap(start_session(store, {"host"}, context));
  const InodeId directory_id = create_entry(kRootInodeId, "directory", S_IFDIR, 1000);
  const PolicyValues fsync_values{{"commit", "fsync"}};
  uint64_t revision_count = 0;
};

TEST(PolicyValuesTest, ValidValuesRoundTripAndOthersAreRefused) {
  const PolicyValues values{{"commit", "always"},
                            {"conflict", "append"},
                            {"visibility", "open"},
                            {"keep_revisions", "10000"},
                            {"keep_for", "36h"}};
  EXPECT_EQ(format_policy_values(unwrap(assign_policy_values({}, values))), values);
  const Policy no_age{.keep_for = Duration()};
  EXPECT_EQ(unwrap(assign_policy_values({}, format_policy_values(no_age))), no_age);
  const std::vector<PolicyValues::value_type> invalid_values{
      {"commit", ""},           {"commit", "open"},          {"size", "inherit"},
      {"keep_revisions", "0"},  {"keep_revisions", "10001"}, {"keep_revisions", "4294967297"},
      {"keep_revisions", "2x"}, {"keep_for", "-1d"},         {"keep_for", "99999d"}};
  for (const auto& value : invalid_values) {
    EXPECT_TRUE(has_error_code(assign_policy_values({}, {value}), ErrorCode::kInvalidArgument)) << value.second;
  }
}

TEST_F(PolicyTest, NeedsFormatVersion3AndTheOwnerOrRoot) {
  store.set_format_version(2);
  EXPECT_TRUE(has_error_code(names->set_policy(directory_id, fsync_values, 0, context), ErrorCode::kUnsupported));
  store.set_format_version(3);
  EXPECT_TRUE(
      has_error_code(names->set_policy(directory_id, fsync_values, 1001, context), ErrorCode::kPermissionDenied));
  EXPECT_EQ(get_policy(directory_id), PolicyValues());
  unwrap(names->set_policy(directory_id, fsync_values, 1000, context));
  EXPECT_EQ(get_policy(directory_id), fsync_values);
}

TEST_F(PolicyTest, ReachesEveryPageOfADirectoryAndSurvivesChmod) {
  InodeId file_id = 0;
  for (int index = 0; index < 130; ++index) file_id = create_entry(directory_id, std::to_string(index), S_IFREG);
  unwrap(names->link(file_id, {directory_id, "129-link"}, context));
  set_policy(kRootInodeId, fsync_values);
  unwrap(names->set_attributes(file_id, {.permissions = 0600}, context));
  EXPECT_EQ(get_policy(file_id), fsync_values);
  expect_inherited_policies(kRootInodeId);
}

TEST_F(PolicyTest, HardLinkAddsKeysAndRemovesNone) {
  set_policy(directory_id, fsync_values);
  const InodeId file_id = create_entry(kRootInodeId, "file", S_IFREG);
  unwrap(names->link(file_id, {directory_id, "link"}, context));
  unwrap(names->rename({kRootInodeId, "file"}, {kRootInodeId, "latest"}, RenameMode::kReplace, context));
  EXPECT_EQ(get_policy(file_id), fsync_values);
}

TEST_F(PolicyTest, LinkedFileLosesAKeyWithTheLastDirectoryThatSetsIt) {
  set_policy(directory_id, fsync_values);
  const InodeId file_id = create_entry(kRootInodeId, "file", S_IFREG);
  const auto add_link = [&](const std::string& name) {
    unwrap(names->link(file_id, {directory_id, name}, context, {kRootInodeId, "file"}));
    EXPECT_EQ(get_policy(file_id), fsync_values);
  };
  add_link("first");
  add_link("second");
  unwrap(names->unlink({directory_id, "first"}, context));
  EXPECT_EQ(get_policy(file_id), fsync_values);
  unwrap(names->rename({directory_id, "second"}, {kRootInodeId, "second"}, RenameMode::kReplace, context));
  EXPECT_EQ(get_policy(file_id), PolicyValues());

  add_link("replaced");
  create_entry(directory_id, "temporary", S_IFREG);
  unwrap(names->rename({directory_id, "temporary"}, {directory_id, "replaced"}, RenameMode::kReplace, context));
  EXPECT_EQ(get_policy(file_id), PolicyValues());

  add_link("third");
  set_policy(directory_id, {{"commit", "inherit"}});
  EXPECT_EQ(get_policy(file_id), PolicyValues());
}

// Every change may be interrupted, or overtaken by others, between any two of its requests.
TEST_F(PolicyTest, ConcurrentAndInterruptedChangesConverge) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::vector<InodeId> directory_ids{kRootInodeId, directory_id};
  const auto choose_name = [&] {
    return EntryName{directory_ids[random() % directory_ids.size()], std::to_string(random() % 3)};
  };
  const auto apply_change = [&](const CallContext& change_context) {
    const EntryName name = choose_name();
    if (const auto kind = random() % 4; kind == 0) {
      const uint32_t mode = directory_ids.size() < 8 && random() % 2 == 0 ? S_IFDIR : S_IFREG;
      const auto inode = names->create(name, {.mode = mode}, change_context);
      if (inode && S_ISDIR(mode)) directory_ids.push_back(inode->id);
    } else if (kind == 1) {
      const std::string value = random() % 2 == 0 ? "inherit" : std::to_string(1 + random() % 100);
      std::ignore = names->set_policy(name.parent, {{random() % 2 == 0 ? "keep_for" : "keep_revisions", value}}, 0,
                                      change_context);
    } else {
      std::ignore = names->rename(name, choose_name(), kind == 2 ? RenameMode::kNoReplace : RenameMode::kExchange,
                                  change_context);
    }
  };
  for (int round = 0; round < 300 && !HasFailure(); ++round) {
    std::stop_source stop_source;
    const auto interfere = [&] {
      if (random() % 8 == 0) apply_change(context);
      if (random() % 16 == 0) stop_source.request_stop();
    };
    run_with_hook([&] { apply_change({context.deadline, context.priority, stop_source.get_token()}); }, interfere);
    if (stop_source.stop_requested()) unwrap(propagate_policies(store, context));
    expect_inherited_policies(kRootInodeId);
  }
}

TEST_F(PolicyTest, RefusingCommitNeedsItsBaseToBeTheHead) {
  const InodeId file_id = create_entry(directory_id, "model", S_IFREG);
  const auto first_pin = pin_head(file_id);
  const auto second_pin = pin_head(file_id);
  const CommitResult first = unwrap(commit_revision(first_pin, ConflictPolicy::kRefuse));
  EXPECT_TRUE(has_error_code(commit_revision(second_pin, ConflictPolicy::kRefuse), ErrorCode::kStale));
  EXPECT_EQ(unwrap(names->get_inode(file_id, context)).head.sequence, first.sequence);
}

// A delayed attempt of the waiter would otherwise replace it.
TEST_F(PolicyTest, RefusingCommitEvictsWaitersAndWritesNone) {
  const InodeId file_id = create_entry(directory_id, "model", S_IFREG);
  const auto pin = pin_head(file_id);
  const std::string prefix = keys::format_prefix(keys::kCommitWaiters, file_id);
  unwrap(store.execute({{}, {etcd::Put{prefix + "delayed"}}}, context));
  const auto check_waiter = [&](const etcd::KeyValue& key) {
    EXPECT_EQ(key.key, prefix + "delayed");
    return Status();
  };
  run_with_hook([&] { unwrap(commit_revision(pin, ConflictPolicy::kRefuse)); },
                [&] { unwrap(store.scan(prefix, 0, check_waiter, context)); });
  EXPECT_FALSE(unwrap(store.get(prefix + "delayed", context)));
}

TEST_F(PolicyTest, TrimKeepsWhatTheCountOrTheAgeSelects) {
  const InodeId file_id = create_entry(directory_id, "model", S_IFREG);
  const auto pin = pin_head(file_id);
  for (int index = 0; index < 12; ++index) unwrap(commit_revision(pin));
  const std::vector<std::pair<PolicyValues, size_t>> steps{{{{"keep_revisions", "1"}, {"keep_for", "1h"}}, 12},
                                                           {{{"keep_revisions", "10"}, {"keep_for", "0"}}, 10},
                                                           {{{"keep_revisions", "inherit"}}, 8},
                                                           {{{"keep_revisions", "2"}}, 2}};
  for (const auto& [values, expected_count] : steps) {
    set_policy(directory_id, values);
    unwrap(trim_history(store, {.keep_revisions = 8}, context));
    EXPECT_EQ(unwrap(names->list_history(file_id, context)).size(), expected_count);
  }
}

TEST_F(PolicyTest, PausedTrimHonoursARaisedCount) {
  const InodeId file_id = create_entry(directory_id, "model", S_IFREG);
  const auto pin = pin_head(file_id);
  for (int index = 0; index < 4; ++index) unwrap(commit_revision(pin));
  size_t request_count = 0;
  run_with_hook([&] { unwrap(trim_file_history(store, file_id, {.keep_revisions = 1}, context)); },
                [&] {
                  if (++request_count == 2) set_policy(directory_id, {{"keep_revisions", "3"}});
                });
  EXPECT_EQ(unwrap(names->list_history(file_id, context)).size(), 3);
}

}  // namespace
}  // namespace sparsefs::metadata
