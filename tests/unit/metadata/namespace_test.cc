#include "base/metrics.h"
#include "metadata/keys.h"
#include "support/etcd_fixture.h"

namespace sparsefs::metadata {
namespace {

constexpr InodeId kRoot = kRootInodeId;
constexpr uint32_t kDirectory = S_IFDIR | 0755;

class NamespaceTest : public MetadataTest {
 protected:
  Result<RenameResult> rename(const EntryName& source, const EntryName& target,
                              RenameMode mode = RenameMode::kReplace) {
    return names->rename(source, target, mode, context);
  }

  void run_concurrently(size_t count, const std::function<void(size_t)>& function) {
    std::vector<std::jthread> threads;
    threads.reserve(count);
    for (size_t index = 0; index < count; ++index) threads.emplace_back(function, index);
  }
};

TEST_F(NamespaceTest, StoresEveryFileTypeAndAnyNameBytes) {
  const std::string name = "\x01\xff\n\"%" + std::string(250, '\xfe');
  unwrap(
      names->create({kRoot, name}, {.mode = S_IFLNK | 0777, .uid = 7, .gid = 8, .symlink_target = "\xff/x"}, context));
  unwrap(names->create({kRoot, "device"}, {.mode = S_IFCHR | 0600, .device = 0x1234}, context));
  const Inode file = create(kRoot, "file");
  const Inode symlink = unwrap(lookup(kRoot, name));
  EXPECT_EQ(std::tuple(symlink.mode, symlink.uid, symlink.gid, symlink.symlink_target),
            std::tuple(S_IFLNK | 0777U, 7U, 8U, "\xff/x"));
  EXPECT_EQ(unwrap(lookup(kRoot, "device")).device, 0x1234);
  EXPECT_EQ(get_inode(file.id).head.sequence, file.head.sequence);
  EXPECT_EQ(unwrap(names->list_directory(kRoot, "", context)).at(0).name, name);

  EXPECT_ERROR(lookup(kRoot, name + "x"), kNameTooLong);
  EXPECT_ERROR(lookup(kRoot, "a/b"), kInvalidArgument);
  EXPECT_ERROR(lookup(kRoot, "absent"), kNotFound);
  EXPECT_ERROR(names->create({kRoot, "file"}, file, context), kExists);
  EXPECT_ERROR(names->create({file.id, "child"}, file, context), kNotDirectory);
}

TEST_F(NamespaceTest, MaintainsLinkCountsAndTimes) {
  const Inode directory = unwrap(names->create({kRoot, "d"}, {.mode = kDirectory | S_ISGID, .gid = 9}, context));
  const Inode child = create(directory.id, "child", kDirectory);
  EXPECT_EQ(std::pair(child.gid, child.mode), std::pair(9U, kDirectory | S_ISGID));
  EXPECT_EQ(unwrap(lookup(kRoot, "d")).link_count, 3);
  EXPECT_GT(get_inode(directory.id).mtime, directory.mtime);
  EXPECT_GT(get_inode(directory.id).ctime, directory.ctime);
  EXPECT_ERROR(names->remove_directory({kRoot, "d"}, context), kNotEmpty);
  EXPECT_ERROR(names->unlink({kRoot, "d"}, context), kIsDirectory);
  EXPECT_ERROR(names->link(child.id, {kRoot, "link"}, context), kPermissionDenied);

  const Inode file = create(kRoot, "f");
  EXPECT_EQ(unwrap(names->link(file.id, {child.id, "g"}, context)).link_count, 2);
  EXPECT_EQ(unwrap(rename({kRoot, "f"}, {child.id, "g"})).target->link_count, 2);
  EXPECT_ERROR(names->remove_directory({kRoot, "f"}, context), kNotDirectory);
  EXPECT_EQ(unwrap(names->unlink({kRoot, "f"}, context)).link_count, 1);
  EXPECT_GT(get_inode(file.id).ctime, file.ctime);
  EXPECT_EQ(get_inode(file.id).mtime, file.mtime);
  EXPECT_EQ(unwrap(names->unlink({child.id, "g"}, context)).link_count, 0);
  unwrap(names->remove_directory({directory.id, "child"}, context));
  EXPECT_EQ(get_inode(directory.id).link_count, 2);
  unwrap(names->remove_directory({kRoot, "d"}, context));
  EXPECT_ERROR(names->create({directory.id, "late"}, file, context), kNotFound);
  EXPECT_EQ(read_keys(keys::kInodes).size(), 2);
  EXPECT_TRUE(read_keys(keys::kSubdirectories).empty());
}

TEST_F(NamespaceTest, RenameFollowsPosix) {
  const InodeId outer = create(kRoot, "outer", kDirectory).id;
  const InodeId inner = create(outer, "inner", kDirectory).id;
  const InodeId empty = create(kRoot, "empty", kDirectory).id;
  const InodeId file = create(kRoot, "file").id;
  EXPECT_ERROR(rename({kRoot, "absent"}, {kRoot, "x"}), kNotFound);
  EXPECT_ERROR(rename({kRoot, "file"}, {kRoot, "empty"}), kIsDirectory);
  EXPECT_ERROR(rename({kRoot, "empty"}, {kRoot, "file"}), kNotDirectory);
  EXPECT_ERROR(rename({kRoot, "empty"}, {kRoot, "outer"}), kNotEmpty);
  EXPECT_ERROR(rename({outer, "inner"}, {kRoot, "outer"}), kNotEmpty);
  EXPECT_ERROR(rename({kRoot, "outer"}, {inner, "x"}), kInvalidArgument);
  EXPECT_ERROR(rename({outer, "inner"}, {kRoot, "outer"}, RenameMode::kExchange), kInvalidArgument);
  EXPECT_ERROR(rename({kRoot, "file"}, {kRoot, "empty"}, RenameMode::kNoReplace), kExists);
  EXPECT_ERROR(rename({kRoot, "file"}, {kRoot, "x"}, RenameMode::kExchange), kNotFound);

  unwrap(rename({kRoot, "file"}, {outer, "inner"}, RenameMode::kExchange));
  EXPECT_EQ(unwrap(lookup(outer, "inner")).id, file);
  EXPECT_EQ(get_inode(inner).parent, kRoot);
  EXPECT_EQ(std::pair(get_inode(kRoot).link_count, get_inode(outer).link_count), std::pair(5U, 2U));
  EXPECT_EQ(unwrap(rename({kRoot, "file"}, {kRoot, "empty"})).target->link_count, 0);
  EXPECT_ERROR(names->get_inode(empty, context), kNotFound);
  EXPECT_ERROR(lookup(kRoot, "file"), kNotFound);
  EXPECT_EQ(unwrap(lookup(kRoot, "empty")).id, inner);
  EXPECT_EQ(get_inode(kRoot).link_count, 4);
}

TEST_F(NamespaceTest, UpdatesIgnoreHintsThatAnotherHostHasOutdated) {
  const auto other_host = unwrap(Namespace::open(etcd, context));
  const InodeId moved = create(kRoot, "moved").id;
  create(kRoot, "removed");
  unwrap(other_host->rename({kRoot, "moved"}, {kRoot, "kept"}, RenameMode::kReplace, context));
  unwrap(other_host->unlink({kRoot, "removed"}, context));
  EXPECT_ERROR(names->unlink({kRoot, "moved"}, context), kNotFound);

  const InodeId source = unwrap(other_host->create({kRoot, "moved"}, {.mode = S_IFREG}, context)).id;
  const InodeId target = unwrap(other_host->create({kRoot, "removed"}, {.mode = S_IFREG}, context)).id;
  const RenameResult result = unwrap(rename({kRoot, "moved"}, {kRoot, "removed"}));
  EXPECT_EQ(std::pair(result.moved.id, result.target->id), std::pair(source, target));
  EXPECT_EQ(unwrap(names->unlink({kRoot, "removed"}, context)).id, source);
  EXPECT_EQ(get_inode(moved).link_count, 1);
}

TEST_F(NamespaceTest, AttributeChangeTakesOneRequestAndKeepsTheChangesOfOtherHosts) {
  const auto request_count = std::make_shared<std::atomic<int>>();
  proxy.before_request = [request_count](const std::string&) { ++*request_count; };
  const auto local = unwrap(Namespace::open(proxied_etcd, context));
  const InodeId id = unwrap(local->create({kRoot, "file"}, {.mode = S_IFREG}, context)).id;
  commit_revision(*start_host(etcd, "other"), id, 5);
  const auto count_first_attempts = [&] {
    return *request_count -
           get_counter("etcd_retries", "etcd transactions sent again after a failure or a timeout").Value();
  };
  const double initial_count = count_first_attempts();
  EXPECT_EQ(unwrap(local->set_attributes(id, {.permissions = 0600}, context)).head.revision, make_revision(5));
  EXPECT_LE(count_first_attempts() - initial_count, 1);

  unwrap(names->link(id, {kRoot, "link"}, context));
  unwrap(names->set_attributes(id, {.uid = 7}, context));
  unwrap(local->set_attributes(id, {.gid = 8}, context));
  const Inode inode = get_inode(id);
  EXPECT_EQ(std::tuple(inode.mode, inode.uid, inode.gid, inode.link_count), std::tuple(S_IFREG | 0600U, 7U, 8U, 2U));

  for (const char* name : {"file", "link"}) unwrap(names->unlink({kRoot, name}, context));
  EXPECT_ERROR(local->set_attributes(id, {.gid = 9}, context), kNotFound);
}

TEST_F(NamespaceTest, ConcurrentRenamesMakeNoCycle) {
  for (const int depth : {1, 40}) {
    const InodeId base = create(kRoot, std::to_string(depth), kDirectory).id;
    std::array<InodeId, 2> leaves{};
    for (size_t index = 0; index < 2; ++index) {
      leaves[index] = create(base, std::to_string(index), kDirectory).id;
      for (int level = 0; level < depth; ++level) leaves[index] = create(leaves[index], "d", kDirectory).id;
    }
    for (int round = 0; round < 10; ++round) {
      std::array<bool, 2> has_moved{};
      run_concurrently(2, [&](size_t index) {
        has_moved[index] = rename({base, std::to_string(index)}, {leaves[1 - index], "moved"}).has_value();
      });
      ASSERT_NE(has_moved[0], has_moved[1]);
      const size_t winner = has_moved[0] ? 0 : 1;
      unwrap(rename({leaves[1 - winner], "moved"}, {base, std::to_string(winner)}));
    }
  }
}

TEST_F(NamespaceTest, RemovingADirectoryExcludesCreatingInIt) {
  for (int round = 0; round < 20; ++round) {
    const EntryName name{kRoot, std::to_string(round)};
    const InodeId id = create(kRoot, name.name, kDirectory).id;
    std::array<bool, 2> has_succeeded{};
    run_concurrently(2, [&](size_t index) {
      has_succeeded[index] = index == 0 ? names->remove_directory(name, context).has_value()
                                        : names->create({id, "f"}, {.mode = S_IFREG}, context).has_value();
    });
    EXPECT_NE(has_succeeded[0], has_succeeded[1]);
  }
}

TEST_F(NamespaceTest, ManyHostsShareADirectoryWithoutConflicts) {
  const double conflict_count = collect_metric_totals()["namespace_conflicts"];
  run_concurrently(22, [&](size_t host) {
    for (int index = 0; index < 50; ++index)
      create(kRoot, std::format("{}-{}", host, index), index == 0 ? kDirectory : S_IFREG);
  });
  EXPECT_EQ(collect_metric_totals()["namespace_conflicts"], conflict_count);
  EXPECT_EQ(get_inode(kRoot).link_count, 24);
  std::vector<std::string> listed;
  for (auto page = unwrap(names->list_directory(kRoot, "", context)); !page.empty();
       page = unwrap(names->list_directory(kRoot, listed.back(), context))) {
    for (const DirectoryEntry& entry : page) listed.push_back(entry.name);
  }
  EXPECT_EQ(listed.size(), 1100);
  EXPECT_TRUE(std::ranges::is_sorted(listed));

  std::atomic<int> winner_count = 0;
  run_concurrently(
      22, [&](size_t) { winner_count += names->create({kRoot, "exclusive"}, {.mode = S_IFREG}, context).has_value(); });
  EXPECT_EQ(winner_count, 1);
}

TEST_F(NamespaceTest, UpdatesApplyOnceUnderLostRepliesAndDuplicates) {
  const auto faulty = unwrap(Namespace::open(proxied_etcd, context));
  proxy.drops_first_reply = true;
  const Inode file = unwrap(faulty->create({kRoot, "a"}, {.mode = S_IFREG}, context));
  EXPECT_EQ(file.head.sequence, get_inode(file.id).head.sequence);
  EXPECT_EQ(unwrap(faulty->link(file.id, {kRoot, "b"}, context)).link_count, 2);
  unwrap(faulty->create({kRoot, "c"}, {.mode = kDirectory}, context));
  unwrap(faulty->rename({kRoot, "b"}, {kRoot, "c"}, RenameMode::kExchange, context));
  unwrap(faulty->remove_directory({kRoot, "b"}, context));
  EXPECT_EQ(unwrap(faulty->set_attributes(file.id, {.permissions = 0400}, context)).mode, S_IFREG | 0400);
  EXPECT_EQ(unwrap(faulty->unlink({kRoot, "a"}, context)).link_count, 1);
  EXPECT_EQ(unwrap(faulty->unlink({kRoot, "c"}, context)).link_count, 0);
  EXPECT_GE(proxy.dropped_reply_count, 8);

  proxy.replay_writes();
  unwrap(etcd.execute({.on_success = {etcd::make_prefix_delete(std::string(keys::kRequestSlots))}}, context));
  proxy.replay_writes();
  EXPECT_TRUE(read_keys(keys::kEntries).empty());
}

TEST_F(NamespaceTest, TimedOutUpdateCannotApplyAfterTheNextOne) {
  const std::string name = "late-file";
  proxy.delayed_text = name;  // A copy of the update can reach the proxy after its call has timed out.
  const auto faulty = unwrap(Namespace::open(proxied_etcd, context));
  unwrap(faulty->create({kRoot, "first"}, {.mode = S_IFREG}, context));
  wait_until([&] {
    EXPECT_ERROR(faulty->create({kRoot, name}, {.mode = S_IFREG}, make_context(Duration(500))), kUnavailable);
    return proxy.delayed_write_count > 0;
  });
  unwrap(faulty->unlink({kRoot, "first"}, context));
  proxy.replay_writes();
  EXPECT_ERROR(lookup(kRoot, name), kNotFound);

  unwrap(etcd.execute({.on_success = {etcd::make_prefix_delete(std::string(keys::kRequestSlots))}}, context));
  EXPECT_TRUE(faulty->create({kRoot, "after-pruning"}, {.mode = S_IFREG}, context));
}

TEST_F(NamespaceTest, RefusesANewerFormat) {
  unwrap(etcd.execute({.on_success = {etcd::Put{keys::kFormat, R"({"version":1000})"}}}, context));
  EXPECT_ERROR(Namespace::open(etcd, context), kUnsupported);
}

}  // namespace
}  // namespace sparsefs::metadata
