#include "metadata/locks/cluster_locks.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/hash.h"
#include "base/metrics.h"
#include "base/stop_token_union.h"
#include "metadata/locks/lock_keys.h"
#include "metadata/locks/lock_queue.h"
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
constexpr size_t kMaxSuspectCountPerConflict = 16;

// A new watch needs a connection, and etcd starts it up to 100 ms late.
constexpr Duration kPollingTime{200};
constexpr Duration kMaxPollInterval{50};
constexpr Duration kPollIntervalPerQueuedRequest{5};
constexpr Duration kMaxQueuedPollInterval{1000};
// The attempt after the timeout of a watch finds a dead holder if no maintenance node does.
constexpr Duration kMinWatchTimeout = std::chrono::seconds(1);
constexpr Duration kMaxWatchTimeout = std::chrono::minutes(1);
// For the first few exclusive requests of a file, and for the others, of which there can be thousands.
constexpr Duration kShortKeepaliveInterval = std::chrono::seconds(1);
constexpr Duration kLongKeepaliveInterval = std::chrono::seconds(5);

// Returns between half of `limit` and `limit`, so that waiters which began together do not stay together.
Duration draw_duration(Duration limit) {
  return limit - Duration(net::get_jitter_generator()() % (limit.count() / 2 + 1));
}

bool uses_ticket(const LockRange& range, const LockWait* wait) {
  return wait != nullptr && !wait->is_upgrade && range == LockRange{LockMode::kExclusive};
}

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
  contended_inode_id_ = lock_key ? 0 : id;
  if (!lock_key) return nullptr;
  const MutexLock lock(mutex_);
  for (auto [watch, last] = watches_.equal_range(id); watch != last; ++watch) watch->second.request_stop();
  state_.held_locks[lock_key->get_key()] = {id, range, lock_key->get_holder(), nullptr,
                                            lock_key->get_state().token_key};
  return lock_key;
}

void ClusterLocks::wait_for_turn(LockWait& wait, const std::stop_token& stop_token) {
  // Every shared request wakes at each release, so it polls only at its start.
  if (!wait.awaited_key || (wait.range.is_exclusive() && wait.awaited_key != wait.blocking_key)) {
    wait.start_time = clock_.now();
  }
  wait.awaited_key = wait.blocking_key;
  const auto waited_time = std::chrono::duration_cast<Duration>(clock_.now() - wait.start_time);
  const bool is_far = wait.queue_position >= QueuePosition::kMaxPredecessorCount;
  if (!wait.blocking_key.empty() && (is_far || waited_time >= kPollingTime)) {
    const Duration timeout = is_far ? kMaxWatchTimeout : std::clamp(waited_time, kMinWatchTimeout, kMaxWatchTimeout);
    const Duration keepalive_interval =
        is_far || !wait.range.is_exclusive() ? kLongKeepaliveInterval : kShortKeepaliveInterval;
    const CallContext context{make_deadline(draw_duration(timeout)), Priority::kDemandRead, stop_token};
    if (watch_blocking_key(wait, keepalive_interval, context)) return;
    if (is_far) clock_.sleep_for(draw_duration(kMaxQueuedPollInterval), stop_token);
  }
  clock_.sleep_for(std::clamp(waited_time / 4, Duration(1), kMaxPollInterval) +
                       std::min<Duration>(kPollIntervalPerQueuedRequest * wait.queue_position, kMaxQueuedPollInterval),
                   stop_token);
}

bool ClusterLocks::watch_blocking_key(const LockWait& wait, Duration keepalive_interval, const CallContext& context) {
  const std::stop_source grant_source;
  decltype(watches_)::iterator watch;
  {
    const MutexLock lock(mutex_);
    const bool is_covered = std::ranges::any_of(state_.held_locks | std::views::values, [&](const HeldLock& held) {
      return held.inode_id == wait.inode_id && held.range.covers(wait.range);
    });
    if (is_covered) return false;
    watch = watches_.emplace(wait.inode_id, grant_source);
  }
  const StopTokenUnion stop_tokens(context.stop_token, grant_source.get_token());
  const Status status = wait_for_key_change(etcd_, wait.blocking_key, wait.read_sequence, keepalive_interval,
                                            {context.deadline, context.priority, stop_tokens.get_token()});
  const MutexLock lock(mutex_);
  watches_.erase(watch);
  return status.has_value();
}

