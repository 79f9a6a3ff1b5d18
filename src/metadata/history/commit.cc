#include "metadata/history/commit.h"

#include <sys/stat.h>

#include <ranges>

#include "base/metrics.h"
#include "metadata/edit/replacement_marks.h"
#include "metadata/history/synced_mark.h"
#include "metadata/history/unsynced_writes.h"
#include "metadata/keys.h"
#include "metadata/locks/lock_table.h"
#include "metadata/session/commit_waiter.h"
#include "net/retry.h"

namespace sparsefs::metadata {
namespace {

// How long a commit lets an older attempt of another host finish.
constexpr Duration kWaiterTimeout{2000};
// When etcd is overloaded, the other hosts are as slow as this one, and the timeout alone is no evidence that they have
// stopped.
constexpr size_t kMinRoundsBeforeEviction = 3;
// An older release drops the author when it rewrites a record.
constexpr uint64_t kMinAuthorFormatVersion = 3;
constexpr uint64_t kMinRestoredDraftFormatVersion = 4;
constexpr uint64_t kMinRewriteFormatVersion = 4;

Result<bool> is_commit_of(const etcd::KeyValue* commit_key, const std::string& commit_id) {
  return commit_key != nullptr && !commit_key->value.empty() && TRY(decode_commit(*commit_key)).commit_id == commit_id;
}

// Learns the outcome of the commits that were sent on one pin, and keeps the pin's state in step with etcd. Each
// commit is conditional on the pin's commit key and writes its record there. An empty value is a cancellation.
class PinUpdater {
 public:
  // For use within BasePin::run_update.
  PinUpdater(const CommitEnvironment& environment, BasePin& pin, const CallContext& context)
      : environment_(environment), pin_(pin), context_(context), state_(pin.get_state()) {}

  const BasePinState& get_state() const { return state_; }

  std::optional<AppliedCommit> find_last_commit(const std::string& commit_id) const {
    if (state_.last_commit_id != commit_id) return std::nullopt;
    return AppliedCommit{{state_.inode_id, state_.head.sequence, state_.head.is_synced}};
  }

  void set_pending_commit(const CommitRequest& request, InodeId inode_id) {
    state_.pending_commit = {request.commit_id, inode_id, request.revision};
    pin_.set_state(state_);
  }

  // Returns the pending commit if it has applied by now.
  Result<std::optional<AppliedCommit>> read_outcome() { return run_outcome_transaction({}); }

  // Returns the pending commit if it has applied. Otherwise none of the copies sent so far can.
  Result<std::optional<AppliedCommit>> cancel_pending_commit() {
    // If a condition is false, the same one of every copy is.
    auto applied = TRY(run_outcome_transaction({state_.make_conditions(), {etcd::Put{get_commit_key()}}}));
    state_.pending_commit.reset();
    pin_.set_state(state_);
    return applied;
  }

  // Unless `is_pin_moved`, the stored pin does not cover the new revision until it is renewed.
  AppliedCommit advance_pin(const CommitRecord& record, bool is_pin_moved) {
    const AppliedCommit applied{
        {record.inode_id, record.entry.head.sequence, record.entry.head.is_synced, record.entry.time}, state_.head};
    state_.inode_id = record.inode_id;
    state_.head = record.entry.head;
    state_.history_key = keys::format_history_entry(record.inode_id, record.commit_id);
    state_.last_commit_id = record.commit_id;
    state_.commit_key_revision = record.entry.head.sequence;
    state_.pending_commit.reset();
    state_.record = encode_commit(record);
    state_.record_revision = record.entry.head.sequence;
    if (is_pin_moved) {
      environment_.registry.set_inode(state_.handle->get_pin_id(), record.inode_id);
    } else {
      state_.create_revision = 0;
      state_.is_lost = false;
    }
    pin_.set_state(state_);
    return applied;
  }

 private:
  std::string get_commit_key() const { return keys::format_last_commit(state_.handle->get_pin_id()); }

