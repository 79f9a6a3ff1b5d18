#include "metadata/locks/lock_reaper.h"

#include <spdlog/spdlog.h>

#include <charconv>
#include <ranges>
#include <set>

#include "base/metrics.h"
#include "metadata/locks/lock_keys.h"

namespace sparsefs::metadata {

namespace {

// A holder that is left out is added by a later conflict.
constexpr size_t kMaxSuspectCount = 1024;
// With no more holders than this, every blocked host reads them all, and finds those that died together in one timeout.
constexpr uint64_t kMaxReadHolderCount = 64;
constexpr Duration kCountInterval = std::chrono::minutes(1);

std::chrono::seconds get_wall_seconds() {
  return std::chrono::floor<std::chrono::seconds>(get_wall_time().time_since_epoch());
}

etcd::Put make_revocation_put(const std::string& holder_id) {
  return {keys::format_lock_revocation(holder_id), std::to_string(get_wall_seconds().count())};
}

bool is_expired(const etcd::KeyValue& revocation) {
  int64_t seconds = 0;
  std::from_chars(revocation.value.data(), revocation.value.data() + revocation.value.size(), seconds);
  return std::chrono::seconds(seconds) < get_wall_seconds() - LockReaper::kRevocationRetention;
}

}  // namespace

Status LockReaper::run_pass(const CallContext& context) {
  std::vector<etcd::KeyValue> holders;
  const auto add_holder = [&](const etcd::KeyValue& holder) {
    holders.push_back(holder);
    return Status();
  };
  TRY(etcd_.scan(std::string(keys::kLockHolders), 0, add_holder, context));
  TRY(remove_expired_holders(holders, context));
  if (clock_.now() < next_collection_time_) return {};
  next_collection_time_ = clock_.now() + kCollectionInterval;
  return collect_revocations(context);
}

Result<bool> LockReaper::check_suspects(bool is_blocked, const CallContext& context) {
  if (is_blocked && clock_.now() >= next_count_time_) {
    etcd::Get get = etcd::make_prefix_get(std::string(keys::kLockHolders));
    get.limit = kMaxReadHolderCount + 1;
    const auto result = TRY(etcd_.execute({.on_success = {get}}, context));
    if (result.results.at(0).size() < get.limit) return remove_expired_holders(result.results.at(0), context);
    next_count_time_ = clock_.now() + kCountInterval;
  }
  std::vector<etcd::Operation> gets;
  gets.reserve(suspects_.size());
  for (const auto& [key, heartbeat] : suspects_) gets.emplace_back(etcd::Get{key});
  const auto holders = TRY(etcd_.execute_in_batches(gets, context)).results | std::views::join |
                       std::ranges::to<std::vector<etcd::KeyValue>>();
  const auto previous_suspects = std::exchange(suspects_, {});
  for (const etcd::KeyValue& holder : holders) {
    const etcd::Sequence heartbeat = previous_suspects.at(holder.key);
    if (heartbeat == 0 || heartbeat == holder.mod_revision || holder.value == keys::kRevokedHolderValue) {
      suspects_[holder.key] = holder.mod_revision;
    }
  }
  return remove_expired_holders(holders, context);
}

void LockReaper::add_suspect(const std::string& holder_key) {
  if (suspects_.size() < kMaxSuspectCount) suspects_.try_emplace(holder_key, 0);
}

Result<bool> LockReaper::remove_expired_holders(std::span<const etcd::KeyValue> holders, const CallContext& context) {
  ExpiryDetector::Heartbeats heartbeats;
  for (const etcd::KeyValue& holder : holders) heartbeats[holder.key] = holder.mod_revision;
  const std::set<std::string> expired_keys = detector_.find_expired_ids(heartbeats, clock_.now());
  bool has_revoked = false;
  const Status status = [&]() -> Status {
    std::set<std::string> revoked_ids;
    for (const etcd::KeyValue& holder : holders) {
      if (holder.value != keys::kRevokedHolderValue) {
        if (!expired_keys.contains(holder.key) || !TRY(revoke_holder(holder, context))) continue;
        has_revoked = true;
      }
      revoked_ids.insert(holder.key.substr(keys::kLockHolders.size()));
    }
    return revoked_ids.empty() ? Status() : delete_holders(revoked_ids, context);
  }();
  if (!status) detector_.clear_observations();  // While etcd refuses writes, it refuses heartbeats too.
  return status.transform([&] { return has_revoked; });
}

// A mount that stops cleanly unregisters, and leaves the tokens of its processes. Their holder gets its record here.
Status LockReaper::collect_revocations(const CallContext& context) {
  std::map<std::string, std::vector<std::string>> tokens_by_holder;
  std::vector<etcd::Operation> writes;
  const auto add_token = [&](const etcd::KeyValue& token) {
    tokens_by_holder[token.value].push_back(token.key);
    return Status();
  };
  const auto visit_holder = [&](const etcd::KeyValue& holder) {
    tokens_by_holder.erase(holder.key.substr(keys::kLockHolders.size()));
    return Status();
  };
  const auto visit_revocation = [&](const etcd::KeyValue& revocation) {
    const auto tokens = tokens_by_holder.extract(revocation.key.substr(keys::kLockRevocations.size()));
    if (!is_expired(revocation)) return Status();
    if (tokens) {
      for (const std::string& token_key : tokens.mapped()) writes.emplace_back(etcd::Delete{token_key});
    }
    writes.emplace_back(etcd::Delete{revocation.key});
    return Status();
  };
  TRY(etcd_.scan(std::string(keys::kLockTokens), 0, add_token, context));
  TRY(etcd_.scan(std::string(keys::kLockHolders), 0, visit_holder, context));
  TRY(etcd_.scan(std::string(keys::kLockRevocations), 0, visit_revocation, context));
  for (const auto& [holder_id, token_keys] : tokens_by_holder) writes.emplace_back(make_revocation_put(holder_id));
  if (!writes.empty()) TRY(etcd_.execute_in_batches(writes, context));
  return {};
}

// The grace period has no locks, and only ends.
Result<bool> LockReaper::revoke_holder(const etcd::KeyValue& holder, const CallContext& context) {
  static auto& revoked_count = get_counter("revoked_lock_holders", "Hosts that lost their file locks to a timeout");
  const etcd::Compare is_unchanged = etcd::require_mod_revision(holder.key, holder.mod_revision);
  if (holder.key == keys::kLockGracePeriod) {
    TRY(etcd_.execute({{is_unchanged}, {etcd::Delete{holder.key}}}, context));
    return false;
  }
  const std::string holder_id = holder.key.substr(keys::kLockHolders.size());
  const etcd::Transaction revocation{
      {is_unchanged}, {etcd::Put{holder.key, keys::kRevokedHolderValue}, make_revocation_put(holder_id)}};
  if (!TRY(etcd_.execute(revocation, context)).succeeded) return false;
  revoked_count.Increment();
  spdlog::warn("releasing the file locks of {}: no heartbeat for {} ms", holder_id, kHolderTimeout.count());
  return true;
}

// A revoked holder can add no key, so the scan finds them all. Its own key goes last, so that another reaper finishes
// the removal if this one stops.
Status LockReaper::delete_holders(const std::set<std::string>& holder_ids, const CallContext& context) {
  std::vector<etcd::Operation> deletions;
  // The exclusive keys of a file go in one operation: a commit that depends on one must not outlast another.
  std::set<std::string> prefixes;
  const auto add_deletion = [&](const etcd::KeyValue& lock) {
    const std::string prefix = lock.key.substr(0, lock.key.rfind('/') + 1);
    if (holder_ids.contains(lock.value) && prefixes.insert(prefix).second) {
      deletions.emplace_back(etcd::make_prefix_delete(prefix));
    }
    return Status();
  };
  TRY(etcd_.scan(std::string(keys::kFileLocks), 0, add_deletion, context));
  for (const std::string& holder_id : holder_ids) {
    deletions.emplace_back(etcd::Delete{keys::format_lock_holder(holder_id)});
  }
  TRY(etcd_.execute_in_batches(deletions, context));
  return {};
}

}  // namespace sparsefs::metadata
