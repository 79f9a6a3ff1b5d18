#include "metadata/keys.h"
#include "support/manual_clock.h"
#include "support/wait.h"
#include "vfs/file_committer_fixture.h"

namespace sparsefs::vfs {
namespace {

// A walk expires only if its test advances this clock.
ManualClock& get_stopped_clock() {
  static ManualClock clock;
  return clock;
}

// "a/b/file" is a second link of the fixture's file, and `caller` is in a read-only open of that path.
class PathPrefetcherTest : public FileCommitterTest {
 protected:
  PathPrefetcherTest() : FileCommitterTest(kOptions, get_stopped_clock()) {
    unwrap(names->link(inode_id, {inner_id, "file"}, context));
    host.get_processes().path_argument = {"/mnt/a/./b//file", /*is_read_only_open=*/true};
    start_call();
  }

  void start_call() { host.get_processes().call_id = ++call_count; }

  std::optional<Inode> fetch_inode(InodeId parent_id, const std::string& entry_name) {
    return unwrap(prefetcher.fetch_entry(caller, {parent_id, entry_name}, context)).value().inode;
  }

  void walk_path() {
    EXPECT_EQ(fetch_inode(metadata::kRootInodeId, "a").value().id, outer_id);
    EXPECT_EQ(fetch_inode(outer_id, "b").value().id, inner_id);
    EXPECT_EQ(fetch_inode(inner_id, "file").value().id, inode_id);
  }

  InodeId replace_inner_directory() {
    unwrap(names->rename({outer_id, "b"}, {outer_id, "old"}, metadata::RenameMode::kReplace, context));
    return unwrap(names->create({outer_id, "b"}, {.mode = S_IFDIR}, context)).id;
  }

  const InodeId outer_id = unwrap(names->create({metadata::kRootInodeId, "a"}, {.mode = S_IFDIR}, context)).id;
  const InodeId inner_id = unwrap(names->create({outer_id, "b"}, {.mode = S_IFDIR}, context)).id;
  const ProcessId caller = host.start_process();
  PathPrefetcher& prefetcher = host.get_filesystem().get_path_prefetcher();
  CallId call_count = 0;
};

TEST_F(PathPrefetcherTest, OneCallSeesThePathAsOfItsFirstLookup) {
  fetch_inode(metadata::kRootInodeId, "a");
  replace_inner_directory();
  EXPECT_EQ(fetch_inode(outer_id, "b").value().id, inner_id);
  EXPECT_EQ(fetch_inode(inner_id, "file").value().id, inode_id);
  EXPECT_TRUE(prefetcher.take_head(caller, inode_id));
  EXPECT_FALSE(prefetcher.take_head(caller, inode_id));
}

TEST_F(PathPrefetcherTest, NextCallDoesNotContinueAnAbandonedWalk) {
  fetch_inode(metadata::kRootInodeId, "a");
  const InodeId new_id = replace_inner_directory();
  start_call();
  EXPECT_EQ(fetch_inode(outer_id, "b").value().id, new_id);
}

TEST_F(PathPrefetcherTest, NextCallDoesNotGetThePinOfAnAbandonedWalk) {
  walk_path();
  start_call();
  EXPECT_FALSE(prefetcher.take_head(caller, inode_id));
}

TEST_F(PathPrefetcherTest, WalkKeepsItsPinForOneSecond) {
  const auto count_pin_keys = [&] {
    const std::string prefix(metadata::keys::kPins);
    return unwrap(etcd.execute({.on_success = {etcd::Get{prefix, etcd::get_prefix_end(prefix)}}}, context))
        .results.at(0)
        .size();
  };
  wait_until([&] { return count_pin_keys() == 0; });
  walk_path();
  get_stopped_clock().advance(Duration(999));
  std::this_thread::sleep_for(Duration(1500));  // The search for expired walks runs once a second.
  EXPECT_TRUE(prefetcher.take_head(caller, inode_id));
  wait_until([&] { return count_pin_keys() == 0; });

  start_call();
  walk_path();
  EXPECT_GT(count_pin_keys(), 0);
  get_stopped_clock().advance(Duration(1000));
  wait_until([&] { return count_pin_keys() == 0; });
  EXPECT_FALSE(prefetcher.take_head(caller, inode_id));
}

TEST_F(PathPrefetcherTest, PinIsDroppedOnceThisHostHasOpenedALaterRevision) {
  walk_path();
  publish_text("later");
  host.get_processes().call_id.reset();
  EXPECT_EQ(read_new_open(host), "later");
  host.deliver_releases();
  host.get_processes().call_id = call_count;
  EXPECT_FALSE(prefetcher.take_head(caller, inode_id));
}

TEST_F(PathPrefetcherTest, ChangesOfAnotherProcessCorrectThePrediction) {
  walk_path();
  const auto remote = unwrap(metadata::Namespace::open(etcd, context));
  unwrap(remote->rename({outer_id, "b"}, {outer_id, "old"}, metadata::RenameMode::kReplace, context));
  const InodeId new_id = unwrap(remote->create({outer_id, "b"}, {.mode = S_IFDIR}, context)).id;
  start_call();
  EXPECT_EQ(fetch_inode(metadata::kRootInodeId, "a").value().link_count, 4);
  EXPECT_EQ(fetch_inode(outer_id, "b").value().id, new_id);
  EXPECT_FALSE(fetch_inode(new_id, "file"));
}

}  // namespace
}  // namespace sparsefs::vfs