  Result<std::optional<AppliedCommit>> run_outcome_transaction(etcd::Transaction transaction) {
    const auto pending = state_.pending_commit.value_or(BasePinState::PendingCommit());
    const auto commit_key = transaction.add_get({get_commit_key()}, etcd::Branch::kBoth);
    // Fencing deletes the commit key, but not the history entry.
    const auto history_entry =
        transaction.add_get({keys::format_history_entry(pending.inode_id, pending.commit_id)}, etcd::Branch::kBoth);
    auto result = TRY(environment_.etcd.execute(transaction, context_));
    // The commit's own record may be unconfirmed, or lost with its etcd. A record that is written together with a read
    // of the commit covers it.
    if (result.find_key(history_entry) != nullptr ||
        TRY(is_commit_of(result.find_key(commit_key), pending.commit_id))) {
      transaction.confirmed_branch = etcd::Branch::kBoth;
      result = TRY(environment_.etcd.execute(transaction, context_));
    }

    const etcd::KeyValue* stored = result.find_key(commit_key);
    if (stored != nullptr && stored->value.empty()) {
      state_.commit_key_revision = stored->mod_revision;
      pin_.set_state(state_);
    } else if (TRY(is_commit_of(stored, pending.commit_id))) {
      return recover_commit(TRY(decode_commit(*stored)), true);
    }
    stored = result.find_key(history_entry);
    if (stored == nullptr) return std::nullopt;
    CommitRecord record = TRY(decode_commit(*stored));
    // The entry may have been compacted. The caller builds on what it sent, so only that may be pinned again.
    record.entry.head.revision = pending.revision;
    return recover_commit(record, false);
  }

  // For a commit whose reply was lost.
  AppliedCommit recover_commit(const CommitRecord& record, bool is_pin_moved) {
    AppliedCommit applied = advance_pin(record, is_pin_moved);
    etcd::Transaction read;
    const auto head =
        read.add_get({.key = keys::format_head(record.inode_id), .revision = applied.result.sequence - 1});
    const auto result = environment_.etcd.execute(read, context_.with_timeout(kWaiterTimeout));
    if (result && result->find_key(head) != nullptr) {
      if (auto replaced = decode_commit(*result->find_key(head))) applied.replaced = *std::move(replaced);
    }
    return applied;
  }

  const CommitEnvironment& environment_;
  BasePin& pin_;
  const CallContext& context_;
  BasePinState state_;
};

// Where an attempt sends the commit. Once one of its conditions is false it stays false.
struct CommitTarget {
  InodeId inode_id = 0;
  std::vector<etcd::Compare> conditions;
};

// Makes the attempts of one call of Session::commit.
class Committer {
 public:
  Committer(const CommitEnvironment& environment, const CommitRequest& request, const CallContext& context)
      : environment_(environment),
        etcd_(environment.etcd),
        request_(request),
        context_(context),
        pin_(environment, *request.base_pin, context),
        base_(pin_.get_state()),
        target_{base_.inode_id} {}

  Result<AppliedCommit> commit() {
    if (auto applied = pin_.find_last_commit(request_.commit_id)) return *std::move(applied);
    if (base_.pending_commit && base_.pending_commit->commit_id != request_.commit_id &&
        TRY(pin_.cancel_pending_commit())) {
      return make_error(ErrorCode::kConflict, "an earlier commit to inode {} has applied and replaced the base",
                        base_.inode_id);
    }
    const bool needs_check = base_.pending_commit || !has_one_registration() || requires_base() || must_check_head();
    // A copy that arrives after its pins were released must fail. If they are too many to compare, the waiter does
    // that.
    const bool needs_waiter =
        request_.is_draft || request_.upload_pins.size() + request_.source_pins.size() > kMaxComparedPinCount;
    if (!needs_waiter && (request_.conflict != ConflictPolicy::kReplace || must_check_head())) return commit_on_base();
    if (!needs_check && !needs_waiter) {
      const etcd::Sequence observed_revision =
          std::max({environment_.observed_revision, base_.create_revision, base_.commit_key_revision});
      auto applied = TRY(send_attempt(make_uncontended_conditions(target_.inode_id, observed_revision)));
      if (applied) return *std::move(applied);
    }
    return commit_as_waiter(needs_check);
  }

