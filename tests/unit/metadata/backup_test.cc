#include "metadata/backup/backup.h"

#include "base/file.h"
#include "etcd/etcd_gateway.h"
#include "etcd/restore_generation.h"
#include "metadata/collection_roots.h"
#include "metadata/keys.h"
#include "metadata/session/host_fencing.h"
#include "support/etcd_fixture.h"

namespace sparsefs::metadata {
namespace {

class BackupTest : public MetadataTest {
 protected:
  Result<BackupSummary> restore_into(TestEtcd& target, bool overwrite) {
    return restore_backup(*target.http, {{target.options.client_address}}, path, overwrite, context);
  }

  const std::filesystem::path path = server.directory / "backup";
  const InodeId id = create(kRootInodeId, "\xff").id;
  std::unique_ptr<Session> host = start_host(etcd, "a");
};

TEST_F(BackupTest, RestoreIntoANewClusterKeepsHistoryAndReusesNoSequence) {
  const etcd::Sequence first = commit_revision(*host, id, 1).sequence;
  const etcd::Sequence second = commit_revision(*host, id, 2).sequence;
  unwrap(write_backup(etcd, path, context));
  etcd::Sequence highest = commit_revision(*host, id, 3).sequence;

  for (int round = 0; round < 2; ++round) {
    TestEtcd target;
    target.start();
    unwrap(restore_into(target, false));
    etcd::EtcdClient client(*target.http, {{target.options.client_address}});
    EXPECT_TRUE(unwrap(list_hosts(client, context)).empty());
    const auto restored = unwrap(Namespace::open(client, context));
    const Head head = unwrap(restored->lookup({kRootInodeId, "\xff"}, context)).head;
    EXPECT_EQ(std::pair(head.sequence, head.revision), std::pair(second, make_revision(2)));
    const auto session = start_host(client, "b");
    EXPECT_GT(unwrap(session->create_upload_pin(context))->get_upload_id(), highest);
    highest = commit_revision(*session, id, 4).sequence;
    const auto history = unwrap(restored->list_history(id, context));
    EXPECT_EQ(std::tuple(history.at(0).head.sequence, history.at(0).base_sequence, history.at(2).head.sequence),
              std::tuple(highest, second, first));
  }
}

TEST_F(BackupTest, RestoreInPlaceFencesRunningHosts) {
  commit_revision(*host, id, 1);
  unwrap(write_backup(etcd, path, context));
  const etcd::Sequence discarded = commit_revision(*host, id, 2).sequence;
  const PinnedInode base = unwrap(host->pin_head(id, {}, context));
  EXPECT_ERROR(restore_into(server, false), kExists);
  unwrap(restore_into(server, true));
  EXPECT_ERROR(host->commit(make_commit(base, 3), context), kFenced);
  EXPECT_ERROR(host->renew_pin(*base.pin, context), kFenced);
  EXPECT_EQ(get_inode(id).head.revision, make_revision(1));
  EXPECT_GT(commit_revision(*host, id, 4).sequence, discarded);
  create(kRootInodeId, "new");
}

TEST_F(BackupTest, RollbackIsRefusedIfItsBackupWasDeletedAfterItWasRead) {
  commit_revision(*host, id, 1);
  unwrap(write_backup(etcd, path, context));
  BackupContents backup = unwrap(read_backup(path));
  const etcd::Put root =
      make_image_root_put({.name = "backup/1", .sequence = backup.sequence, .image = make_revision(1)});
  backup.root_key = root.key;
  backup.keys.push_back(root);
  backup.keys.push_back(make_image_root_put({.name = "backup/deleted", .sequence = 1, .image = make_revision(1)}));
  commit_revision(*host, id, 2);
  const auto roll_back = [&] {
    return restore_contents(*server.http, {{server.options.client_address}}, backup, true, context);
  };
  EXPECT_ERROR(roll_back(), kConflict);
  EXPECT_EQ(get_inode(id).head.revision, make_revision(2));

  unwrap(etcd.execute({.on_success = {root}}, context));
  unwrap(roll_back());
  EXPECT_EQ(get_inode(id).head.revision, make_revision(1));
  EXPECT_EQ(unwrap(list_image_roots(etcd, kBackupRootPrefix, context)).roots.size(), 1);
}

TEST_F(BackupTest, ClientsWaitForAnInterruptedRestore) {
  const etcd::Sequence sequence = unwrap(write_backup(etcd, path, context)).sequence;
  unwrap(etcd.execute({.on_success = {etcd::Put{etcd::kRestoreGenerationKey,
                                                etcd::encode_restore_generation({sequence + 1000, true})}}},
                      context));
  EXPECT_ERROR(names->get_inode(id, make_context(Duration(200))), kUnavailable);
  unwrap(restore_into(server, true));
  EXPECT_TRUE(names->get_inode(id, context));
}

TEST_F(BackupTest, DelayedDuplicateDeletesNoRestoredKey) {
  unwrap(write_backup(etcd, path, context));
  proxy.drops_first_reply = true;
  unwrap(restore_backup(*server.http, {{proxy.get_address()}}, path, true, context));
  const etcd::Sequence restored_sequence = unwrap(etcd.get(keys::kFormat, context)).value().create_revision;
  // Returns to the state just before the last transaction of the restore.
  auto generation =
      unwrap(etcd::decode_restore_generation(unwrap(etcd.get(etcd::kRestoreGenerationKey, context)).value().value));
  generation.is_restoring = true;
  unwrap(etcd.execute(
      {.on_success = {etcd::Put{etcd::kRestoreGenerationKey, etcd::encode_restore_generation(generation)}}}, context));
  proxy.replay_writes();
  EXPECT_EQ(unwrap(etcd.get(keys::kFormat, context)).value().create_revision, restored_sequence);
}

TEST_F(BackupTest, RestoredHeadIsOrderedAfterTheHeadThatItReplaces) {
  const etcd::Sequence restored = commit_revision(*host, id, 1).sequence;
  unwrap(write_backup(etcd, path, context));
  const etcd::Sequence discarded = commit_revision(*host, id, 2).sequence;
  EXPECT_EQ(get_inode(id).head.get_order(), discarded);
  unwrap(restore_into(server, true));
  const Head head = get_inode(id).head;
  EXPECT_EQ(head.sequence, restored);
  EXPECT_GT(head.get_order(), discarded);
  EXPECT_GT(commit_revision(*host, id, 3).sequence, head.get_order());
}

TEST_F(BackupTest, RunningClientWaitsWhileEtcdIsEmptyOrHoldsANewFilesystem) {
  unwrap(write_backup(etcd, path, context));
  unwrap(etcd.execute({.on_success = {etcd::make_prefix_delete("sparsefs")}}, context));
  EXPECT_ERROR(names->lookup({kRootInodeId, "\xff"}, make_context(Duration(200))), kUnavailable);
  etcd::EtcdClient new_client(*server.http, {{server.options.client_address}});
  unwrap(Namespace::open(new_client, context));
  EXPECT_ERROR(names->lookup({kRootInodeId, "\xff"}, make_context(Duration(200))), kUnavailable);
  EXPECT_ERROR(read_root_snapshot(etcd, make_context(Duration(200))), kUnavailable);
  unwrap(restore_into(server, true));
  EXPECT_TRUE(lookup(kRootInodeId, "\xff"));
}

TEST_F(BackupTest, RestoreKeepsThePresentMembershipOnlyOfTheSameStore) {
  const auto put_placement = [&](const std::string& cluster_id, int version) {
    const std::string value = etcd::Json{{"cluster_id", cluster_id}, {"version", version}}.dump();
    unwrap(etcd.execute({.on_success = {etcd::Put{keys::kStorePlacement, value}}}, context));
    return value;
  };
  const std::string backed_up = put_placement("a", 1);
  unwrap(write_backup(etcd, path, context));
  const std::string present = put_placement("a", 2);
  unwrap(restore_into(server, true));
  EXPECT_EQ(unwrap(etcd.get(keys::kStorePlacement, context)).value().value, present);
  put_placement("b", 3);
  unwrap(restore_into(server, true));
  EXPECT_EQ(unwrap(etcd.get(keys::kStorePlacement, context)).value().value, backed_up);
}

TEST_F(BackupTest, DamagedOrNewerBackupChangesNothing) {
  unwrap(write_backup(etcd, path, context));
  create(kRootInodeId, "later");
  const std::string text = unwrap(read_file(path));
  std::string flipped = text;
  flipped[text.size() / 2] ^= 1;
  for (const std::string& damaged :
       {flipped, text.substr(0, text.rfind('{')), text.substr(0, text.find('\n') + 1), std::string()}) {
    unwrap(write_file(path, damaged));
    EXPECT_ERROR(restore_into(server, true), kCorrupt);
  }
  unwrap(write_file(path, "{\"sparsefs_backup_version\":2,\"sequence\":1}\n"));
  EXPECT_ERROR(restore_into(server, true), kUnsupported);
  EXPECT_TRUE(lookup(kRootInodeId, "later"));
}

}  // namespace
}  // namespace sparsefs::metadata
