// What a restore must leave alone: the work of a later restore, and newer backups.

#include "etcd/etcd_gateway.h"
#include "etcd/restore_generation.h"
#include "metadata/backup/backup.h"
#include "metadata/backup/image_roots.h"
#include "metadata/keys.h"
#include "support/etcd_fixture.h"

namespace sparsefs::metadata {
namespace {

class RestoreTest : public MetadataTest {
 protected:
  RestoreTest() {
    commit_revision(*host, id, 1);
    unwrap(write_backup(etcd, server.directory / "backup", context));
    backup = unwrap(read_backup(server.directory / "backup"));
  }

  Result<BackupSummary> restore_through(const std::string& address) {
    return restore_contents(*server.http, {{address}}, backup, true, context);
  }
  Result<BackupSummary> restore_directly() { return restore_through(server.options.client_address); }
  ImageRootList list_backups() { return unwrap(list_image_roots(etcd, kBackupRootPrefix, context)); }

  static ImageRoot make_automatic_backup(etcd::Sequence sequence) {
    return {.name = std::format("backup/{}", sequence),
            .sequence = sequence,
            .is_automatic = true,
            .image = make_revision(1)};
  }

  const InodeId id = create(kRootInodeId, "model").id;
  std::unique_ptr<Session> host = start_host(etcd, "a");
  BackupContents backup;
};

TEST_F(RestoreTest, RestoreThatResumesAfterAnotherWritesNoKey) {
  proxy.before_request = [this, head_key = keys::format_head(id),
                          flag = std::make_shared<std::once_flag>()](const std::string& body) {
    if (!body.contains(head_key)) return;
    std::call_once(*flag, [&] {
      unwrap(restore_directly());
      commit_revision(*host, id, 2);
    });
  };
  EXPECT_ERROR(restore_through(proxy.get_address()), kConflict);
  EXPECT_EQ(get_inode(id).head.revision, make_revision(2));
}

TEST_F(RestoreTest, RestoreThatReadItsBackupBeforeAnotherDoesNotBegin) {
  backup.start_sequence = list_backups().sequence;
  unwrap(restore_directly());
  commit_revision(*host, id, 2);
  EXPECT_ERROR(restore_directly(), kConflict);
  EXPECT_EQ(get_inode(id).head.revision, make_revision(2));
}

TEST_F(RestoreTest, NewerAutomaticBackupIsPreservedEvenFromAPausedMaintenanceProcess) {
  const ImageRoot restored = make_automatic_backup(backup.sequence);
  const ImageRoot newer = make_automatic_backup(backup.sequence + 1);
  unwrap(etcd.execute({.on_success = {make_image_root_put(restored), make_image_root_put(newer)}}, context));
  EXPECT_EQ(unwrap(restore_directly()).newer_backup_ids, std::vector{newer.sequence});
  unwrap(delete_image_root(etcd, restored, context));
  unwrap(delete_image_root(etcd, newer, context));
  const std::vector<ImageRoot> roots = list_backups().roots;
  ASSERT_EQ(roots.size(), 1);
  EXPECT_EQ(std::pair(roots[0].sequence, roots[0].is_automatic), std::pair(newer.sequence, false));
}

TEST_F(RestoreTest, NewerAutomaticBackupOfTheStoreIsPreservedInAnEmptyEtcd) {
  unwrap(etcd.execute({.on_success = {etcd::make_prefix_delete(keys::kAll)}}, context));
  backup.keys.push_back(make_image_root_put(make_automatic_backup(backup.sequence + 1)));
  backup.has_backup_list = true;
  unwrap(restore_directly());
  EXPECT_FALSE(list_backups().roots.at(0).is_automatic);
  EXPECT_FALSE(list_backups().pending_import);
}

TEST_F(RestoreTest, ReadFromBeforeARestoreIsAConflictAndNotEmpty) {
  unwrap(restore_directly());
  const etcd::Get old_read = etcd::make_prefix_get(std::string(keys::kEntries), backup.sequence);
  EXPECT_ERROR(etcd.execute({.on_success = {old_read}}, context), kConflict);
}

TEST_F(RestoreTest, GenerationBeginsAboveTheSequencesOfTheStore) {
  backup.store_sequence = etcd::Sequence{1} << 60;
  unwrap(restore_directly());
  EXPECT_GT(list_backups().sequence, backup.store_sequence);
}

TEST_F(RestoreTest, FirstReleaseCannotParseTheGeneration) {
  EXPECT_FALSE(etcd::Json::accept(unwrap(etcd.get(etcd::kRestoreGenerationKey, context)).value().value));
}

TEST_F(RestoreTest, PendingImportSurvivesAnotherRestore) {
  // From format version 5 the metadata log has the list of backups, and nothing is imported.
  std::ranges::find(backup.keys, keys::kFormat, &etcd::Put::key)->value = R"({"version":4})";
  etcd::RestoreGeneration previous = unwrap(etcd::read_restore_generation(etcd, context));
  previous.min_format_version = 4;
  unwrap(etcd.execute(
      {.on_success = {etcd::Put{etcd::kRestoreGenerationKey, etcd::encode_restore_generation(previous)}}}, context));
  const etcd::Sequence first_sequence = unwrap(restore_directly()).sequence;
  ++backup.sequence;
  for (const bool has_backup_list : {false, true}) {
    backup.has_backup_list = has_backup_list;
    unwrap(restore_directly());
    EXPECT_EQ(list_backups().pending_import.value().restored_sequence, first_sequence);
  }
}

}  // namespace
}  // namespace sparsefs::metadata
