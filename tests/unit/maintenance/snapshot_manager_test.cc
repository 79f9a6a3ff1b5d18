#include "maintenance/backup/snapshot_manager.h"

#include "maintenance/audit/fsck_scope.h"
#include "maintenance/memory_cluster.h"
#include "metadata/session/host_fencing.h"

namespace sparsefs::maintenance {
namespace {

using namespace std::chrono_literals;
using metadata::ImageRoot;
using metadata::Inode;
using metadata::kRootInodeId;
using Fault = MemoryKeyValueStore::Fault;

constexpr uint64_t kFileSize = 64 * kKiB;
constexpr uint32_t kOwnerUid = 1000;
constexpr uint32_t kOtherUid = 1001;

// Has the file /run/checkpoint/shard.
class Snapshots : public testing::Test, protected MemoryCluster {
 protected:
  Inode create_entry(metadata::InodeId parent, const std::string& name, uint32_t type, uint32_t uid = kOwnerUid) {
    return unwrap(names->create({parent, name}, {.mode = type | 0755, .uid = uid}, context));
  }

  Result<ImageRoot> create_snapshot(const std::string& name, uint32_t uid = kOwnerUid) {
    return snapshots.create_snapshot(directory.id, name, uid, contexts);
  }

  // Bypasses the cache of trees.
  format::Revision find_revision(const ImageRoot& root, const std::string& name = "shard") {
    return unwrap(unwrap(SnapshotTree::load(store, root, contexts))->lookup_entry({directory.id, name})).head.revision;
  }

  void remove_directory() {
    unwrap(names->unlink({directory.id, "shard"}, context));
    unwrap(names->remove_directory({run.id, "checkpoint"}, context));
  }

  std::vector<std::string> list_paths(const Inode& base, uint32_t uid = kOwnerUid) {
    std::vector<std::string> paths;
    for (const auto& snapshot : unwrap(snapshots.list_snapshots(base, "", uid, context)))
      paths.push_back(snapshot.path);
    return paths;
  }

  void fence_host() {
    wait_until(
        [&] { return unwrap(metadata::fence_host(etcd, unwrap(metadata::list_hosts(etcd, context)).at(0), context)); });
  }

