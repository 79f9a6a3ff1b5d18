#include "maintenance/backup/metadata_image.h"
#include "maintenance/collection/collector.h"
#include "maintenance/collection/reclaiming_store.h"
#include "maintenance/memory_cluster.h"
#include "metadata/backup/backup_import.h"
#include "metadata/keys.h"
#include "metadata/space_request.h"
#include "support/manual_clock.h"
#include "support/wait.h"

namespace sparsefs::maintenance {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kFileSize = 256 * kKiB;

class Backups : public testing::Test, protected MemoryCluster {
 protected:
  Backups() : MemoryCluster(4 * kFileSize) {}

  std::vector<metadata::ImageRoot> list_backups() {
    return unwrap(metadata::list_image_roots(etcd, metadata::kBackupRootPrefix, context)).roots;
  }

  // Returns the contents of the file's head in `backup`.
  std::string read_from_backup(const metadata::ImageRoot& backup) {
    std::string contents;
    const auto read_head = [&](const etcd::Put& key) -> Status {
      if (key.key != metadata::keys::format_head(id)) return {};
      contents = read_revision(TRY(metadata::decode_commit({key.key, key.value})).entry.head.revision);
      return {};
    };
    unwrap(read_image(store, backup.image.value(), read_head, contexts));
    return contents;
  }

  // Runs `action` once, inside the next store request.
  void run_in_next_request(std::function<void()> action) {
    store.before_request = [action = std::move(action), has_run = std::make_shared<std::atomic<bool>>()] {
      if (!has_run->exchange(true)) action();
      return Status();
    };
  }

