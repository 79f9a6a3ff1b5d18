#include "metadata/backup/restore_steps.h"

#include "base/context_factory.h"
#include "metadata/keys.h"
#include "metadata/locks/lock_keys.h"

namespace sparsefs::metadata {
namespace {

constexpr size_t kMaxBatchSize = 512 * kKiB;

// The client of a restore follows any generation, so each of its writes needs this condition.
etcd::Compare require_generation(const etcd::RestoreGeneration& generation) {
  return {.key = etcd::kRestoreGenerationKey,
          .target = etcd::Compare::Target::kValue,
          .value = etcd::encode_restore_generation(generation)};
}

}  // namespace

std::unexpected<Error> make_superseded_error() {
  return make_error(ErrorCode::kConflict, "another metadata restore started meanwhile, or etcd lost its data again");
}

// No cluster makes an update per
// microsecond, so the time in microseconds exceeds the sequences of any generation that began earlier, such as that of
// an earlier restore of the same backup. An offset ahead of the clock would break that for the next restore,
// so the margin applies only if the clock is behind already.
etcd::Sequence choose_sequence_offset(etcd::Sequence highest_known) {
  constexpr etcd::Sequence kMargin = etcd::Sequence{1} << 32;
  const etcd::Sequence now =
      std::chrono::duration_cast<std::chrono::microseconds>(get_wall_time().time_since_epoch()).count();
  return now > highest_known ? now : highest_known + kMargin;
}

std::vector<etcd::Operation> make_filesystem_deletions(const std::vector<std::string>& retained_prefixes) {
  std::vector<etcd::Operation> deletions;
  deletions.reserve(retained_prefixes.size() + 1);
  std::string range_begin = keys::kAll;
  for (const std::string& prefix : retained_prefixes) {
    deletions.emplace_back(etcd::Delete{std::exchange(range_begin, etcd::get_prefix_end(prefix)), prefix});
  }
  deletions.emplace_back(etcd::Delete{range_begin, etcd::get_prefix_end(keys::kAll)});
  return deletions;
}

// A resent copy may already carry the new generation, and without its own condition would delete restored keys if it
// arrived late.
Status begin_restore(etcd::KeyValueStore& etcd, etcd::Sequence previous_revision,
                     const etcd::RestoreGeneration& generation, std::vector<etcd::Operation> deletions,
                     const std::optional<std::string>& root_key, const CallContext& context) {
  const std::string value = etcd::encode_restore_generation(generation);
  etcd::Transaction transaction{{etcd::require_mod_revision(etcd::kRestoreGenerationKey, previous_revision)},
                                std::move(deletions)};
  transaction.on_success.emplace_back(etcd::Put{etcd::kRestoreGenerationKey, value});
  if (root_key) transaction.conditions.push_back(etcd::require_present(*root_key));
  const auto stored = transaction.add_get({etcd::kRestoreGenerationKey}, etcd::Branch::kFailure);
  const auto result = TRY(etcd.execute(transaction, context));
  if (result.succeeded || (result.find_key(stored) != nullptr && result.find_key(stored)->value == value)) return {};
  if (root_key && !TRY(etcd.get(*root_key, context))) {
    return make_error(ErrorCode::kConflict,
                      "nothing was restored, because the backup has just been replaced or deleted");
  }
  return make_error(ErrorCode::kConflict, "another metadata restore has just started");
}

Status put_restored_keys(etcd::KeyValueStore& etcd, const etcd::RestoreGeneration& generation,
                         std::vector<etcd::Put> keys, const CallContext& context) {
  const ContextFactory contexts(context);
  etcd::Transaction batch{{require_generation(generation)}};
  size_t batch_size = 0;
  const auto send_batch = [&]() -> Status {
    if (!TRY(etcd.execute(batch, contexts.make_context())).succeeded) return make_superseded_error();
    batch.on_success.clear();
    batch_size = 0;
    return {};
  };
  for (etcd::Put& key : keys) {
    const size_t size = key.key.size() + key.value.size();
    if (batch.on_success.size() == etcd::kMaxOperationCount || batch_size + size > kMaxBatchSize) TRY(send_batch());
    batch_size += size;
    batch.on_success.emplace_back(std::move(key));
  }
  return send_batch();
}

Status finish_restore(etcd::KeyValueStore& etcd, etcd::RestoreGeneration generation, const CallContext& context) {
  const etcd::Compare is_running = require_generation(generation);
  generation.is_restoring = false;
  const std::string value = etcd::encode_restore_generation(generation);
  etcd::Transaction transaction{
      {is_running}, {etcd::Put{etcd::kRestoreGenerationKey, value}, etcd::make_prefix_delete(keys::kRecoveryOffers)}};
  transaction.on_success.emplace_back(etcd::Put{keys::kLockGracePeriod, keys::kLiveHolderValue});
  const auto now = std::chrono::floor<std::chrono::microseconds>(get_wall_time().time_since_epoch());
  transaction.on_success.emplace_back(etcd::Put{keys::kRestoreEndTime, std::to_string(now.count())});
  const auto stored = transaction.add_get({etcd::kRestoreGenerationKey}, etcd::Branch::kBoth);
  const auto result = TRY(etcd.execute(transaction, context));
  const etcd::KeyValue* key = result.find_key(stored);
  if (key != nullptr &&
      TRY(etcd::decode_restore_generation(key->value)).sequence_offset == generation.sequence_offset) {
    return {};
  }
  return make_superseded_error();
}

}  // namespace sparsefs::metadata
