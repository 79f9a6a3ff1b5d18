#include "metadata/backup/backup.h"
#include "support/etcd_fixture.h"
#include "support/memory_key_value_store.h"

namespace sparsefs::metadata {
namespace {

class OptionalFieldsTest : public testing::Test {
 protected:
  Result<Inode> change_attribute(ExtendedAttributeChange change) {
    return names->set_attributes(id, {.extended_attribute = std::move(change)}, context);
  }
  ExtendedAttributes get_attributes() { return unwrap(names->get_inode(id, context)).extended_attributes; }

  MemoryKeyValueStore store;
  const CallContext context{make_deadline(std::chrono::seconds(60))};
  const std::unique_ptr<Namespace> names = unwrap(Namespace::open(store, context));
  const InodeId id = unwrap(names->create({kRootInodeId, "file"}, {.mode = S_IFREG}, context)).id;
};

TEST_F(OptionalFieldsTest, AuthorIsStoredFromFormatVersion3AndSurvivesTheSyncedMark) {
  const Author author{1000, 42, "python train.py", "7", "worker-0"};
  const auto session = unwrap(start_session(store, {"host"}, context));
  const auto pin = unwrap(session->pin_head(id, {}, context)).pin;
  for (const uint64_t version : {2, 3}) {
    store.set_format_version(version);
    const CommitResult result = unwrap(session->commit(
        {.commit_id = generate_random_id(), .base_pin = pin, .revision = make_revision(version), .author = author},
        context));
    ASSERT_TRUE(session->mark_synced(*pin, result.sequence, context));
  }
  const std::vector<HistoryEntry> history = unwrap(names->list_history(id, context));
  EXPECT_EQ(history.at(0).author, author);
  EXPECT_EQ(history.at(1).author, std::nullopt);
}

TEST_F(OptionalFieldsTest, ExtendedAttributesNeedFormatVersion3) {
  store.set_format_version(2);
  EXPECT_TRUE(has_error_code(change_attribute({"user.step", "1"}), ErrorCode::kUnsupported));
  EXPECT_EQ(get_attributes(), ExtendedAttributes());
  store.set_format_version(3);
  unwrap(change_attribute({"user.step", "1"}));
  EXPECT_EQ(get_attributes(), (ExtendedAttributes{{"user.step", "1"}}));
}

using OptionalFieldsBackupTest = MetadataTest;

TEST_F(OptionalFieldsBackupTest, RestoreKeepsAuthorsAndExtendedAttributes) {
  const InodeId id = create(kRootInodeId, "file").id;
  const auto tree = unwrap(Namespace::open(etcd, context));
  const auto host = start_host(etcd, "a");
  CommitRequest request = make_commit(unwrap(host->pin_head(id, {}, context)), 1);
  request.author = Author{.uid = 1000, .command = "cp"};
  unwrap(host->commit(request, context));
  unwrap(tree->set_attributes(id, {.extended_attribute = {{"user.step", "1"}}}, context));
  unwrap(write_backup(etcd, server.directory / "backup", context));
  unwrap(tree->set_attributes(id, {.extended_attribute = {{"user.step", "2"}}}, context));
  unwrap(restore_backup(*server.http, {{server.options.client_address}}, server.directory / "backup", true, context));
  EXPECT_EQ(get_inode(id).extended_attributes, (ExtendedAttributes{{"user.step", "1"}}));
  EXPECT_EQ(unwrap(tree->list_history(id, context)).at(0).author, request.author);
}

}  // namespace
}  // namespace sparsefs::metadata