  const metadata::InodeId id = create_file("file");
  const std::string first_contents = overwrite_file(id, kFileSize);
};

TEST_F(Backups, PendingRootRetainsOlderChunksUntilItsProcessIsFenced) {
  auto backup_session = unwrap(metadata::start_session(etcd, {"backup"}, context));
  const auto pin = unwrap(backup_session->create_upload_pin(context));
  metadata::ImageRoot root = unwrap(metadata::begin_image_root(etcd, {"snapshot/1"}, *pin, context));
  EXPECT_ERROR(metadata::begin_image_root(etcd, {"snapshot/1"}, *unwrap(session->create_upload_pin(context)), context),
               kExists);
  overwrite_file(id, kFileSize);
  unwrap(names->unlink({metadata::kRootInodeId, "file"}, context));
  wait_for_unpinning();
  unwrap(collect_garbage(etcd, store, {}, {100ms, Priority::kMaintenance}));
  EXPECT_EQ(store.count_stored_bytes() / kFileSize, 1);

  backup_session.reset();
  collect_unpinned_garbage();
  EXPECT_EQ(store.count_stored_bytes(), 0);
  root.image = format::Revision();
  EXPECT_ERROR(metadata::finish_image_root(etcd, root, *pin, std::nullopt, context), kFenced);
  EXPECT_TRUE(unwrap(metadata::list_image_roots(etcd, "", context)).roots.empty());
}

TEST_F(Backups, BackupIsWholeIfItsFileIsRemovedAndCollectedWhileItIsTaken) {
  run_in_next_request([&] {
    unwrap(names->unlink({metadata::kRootInodeId, "file"}, context));
    wait_for_unpinning();
    unwrap(collect_garbage(etcd, store, {}, {100ms, Priority::kMaintenance}));
  });
  const metadata::ImageRoot backup = unwrap(backups.take_manual_backup(*session, ""));
  EXPECT_GT(collect_unpinned_garbage().backup_bytes, kFileSize);
  EXPECT_TRUE(read_from_backup(backup) == first_contents);
  unwrap(backups.delete_backup(backup.sequence));
  collect_unpinned_garbage();
  EXPECT_EQ(store.count_stored_bytes(), 0);
  EXPECT_TRUE(catalog.backups.empty());
}

TEST_F(Backups, ResentTransactionsLeaveOneBackup) {
  etcd.set_fault_hook([](const etcd::Transaction&) { return MemoryKeyValueStore::Fault::kResent; });
  unwrap(backups.replace_automatic_backup(*session));
  unwrap(backups.replace_automatic_backup(*session));
  ASSERT_EQ(list_backups().size(), 1);
  EXPECT_EQ(catalog.backups, list_backups());
}

TEST_F(Backups, AutomaticBackupIsDueAfterItsIntervalAndStaysUntilTheStoreListsItsSuccessor) {
  EXPECT_TRUE(unwrap(backups.replace_automatic_backup_if_due(*session, 1h, get_wall_time())));
  const metadata::ImageRoot first = list_backups().at(0);
  EXPECT_FALSE(unwrap(backups.replace_automatic_backup_if_due(*session, 1h, first.time + 59min)));
  const std::string second_contents = overwrite_file(id, kFileSize);
  catalog.refuses_changes = true;
  EXPECT_ERROR(backups.replace_automatic_backup_if_due(*session, 1h, first.time + 1h), kUnavailable);
  collect_unpinned_garbage({.retention = metadata::RetentionPolicy{1}});
  EXPECT_TRUE(read_from_backup(catalog.backups.at(0)) == first_contents);

  catalog.refuses_changes = false;
  unwrap(backups.delete_replaced_backups());
  ASSERT_EQ(catalog.backups.size(), 1);
  EXPECT_TRUE(read_from_backup(catalog.backups[0]) == second_contents);
}

TEST_F(Backups, BackupsThatARestoredEtcdLacksSurviveCollectionAndAreImported) {
  const etcd::Sequence restored_sequence = etcd.get_revision();
  unwrap(backups.take_manual_backup(*session, ""));
  const std::string second_contents = overwrite_file(id, kFileSize);
  unwrap(backups.replace_automatic_backup(*session));
  overwrite_file(id, kFileSize);
  unwrap(names->unlink({metadata::kRootInodeId, "file"}, context));
  unwrap(etcd.execute({.on_success = {etcd::make_prefix_delete(std::string(metadata::keys::kImageRoots)),
                                      metadata::make_pending_import_put(restored_sequence)}},
                      context));
  collect_unpinned_garbage();
  EXPECT_EQ(store.count_stored_bytes() / kFileSize, 3);

  etcd.set_fault_hook([](const etcd::Transaction&) { return MemoryKeyValueStore::Fault::kResent; });
  unwrap(backups.replace_automatic_backup(*session));
  etcd.set_fault_hook(nullptr);
  collect_unpinned_garbage();
  EXPECT_EQ(store.count_stored_bytes() / kFileSize, 2);
  ASSERT_EQ(catalog.backups.size(), 3);
  EXPECT_TRUE(read_from_backup(catalog.backups[0]) == first_contents);
  EXPECT_TRUE(read_from_backup(catalog.backups[1]) == second_contents);
}

TEST_F(Backups, FullEtcdIsNoReasonToDeleteTheAutomaticBackup) {
  unwrap(backups.replace_automatic_backup(*session));
  const std::vector<metadata::ImageRoot> expected = list_backups();
  etcd.set_fault_hook([](const etcd::Transaction&) { return MemoryKeyValueStore::Fault::kNoSpace; });
  EXPECT_FALSE(backups.release_automatic_backup(*session));
  EXPECT_EQ(list_backups(), expected);
}

TEST_F(Backups, BackupWhoseLastReplyWasLostOutlivesItsPredecessor) {
  unwrap(backups.take_manual_backup(*session, "file"));
  const auto finishes_root = [](const etcd::Operation& operation) {
    const auto* put = std::get_if<etcd::Put>(&operation);
    return put != nullptr && put->key.starts_with(metadata::keys::kImageRoots) && put->value.contains("\"image\"");
  };
  bool is_reply_lost = false;
  etcd.set_fault_hook([&, test_thread = std::this_thread::get_id()](const etcd::Transaction& transaction) {
    if (std::this_thread::get_id() != test_thread) return MemoryKeyValueStore::Fault::kNone;
    if (std::exchange(is_reply_lost, false)) unwrap(backups.delete_replaced_backups());  // By another process.
    is_reply_lost = std::ranges::any_of(transaction.on_success, finishes_root);
    return is_reply_lost ? MemoryKeyValueStore::Fault::kReplyLost : MemoryKeyValueStore::Fault::kNone;
  });
  EXPECT_ERROR(backups.take_manual_backup(*session, "file"), kUnavailable);
  etcd.set_fault_hook(nullptr);
  ASSERT_EQ(list_backups().size(), 1);
  EXPECT_TRUE(read_from_backup(list_backups()[0]) == first_contents);
}

TEST_F(Backups, LostImageKeepsOlderChunksUnlessTheBackupIsAutomatic) {
  const CollectionOptions options{
      .release_automatic_backup = [&] { return backups.release_automatic_backup(*session); }};
  unwrap(backups.replace_automatic_backup(*session));
  store.unreadable_chunk = list_backups().at(0).image->root;
  EXPECT_TRUE(collect_garbage(etcd, store, options, contexts));

  const metadata::ImageRoot manual = unwrap(backups.take_manual_backup(*session, ""));
  store.unreadable_chunk = manual.image->root;
  const auto report = collect_garbage(etcd, store, options, contexts);
  ASSERT_FALSE(report);
  EXPECT_TRUE(report.error().message.contains(std::format("backup {}", manual.sequence)));
  ASSERT_EQ(store.sweeps.size(), 2);
  EXPECT_EQ(store.sweeps.back().min_upload_id, manual.sequence);
}

TEST_F(Backups, PutThatFindsTheStoreFullGetsTheSpaceOfTheAutomaticBackup) {
  overwrite_file(create_file("removed"), kFileSize);
  commit_writes(unwrap(session->pin_head(id, {}, context)), {{{0, kFileSize}, generate_bytes(kFileSize)}}, kFileSize,
                true);
  unwrap(backups.replace_automatic_backup(*session));
  unwrap(names->unlink({metadata::kRootInodeId, "removed"}, context));
  wait_for_unpinning();

  ManualClock clock;
  Collector collector({etcd, *session, store, backups, nullptr, clock}, {}, contexts);
  const std::jthread maintenance([&](const std::stop_token& stop_token) {
    while (sleep_unless_stopped(10ms, stop_token)) EXPECT_TRUE(collector.serve_space_request());
  });
  // Each poll of a space request waits for its acceptance, so that the acceptance timeout cannot end the request.
  etcd.set_fault_hook([this, thread_id = std::this_thread::get_id()](const etcd::Transaction& transaction) {
    if (std::this_thread::get_id() == thread_id &&
        std::ranges::contains(transaction.conditions, metadata::keys::kSpaceRequest, &etcd::Compare::key)) {
      wait_until([this] {
        const auto request = unwrap(etcd.get(metadata::keys::kSpaceRequest, context));
        return !request || !request->value.empty();
      });
    }
    return MemoryKeyValueStore::Fault::kNone;
  });
  ReclaimingStore reclaiming_store(store, etcd);
  const auto pin = unwrap(session->create_upload_pin(context));
  const auto put_chunk = [&] {
    const Buffer bytes = Buffer::copy_from(as_byte_span(generate_bytes(kFileSize / 4)));
    return reclaiming_store.put(pin->get_upload_id(), format::VerifiedBlocks::create_chunk(bytes), context);
  };
  for (int index = 0; index < 7; ++index) ASSERT_TRUE(put_chunk()) << index;  // The draft keeps the space of 4.
  EXPECT_ERROR(put_chunk(), kNoSpace);
  EXPECT_TRUE(read_from_backup(list_backups().at(0)) == first_contents);
}

TEST_F(Backups, AcceptanceTimeoutEndsOnlyASpaceRequestThatIsNotAccepted) {
  EXPECT_FALSE(unwrap(metadata::request_space(etcd, 1ms, context)));
  const etcd::Sequence acceptance = unwrap(metadata::accept_space_request(etcd, context)).value();
  // The collection ends before the fourth poll, long after the timeout.
  const auto is_poll = [](const etcd::Transaction& transaction) {
    return std::ranges::contains(transaction.conditions, metadata::keys::kSpaceRequest, &etcd::Compare::key);
  };
  int poll_count = 0;
  etcd.set_fault_hook([&](const etcd::Transaction& transaction) {
    if (is_poll(transaction) && ++poll_count == 4) unwrap(metadata::finish_space_request(etcd, acceptance, context));
    return MemoryKeyValueStore::Fault::kNone;
  });
  EXPECT_FALSE(unwrap(metadata::request_space(etcd, 1ms, context)));
  etcd.set_fault_hook({});
  EXPECT_GE(poll_count, 4);
  // That poll stored a new request, which nobody accepted.
  EXPECT_TRUE(unwrap(metadata::accept_space_request(etcd, context)));
}

TEST_F(Backups, FullStoreKeepsDrafts) {
  commit_writes(unwrap(session->pin_head(id, {}, context)), {{{0, kFileSize}, generate_bytes(kFileSize)}}, kFileSize,
                true);
  wait_for_unpinning();
  ManualClock clock;
  Collector collector({etcd, *session, store, backups, nullptr, clock}, {}, contexts);
  const std::jthread maintenance([&](const std::stop_token& stop_token) {
    while (sleep_unless_stopped(10ms, stop_token)) EXPECT_TRUE(collector.serve_space_request());
  });
  const auto pin = unwrap(session->create_upload_pin(context));
  ReclaimingStore reclaiming_store(store, etcd);
  for (Status status; status;) {
    const Buffer bytes = Buffer::copy_from(as_byte_span(generate_bytes(kFileSize / 4)));
    status = reclaiming_store.put(pin->get_upload_id(), format::VerifiedBlocks::create_chunk(bytes), context);
  }
  const auto is_draft = [](const metadata::StoredHistoryEntry& stored) { return !stored.entry.was_head; };
  EXPECT_TRUE(std::ranges::any_of(unwrap(metadata::read_history(etcd, id, 0, context)), is_draft));
}

TEST_F(Backups, ImageKeepsKeysAcrossPagesAndRefusesDamagedOnes) {
  std::vector<std::pair<std::string, std::string>> expected;
  ImageWriter writer(store, 1, contexts, 100);
  for (size_t index = 0; index < 200; ++index) {
    const auto& [key, value] = expected.emplace_back(generate_bytes(1 + index % 7), generate_bytes(index));
    unwrap(writer.add_key({key, value}));
  }
  decltype(expected) actual;
  const auto add_key = [&](const etcd::Put& key) {
    actual.emplace_back(key.key, key.value);
    return Status();
  };
  unwrap(read_image(store, unwrap(writer.finish_image()), add_key, contexts));
  EXPECT_EQ(actual, expected);
  EXPECT_ERROR(decode_image_page(as_byte_span("SFMI\x02"), add_key), kUnsupported);
  EXPECT_ERROR(decode_image_page(as_byte_span("SFMI\x01\x01k\x05val"), add_key), kCorrupt);
  EXPECT_ERROR(decode_image_page(as_byte_span("SFTN\x01"), add_key), kCorrupt);
}

}  // namespace
}  // namespace sparsefs::maintenance
