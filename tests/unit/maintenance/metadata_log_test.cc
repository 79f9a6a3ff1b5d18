#include <gtest/gtest.h>

#include <random>

#include "maintenance/log/log_compactor.h"
#include "maintenance/log/log_comparison.h"
#include "maintenance/log/log_epoch.h"
#include "maintenance/log/log_replay.h"
#include "maintenance/logging_key_value_store.h"
#include "metadata/format_version.h"
#include "metadata/keys.h"
#include "metadata/log_keys.h"
#include "metadata/records.h"
#include "support/etcd_fixture.h"
#include "support/faulty_chunk_store.h"
#include "support/memory_anchor.h"

namespace sparsefs::maintenance {
namespace {

using Keys = std::map<std::string, std::string>;

class MetadataLogTest : public testing::Test {
 protected:
  MetadataLogTest() {
    set_generation(etcd, "first");
    apply_writes(etcd, {etcd::Put{metadata::keys::kFormat, metadata::encode_format_version(5)}});
    CHECK(write_checkpoint(writer, options, contexts));
  }

  etcd::LogPosition apply_writes(etcd::KeyValueStore& target, std::vector<etcd::Operation> writes,
                                 bool is_awaited = false) {
    etcd::Transaction transaction{.on_success = std::move(writes)};
    if (is_awaited) transaction.confirmed_branch = etcd::Branch::kSuccess;
    const etcd::TransactionResult result = unwrap(target.execute(transaction, context));
    return {result.revision, result.record_id};
  }
  etcd::LogPosition put_key(etcd::KeyValueStore& target, const std::string& name, const std::string& value = "value") {
    return apply_writes(target, {etcd::Put{"sparsefs/test/" + name, value}});
  }
  void set_generation(etcd::KeyValueStore& target, const std::string& id) {
    apply_writes(target, {etcd::Put{etcd::kRestoreGenerationKey, etcd::encode_restore_generation({.random_id = id})}});
  }
  void put_head(metadata::InodeId id, uint64_t revision_number) {
    const metadata::CommitRecord record{id, "commit", {.head = {.revision = make_revision(revision_number)}}};
    apply_writes(etcd, {etcd::Put{metadata::keys::format_head(id), metadata::encode_commit(record)}}, true);
  }

  Keys read_etcd_keys(etcd::KeyValueStore& source) {
    Keys keys;
    const auto add_key = [&](const etcd::KeyValue& key) {
      if (etcd::is_durable_key(key.key)) keys[key.key] = unwrap(metadata::get_portable_value(key));
      return Status();
    };
    unwrap(source.scan("sparsefs", 0, add_key, context));
    return keys;
  }
  Keys replay_keys() {
    const LogState state = unwrap(read_log_state(anchor, context)).state;
    Keys keys;
    const auto add_key = [&](const etcd::Put& key) {
      EXPECT_TRUE(keys.empty() || keys.rbegin()->first < key.key) << key.key;
      keys[key.key] = key.value;
      return Status();
    };
    unwrap(replay_log(store, state, state.last_record.sequence, add_key, contexts));
    return keys;
  }
  size_t count_etcd_records() { return unwrap(list_records_before(etcd, UINT64_MAX, context)).size(); }

  Result<metadata::RootSnapshot> take_protected_snapshot() {
    metadata::RootSnapshot snapshot = TRY(metadata::read_root_snapshot(etcd, context));
    TRY(protect_log(writer, {writer.confirm_record({snapshot.sequence, snapshot.record_id}, context)}, snapshot,
                    contexts));
    return snapshot;
  }
  void sweep_store(const metadata::RootSnapshot& snapshot) {
    unwrap(store.sweep({snapshot.sequence, {snapshot.pinned_upload_ids.begin(), snapshot.pinned_upload_ids.end()}},
                       context));
  }

