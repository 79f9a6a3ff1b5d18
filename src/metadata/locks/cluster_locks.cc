#include "metadata/locks/cluster_locks.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "base/hash.h"
#include "base/metrics.h"
#include "metadata/locks/lock_keys.h"
#include "metadata/session/pins.h"

namespace sparsefs::metadata {
namespace {

constexpr std::string_view kShared = "shared";
constexpr std::string_view kExclusive = "exclusive";
constexpr std::string_view kWaiter = "waiter";
constexpr std::string_view kUpgrader = "upgrader";
// A shared request conflicts with the first alone.
constexpr std::array kLockKinds{kExclusive, kShared};

constexpr Duration kBackgroundTimeout = std::chrono::seconds(5);
constexpr Duration kShutdownTimeout = std::chrono::seconds(2);
constexpr Duration kIdleHolderTimeout = std::chrono::seconds(30);
constexpr Duration kGracePollInterval{500};
constexpr Duration kReapingPeriod = 2 * LockReaper::kHolderTimeout;

std::string format_kind_prefix(InodeId id, std::string_view kind) {
  return std::format("{}{}/", keys::format_file_locks(id), kind);
}

std::vector<etcd::Compare> require_live_holder(const LockHolder& holder) {
  const std::string key = keys::format_lock_holder(holder.id);
  return {etcd::require_create_revision(key, holder.create_revision),
          {.key = key, .target = etcd::Compare::Target::kValue, .value = keys::kLiveHolderValue}};
}

etcd::Compare require_empty_range(std::string begin, std::string end) {
  etcd::Compare condition = etcd::require_absent(std::move(begin));
  condition.range_end = std::move(end);
  return condition;
}

void advance_heartbeat(LockHolder& holder, etcd::Sequence heartbeat) {
  etcd::Sequence known = holder.heartbeat;
  while (known < heartbeat && !holder.heartbeat.compare_exchange_weak(known, heartbeat)) {
  }
}

prometheus::Counter& get_revocation_counter() {
  return get_counter("lock_revocations", "Times that this host found its file locks released");
}

}  // namespace

LockKey::~LockKey() {
  decltype(locks_.held_locks_)::node_type held_lock;  // Its reclaimed key is destroyed after the mutex is released.
  const MutexLock lock(locks_.mutex_);
  held_lock = locks_.held_locks_.extract(key_);
  if (!is_deleted_ || may_have_delayed_put_) locks_.dropped_keys_.push_back(key_);
}

ClusterLocks::ClusterLocks(etcd::KeyValueStore& etcd, Clock& clock, std::string host_name)
    : etcd_(etcd), clock_(clock), host_name_(std::move(host_name)), reaper_(etcd, clock) {
  get_revocation_counter();  // An alert on its increase needs a 0 before the first revocation.
}

ClusterLocks::~ClusterLocks() {
  background_thread_ = {};
  {
    const MutexLock lock(mutex_);
    unregistration_time_ = {};
  }
  const CallContext context{make_deadline(kShutdownTimeout)};
  const Status status = maintain_own_keys(context).and_then([&] { return unregister_if_idle(context); });
  if (!status) spdlog::warn("this host's file locks stay until they time out: {}", status.error().message);
}

void ClusterLocks::start() {
  background_thread_ = std::jthread([this](const std::stop_token& stop_token) {
    bool was_healthy = true;
    while (clock_.sleep_for(LockReaper::kPassInterval, stop_token)) {
      const Status status = run_background_pass({make_deadline(kBackgroundTimeout), Priority::kCommit, stop_token});
      if (!status && was_healthy && !stop_token.stop_requested()) {
        spdlog::warn("cannot renew file locks: {}", status.error().message);
      }
      was_healthy = status.has_value();
    }
  });
}

Result<std::unique_ptr<LockKey>> ClusterLocks::try_acquire(InodeId id, LockMode mode, LockWait* wait,
                                                           const CallContext& context) {
  if (wait != nullptr && !TRY(is_next_in_queue(id, mode, *wait, context))) return nullptr;
  const bool is_exclusive = mode == LockMode::kExclusive;
  const std::string_view kind = is_exclusive ? kExclusive : kShared;
  const auto conflicting_kinds = std::span(kLockKinds).first(is_exclusive ? 2 : 1);
  auto created = create_key(id, kind, conflicting_kinds, context);
  while (has_error_code(created, ErrorCode::kWouldBlock)) {
    start_reaping();
    if (TRY(find_conflict(id, mode, context))) return nullptr;
    clock_.sleep_for(kGracePollInterval, context.stop_token);
    if (wait != nullptr) return nullptr;
    TRY(check_context(context, "waiting for other hosts to reclaim their locks after a metadata restore"));
    created = create_key(id, kind, conflicting_kinds, context);
  }
  std::unique_ptr<LockKey> lock_key = TRY(std::move(created));
  if (!lock_key) {
    start_reaping();
    return nullptr;
  }
  const MutexLock lock(mutex_);
  held_locks_[lock_key->key_] = {id, std::string(kind), lock_key->holder_};
  return lock_key;
}

Result<std::optional<LockMode>> ClusterLocks::find_conflict(InodeId id, LockMode mode, const CallContext& context) {
  return find_conflict_among(TRY(read_file_locks(id, context)), id, mode);
}

void ClusterLocks::release(std::vector<std::unique_ptr<LockKey>> lock_keys, const CallContext& context) {
  std::erase(lock_keys, nullptr);
  for (size_t index = lock_keys.size(); index-- > 0;) {
    const MutexLock lock(mutex_);
    auto held_lock = held_locks_.extract(lock_keys[index]->key_);
    if (held_lock && held_lock.mapped().reclaimed_key) lock_keys.push_back(std::move(held_lock.mapped().reclaimed_key));
  }
  etcd::Transaction deletion;
  for (const auto& lock_key : lock_keys) deletion.on_success.emplace_back(etcd::Delete{lock_key->key_});
  if (lock_keys.empty() || !etcd_.execute(deletion, context)) return;
  for (const auto& lock_key : lock_keys) lock_key->is_deleted_ = true;
}

void ClusterLocks::start_reaping() {
  const MutexLock lock(mutex_);
  reaping_end_time_ = clock_.now() + kReapingPeriod;
}

Result<std::vector<etcd::KeyValue>> ClusterLocks::read_file_locks(InodeId id, const CallContext& context) {
  std::vector<etcd::KeyValue> lock_keys;
  const auto add_key = [&](const etcd::KeyValue& key) {
    lock_keys.push_back(key);
    return Status();
  };
  TRY(etcd_.scan(keys::format_file_locks(id), 0, add_key, context));
  return lock_keys;
}

std::optional<LockMode> ClusterLocks::find_conflict_among(const std::vector<etcd::KeyValue>& lock_keys, InodeId id,
                                                          LockMode mode) {
  const MutexLock lock(mutex_);
  const std::string holder_id = holder_ ? holder_->id : "";
  const auto has_other_holder = [&](std::string_view kind) {
    return std::ranges::any_of(lock_keys, [&, prefix = format_kind_prefix(id, kind)](const etcd::KeyValue& key) {
      return key.key.starts_with(prefix) && key.value != holder_id;
    });
  };
  std::optional<LockMode> conflict;
  if (mode == LockMode::kExclusive && has_other_holder(kShared)) conflict = LockMode::kShared;
  if (has_other_holder(kExclusive)) conflict = LockMode::kExclusive;
  if (conflict) reaping_end_time_ = clock_.now() + kReapingPeriod;
  return conflict;
}

// The queue only decides who tries next; create_key() alone keeps the exclusion. An upgrade passes the other waiters,
// which cannot proceed before it, and a shared request passes all, as it does on Linux.
Result<bool> ClusterLocks::is_next_in_queue(InodeId id, LockMode mode, LockWait& wait, const CallContext& context) {
  const std::vector<etcd::KeyValue> lock_keys = TRY(read_file_locks(id, context));
  const bool has_conflict = find_conflict_among(lock_keys, id, mode).has_value();
  if (mode == LockMode::kShared) return !has_conflict;

  const auto entry = std::ranges::find(lock_keys, wait.queue_entry ? wait.queue_entry->key_ : "", &etcd::KeyValue::key);
  const auto count_earlier_entries = [&](std::string_view kind) -> size_t {
    return std::ranges::count_if(lock_keys, [&, prefix = format_kind_prefix(id, kind)](const etcd::KeyValue& key) {
      return key.key.starts_with(prefix) && (entry == lock_keys.end() || key.create_revision < entry->create_revision);
    });
  };
  if (wait.is_upgrade && has_conflict && count_earlier_entries(kUpgrader) > 0) {
    return make_error(ErrorCode::kDeadlock, "two holders of a shared lock on inode {} wait to upgrade it", id);
  }
  wait.queue_position = wait.is_upgrade ? 0 : count_earlier_entries(kWaiter);
  if (!has_conflict && wait.queue_position == 0) return true;
  if (entry == lock_keys.end()) {
    wait.queue_entry = TRY(create_key(id, wait.is_upgrade ? kUpgrader : kWaiter, {}, context));
  }
  start_reaping();
  return false;
}

// The transaction is conditional on the holder's heartbeat, so a delayed copy cannot apply after the next one.
Result<std::unique_ptr<LockKey>> ClusterLocks::create_key(InodeId id, std::string_view kind,
                                                          std::span<const std::string_view> conflicting_kinds,
                                                          const CallContext& context) {
  while (true) {
    const std::shared_ptr<LockHolder> holder = TRY(get_or_register_holder(context));
    const std::string holder_key = keys::format_lock_holder(holder->id);
    const std::string key = std::format("{}{}/{}", format_kind_prefix(id, kind), holder->id, ++key_count_);
    const etcd::Sequence heartbeat = holder->heartbeat;
    etcd::Transaction transaction{{etcd::require_mod_revision(holder_key, heartbeat), etcd::require_absent(key)},
                                  {etcd::Put{key, holder->id}}};
    const auto stored_holder = transaction.add_get({holder_key}, etcd::Branch::kFailure);
    const auto stored_lock = transaction.add_get({key}, etcd::Branch::kFailure);
    const auto grace_period = transaction.add_get({keys::kLockGracePeriod}, etcd::Branch::kFailure);
    if (!conflicting_kinds.empty()) transaction.conditions.push_back(etcd::require_absent(keys::kLockGracePeriod));
    for (const std::string_view conflicting_kind : conflicting_kinds) {
      const std::string prefix = format_kind_prefix(id, conflicting_kind);
      const std::string own_prefix = prefix + holder->id + "/";
      transaction.conditions.push_back(require_empty_range(prefix, own_prefix));
      transaction.conditions.push_back(
          require_empty_range(etcd::get_prefix_end(own_prefix), etcd::get_prefix_end(prefix)));
    }
    auto lock_key = std::make_unique<LockKey>(*this, holder, key);
    const auto result = TRY(etcd_.execute(transaction, context));
    lock_key->may_have_delayed_put_ = result.was_resent;
    if (result.succeeded) return lock_key;

    lock_key->is_deleted_ = !result.was_resent;
    const std::vector<etcd::KeyValue>& stored = result.get_keys(stored_holder);
    if (stored.empty() || stored.front().create_revision != holder->create_revision ||
        stored.front().value != keys::kLiveHolderValue) {
      TRY(record_revocation(*holder, context));
      continue;
    }
    if (result.find_key(stored_lock) != nullptr) return lock_key;
    if (!conflicting_kinds.empty() && result.find_key(grace_period) != nullptr) {
      return make_error(ErrorCode::kWouldBlock, "hosts are reclaiming their locks after a metadata restore");
    }
    if (stored.front().mod_revision == heartbeat) return nullptr;
    advance_heartbeat(*holder, stored.front().mod_revision);
  }
}

// A registration whose reply is lost has no locks, and a reaper removes it.
Result<std::shared_ptr<LockHolder>> ClusterLocks::get_or_register_holder(const CallContext& context) {
  {
    const MutexLock lock(mutex_);
    unregistration_time_ = clock_.now() + kIdleHolderTimeout;
    if (holder_ && !holder_->is_revoked) return holder_;
  }
  auto holder = std::make_shared<LockHolder>(std::format("{}-{}", generate_random_id(), host_name_));
  const std::string key = keys::format_lock_holder(holder->id);
  etcd::Transaction transaction{{etcd::require_absent(key)}, {etcd::Put{key, keys::kLiveHolderValue}}};
  const auto stored_holder = transaction.add_get({key}, etcd::Branch::kBoth);
  const auto result = TRY(etcd_.execute(transaction, context));
  holder->create_revision = result.get_keys(stored_holder).at(0).create_revision;
  holder->heartbeat = holder->create_revision;
  const MutexLock lock(mutex_);
  if (!holder_ || holder_->is_revoked) {
    holder_ = std::move(holder);
  } else {
    dropped_keys_.push_back(key);  // Another thread has registered meanwhile.
  }
  return holder_;
}

Status ClusterLocks::send_heartbeat(LockHolder& holder, const CallContext& context) {
  const etcd::Put heartbeat{keys::format_lock_holder(holder.id), keys::kLiveHolderValue};
  const auto result = TRY(etcd_.execute({require_live_holder(holder), {heartbeat}}, context));
  if (!result.succeeded) return record_revocation(holder, context);
  advance_heartbeat(holder, result.revision);
  return {};
}

Status ClusterLocks::record_revocation(LockHolder& holder, const CallContext& context) {
  const Status is_same_generation = etcd_.check_sequence(holder.create_revision, context);
  if (!has_error_code(is_same_generation, ErrorCode::kConflict)) TRY(is_same_generation);
  if (holder.is_revoked.exchange(true)) return {};
  if (is_same_generation) {
    get_revocation_counter().Increment();
    spdlog::error("this host lost its file locks: its heartbeats did not reach etcd for {} ms",
                  LockReaper::kHolderTimeout.count());
  } else {
    holder.is_lost_in_restore = true;
    spdlog::warn("the metadata was restored; this host reclaims its file locks");
  }
  return {};
}

// A conflict does not stop it. If two hosts claim one lock, both are using it, and a third must wait for both.
Status ClusterLocks::reclaim_locks(const CallContext& context) {
  std::map<std::string, HeldLock> lost_locks;
  {
    const MutexLock lock(mutex_);
    for (const auto& [key, held_lock] : held_locks_) {
      if (held_lock.holder->is_lost_in_restore) lost_locks[key] = {held_lock.inode_id, held_lock.kind};
    }
  }
  for (const auto& [key, lost_lock] : lost_locks) {
    std::unique_ptr<LockKey> lock_key = TRY(create_key(lost_lock.inode_id, lost_lock.kind, {}, context));
    const MutexLock lock(mutex_);
    const auto held_lock = held_locks_.find(key);
    if (!lock_key || held_lock == held_locks_.end()) continue;
    held_lock->second.holder = lock_key->holder_;
    std::swap(held_lock->second.reclaimed_key, lock_key);
  }
  return {};
}

// The heartbeat must precede the deletions: it stops any delayed transaction that would create a key again.
Status ClusterLocks::maintain_own_keys(const CallContext& context) {
  std::shared_ptr<LockHolder> holder;
  std::vector<etcd::Operation> deletions;
  {
    const MutexLock lock(mutex_);
    holder = holder_;
    for (const std::string& key : dropped_keys_) deletions.emplace_back(etcd::Delete{key});
  }
  if (holder && !holder->is_revoked && (!deletions.empty() || clock_.now() >= next_heartbeat_time_)) {
    TRY(send_heartbeat(*holder, context));
    next_heartbeat_time_ = clock_.now() + kHeartbeatInterval;
  }
  if (deletions.empty()) return {};
  TRY(etcd_.execute_in_batches(deletions, context));
  const MutexLock lock(mutex_);
  dropped_keys_.erase(dropped_keys_.begin(), dropped_keys_.begin() + std::ssize(deletions));
  return {};
}

Status ClusterLocks::unregister_if_idle(const CallContext& context) {
  std::shared_ptr<LockHolder> holder;
  {
    const MutexLock lock(mutex_);
    // Every LockKey and every running request shares the holder.
    const bool is_unused = holder_.use_count() == 1 && dropped_keys_.empty();
    if (!is_unused || clock_.now() < unregistration_time_) return {};
    holder = std::move(holder_);
  }
  TRY(etcd_.execute({require_live_holder(*holder), {etcd::Delete{keys::format_lock_holder(holder->id)}}}, context));
  return {};
}

Status ClusterLocks::run_background_pass(const CallContext& context) {
  TRY(maintain_own_keys(context));
  TRY(reclaim_locks(context));
  TRY(unregister_if_idle(context));
  {
    const MutexLock lock(mutex_);
    if (clock_.now() >= reaping_end_time_) return {};
  }
  return reaper_.run_pass(context);
}

}  // namespace sparsefs::metadata