 private:
  bool has_one_registration() const { return have_one_registration(base_, request_.upload_pins, request_.source_pins); }
  bool requires_lock() const {
    return !request_.is_draft && (!request_.lock_key.empty() || request_.requires_no_write_lock);
  }
  etcd::Compare make_lock_condition() const {
    return request_.requires_no_write_lock
               ? etcd::require_no_keys(format_kind_prefix(base_.inode_id, LockKind::kExclusive))
               : etcd::require_present(request_.lock_key);
  }
  bool requires_base() const {
    return !request_.is_draft &&
           (request_.kind == CommitKind::kBackground || request_.conflict != ConflictPolicy::kReplace);
  }
  bool is_guarded() const {
    return !request_.is_draft && !request_.guard_locks.empty() &&
           etcd_.get_format_version() >= kMinGuardLockFormatVersion;
  }
  bool must_check_head() const { return is_guarded() || (!request_.is_draft && request_.replaces_only_rewrite); }
  // Equal contents are no conflict for a policy, as when two hosts truncate one lock file. A restore commits equal
  // contents to stop a background commit.
  bool is_base(const Head& head) const {
    if (head.sequence == base_.head.sequence) return true;
    const bool may_undo_restore = request_.kind == CommitKind::kBackground && head.is_synced;
    return request_.conflict != ConflictPolicy::kReplace && head.revision == base_.head.revision && !may_undo_restore;
  }
  std::string get_history_key() const { return keys::format_history_entry(target_.inode_id, request_.commit_id); }

  // The conditions that do not concern the order of commits.
  std::vector<etcd::Compare> make_conditions() const {
    std::vector<etcd::Compare> conditions = make_pin_conditions(base_, request_.upload_pins, request_.source_pins);
    std::ranges::copy(target_.conditions, std::back_inserter(conditions));
    conditions.push_back(etcd::require_present(keys::format_head(target_.inode_id)));
    conditions.push_back(etcd::require_absent(get_history_key()));
    if (requires_lock()) conditions.push_back(make_lock_condition());
    if (!ignores_marks_) conditions.push_back(etcd::require_no_keys(format_replacement_marks(target_.inode_id)));
    if (request_.extension) std::ranges::copy(request_.extension->conditions, std::back_inserter(conditions));
    return conditions;
  }

  // A short deadline must also leave time for an attempt after the eviction.
  Deadline make_eviction_time() const {
    const auto remaining_time = std::chrono::duration_cast<Duration>(context_.deadline - SteadyClock::now());
    return make_deadline(std::min(kWaiterTimeout, remaining_time / 4));
  }

  // Each attempt is conditional on the head that it has read, so it needs no waiter, and evicts those of others. Most
  // such commits to a contended file fail, and their waiters would obstruct the one that can succeed.
  Result<AppliedCommit> commit_on_base() {
    const Deadline eviction_time = make_eviction_time();
    net::Backoff backoff;
    for (size_t round = 0;; ++round) {
      if (auto applied = TRY(update_target())) return *std::move(applied);
      if (!target_.conditions.empty()) {
        std::vector<etcd::Compare> conditions;
        if (SteadyClock::now() < eviction_time)
          conditions = {etcd::require_no_keys(format_removal_waiter_prefix(target_.inode_id))};
        if (auto applied = TRY(send_attempt(conditions, /*evicts_waiters=*/true))) return *std::move(applied);
      }
      if (round > 0 && !backoff.wait(context_)) TRY(check_context(context_, "committing to a contended file"));
    }
  }

  Result<AppliedCommit> commit_as_waiter(bool needs_check) {
    const Deadline eviction_time = make_eviction_time();
    net::Backoff backoff;
    for (size_t round = 0;; ++round) {
      if (needs_check) {
        if (auto applied = TRY(update_target())) return *std::move(applied);
      }
      const auto conditions = TRY(write_waiter());
      needs_check = !conditions;
      if (conditions) {
        if (auto applied = TRY(send_attempt(*conditions))) return *std::move(applied);
        const bool may_evict =
            !request_.is_draft && round >= kMinRoundsBeforeEviction && SteadyClock::now() >= eviction_time;
        if (may_evict && TRY(waiter_->evict_older_waiters(etcd_, start_revision_, context_))) continue;
      }
      if (round > 0 && !backoff.wait(context_)) TRY(check_context(context_, "committing to a contended file"));
    }
  }