  SnapshotManager snapshots{
      etcd,
      *session,
      store,
      {.max_snapshot_count = 3, .max_entry_count = 3, .max_total_entry_count = 4, .max_cached_tree_count = 1}};
  const Inode top = unwrap(names->get_inode(kRootInodeId, context));
  const Inode run = create_entry(kRootInodeId, "run", S_IFDIR);
  const Inode directory = create_entry(run.id, "checkpoint", S_IFDIR);
  const metadata::InodeId file_id = create_entry(directory.id, "shard", S_IFREG).id;
  const std::string contents = overwrite_file(file_id, kFileSize);
};

TEST_F(Snapshots, HoldOneInstantThoughAllFilesAreReplacedAndCollectedBeforeEachRequest) {
  const metadata::InodeId second_id = create_entry(directory.id, "second", S_IFREG).id;
  std::map<std::string, std::string> second_by_first;
  std::atomic<bool> is_suspended = false;
  etcd.set_fault_hook([&, thread_id = std::this_thread::get_id()](const etcd::Transaction&) {
    if (std::this_thread::get_id() != thread_id || is_suspended.exchange(true)) return Fault::kNone;
    const std::string first = overwrite_file(file_id, 100);
    second_by_first[first] = overwrite_file(second_id, 100);
    wait_until([&] {
      return !std::ranges::contains(unwrap(metadata::read_root_snapshot(etcd, context)).roots,
                                    metadata::CollectionRoot::Kind::kBasePin, &metadata::CollectionRoot::kind);
    });
    unwrap(metadata::trim_history(etcd, metadata::RetentionPolicy{1}, context));
    wait_until([&] { return collect_garbage(etcd, store, {}, {100ms, Priority::kMaintenance}).has_value(); });
    is_suspended = false;
    return Fault::kNone;
  });
  const ImageRoot root = unwrap(create_snapshot("best"));
  etcd.set_fault_hook({});
  collect_unpinned_garbage({.retention = metadata::RetentionPolicy{1}});
  EXPECT_GT(second_by_first.size(), 5);
  EXPECT_TRUE(second_by_first.at(read_revision(find_revision(root))) == read_revision(find_revision(root, "second")));
}

TEST_F(Snapshots, KeyThatIsWrittenAgainDuringAnOpenIsNoDeletion) {
  const ImageRoot root = unwrap(create_snapshot("best"));
  const metadata::Head head{find_revision(root), root.sequence};
  const etcd::KeyValue key = unwrap(etcd.get(metadata::format_image_root_key(root.name), context)).value();
  std::atomic<bool> was_written = false;
  etcd.set_fault_hook([&](const etcd::Transaction& transaction) {
    if (std::ranges::contains(transaction.conditions, key.key, &etcd::Compare::key) && !was_written.exchange(true)) {
      unwrap(etcd.execute({.on_success = {etcd::Put{key.key, key.value}}}, context));
    }
    return Fault::kNone;
  });
  EXPECT_TRUE(session->pin_image_revision(key.key, file_id, head, context).has_value());
  etcd.set_fault_hook({});
  EXPECT_TRUE(was_written);
}

TEST_F(Snapshots, PinSurvivesFencingAndDeletion) {
  const ImageRoot root = unwrap(create_snapshot("best"));
  const metadata::Head head{find_revision(root), root.sequence};
  const std::string key = metadata::format_image_root_key(root.name);
  auto pin = unwrap(session->pin_image_revision(key, file_id, head, context));
  unwrap(names->unlink({directory.id, "shard"}, context));
  fence_host();
  unwrap(session->renew_pin(*pin, context));
  unwrap(snapshots.delete_snapshot(directory, "", "best", kOwnerUid, context));
  unwrap(create_snapshot("best"));
  EXPECT_ERROR(session->pin_image_revision(key, file_id, head, context), kNotFound);
  unwrap(collect_garbage(etcd, store, {}, contexts));
  EXPECT_TRUE(read_revision(head.revision) == contents);
  EXPECT_ERROR(snapshots.load_tree(root, contexts), kNotFound);
  fence_host();
  EXPECT_ERROR(session->renew_pin(*pin, context), kFenced);
  collect_unpinned_garbage();
  EXPECT_LT(store.count_stored_bytes(), kFileSize);
}

TEST_F(Snapshots, BackupRetainsADeletedSnapshot) {
  const ImageRoot root = unwrap(create_snapshot("best"));
  remove_directory();
  const ImageRoot backup = unwrap(backups.take_manual_backup(*session, ""));
  unwrap(snapshots.delete_snapshot(top, "run/checkpoint", "best", kOwnerUid, context));
  collect_unpinned_garbage();
  EXPECT_TRUE(read_revision(find_revision(root)) == contents);
  unwrap(backups.delete_backup(backup.sequence));
  collect_unpinned_garbage();
  EXPECT_EQ(store.count_stored_bytes(), 0);
}

TEST_F(Snapshots, FollowRenamesAndKeepTheirPathAfterRemoval) {
  const ImageRoot root = unwrap(create_snapshot("best"));
  unwrap(names->rename({kRootInodeId, "run"}, {kRootInodeId, "moved"}, metadata::RenameMode::kReplace, context));
  EXPECT_EQ(list_paths(top), std::vector<std::string>{"moved/checkpoint"});
  EXPECT_EQ(list_paths(directory, kOtherUid).size(), 1);
  remove_directory();
  EXPECT_EQ(list_paths(run), std::vector<std::string>{"checkpoint"});
  EXPECT_TRUE(list_paths(run, kOtherUid).empty());
  EXPECT_TRUE(list_paths(create_entry(kRootInodeId, "run", S_IFDIR)).empty());

  const Inode successor = create_entry(run.id, "new", S_IFDIR);
  const ImageRoot own_root = unwrap(snapshots.create_snapshot(successor.id, "best", kOwnerUid, contexts));
  unwrap(names->rename({run.id, "new"}, {run.id, "checkpoint"}, metadata::RenameMode::kReplace, context));
  EXPECT_EQ(unwrap(snapshots.find_snapshot(successor, "", "best", kOtherUid, context)).root, own_root);
  EXPECT_EQ(unwrap(snapshots.find_snapshot(successor, "", format_qualified_name(root), kOtherUid, context)).root, root);
}

TEST_F(Snapshots, RecreatedPathGivesAnotherUserNoAccess) {
  unwrap(create_snapshot("best"));
  remove_directory();
  EXPECT_TRUE(list_paths(create_entry(run.id, "checkpoint", S_IFDIR, kOtherUid), kOtherUid).empty());
  unwrap(names->remove_directory({run.id, "checkpoint"}, context));
  unwrap(names->remove_directory({kRootInodeId, "run"}, context));
  const Inode successor = create_entry(create_entry(kRootInodeId, "run", S_IFDIR).id, "checkpoint", S_IFDIR);
  EXPECT_TRUE(list_paths(successor, kOtherUid).empty());
  EXPECT_EQ(list_paths(successor).size(), 1);
}

TEST_F(Snapshots, RefusalsLeaveNoRoot) {
  etcd.set_format_version(2);
  EXPECT_ERROR(create_snapshot("a"), kUnsupported);
  etcd.set_format_version(3);
  for (const char* name : {"", ".", "..", "a/b"}) EXPECT_ERROR(create_snapshot(name), kInvalidArgument);
  EXPECT_ERROR(create_snapshot("a", kOtherUid), kPermissionDenied);
  for (const char* name : {"a", "b", "c"}) unwrap(create_snapshot(name, 0));
  EXPECT_ERROR(create_snapshot("a"), kExists);
  EXPECT_ERROR(create_snapshot("beyond-snapshot-count"), kTooLarge);
  EXPECT_ERROR(snapshots.delete_snapshot(directory, "", "a", kOwnerUid, context), kPermissionDenied);
  unwrap(snapshots.delete_snapshot(directory, "", "a", 0, context));
  for (const char* name : {"x", "y"}) create_entry(directory.id, name, S_IFREG);
  EXPECT_ERROR(create_snapshot("beyond-total-entry-count"), kTooLarge);
  for (const char* name : {"b", "c"}) unwrap(snapshots.delete_snapshot(directory, "", name, 0, context));
  create_entry(directory.id, "z", S_IFREG);
  EXPECT_ERROR(create_snapshot("beyond-entry-count"), kTooLarge);
  EXPECT_TRUE(list_paths(top).empty());
}

TEST_F(Snapshots, ResentTransactionsApplyOnceAndEvictedTreesAreLoadedAgain) {
  etcd.set_fault_hook([](const etcd::Transaction&) { return Fault::kResent; });
  const std::array roots{unwrap(create_snapshot("a")), unwrap(create_snapshot("b"))};
  for (const size_t index : {0, 1, 0}) {
    EXPECT_EQ(unwrap(snapshots.load_tree_by_id(roots.at(index).sequence, contexts))->get_root(), roots.at(index));
  }
  unwrap(snapshots.delete_snapshot(directory, "", "b", kOwnerUid, context));
  EXPECT_ERROR(snapshots.load_tree_by_id(roots[1].sequence, contexts), kNotFound);
}

TEST_F(Snapshots, LargeDirectoryIsCompleteAcrossPages) {
  std::map<std::string, metadata::InodeId> expected{{"shard", file_id}};
  for (int index = 0; index < 2100; ++index) {
    expected[std::to_string(index)] = create_entry(directory.id, std::to_string(index), S_IFREG).id;
  }
  SnapshotManager manager(etcd, *session, store);
  const auto tree =
      unwrap(manager.load_tree(unwrap(manager.create_snapshot(directory.id, "all", 0, contexts)), contexts));
  std::map<std::string, metadata::InodeId> listed;
  for (auto page = tree->list_directory(directory.id, ""); !page.empty();
       page = tree->list_directory(directory.id, page.back().name)) {
    for (const metadata::DirectoryEntry& entry : page) listed[entry.name] = entry.inode.id;
  }
  EXPECT_EQ(listed, expected);
}

TEST_F(Snapshots, DeletionCancelsAPendingSnapshot) {
  std::atomic<bool> has_run = false;
  store.before_request = [&] {
    return has_run.exchange(true) ? Status() : snapshots.delete_snapshot(directory, "", "best", kOwnerUid, context);
  };
  EXPECT_ERROR(create_snapshot("best"), kFenced);
  EXPECT_TRUE(list_paths(top).empty());
}

TEST_F(Snapshots, ListMayExceedOneReplyOfEtcd) {
  ImageRoot root = unwrap(create_snapshot("best"));
  root.label.assign(512 * kKiB, 'x');
  for (int index = 0; index < 10; ++index) {
    root.name = metadata::format_snapshot_root_name(std::to_string(index), directory.id);
    unwrap(etcd.execute({.on_success = {metadata::make_image_root_put(root)}}, context));
  }
  EXPECT_EQ(list_paths(top).size(), 11);
}

TEST_F(Snapshots, FsckNamesALostFileAndALostImageWithinItsScope) {
  const ImageRoot root = unwrap(create_snapshot("best"));
  const format::UploadId upload_id = find_revision(root).root.value().key.upload_id;
  remove_directory();
  const auto list_damaged_paths = [&](const FsckScope& scope) {
    std::string paths;
    const FsckReport report = unwrap(check_filesystem(etcd, store, scope, contexts, [](uint64_t, uint64_t) {}));
    for (const DamagedRevision& damage : report.damaged_revisions) paths += damage.snapshot_path;
    return paths;
  };
  EXPECT_EQ(list_damaged_paths({}), "");
  store.delete_chunks([&](const format::ChunkKey& key) { return key.upload_id == upload_id; });
  for (const FsckScope scope : {FsckScope(), FsckScope{run.id}, FsckScope{file_id, root.sequence}}) {
    EXPECT_EQ(list_damaged_paths(scope), "/run/checkpoint/.sparsefs/snapshots/best/shard");
  }
  EXPECT_EQ(list_damaged_paths({create_entry(kRootInodeId, "other", S_IFDIR).id}), "");
  store.delete_chunks([&](const format::ChunkKey& key) { return key.upload_id == root.upload_id; });
  EXPECT_EQ(list_damaged_paths({}), "/run/checkpoint/.sparsefs/snapshots/best");
  EXPECT_ERROR(snapshots.load_tree(root, contexts), kIo);
}

}  // namespace
}  // namespace sparsefs::maintenance
