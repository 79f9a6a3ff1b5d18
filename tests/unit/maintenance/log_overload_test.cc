// What the metadata log costs etcd and the anchor after an outage, and what it confirms while it begins again.
#include <gtest/gtest.h>

#include "maintenance/log/log_compactor.h"
#include "maintenance/log/log_replay.h"
#include "maintenance/logging_key_value_store.h"
#include "support/etcd_fixture.h"
#include "support/faulty_chunk_store.h"
#include "support/memory_anchor.h"

namespace sparsefs::maintenance {
namespace {

// Counts the records that etcd would load: for a sorted or filtered read, all of its range.
class CountingKeyValueStore final : public etcd::KeyValueStore {
 public:
  explicit CountingKeyValueStore(LoggingKeyValueStore& etcd) : etcd_(etcd) {}

  Result<etcd::TransactionResult> execute(const etcd::Transaction& transaction, const CallContext& context) override {
    if (!etcd_.unlogged.execute({transaction.conditions}, context)->succeeded)
      return etcd_.execute(transaction, context);
    for (const etcd::Operation& operation : transaction.on_success) {
      const auto* get = std::get_if<etcd::Get>(&operation);
      if (get == nullptr || !get->key.starts_with(etcd::kLogRecordPrefix)) continue;
      const etcd::Get count{.key = get->key, .range_end = get->range_end, .count_only = true};
      const uint64_t key_count = etcd_.unlogged.execute({.on_success = {count}}, context)->counts.at(0);
      const bool obeys_limit = get->limit != 0 && !get->oldest_first && get->min_mod_revision == 0;
      loaded_count += obeys_limit ? std::min(key_count, get->limit) : key_count;
    }
    return etcd_.execute(transaction, context);
  }
  Status check_sequence(etcd::Sequence sequence, const CallContext& context) override {
    return etcd_.check_sequence(sequence, context);
  }
  uint64_t get_format_version() override { return etcd_.get_format_version(); }

  uint64_t loaded_count = 0;

 private:
  etcd::Sequence get_sequence_offset() override { return 0; }

  LoggingKeyValueStore& etcd_;
};

// Reads fail as after the replacement of most disks, until force_create().
class ErasableAnchor final : public store::Anchor {
 public:
  using Version = Result<store::AnchorVersion>;

  Status prepare_store(const CallContext& /*context*/) override { return {}; }
  Version create(std::string_view content, const CallContext& context) override {
    return anchor_.create(content, context);
  }
  Result<store::AnchorValue> read(const CallContext& context) override {
    if (is_erased) return make_error(ErrorCode::kCorrupt, "most members have another disk");
    return anchor_.read(context);
  }
  Version compare_and_swap(const store::AnchorVersion& expected, std::string_view content,
                           const CallContext& context) override {
    return anchor_.compare_and_swap(expected, content, context);
  }
  Result<store::AnchorValue> read_surviving_value(const CallContext& context) override {
    if (const auto hook = std::exchange(before_survey, {})) hook();
    return anchor_.read(context);
  }
  Version force_create(const store::AnchorVersion& survivor, std::string_view content,
                       const CallContext& context) override {
    is_erased = false;
    ++replacement_count;
    return anchor_.force_create(survivor, content, context);
  }
  Result<store::AnchorHealth> check_health(const CallContext& context) override {
    return anchor_.check_health(context);
  }

  bool is_erased = false;
  int replacement_count = 0;
  std::function<void()> before_survey;

 private:
  MemoryAnchor anchor_;
};

class LogOverloadTest : public testing::Test {
 protected:
  LogOverloadTest() {
    const etcd::Put generation{etcd::kRestoreGenerationKey, etcd::encode_restore_generation({.random_id = "first"})};
    unwrap(etcd.execute({.on_success = {generation}}, context));
    unwrap(writer.confirm_record(put_key("first"), context));
  }

  etcd::LogPosition put_key(const std::string& name, const std::string& value = "value") {
    const auto result = unwrap(etcd.execute({.on_success = {etcd::Put{"sparsefs/test/" + name, value}}}, context));
    return {result.revision, result.record_id};
  }
  LogState read_state() { return unwrap(read_log_state(anchor, context)).state; }
  size_t count_replayed_keys() {
    size_t count = 0;
    const LogState state = read_state();
    const auto count_key = [&](const etcd::Put& /*key*/) {
      ++count;
      return Status();
    };
    unwrap(replay_log(store, state, state.last_record.sequence, count_key, contexts));
    return count;
  }
  LogWriter open_writer() { return LogWriter({etcd, store, anchor}); }