  // Returns the conditions that order the next attempt, or nothing if one of make_conditions() is false.
  Result<std::optional<std::vector<etcd::Compare>>> write_waiter() {
    static auto& waits = get_counter("commit_waits", "Commit attempts that took a waiter key, as on a contended file");
    waits.Increment();
    const InodeId id = target_.inode_id;
    if (!waiter_ || waiter_->get_inode_id() != id) waiter_.emplace(environment_.registry, id, start_revision_);
    const auto result = TRY(etcd_.execute({make_conditions(), {etcd::Put{waiter_->get_key()}}}, context_));
    if (!result.succeeded) return std::nullopt;
    if (start_revision_ == 0) start_revision_ = result.revision - 1;

    std::vector conditions{etcd::require_mod_revision(waiter_->get_key(), result.revision)};
    if (!request_.is_draft) conditions.push_back(waiter_->require_no_older_waiter(start_revision_));
    return conditions;
  }

  // Finds out which of make_conditions() is false. Returns the commit if that is because it has applied, and fails if
  // it never can.
  Result<std::optional<AppliedCommit>> update_target() {
    const Result<CommitTarget> target =
        choose_target().and_then(std::bind_front(&Committer::check_replaced_head, this));
    etcd::Transaction check{make_pin_conditions(base_, request_.upload_pins, request_.source_pins)};
    const auto draft = check.add_get({get_history_key()}, etcd::Branch::kBoth);
    auto result = TRY(etcd_.execute(check, context_));
    if (request_.is_draft && result.find_key(draft) != nullptr) {
      check.confirmed_branch = etcd::Branch::kBoth;
      result = TRY(etcd_.execute(check, context_));
    }
    if (request_.is_draft && result.find_key(draft) != nullptr) {
      return AppliedCommit{{target_.inode_id, TRY(decode_commit(*result.find_key(draft))).entry.head.sequence}};
    }
    // Read last: once there is no target or a pin is invalid, a copy that has not applied never will.
    const etcd::Sequence commit_key_revision = base_.commit_key_revision;
    if (auto applied = TRY(pin_.read_outcome())) return applied;
    const bool was_cancelled = base_.commit_key_revision != commit_key_revision;
    if (!has_one_registration() || (!result.succeeded && !was_cancelled)) {
      return make_error(ErrorCode::kFenced, "a pin of the commit to inode {} is no longer valid", base_.inode_id);
    }
    // Unlike the others, that condition can become true again, for a delayed copy.
    const bool requires_absent_lock = request_.requires_no_write_lock || request_.extension ||
                                      std::ranges::any_of(request_.guard_locks, is_own_file_lock);
    if (requires_absent_lock && base_.pending_commit && has_error_code(target, ErrorCode::kStale)) {
      if (auto applied = TRY(pin_.cancel_pending_commit())) return applied;
    }
    if (target) target_ = *target;
    if (!target && target.error().code != ErrorCode::kConflict) return std::unexpected(target.error());
    return std::nullopt;
  }

  // An empty file of a replaced tree stays empty, so its truncation, as by the holder of a lock file, loses nothing.
  Status revoke_marks(std::span<const etcd::KeyValue> marks, const etcd::KeyValue* head) {
    Status status = revoke_replacement_marks(etcd_, marks, context_);
    ignores_marks_ = has_error_code(status, ErrorCode::kStale) && request_.revision.size == 0 && head != nullptr &&
                     TRY(decode_commit(*head)).entry.head.revision.size == 0;
    if (ignores_marks_) return {};
    return status;
  }

