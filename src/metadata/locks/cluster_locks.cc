#include "metadata/locks/cluster_locks.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/hash.h"
#include "base/metrics.h"
#include "metadata/locks/lock_keys.h"
#include "metadata/session/pins.h"
#include "net/retry.h"

namespace sparsefs::metadata {
namespace {

constexpr Duration kBackgroundTimeout = std::chrono::seconds(5);
constexpr Duration kShutdownTimeout = std::chrono::seconds(2);
constexpr Duration kIdleHolderTimeout = std::chrono::seconds(30);
constexpr Duration kHandoverTimeout = std::chrono::minutes(1);
constexpr Duration kGracePollInterval{500};
constexpr Duration kReapingPeriod = 2 * LockReaper::kHolderTimeout;

LockKind get_lock_kind(const LockRange& range) {
  return range.is_exclusive() ? LockKind::kExclusive : LockKind::kShared;
}

std::vector<LockKind> list_conflicting_kinds(LockKind kind) {
  if (kind == LockKind::kShared) return {LockKind::kExclusive};
  return {LockKind::kExclusive, LockKind::kShared};
}

// Deletes the tokens of the other holders of `id`, as part of an exclusive grant to `holder_id`.
void add_token_deletions(InodeId id, const std::string& holder_id, std::vector<etcd::Operation>& writes) {
  const std::string prefix = keys::format_lock_token(format_kind_prefix(id, LockKind::kExclusive));
  const std::string own_prefix = prefix + holder_id + "/";
  writes.emplace_back(etcd::Delete{prefix, own_prefix});
  writes.emplace_back(etcd::Delete{etcd::get_prefix_end(own_prefix), etcd::get_prefix_end(prefix)});
}

etcd::Compare require_no_newer_key(std::string begin, std::string end, etcd::Sequence revision) {
  etcd::Compare condition = revision == 0 ? etcd::require_absent(std::move(begin))
                                          : etcd::require_unchanged_since(std::move(begin), revision);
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

std::vector<etcd::Compare> require_live_holder(const LockHolder& holder) {
  const std::string key = keys::format_lock_holder(holder.id);
  return {etcd::require_create_revision(key, holder.create_revision),
          {.key = key, .target = etcd::Compare::Target::kValue, .value = keys::kLiveHolderValue}};
}

// A key that release() has deleted, or that was never created, is dropped too: a proxy may repeat its transaction.
LockKey::~LockKey() {
  decltype(locks_.state_
               .held_locks)::node_type held_lock;  // Its reclaimed key is destroyed after the mutex is released.
  const MutexLock lock(locks_.mutex_);
  held_lock = locks_.state_.held_locks.extract(state_.key);
  locks_.state_.dropped_keys.push_back(state_.key);
}

ClusterLocks::ClusterLocks(etcd::KeyValueStore& etcd, Clock& clock, std::string host_name)
    : etcd_(etcd), clock_(clock), host_name_(std::move(host_name)), reaper_(etcd, clock) {
  get_revocation_counter();  // An alert on its increase needs a 0 before the first revocation.
}

ClusterLocks::~ClusterLocks() {
  background_thread_.stop_task();
  {
    const MutexLock lock(mutex_);
    unregistration_time_ = {};
  }
  const CallContext context{make_deadline(kShutdownTimeout)};
  const Status status = maintain_own_keys(context).and_then([&] { return unregister_if_idle(context); });
  if (!status) spdlog::warn("this host's file locks stay until they time out: {}", status.error().message);
}

void ClusterLocks::start() {
  background_thread_.start_task([this](const std::stop_token& stop_token) {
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

Result<std::unique_ptr<LockKey>> ClusterLocks::try_acquire(InodeId id, const LockRange& range, LockWait* wait,
                                                           const CallContext& context) {
  const bool has_token = range == LockRange{LockMode::kExclusive};
  std::unique_ptr<LockKey> lock_key = TRY(try_acquire_key({id, get_lock_kind(range), range, has_token}, wait, context));
  if (!lock_key) return nullptr;
  const MutexLock lock(mutex_);
  state_.held_locks[lock_key->get_key()] = {id, range, lock_key->get_holder(), nullptr,
                                            lock_key->get_state().token_key};
  return lock_key;
}

Result<std::optional<LockRange>> ClusterLocks::find_conflict(InodeId id, const LockRange& range,
                                                             const CallContext& context) {
  const std::optional<LockRange> conflict =
      TRY(LockTable::read(etcd_, id, context)).find_conflict(get_holder_id(), range);
  if (conflict) start_reaping();
  return conflict;
}

Result<bool> ClusterLocks::has_later_write_lock(InodeId id, etcd::Sequence sequence,
                                                const std::string& former_holder_id, const CallContext& context) {
  const LockTable table = TRY(LockTable::read(etcd_, id, context));
  const std::string holder_id = get_holder_id();
  return std::ranges::any_of(table.list_entries(), [&](const LockTable::Entry& entry) {
    return entry.kind == LockKind::kExclusive && entry.create_revision > sequence && entry.holder_id != holder_id &&
           entry.holder_id != former_holder_id;
  });
}

Result<std::optional<std::vector<etcd::Compare>>> ClusterLocks::check_token(InodeId id, const std::string& token_key,
                                                                            const CallContext& context) {
  TRY(reclaim_locks(context));
  etcd::Transaction read;
  const auto token_read = read.add_get({token_key});
  const auto result = TRY(etcd_.execute(read, context));
  const etcd::KeyValue* token = result.find_key(token_read);
  if (token == nullptr) return std::nullopt;
  const std::string holder_id = get_holder_id();
  // This registration has reclaimed the lock, so any other key is that of a former holder.
  if (token->value == holder_id && TRY(is_registration_live(context)))
    return std::vector{etcd::require_present(token_key)};
  const LockTable table = TRY(LockTable::read(etcd_, id, context));
  const bool has_other_reader = std::ranges::any_of(table.list_entries(), [&](const LockTable::Entry& entry) {
    return entry.kind == LockKind::kShared && entry.holder_id != holder_id && entry.holder_id != token->value;
  });
  if (has_other_reader) return std::nullopt;
  const std::string prefix = format_kind_prefix(id, LockKind::kShared);
  return std::vector{etcd::require_present(token_key),
                     require_no_newer_key(prefix, etcd::get_prefix_end(prefix), result.revision)};
}

Result<bool> ClusterLocks::is_registration_live(const CallContext& context) {
  std::shared_ptr<LockHolder> holder;
  {
    const MutexLock lock(mutex_);
    holder = state_.holder;
  }
  if (holder && !holder->is_revoked) TRY(refresh_holder(*holder, context));
  return holder && !holder->is_revoked;
}

void ClusterLocks::drop_token(const std::string& token_key) {
  const MutexLock lock(mutex_);
  if (!token_key.empty()) state_.dropped_keys.push_back(token_key);
}

void ClusterLocks::release(std::vector<std::unique_ptr<LockKey>> lock_keys, const CallContext& context) {
  std::erase(lock_keys, nullptr);
  for (size_t index = lock_keys.size(); index-- > 0;) {
    const MutexLock lock(mutex_);
    auto held_lock = state_.held_locks.extract(lock_keys[index]->get_key());
    if (held_lock && held_lock.mapped().reclaimed_key) lock_keys.push_back(std::move(held_lock.mapped().reclaimed_key));
  }
  etcd::Transaction deletion;
  for (const auto& lock_key : lock_keys) {
    deletion.on_success.emplace_back(etcd::Delete{lock_key->get_key()});
    const std::string& token_key = lock_key->get_state().token_key;
    if (!token_key.empty()) deletion.on_success.emplace_back(etcd::Delete{token_key});
    drop_token(token_key);
  }
  if (!lock_keys.empty()) std::ignore = etcd_.execute(deletion, context);
}

void ClusterLocks::start_reaping() {
  const MutexLock lock(mutex_);
  state_.reaping_end_time = clock_.now() + kReapingPeriod;
}

void ClusterLocks::visit_state(const std::function<void(ClusterLockState&)>& visitor) {
  const MutexLock lock(mutex_);
  visitor(state_);
  unregistration_time_ = clock_.now() + kHandoverTimeout;
}

uint64_t ClusterLocks::allocate_key_number() {
  const MutexLock lock(mutex_);
  return ++state_.key_count;
}

std::string ClusterLocks::get_holder_id() {
  const MutexLock lock(mutex_);
  return state_.holder ? state_.holder->id : "";
}

Result<std::unique_ptr<LockKey>> ClusterLocks::try_acquire_key(const KeyRequest& request, LockWait* wait,
                                                               const CallContext& context) {
  // A nonblocking request first assumes that the file has no keys, which saves a read.
  LockTable table;
  net::Backoff backoff;
  for (size_t round = 0;; ++round) {
    if (round > 0 || wait != nullptr) table = TRY(LockTable::read(etcd_, request.inode_id, context));
    const ConflictCheck check{get_holder_id(), table.get_newest_revision()};
    if (!TRY(is_next_in_queue(request, table, check.holder_id, wait, context))) {
      start_reaping();
      return nullptr;
    }
    auto created = create_key(request, check, context);
    if (has_error_code(created, ErrorCode::kWouldBlock)) {
      start_reaping();
      if (TRY(find_conflict(request.inode_id, request.range, context))) return nullptr;
      clock_.sleep_for(kGracePollInterval, context.stop_token);
      if (wait != nullptr) return nullptr;
      TRY(check_context(context, "waiting for other hosts to reclaim their locks after a metadata restore"));
    } else if (!created || *created) {
      return created;
    } else if (round > 0 && !backoff.wait(context)) {
      TRY(check_context(context, "locking a range of a contended file"));
    }
  }
}

// The queue only decides who tries next. An upgrade passes the other waiters, which may wait for its owner, and a
// shared request passes all, as it does on Linux.
Result<bool> ClusterLocks::is_next_in_queue(const KeyRequest& request, const LockTable& table,
                                            const std::string& holder_id, LockWait* wait, const CallContext& context) {
  LockTable::Request query{holder_id, request.range};
  const bool is_blocked = table.is_blocked(query);
  if (wait == nullptr || !request.range.is_exclusive()) return !is_blocked;

  if (wait->queue_entry) query.queue_key = wait->queue_entry->get_key();
  if (wait->is_upgrade && table.has_upgrade_deadlock(query)) {
    return make_error(ErrorCode::kDeadlock, "two hosts wait for each other's lock on inode {}", request.inode_id);
  }
  wait->queue_position = wait->is_upgrade ? 0 : table.get_queue_position(query);
  if (!is_blocked && wait->queue_position == 0) return true;
  if (!table.has_key(query.queue_key)) {
    const LockKind kind = wait->is_upgrade ? LockKind::kUpgrader : LockKind::kWaiter;
    wait->queue_entry = TRY(create_key({request.inode_id, kind, request.range}, std::nullopt, context));
  }
  return false;
}

// The transaction is conditional on the holder's heartbeat, so a delayed copy cannot apply after the next one.
Result<std::unique_ptr<LockKey>> ClusterLocks::create_key(const KeyRequest& request,
                                                          const std::optional<ConflictCheck>& check,
                                                          const CallContext& context) {
  while (true) {
    const std::shared_ptr<LockHolder> holder = TRY(get_or_register_holder(context));
    const std::string holder_key = keys::format_lock_holder(holder->id);
    const std::string key =
        format_lock_key(request.inode_id, request.kind, holder->id, allocate_key_number(), request.range);
    const etcd::Sequence heartbeat = holder->heartbeat;
    etcd::Transaction transaction{{etcd::require_mod_revision(holder_key, heartbeat), etcd::require_absent(key)},
                                  {etcd::Put{key, holder->id}}};
    const auto stored_holder = transaction.add_get({holder_key}, etcd::Branch::kFailure);
    const auto stored_lock = transaction.add_get({key}, etcd::Branch::kFailure);
    const auto grace_period = transaction.add_get({keys::kLockGracePeriod}, etcd::Branch::kFailure);
    if (check) {
      // The keys of this host's earlier registration conflict like those of another host.
      const etcd::Sequence checked_revision = check->holder_id == holder->id ? check->revision : 0;
      transaction.conditions.push_back(etcd::require_absent(keys::kLockGracePeriod));
      for (const LockKind conflicting_kind : list_conflicting_kinds(request.kind)) {
        const std::string prefix = format_kind_prefix(request.inode_id, conflicting_kind);
        const std::string own_prefix = prefix + holder->id + "/";
        transaction.conditions.push_back(require_no_newer_key(prefix, own_prefix, checked_revision));
        transaction.conditions.push_back(
            require_no_newer_key(etcd::get_prefix_end(own_prefix), etcd::get_prefix_end(prefix), checked_revision));
      }
    }
    if (check && request.kind == LockKind::kExclusive)
      add_token_deletions(request.inode_id, holder->id, transaction.on_success);
    // The format version is known only after a first transaction, such as the registration.
    const bool has_token = request.has_token && etcd_.get_format_version() >= kMinLockTokenFormatVersion;
    const std::string token_key = has_token ? keys::format_lock_token(key) : "";
    if (has_token) transaction.on_success.emplace_back(etcd::Put{token_key, holder->id});
    auto lock_key =
        std::make_unique<LockKey>(*this, LockKeyState{.holder = holder, .key = key, .token_key = token_key});
    const auto reply = etcd_.execute(transaction, context);
    if (!reply) drop_token(token_key);
    const etcd::TransactionResult result = TRY(reply);
    lock_key->state_.creation_sequence = result.revision;
    if (result.succeeded) return lock_key;

    const std::vector<etcd::KeyValue>& stored = result.get_keys(stored_holder);
    if (stored.empty() || stored.front().create_revision != holder->create_revision ||
        stored.front().value != keys::kLiveHolderValue) {
      TRY(record_revocation(*holder, context));
      continue;
    }
    if (result.find_key(stored_lock) != nullptr) return lock_key;
    if (check && result.find_key(grace_period) != nullptr) {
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
    if (state_.holder && !state_.holder->is_revoked) return state_.holder;
  }
  auto holder = std::make_shared<LockHolder>(std::format("{}-{}", generate_random_id(), host_name_));
  const std::string key = keys::format_lock_holder(holder->id);
  etcd::Transaction transaction{{etcd::require_absent(key)}, {etcd::Put{key, keys::kLiveHolderValue}}};
  const auto stored_holder = transaction.add_get({key}, etcd::Branch::kBoth);
  const auto result = TRY(etcd_.execute(transaction, context));
  holder->create_revision = result.get_keys(stored_holder).at(0).create_revision;
  holder->heartbeat = holder->create_revision;
  const MutexLock lock(mutex_);
  if (!state_.holder || state_.holder->is_revoked) {
    state_.holder = std::move(holder);
  } else {
    state_.dropped_keys.push_back(key);  // Another thread has registered meanwhile.
  }
  return state_.holder;
}

Status ClusterLocks::send_heartbeat(LockHolder& holder, const CallContext& context) {
  const etcd::Put heartbeat{keys::format_lock_holder(holder.id), keys::kLiveHolderValue};
  const auto result = TRY(etcd_.execute({require_live_holder(holder), {heartbeat}}, context));
  if (!result.succeeded) return record_revocation(holder, context);
  advance_heartbeat(holder, result.revision);
  return {};
}

Status ClusterLocks::refresh_holder(LockHolder& holder, const CallContext& context) {
  const auto result = TRY(etcd_.execute({require_live_holder(holder)}, context));
  return result.succeeded ? Status() : record_revocation(holder, context);
}

Result<bool> ClusterLocks::has_key(const std::string& key, const CallContext& context) {
  return TRY(etcd_.execute({{etcd::require_present(key)}}, context)).succeeded;
}

Status ClusterLocks::record_revocation(LockHolder& holder, const CallContext& context) {
  if (holder.is_revoked) return {};
  const Status is_same_generation = etcd_.check_sequence(holder.create_revision, context);
  if (!has_error_code(is_same_generation, ErrorCode::kConflict)) TRY(is_same_generation);
  // The restore may have hidden that the locks had already passed to other hosts.
  const bool has_timed_out = is_same_generation || TRY(has_key(keys::format_lock_revocation(holder.id), context));
  if (!has_timed_out) holder.is_lost_in_restore = true;  // First, for a thread that has seen `is_revoked`.
  if (holder.is_revoked.exchange(true)) return {};
  if (has_timed_out) {
    get_revocation_counter().Increment();
    spdlog::error("this host lost its file locks: its heartbeats did not reach etcd for {} ms",
                  LockReaper::kHolderTimeout.count());
  } else {
    spdlog::warn("the metadata was restored; this host reclaims its file locks");
  }
  return {};
}

// A conflict does not stop it. If two hosts claim one lock, both are using it, and a third must wait for both.
Status ClusterLocks::reclaim_locks(const CallContext& context) {
  std::map<std::string, HeldLock> lost_locks;
  {
    const MutexLock lock(mutex_);
    for (const auto& [key, held_lock] : state_.held_locks) {
      if (held_lock.holder->is_lost_in_restore)
        lost_locks[key] = {.inode_id = held_lock.inode_id, .range = held_lock.range, .token_key = held_lock.token_key};
    }
  }
  for (const auto& [key, lost_lock] : lost_locks) {
    std::unique_ptr<LockKey> lock_key =
        TRY(create_key({lost_lock.inode_id, get_lock_kind(lost_lock.range), lost_lock.range}, std::nullopt, context));
    if (lock_key && !lost_lock.token_key.empty()) {
      // After the grace period another host may have had the lock.
      const etcd::Put token{lost_lock.token_key, lock_key->get_holder()->id};
      TRY(etcd_.execute({{etcd::require_present(keys::kLockGracePeriod)}, {token}}, context));
    }
    const MutexLock lock(mutex_);
    const auto held_lock = state_.held_locks.find(key);
    if (!lock_key || held_lock == state_.held_locks.end()) continue;
    held_lock->second.holder = lock_key->get_holder();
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
    holder = state_.holder;
    for (const std::string& key : state_.dropped_keys) deletions.emplace_back(etcd::Delete{key});
  }
  if (holder && !holder->is_revoked && (!deletions.empty() || clock_.now() >= next_heartbeat_time_)) {
    TRY(send_heartbeat(*holder, context));
    next_heartbeat_time_ = clock_.now() + kHeartbeatInterval;
  }
  if (deletions.empty()) return {};
  TRY(etcd_.execute_in_batches(deletions, context));
  const MutexLock lock(mutex_);
  state_.dropped_keys.erase(state_.dropped_keys.begin(), state_.dropped_keys.begin() + std::ssize(deletions));
  return {};
}

Status ClusterLocks::unregister_if_idle(const CallContext& context) {
  std::shared_ptr<LockHolder> holder;
  {
    const MutexLock lock(mutex_);
    // Every LockKey and every running request shares the holder.
    const bool is_unused = state_.holder.use_count() == 1 && state_.dropped_keys.empty();
    if (!is_unused || clock_.now() < unregistration_time_) return {};
    holder = std::move(state_.holder);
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
    if (clock_.now() >= state_.reaping_end_time) return {};
  }
  return reaper_.run_pass(context);
}

}  // namespace sparsefs::metadata