  const CallContext context = make_context();
  const ContextFactory contexts{context};
  const LogCompactionOptions options{.max_tail_size = 512, .min_log_size = 16 * kKiB, .min_record_age = {}};
  LoggingKeyValueStore etcd;
  FaultyChunkStore store;
  MemoryAnchor anchor;
  LogWriter writer{{etcd, store, anchor}, /*accepts_chains=*/true};
};

TEST_F(MetadataLogTest, ReplayEqualsEtcdWithTwoWritersCheckpointsAndDelayedSweeps) {
  LogWriter second_writer({etcd, store, anchor});
  std::mt19937 random;
  const auto draw_key = [&] { return std::format("sparsefs/test/{:03}", random() % 300); };
  metadata::RootSnapshot delayed_snapshot = unwrap(take_protected_snapshot());
  std::set<etcd::Sequence> checkpoints;
  for (int step = 0; step < 4000; ++step) {
    LogWriter& active = random() % 8 == 0 ? second_writer : writer;
    const std::string key = draw_key();
    const std::array<etcd::Operation, 4> writes{etcd::Put{key, std::string(random() % 400, 'v')}, etcd::Put{key},
                                                etcd::Delete{key},
                                                etcd::Delete{key, std::min(draw_key(), key + '\xff')}};
    const etcd::LogPosition record = apply_writes(
        etcd, {step % 97 == 0 ? etcd::make_prefix_delete(key.substr(0, key.size() - 1)) : writes[random() % 4]});
    if (random() % 3 == 0) continue;
    unwrap(active.confirm_record(record, context, step % 2 == 0 ? etcd.get_chain("first") : etcd::RecordChain()));
    unwrap(compact_log_tail(active, options, context));
    unwrap(active.delete_appended_records(8, context));
    if (random() % 50 == 0) sweep_store(std::exchange(delayed_snapshot, unwrap(take_protected_snapshot())));
    const LogState state = unwrap(active.reload_state(context));
    if (is_checkpoint_due(state, options) && random() % 10 == 0) unwrap(write_checkpoint(active, options, contexts));
    checkpoints.insert(state.checkpoint->sequence);
    if (step % 20 == 0) {
      ASSERT_EQ(replay_keys(), read_etcd_keys(etcd)) << "step " << step;
    }
  }
  EXPECT_GT(checkpoints.size(), 5);
  EXPECT_LT(count_etcd_records(), 100);
  EXPECT_LT(store.count_stored_bytes(), 400 * kKiB);
}

TEST_F(MetadataLogTest, AnchorStaysSmallWithoutCheckpoints) {
  for (int index = 0; index < 5000; ++index) {
    unwrap(writer.confirm_record(put_key(etcd, "key", std::string(1000, 'v')), context));
    unwrap(compact_log_tail(writer, {}, context));
    unwrap(writer.delete_appended_records(8, context));
    ASSERT_LT(unwrap(anchor.read(context)).content.size(), 14 * kKiB);
  }
  EXPECT_LT(store.put_bytes, 4 * 5000 * 1100);
}

TEST_F(MetadataLogTest, WaitingRecordsShareAppends) {
  std::vector<etcd::LogPosition> records;
  records.reserve(2000);
  for (int index = 0; index < 2000; ++index)
    records.push_back(put_key(etcd, std::to_string(index), std::string(1500, 'v')));
  const uint64_t initial_version = unwrap(anchor.read(context)).version.number;
  for (const etcd::LogPosition& record : records) unwrap(writer.confirm_record(record, context));
  EXPECT_EQ(unwrap(anchor.read(context)).version.number, initial_version + 1);
  EXPECT_EQ(replay_keys(), read_etcd_keys(etcd));
}

TEST_F(MetadataLogTest, BacklogOfSeveralPagesAndRecordsWithOldIdsAreComplete) {
  for (int index = 0; index < 5000; ++index)
    put_key(etcd, std::to_string(index), std::string(index < 100 ? 60000 : 1, 'v'));
  unwrap(writer.append_records(context));
  etcd.known_sequence = 1;
  put_key(etcd, "from an idle host");
  etcd.known_sequence.reset();
  unwrap(writer.confirm_record(put_key(etcd, "last"), context));
  EXPECT_EQ(replay_keys(), read_etcd_keys(etcd));
}

TEST_F(MetadataLogTest, SecondWriterFindsRecordsThatEtcdNoLongerHas) {
  const etcd::LogPosition in_segment = put_key(etcd, "first", std::string(1000, 'v'));
  unwrap(writer.append_records(context));
  unwrap(compact_log_tail(writer, options, context));
  const etcd::LogPosition in_tail = put_key(etcd, "second");
  unwrap(writer.confirm_record(put_key(etcd, "third"), context));
  unwrap(writer.delete_appended_records(1, context));
  ASSERT_EQ(count_etcd_records(), 1);

  LogWriter second_writer({etcd, store, anchor});
  EXPECT_TRUE(second_writer.confirm_record(in_segment, context));
  EXPECT_TRUE(second_writer.confirm_record(in_tail, context));
  EXPECT_ERROR(second_writer.confirm_record({in_tail.sequence, in_segment.id}, context), kConflict);
}

TEST_F(MetadataLogTest, LostReplyOfTheAnchorAppendsNothingTwice) {
  const etcd::LogPosition record = put_key(etcd, "key");
  anchor.set_fault(MemoryAnchor::Fault::kLostReply);
  EXPECT_ERROR(writer.confirm_record(record, context), kUnavailable);
  EXPECT_TRUE(writer.confirm_record(record, context));
  EXPECT_EQ(std::ranges::count(unwrap(writer.reload_state(context)).tail, record, &LogRecord::position), 1);
}

TEST_F(MetadataLogTest, OldDiskConfirmsNothingThoughItIssuesTheSameSequences) {
  LoggingKeyValueStore old_etcd;
  etcd.copy_to(old_etcd);
  const etcd::LogPosition confirmed = put_key(etcd, "confirmed");
  unwrap(writer.confirm_record(confirmed, context));
  const etcd::LogPosition forked = put_key(old_etcd, "forked");
  ASSERT_EQ(forked.sequence, confirmed.sequence);

  LogWriter old_writer({old_etcd, store, anchor});
  EXPECT_ERROR(writer.confirm_record(forked, context), kConflict);
  EXPECT_ERROR(old_writer.confirm_record(forked, context), kConflict);
  EXPECT_ERROR(old_writer.confirm_record(put_key(old_etcd, "later"), context), kConflict);
  unwrap(old_writer.delete_appended_records(1, context));
  EXPECT_ERROR(old_writer.append_records(context), kConflict);
  EXPECT_ERROR(metadata::check_no_log_refusal(old_etcd, context), kConflict);
  EXPECT_TRUE(metadata::check_no_log_refusal(etcd, context));
  EXPECT_EQ(replay_keys(), read_etcd_keys(etcd));
}

TEST_F(MetadataLogTest, LostOrDamagedRecordStopsTheLog) {
  const etcd::LogPosition damaged = put_key(etcd, "damaged");
  const etcd::LogPosition next = put_key(etcd, "next");
  const std::string key = etcd::kLogRecordPrefix + damaged.id;
  apply_writes(etcd.unlogged, {etcd::Put{key, unwrap(etcd.get(key, context))->value.replace(10, 1, "?")}});
  EXPECT_ERROR(writer.confirm_record(next, context), kCorrupt);
  apply_writes(etcd.unlogged, {etcd::Delete{key}});
  EXPECT_ERROR(writer.confirm_record(next, context), kCorrupt);
}

TEST_F(MetadataLogTest, OutdatedCopyOfTheAnchorIsReplacedFromEtcd) {
  MemoryAnchor copy;
  unwrap(copy.create(unwrap(anchor.read(context)).content, context));
  unwrap(writer.confirm_record(put_key(etcd, "after the copy"), context));
  unwrap(writer.delete_appended_records(1, context));

  LogWriter moved_writer({etcd, store, copy});
  unwrap(moved_writer.confirm_record(put_key(etcd, "after the move"), context));
  unwrap(write_checkpoint(moved_writer, options, contexts));
  unwrap(anchor.force_create(unwrap(anchor.read(context)).version, unwrap(copy.read(context)).content, context));
  EXPECT_EQ(replay_keys(), read_etcd_keys(etcd));
}

TEST_F(MetadataLogTest, ChainIsAppendedWithoutAReadFromEtcd) {
  LoggingKeyValueStore empty_etcd;
  LogWriter blind_writer({empty_etcd, store, anchor}, /*accepts_chains=*/true);
  put_key(etcd, "unawaited");
  const etcd::LogPosition record = put_key(etcd, "awaited");
  unwrap(blind_writer.confirm_record(record, context, etcd.get_chain("first")));
  EXPECT_EQ(replay_keys(), read_etcd_keys(etcd));

  etcd::LogPosition last;
  for (size_t count = 0; count < etcd::RecordChain::kMaxRecordCount; ++count) last = put_key(etcd, "after a gap");
  EXPECT_ERROR(blind_writer.confirm_record(last, context, etcd.get_chain("first")), kConflict);
  unwrap(writer.confirm_record(last, context, etcd.get_chain("first")));
  EXPECT_EQ(replay_keys(), read_etcd_keys(etcd));
}

TEST_F(MetadataLogTest, ChainOfAForkedOrSealedEtcdIsRefused) {
  LoggingKeyValueStore old_etcd;
  etcd.copy_to(old_etcd);
  const etcd::LogPosition confirmed = put_key(etcd, "confirmed");
  unwrap(writer.confirm_record(confirmed, context, etcd.get_chain("first")));
  for (const char* name : {"same sequence", "next sequence"}) {
    const etcd::LogPosition forked = put_key(old_etcd, name);
    EXPECT_ERROR(writer.confirm_record(forked, context, old_etcd.get_chain("first")), kConflict);
  }
  unwrap(seal_log(anchor, "second", context));
  for (const char* name : {"with a cached anchor", "with a reloaded anchor"}) {
    const etcd::LogPosition too_late = put_key(etcd, name);
    EXPECT_ERROR(writer.confirm_record(too_late, context, etcd.get_chain("first")), kConflict);
  }
  EXPECT_EQ(unwrap(read_log_state(anchor, context)).state.last_record, confirmed);
}

TEST_F(MetadataLogTest, RecoveryContinuesTheLogAndStopsTheOldEtcd) {
  unwrap(writer.confirm_record(put_key(etcd, "confirmed"), context));
  unwrap(writer.delete_appended_records(1, context));
  const VersionedLogState sealed = unwrap(seal_log(anchor, "second", context));
  EXPECT_ERROR(writer.confirm_record(put_key(etcd, "too late"), context), kUnavailable);
  EXPECT_ERROR(metadata::check_no_log_refusal(etcd, context), kConflict);

  LoggingKeyValueStore new_etcd;
  while (new_etcd.unlogged.get_revision() < etcd.unlogged.get_revision()) set_generation(new_etcd, "second");
  for (const auto& [key, value] : replay_keys()) apply_writes(new_etcd.unlogged, {etcd::Put{key, value}});
  store.put_error = ErrorCode::kNoSpace;
  unwrap(attach_log(new_etcd.unlogged, store, anchor, "second", {sealed}, contexts));
  EXPECT_ERROR(writer.confirm_record(put_key(etcd, "after the attachment"), context), kConflict);
  unwrap(LogWriter({new_etcd, store, anchor}).confirm_record(put_key(new_etcd, "after the recovery"), context));
  EXPECT_EQ(replay_keys(), read_etcd_keys(new_etcd));
  EXPECT_TRUE(replay_keys().contains("sparsefs/test/confirmed"));
  EXPECT_ERROR(attach_log(new_etcd.unlogged, store, anchor, "second", {sealed}, contexts), kConflict);
}

TEST_F(MetadataLogTest, ComparisonNamesALostKeyAndNoCheckpointHidesIt) {
  put_key(etcd, "lost");
  unwrap(take_protected_snapshot());
  EXPECT_EQ(unwrap(read_log_comparison(etcd, context))->mismatch, "");
  apply_writes(etcd.unlogged, {etcd::Delete{"sparsefs/test/lost"}});
  unwrap(write_checkpoint(writer, options, contexts));
  EXPECT_ERROR(take_protected_snapshot(), kCorrupt);
  EXPECT_TRUE(unwrap(read_log_comparison(etcd, context))->mismatch.contains("etcd lacks key \"sparsefs/test/lost\""));
}

TEST_F(MetadataLogTest, CheckpointDuringTheScanOfACollectionDoesNotRepeatIt) {
  SnapshotConfirmation confirmation;
  const auto confirm_and_store_checkpoint = [&](const metadata::RootSnapshot& started) {
    confirmation.status = writer.confirm_record({started.sequence, started.record_id}, context);
    confirmation.state = unwrap(writer.reload_state(context));
    put_key(etcd, "later");
    unwrap(write_checkpoint(writer, options, contexts));
  };
  metadata::RootSnapshot snapshot = unwrap(metadata::read_root_snapshot(etcd, context, confirm_and_store_checkpoint));
  unwrap(protect_log(writer, confirmation, snapshot, contexts));
  EXPECT_EQ(unwrap(read_log_comparison(etcd, context))->mismatch, "");
  sweep_store(snapshot);
  EXPECT_EQ(replay_keys(), read_etcd_keys(etcd));
}

TEST_F(MetadataLogTest, LostCheckpointIsTakenAgainFromEtcd) {
  store.delete_chunks([](const format::ChunkKey& /*key*/) { return true; });
  EXPECT_ERROR(take_protected_snapshot(), kStale);
  EXPECT_FALSE(unwrap(writer.reload_state(context)).checkpoint);
  unwrap(write_checkpoint(writer, options, contexts));
  EXPECT_EQ(replay_keys(), read_etcd_keys(etcd));
}

TEST_F(MetadataLogTest, FullStoreFreesRemovedFilesAndKeepsConfirmedHeads) {
  put_head(10, 1);
  put_head(20, 2);
  unwrap(writer.append_records(context));
  store.put_error = ErrorCode::kNoSpace;
  EXPECT_TRUE(writer.confirm_record(put_key(etcd, "fits in the anchor", std::string(200 * kKiB, 'v')), context));
  EXPECT_ERROR(writer.confirm_record(put_key(etcd, "too large", std::string(100 * kKiB, 'v')), context), kNoSpace);
  apply_writes(etcd, {etcd::Delete{metadata::keys::format_head(10)}});
  put_head(20, 3);

  const metadata::RootSnapshot snapshot = unwrap(take_protected_snapshot());
  std::vector<format::Revision> revisions;
  revisions.reserve(snapshot.roots.size());
  for (const metadata::CollectionRoot& root : snapshot.roots) revisions.push_back(root.head.revision);
  EXPECT_EQ(revisions, (std::vector{make_revision(3), make_revision(2)}));
  sweep_store(snapshot);
  store.put_error = std::nullopt;
  unwrap(writer.append_records(context));
  EXPECT_EQ(replay_keys(), read_etcd_keys(etcd));
}

TEST_F(MetadataLogTest, EveryChangedByteOfTheAnchorIsDetected) {
  unwrap(writer.confirm_record(put_key(etcd, "key"), context));
  const std::string content = unwrap(anchor.read(context)).content;
  EXPECT_EQ(encode_log_state(unwrap(decode_log_state(content))), content);
  for (size_t index = 0; index < content.size(); ++index) {
    std::string damaged = content;
    damaged[index] = static_cast<char>(damaged[index] ^ 1);
    EXPECT_FALSE(decode_log_state(damaged)) << index;
    EXPECT_FALSE(decode_log_state(content.substr(0, index))) << index;
  }
}

}  // namespace
}  // namespace sparsefs::maintenance