  Result<CommitTarget> choose_target() {
    const std::string entry_key = keys::format_entry(request_.fallback_name);
    etcd::Transaction read;
    if (requires_lock()) read.conditions = {make_lock_condition()};
    if (request_.extension) std::ranges::copy(request_.extension->conditions, std::back_inserter(read.conditions));
    const auto head = read.add_get({keys::format_head(base_.inode_id)});
    const auto marks = read.add_get(etcd::make_prefix_get(format_replacement_marks(base_.inode_id)));
    const auto fallback_entry = read.add_get({entry_key});
    const auto guarded_entry = read.add_get({keys::format_entry(request_.guarded_name)});
    const auto result = TRY(etcd_.execute(read, context_));
    if (!result.succeeded) return make_error(ErrorCode::kStale, "the lock on inode {} was lost", base_.inode_id);
    if (!request_.is_draft) TRY(revoke_marks(result.get_keys(marks), result.find_key(head)));
    if (requires_base()) {
      const etcd::KeyValue* stored = result.find_key(head);
      if (stored == nullptr || !is_base(TRY(decode_commit(*stored)).entry.head)) {
        return make_error(ErrorCode::kStale, "commit {} is no longer the head of inode {}", base_.head.sequence,
                          base_.inode_id);
      }
      CommitTarget target{base_.inode_id, {etcd::require_mod_revision(stored->key, stored->mod_revision)}};
      if (const etcd::KeyValue* entry = result.find_key(guarded_entry)) {
        if (TRY(decode_entry(*entry)).id != base_.inode_id) {
          return make_error(ErrorCode::kStale, "another file has replaced inode {} as {}", base_.inode_id,
                            quote_name(request_.guarded_name.name));
        }
        target.conditions.push_back(etcd::require_mod_revision(entry->key, entry->mod_revision));
      }
      return target;
    }
    if (result.find_key(head) != nullptr) return CommitTarget{base_.inode_id};
    if (request_.is_draft && request_.conflict != ConflictPolicy::kRefuse) {
      return make_error(ErrorCode::kStale, "inode {} was removed", base_.inode_id);
    }
    if (const etcd::KeyValue* entry = result.find_key(fallback_entry)) {
      const InodeId id = TRY(decode_entry(*entry)).id;
      const StoredInode stored = TRY(read_inode(etcd_, id, result.revision, context_));
      if (S_ISREG(stored.inode.mode)) {
        if (!can_redirect_change(request_.fallback_permissions, stored.inode.get_permissions())) {
          return make_error(ErrorCode::kStale,
                            "inode {} was removed, and the file {} refuses a writer or has further readers",
                            base_.inode_id, quote_name(request_.fallback_name.name));
        }
        if (!request_.is_draft) TRY(revoke_replacement_marks(etcd_, id, context_));
        return CommitTarget{id,
                            {etcd::require_mod_revision(entry_key, entry->mod_revision),
                             etcd::require_mod_revision(keys::format_attributes(id), stored.attributes_revision)}};
      }
    }
    return make_error(ErrorCode::kStale, "inode {} was removed, and no regular file has the name {}", base_.inode_id,
                      quote_name(request_.fallback_name.name));
  }

  Result<CommitTarget> check_replaced_head(CommitTarget target) {
    if (!must_check_head() || request_.conflict == ConflictPolicy::kAppend)
      return target;  // An append replaces nothing.
    etcd::Transaction read;
    for (const GuardLock& lock : request_.guard_locks | std::views::filter(is_own_file_lock)) {
      const std::string prefix = format_kind_prefix(lock.inode_id, LockKind::kExclusive);
      etcd::Compare& condition =
          read.conditions.emplace_back(etcd::require_unchanged_since(prefix, lock.grant_sequence));
      condition.range_end = etcd::get_prefix_end(prefix);
      target.conditions.push_back(condition);
    }
    const auto head_key = read.add_get({keys::format_head(target.inode_id)});
    const auto result = TRY(etcd_.execute(read, context_));
    if (!result.succeeded) {
      return make_error(ErrorCode::kStale, "the writer's lock on inode {} was lost, and has another holder",
                        target.inode_id);
    }
    const etcd::KeyValue* stored = result.find_key(head_key);
    if (stored == nullptr) return make_error(ErrorCode::kConflict, "inode {} was just removed", target.inode_id);
    const Head head = TRY(decode_commit(*stored)).entry.head;
    if (request_.replaces_only_rewrite && !head.is_rewrite && !is_base(head) && head.revision != base_.head.revision) {
      return make_error(ErrorCode::kStale, "the head of inode {} may have rows that commit {} lacks", target.inode_id,
                        base_.head.sequence);
    }
    // The holder of a removed or replaced lock file has not lost its lock, and its append to the head drops nothing.
    const auto has_other_holder = [&](const GuardLock& lock) {
      return std::ranges::any_of(
          head.guard_locks, [&](const GuardLock& other) { return other.inode_id == lock.inode_id && other != lock; });
    };
    const bool is_exempt =
        request_.is_append && is_base(head) && std::ranges::none_of(request_.guard_locks, has_other_holder);
    if (is_guarded() && !is_exempt && replaces_guarded_update(request_.guard_locks, head, is_base(head))) {
      return make_error(ErrorCode::kStale, "another holder of the writer's lock file has changed inode {}",
                        target.inode_id);
    }
    target.conditions.push_back(etcd::require_mod_revision(stored->key, stored->mod_revision));
    return target;
  }