  const CallContext context{make_deadline(std::chrono::minutes(10))};
  const ContextFactory contexts{context};
  LoggingKeyValueStore etcd;
  FaultyChunkStore store;
  ErasableAnchor anchor;
  LogWriter writer{{etcd, store, anchor}};
};

TEST_F(LogOverloadTest, BacklogIsLoadedAConstantNumberOfTimes) {
  constexpr size_t kRecordCount = 10000;
  for (size_t index = 0; index < kRecordCount; ++index) put_key(std::to_string(index), std::string(1000, 'v'));
  CountingKeyValueStore counting_etcd(etcd);
  unwrap(LogWriter({counting_etcd, store, anchor}).append_records(context));
  EXPECT_LT(counting_etcd.loaded_count, 3 * kRecordCount);
  EXPECT_EQ(count_replayed_keys(), kRecordCount + 1);
}

TEST_F(LogOverloadTest, RecordThatIsMissingFromABacklogStopsTheLog) {
  const etcd::LogPosition lost = put_key("lost");
  for (size_t index = 0; index < 3000; ++index) put_key(std::to_string(index));
  unwrap(etcd.unlogged.execute({.on_success = {etcd::Delete{etcd::kLogRecordPrefix + lost.id}}}, context));
  EXPECT_ERROR(writer.append_records(context), kCorrupt);
  EXPECT_EQ(count_replayed_keys(), 1);
}

TEST_F(LogOverloadTest, SlowerWriterKeepsTheAnchorThatAnotherHasJustCreated) {
  const etcd::LogPosition record = put_key("waiting");
  const std::optional<LogCheckpoint> checkpoint = read_state().checkpoint;
  anchor.is_erased = true;
  anchor.before_survey = [&] {
    LogWriter faster_writer = open_writer();
    unwrap(faster_writer.confirm_record(put_key("later"), context));
    unwrap(faster_writer.delete_appended_records(1, context));
  };
  EXPECT_TRUE(open_writer().confirm_record(record, context));
  EXPECT_EQ(anchor.replacement_count, 1);
  EXPECT_EQ(read_state().checkpoint, checkpoint);
  EXPECT_EQ(count_replayed_keys(), 3);
}

TEST_F(LogOverloadTest, LogThatWasErasedWithItsChunksConfirmsNothingBeforeItsCheckpoint) {
  store.delete_chunks([](const format::ChunkKey& /*key*/) { return true; });
  anchor.is_erased = true;
  store.put_error = ErrorCode::kUnavailable;
  const etcd::LogPosition record = put_key("waiting");
  LogWriter next_writer = open_writer();
  EXPECT_ERROR(next_writer.confirm_record(record, context), kUnavailable);
  store.put_error = ErrorCode::kNoSpace;
  EXPECT_ERROR(next_writer.confirm_record(record, context), kNoSpace);
  unwrap(next_writer.delete_appended_records(0, context));
  EXPECT_FALSE(unwrap(is_record_confirmed(etcd, record, context)));
  store.put_error = std::nullopt;
  EXPECT_TRUE(next_writer.confirm_record(record, context));
  EXPECT_EQ(count_replayed_keys(), 2);
}

TEST_F(LogOverloadTest, OutdatedLogIsKeptUntilTheNewCheckpointIsStored) {
  const std::string outdated = unwrap(anchor.read(context)).content;
  unwrap(writer.confirm_record(put_key("after the copy"), context));
  unwrap(writer.delete_appended_records(0, context));
  unwrap(anchor.compare_and_swap(unwrap(anchor.read(context)).version, outdated, context));
  const etcd::LogPosition record = put_key("waiting");
  store.put_error = ErrorCode::kUnavailable;
  EXPECT_ERROR(open_writer().confirm_record(record, context), kUnavailable);
  EXPECT_EQ(count_replayed_keys(), 1);
  store.put_error = std::nullopt;
  EXPECT_TRUE(open_writer().confirm_record(record, context));
  EXPECT_EQ(count_replayed_keys(), 3);
}

TEST_F(LogOverloadTest, EtcdProvesOnlyConfirmedRecordsOfItsOwnHistory) {
  LoggingKeyValueStore old_etcd;
  etcd.copy_to(old_etcd);
  const auto forked = unwrap(old_etcd.execute({.on_success = {etcd::Put{"sparsefs/test/forked"}}}, context));
  const etcd::LogPosition record = put_key("confirmed");
  ASSERT_EQ(forked.revision, record.sequence);
  EXPECT_FALSE(unwrap(is_record_confirmed(etcd, record, context)));
  unwrap(write_checkpoint(writer, {.min_record_age = {}}, contexts));
  unwrap(writer.delete_appended_records(0, context));
  EXPECT_TRUE(unwrap(is_record_confirmed(etcd, record, context)));
  EXPECT_FALSE(unwrap(is_record_confirmed(etcd, {forked.revision, forked.record_id}, context)));
  EXPECT_FALSE(unwrap(is_record_confirmed(old_etcd, {forked.revision, forked.record_id}, context)));
}

TEST_F(LogOverloadTest, TurnHasOneHolderUntilItIsReleasedOrExpires) {
  LogTurn first(etcd, "test", std::chrono::hours(1));
  LogTurn second(etcd, "test", std::chrono::hours(1));
  etcd.unlogged.set_fault_hook([](const auto& /*transaction*/) { return MemoryKeyValueStore::Fault::kResent; });
  ASSERT_TRUE(unwrap(first.try_take(context)));
  {
    const LogTurn::Releaser releaser(first);
    EXPECT_FALSE(unwrap(second.try_take(context)));
  }
  EXPECT_TRUE(unwrap(second.try_take(context)));
  LogTurn third(etcd, "test", Duration::zero());
  EXPECT_TRUE(unwrap(third.try_take(context)));
  {
    const LogTurn::Releaser late_releaser(second);
  }
  EXPECT_FALSE(unwrap(first.try_take(context)));
}

}  // namespace
}  // namespace sparsefs::maintenance