Result<std::optional<LockRange>> ClusterLocks::find_conflict(InodeId id, const LockRange& range,
                                                             const CallContext& context) {
  const LockTable table = TRY(LockTable::read_conflicting_kinds(etcd_, id, range.mode, context));
  const std::string holder_id = get_holder_id();
  add_suspects(table.list_blockers(holder_id, range));
  return table.find_conflict(holder_id, range);
}

Result<bool> ClusterLocks::has_later_write_lock(InodeId id, etcd::Sequence sequence,
                                                const std::string& former_holder_id, const CallContext& context) {
  const LockTable table = TRY(LockTable::read_conflicting_kinds(etcd_, id, LockMode::kShared, context));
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
  const LockTable table = TRY(LockTable::read_conflicting_kinds(etcd_, id, LockMode::kExclusive, context));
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

void ClusterLocks::add_suspect(std::string holder_key) {
  const MutexLock lock(mutex_);
  new_suspects_.insert(std::move(holder_key));
}

void ClusterLocks::add_suspects(std::span<const LockTable::Entry* const> blockers) {
  for (const LockTable::Entry* blocker : blockers | std::views::take(kMaxSuspectCountPerConflict)) {
    add_suspect(keys::format_lock_holder(blocker->holder_id));
  }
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
  net::Backoff backoff;
  for (size_t round = 0;; ++round) {
    // A nonblocking request first assumes that the file has no keys, which saves a read.
    std::optional<ConflictCheck> check = ConflictCheck{get_holder_id()};
    if (round > 0 || wait != nullptr || contended_inode_id_ == request.inode_id) {
      check = TRY(check_turn(request, wait, context));
    }
    if (!check) return nullptr;
    auto created = create_key(request, check, context);
    if (has_error_code(created, ErrorCode::kWouldBlock)) {
      add_suspect(keys::kLockGracePeriod);
      if (uses_ticket(request.range, wait) && !wait->queue_entry) TRY(join_queue(request, *wait, context));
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
Result<std::optional<ClusterLocks::ConflictCheck>> ClusterLocks::check_turn(const KeyRequest& request, LockWait* wait,
                                                                            const CallContext& context) {
  if (wait != nullptr) {
    wait->inode_id = request.inode_id;
    wait->range = request.range;
    wait->blocking_key.clear();
  }
  if (uses_ticket(request.range, wait)) return check_queued_turn(request, *wait, context);
  const LockTable table = TRY(LockTable::read_conflicting_kinds(etcd_, request.inode_id, request.range.mode, context));
  ConflictCheck check{get_holder_id(), table.get_newest_revision()};
  const auto blockers = table.list_blockers(check.holder_id, request.range);
  add_suspects(blockers);
  if (wait == nullptr || !request.range.is_exclusive()) {
    if (blockers.empty()) return check;
    if (wait != nullptr && table.get_sequence() != 0) {
      wait->blocking_key = blockers.front()->key;
      wait->read_sequence = table.get_sequence();
    }
    return std::nullopt;
  }

  // These requests poll, because a new key can complete a deadlock, or let them pass a waiter.
  const LockTable::Request query{check.holder_id, request.range, wait->queue_entry ? wait->queue_entry->get_key() : ""};
  if (wait->is_upgrade && table.has_upgrade_deadlock(query)) {
    return make_error(ErrorCode::kDeadlock, "two hosts wait for each other's lock on inode {}", request.inode_id);
  }
  wait->queue_position = wait->is_upgrade ? 0 : table.get_queue_position(query);
  if (blockers.empty() && wait->queue_position == 0) return check;
  if (wait->queue_position > 0) add_suspects(table.list_blockers(check.holder_id, request.range, UINT64_MAX));
  if (!table.has_key(query.queue_key)) {
    const LockKind kind = wait->is_upgrade ? LockKind::kUpgrader : LockKind::kWaiter;
    wait->queue_entry = TRY(create_key({request.inode_id, kind, request.range}, std::nullopt, context));
  }
  return std::nullopt;
}

// A waiter without a ticket waits for the entries that were created before its own. The head of the queue waits only
// for such waiters that are older than its ticket, and so than every entry, which excludes a cycle.
Result<std::optional<ClusterLocks::ConflictCheck>> ClusterLocks::check_queued_turn(const KeyRequest& request,
                                                                                   LockWait& wait,
                                                                                   const CallContext& context) {
  const QueuePosition position =
      TRY(read_queue_position(etcd_, request.inode_id, wait.queue_entry ? wait.queue_entry->get_key() : "", context));
  ConflictCheck check{get_holder_id(), position.table.get_newest_revision()};
  if (!position.has_entry) {
    wait.queue_entry.reset();
    wait.ticket = position.sequence;
  }
  wait.read_sequence = position.sequence;
  wait.queue_position = position.predecessors.size();
  const auto blockers = position.table.list_blockers(check.holder_id, request.range, wait.ticket);
  if (position.predecessors.empty() && blockers.empty()) return check;

  add_suspects(blockers);
  // A waiter at the end of a long queue checks its predecessors only once it has waited for one of them before.
  const std::string& blocking_key = blockers.empty() ? position.predecessors.front().key : blockers.front()->key;
  if (wait.queue_position < QueuePosition::kMaxPredecessorCount || wait.awaited_key == blocking_key) {
    for (const etcd::KeyValue& entry : position.predecessors) add_suspect(keys::format_lock_holder(entry.value));
  }
  if (position.has_entry) {
    wait.blocking_key = blocking_key;
  } else {
    TRY(join_queue(request, wait, context));  // The next attempt finds the entries that have the same ticket.
  }
  return std::nullopt;
}

Status ClusterLocks::join_queue(const KeyRequest& request, LockWait& wait, const CallContext& context) {
  const KeyRequest entry{request.inode_id, LockKind::kWaiter, request.range, /*has_token=*/false, wait.ticket};
  wait.queue_entry = TRY(create_key(entry, std::nullopt, context));
  return {};
}

// The transaction is conditional on the holder's heartbeat, so a delayed copy cannot apply after the next one.
Result<std::unique_ptr<LockKey>> ClusterLocks::create_key(const KeyRequest& request,
                                                          const std::optional<ConflictCheck>& check,
                                                          const CallContext& context) {
  while (true) {
    const std::shared_ptr<LockHolder> holder = TRY(get_or_register_holder(context));
    const std::string holder_key = keys::format_lock_holder(holder->id);
    // A lock must outlast as long an outage after a wait as after any other grant.
    if (check && clock_.now() - last_heartbeat_time_.load() > kHeartbeatInterval + LockReaper::kPassInterval) {
      TRY(send_heartbeat(*holder, context));
    }
    const uint64_t number = allocate_key_number();
    const std::string key = request.ticket != 0
                                ? format_queue_key(request.inode_id, request.ticket, holder->id, number)
                                : format_lock_key(request.inode_id, request.kind, holder->id, number, request.range);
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
    last_heartbeat_time_ = clock_.now();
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
  last_heartbeat_time_ = clock_.now();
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
  Duration interval{};
  {
    const MutexLock lock(mutex_);
    holder = state_.holder;
    interval = state_.held_locks.empty() ? kWaiterHeartbeatInterval : kHeartbeatInterval;
    for (const std::string& key : state_.dropped_keys) deletions.emplace_back(etcd::Delete{key});
  }
  if (holder && !holder->is_revoked && (!deletions.empty() || clock_.now() >= last_heartbeat_time_.load() + interval)) {
    TRY(send_heartbeat(*holder, context));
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
  bool checks_all_holders = false;
  {
    const MutexLock lock(mutex_);
    if (!new_suspects_.empty() || !watches_.empty()) conflict_end_time_ = clock_.now() + kReapingPeriod;
    for (const std::string& holder_key : std::exchange(new_suspects_, {})) reaper_.add_suspect(holder_key);
    checks_all_holders = clock_.now() < state_.reaping_end_time;
  }
  if (checks_all_holders) return reaper_.run_pass(context);
  if (!TRY(reaper_.check_suspects(clock_.now() < conflict_end_time_, context))) return {};
  const MutexLock lock(mutex_);
  state_.reaping_end_time = clock_.now() + kReapingPeriod;  // Hosts often fail together.
  return {};
}

}  // namespace sparsefs::metadata