  auto list_dropped_pins() const { return request_.upload_pins | std::views::take(kMaxComparedPinCount); }

  void add_head_writes(const CommitRecord& record, std::vector<etcd::Operation>& writes) const {
    const std::string& pin_id = base_.handle->get_pin_id();
    const InodeId id = record.inode_id;
    writes.emplace_back(etcd::Put{keys::format_head(id), encode_commit(record)});
    writes.emplace_back(make_mtime_put(id, request_.mtime, record.entry.time));
    writes.emplace_back(etcd::Put{keys::format_last_commit(pin_id), encode_commit(record)});
    writes.emplace_back(etcd::Put{keys::format_base_pin(pin_id), encode_base_pin({id, record.entry.head})});
    if (request_.extension) std::ranges::copy(request_.extension->on_success, std::back_inserter(writes));
    if (request_.is_unconfirmed) {
      add_unconfirmed_head_writes(id, request_.fallback_name.parent, writes);
    } else {
      add_unsynced_write_deletion(etcd_, id, writes);
    }
    if (id != base_.inode_id) {
      writes.emplace_back(etcd::Delete{keys::format_reader(base_.inode_id, pin_id)});
      writes.emplace_back(etcd::Put{keys::format_reader(id, pin_id), encode_host(environment_.host)});
    }
    for (const auto& pin : list_dropped_pins()) {
      writes.emplace_back(etcd::Delete{keys::format_upload_pin(pin->get_handle().get_pin_id())});
    }
  }

  // Chunks that this host uploads after the cluster has moved to another S3 prefix are unreadable to the others.
  // An error follows only a failed attempt, once the caller has seen that no earlier copy has applied.
  Result<std::optional<etcd::Compare>> make_location_condition() const {
    if (!environment_.host.verify_store_location) return std::nullopt;
    const auto sequence = environment_.host.verify_store_location(location_revision_, context_);
    if (!sequence) {
      return make_error(sequence.error().code == ErrorCode::kConflict ? ErrorCode::kFenced : ErrorCode::kUnavailable,
                        "{}", sequence.error().message);
    }
    return sequence->transform(
        [](etcd::Sequence verified) { return etcd::require_unchanged_since(keys::kS3Location, verified); });
  }

  // Returns nothing if a condition is false.
  Result<std::optional<AppliedCommit>> send_attempt(const std::vector<etcd::Compare>& order_conditions,
                                                    bool evicts_waiters = false) {
    const std::optional<etcd::Compare> location_condition = TRY(make_location_condition());
    // Checked after `order_conditions` were read, so those predate the failure of a caller that has stopped the call.
    TRY(check_context(context_, "committing"));
    const InodeId id = target_.inode_id;
    const bool is_synced = request_.kind == CommitKind::kSync || !can_store_unsynced_commit(etcd_);
    CommitRecord record{id,
                        request_.commit_id,
                        {.head = {.revision = request_.revision, .is_synced = is_synced},
                         .base_sequence = base_.head.sequence,
                         .was_head = !request_.is_draft,
                         .host = environment_.host.name,
                         .time = get_wall_time(),
                         .written_bytes = request_.is_draft ? request_.written_bytes : std::nullopt}};
    if (etcd_.get_format_version() >= kMinAuthorFormatVersion) record.entry.author = request_.author;
    if (etcd_.get_format_version() >= kMinRestoredDraftFormatVersion)
      record.entry.restored_draft_sequence = request_.restored_draft_sequence;
    record.entry.head.is_rewrite = request_.is_rewrite && etcd_.get_format_version() >= kMinRewriteFormatVersion;
    if (is_guarded()) record.entry.head.guard_locks = request_.guard_locks;
    if (request_.own_file_lock && !request_.is_draft && etcd_.get_format_version() >= kMinGuardLockFormatVersion)
      record.entry.head.guard_locks.push_back(*request_.own_file_lock);
    etcd::Transaction transaction{make_conditions(), {etcd::Put{get_history_key(), encode_commit(record)}}};
    std::ranges::copy(order_conditions, std::back_inserter(transaction.conditions));
    transaction.on_success.emplace_back(etcd::Put{keys::format_change(id)});
    if (!request_.published_draft_key.empty())
      transaction.on_success.emplace_back(etcd::Delete{request_.published_draft_key});
    transaction.confirmed_branch = etcd::Branch::kSuccess;
    std::optional<etcd::ResultHandle> location;
    if (location_condition) {
      transaction.conditions.push_back(*location_condition);
      location = transaction.add_get({keys::kS3Location}, etcd::Branch::kFailure);
    }
    if (waiter_) transaction.on_success.emplace_back(etcd::Delete{waiter_->get_key()});
    if (evicts_waiters) {
      transaction.on_success.emplace_back(etcd::make_prefix_delete(keys::format_prefix(keys::kCommitWaiters, id)));
    }
    const auto replaced_head = transaction.add_get({keys::format_head(id)});
    if (!request_.is_draft) {
      add_head_writes(record, transaction.on_success);
      pin_.set_pending_commit(request_, id);
    }
    // Another write often follows the second fsync of a file at once, as in a database, and then saves a round trip.
    std::function<void(etcd::Sequence)> keep_spare_pin;
    if (request_.kind == CommitKind::kSync && !base_.last_commit_id.empty() && request_.upload_pins.size() == 1 &&
        !waiter_ && !request_.extension) {
      keep_spare_pin =
          environment_.pin_writer.prepare_spare_upload_pin(base_.handle->get_registration(), transaction.on_success);
    }

    const auto result = TRY(etcd_.execute(transaction, context_));
    // The transaction went through etcd's log, so its revision is not below that at the start of the commit.
    if (start_revision_ == 0) start_revision_ = result.revision;
    if (!result.succeeded) {
      if (const etcd::KeyValue* key = location ? result.find_key(*location) : nullptr)
        location_revision_ = key->mod_revision;
      return std::nullopt;
    }
    if (waiter_) waiter_->mark_deleted();
    if (keep_spare_pin) keep_spare_pin(result.revision);
    if (request_.is_draft) return AppliedCommit{{id, result.revision}};
    for (const auto& pin : list_dropped_pins()) environment_.registry.untrack_pin(pin->get_handle().get_pin_id());
    record.entry.head.sequence = result.revision;
    AppliedCommit applied = pin_.advance_pin(record, true);
    if (auto replaced = decode_commit(*result.find_key(replaced_head))) applied.replaced = *std::move(replaced);
    return applied;
  }

  const CommitEnvironment& environment_;
  etcd::KeyValueStore& etcd_;
  const CommitRequest& request_;
  const CallContext& context_;
  PinUpdater pin_;
  const BasePinState& base_;  // Follows the changes of `pin_`.
  CommitTarget target_;
  bool ignores_marks_ = request_.is_draft;
  std::optional<CommitWaiter> waiter_;
  etcd::Sequence start_revision_ = 0;     // Not below the revision of any write that preceded this call. 0 until known.
  etcd::Sequence location_revision_ = 0;  // Of keys::kS3Location at the last failed attempt.
};

}  // namespace

Result<AppliedCommit> apply_commit(const CommitEnvironment& environment, const CommitRequest& request,
                                   const CallContext& context) {
  CHECK(!request.commit_id.empty() && request.base_pin != nullptr);
  return request.base_pin->run_update(context, [&] { return Committer(environment, request, context).commit(); });
}

Result<std::optional<AppliedCommit>> cancel_pending_commit(const CommitEnvironment& environment,
                                                           const CommitRequest& request, const CallContext& context) {
  CHECK(!request.commit_id.empty() && request.base_pin != nullptr);
  return request.base_pin->run_update(context, [&]() -> Result<std::optional<AppliedCommit>> {
    PinUpdater pin(environment, *request.base_pin, context);
    const auto& pending = pin.get_state().pending_commit;
    if (!pending || pending->commit_id != request.commit_id) return pin.find_last_commit(request.commit_id);
    return pin.cancel_pending_commit();
  });
}

}  // namespace sparsefs::metadata
