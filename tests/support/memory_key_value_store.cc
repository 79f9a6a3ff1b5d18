#include "support/memory_key_value_store.h"

#include <set>

namespace sparsefs {
namespace {

using etcd::Compare;
using etcd::KeyValue;
using etcd::Operation;

constexpr size_t kMaxRequestSize = 1536 * kKiB;
constexpr size_t kMaxReplySize = 4 * kMiB;

bool is_in_range(const std::string& candidate, const std::string& key, const std::string& range_end) {
  if (range_end.empty()) return candidate == key;
  return candidate >= key && (range_end == std::string(1, '\0') || candidate < range_end);
}

template <typename Value>
bool compare_values(const Value& actual, Compare::Operator comparison, const Value& expected) {
  switch (comparison) {
    case Compare::Operator::kEqual:
      return actual == expected;
    case Compare::Operator::kNotEqual:
      return actual != expected;
    case Compare::Operator::kLess:
      return actual < expected;
    case Compare::Operator::kGreater:
      return actual > expected;
  }
  std::unreachable();
}

// etcd refuses a branch that puts a key twice, or puts and deletes it, even if that branch does not run.
Status validate_branch(const std::vector<Operation>& operations, size_t& request_size) {
  std::set<std::string> put_keys;
  for (const Operation& operation : operations) {
    const std::string& key = std::visit([](const auto& value) -> const std::string& { return value.key; }, operation);
    if (key.empty()) return make_error(ErrorCode::kInvalidArgument, "key is not provided");
    request_size += key.size();
    const auto* put = std::get_if<etcd::Put>(&operation);
    if (put == nullptr) continue;
    request_size += put->value.size();
    const auto deletes_key = [&](const Operation& other) {
      const auto* deletion = std::get_if<etcd::Delete>(&other);
      return deletion != nullptr && is_in_range(key, deletion->key, deletion->range_end);
    };
    if (!put_keys.insert(key).second || std::ranges::any_of(operations, deletes_key)) {
      return make_error(ErrorCode::kInvalidArgument, "duplicate key given in txn request");
    }
  }
  return {};
}

Status validate_transaction(const etcd::Transaction& transaction) {
  if (std::max({transaction.conditions.size(), transaction.on_success.size(), transaction.on_failure.size()}) >
      etcd::kMaxOperationCount) {
    return make_error(ErrorCode::kInvalidArgument, "too many operations in txn request");
  }
  size_t request_size = 0;
  TRY(validate_branch(transaction.on_success, request_size));
  TRY(validate_branch(transaction.on_failure, request_size));
  if (request_size > kMaxRequestSize) return make_error(ErrorCode::kTooLarge, "request is too large");
  return {};
}

}  // namespace

Result<etcd::TransactionResult> MemoryKeyValueStore::execute(const etcd::Transaction& transaction,
                                                             const CallContext& context) {
  if (context.stop_token.stop_requested()) return make_error(ErrorCode::kCancelled, "stop requested");
  const FaultHook hook = [&] {
    const MutexLock lock(mutex_);
    return fault_hook_;
  }();
  const Fault fault = hook ? hook(transaction) : Fault::kNone;
  const MutexLock lock(mutex_);
  if (fault == Fault::kNone) return apply_transaction(transaction);
  if (fault == Fault::kNoSpace) {
    const auto is_put = [](const etcd::Operation& operation) { return std::holds_alternative<etcd::Put>(operation); };
    if (std::ranges::none_of(transaction.on_success, is_put)) return apply_transaction(transaction);
    return make_error(ErrorCode::kNoSpace, "injected: database space exceeded");
  }
  if (fault == Fault::kRequestDelayed) delayed_requests_.push_back(transaction);
  if (fault == Fault::kReplyLost || fault == Fault::kResent) std::ignore = apply_transaction(transaction);
  if (fault != Fault::kResent) return make_error(ErrorCode::kUnavailable, "injected metadata fault");
  etcd::TransactionResult result = TRY(apply_transaction(transaction));
  result.was_resent = true;
  return result;
}

Status MemoryKeyValueStore::check_sequence(etcd::Sequence sequence, const CallContext& context) {
  if (sequence != 0 && sequence <= TRY(execute({}, context)).revision) return {};
  return make_error(ErrorCode::kConflict, "sequence {} has not been issued", sequence);
}

void MemoryKeyValueStore::set_fault_hook(FaultHook hook) {
  const MutexLock lock(mutex_);
  fault_hook_ = std::move(hook);
}

size_t MemoryKeyValueStore::deliver_delayed_requests() {
  const MutexLock lock(mutex_);
  for (const etcd::Transaction& transaction : delayed_requests_) std::ignore = apply_transaction(transaction);
  return std::exchange(delayed_requests_, {}).size();
}

void MemoryKeyValueStore::compact_revisions(etcd::Sequence revision) {
  const MutexLock lock(mutex_);
  CHECK(revision <= revision_);
  compacted_revision_ = std::max(compacted_revision_, revision);
}

etcd::Sequence MemoryKeyValueStore::get_revision() const {
  const MutexLock lock(mutex_);
  return revision_;
}

Result<etcd::TransactionResult> MemoryKeyValueStore::apply_transaction(const etcd::Transaction& transaction) {
  TRY(validate_transaction(transaction));
  etcd::TransactionResult result{.succeeded = true, .revision = revision_};
  for (const Compare& condition : transaction.conditions) result.succeeded &= check_condition(condition);
  const std::vector<Operation>& operations = result.succeeded ? transaction.on_success : transaction.on_failure;
  for (const Operation& operation : operations) {
    const auto* get = std::get_if<etcd::Get>(&operation);
    if (get != nullptr && get->revision != 0 && (get->revision < compacted_revision_ || get->revision > revision_)) {
      return make_error(ErrorCode::kConflict, "revision {} has been compacted or is a future revision", get->revision);
    }
  }

  const etcd::Sequence next_revision = revision_ + 1;
  size_t reply_size = 0;
  for (const Operation& operation : operations) {
    std::vector<KeyValue>& keys = result.results.emplace_back();
    uint64_t& count = result.counts.emplace_back();
    if (const auto* put = std::get_if<etcd::Put>(&operation)) {
      const std::vector<KeyValue> old = read_range(put->key, "", next_revision);
      keys_[put->key][next_revision] = {put->key, put->value, old.empty() ? next_revision : old[0].create_revision,
                                        next_revision, old.empty() ? 1 : old[0].version + 1};
      result.revision = next_revision;
    } else if (const auto* deletion = std::get_if<etcd::Delete>(&operation)) {
      for (const KeyValue& key : read_range(deletion->key, deletion->range_end, next_revision)) {
        keys_[key.key][next_revision] = {};
        result.revision = next_revision;
      }
    } else {
      const auto& get = std::get<etcd::Get>(operation);
      keys = read_range(get.key, get.range_end, get.revision == 0 ? next_revision : get.revision);
      count = keys.size();
      std::erase_if(keys, [&](const KeyValue& key) { return key.mod_revision < get.min_mod_revision; });
      if (get.oldest_first) std::ranges::stable_sort(keys, {}, &KeyValue::create_revision);
      if (get.limit != 0 && keys.size() > get.limit) keys.resize(get.limit);
      if (get.count_only) keys.clear();
      for (const KeyValue& key : keys) reply_size += key.key.size() + key.value.size();
    }
  }
  revision_ = result.revision;
  if (reply_size > kMaxReplySize) return make_error(ErrorCode::kTooLarge, "received message larger than max");
  return result;
}

bool MemoryKeyValueStore::check_condition(const Compare& condition) const {
  std::vector<KeyValue> keys = read_range(condition.key, condition.range_end, revision_);
  if (keys.empty() && condition.target == Compare::Target::kValue) return false;
  if (keys.empty()) keys.emplace_back();
  return std::ranges::all_of(keys, [&](const KeyValue& key) {
    if (condition.target == Compare::Target::kValue) {
      return compare_values(key.value, condition.comparison, condition.value);
    }
    const bool is_mod = condition.target == Compare::Target::kModRevision;
    return compare_values(is_mod ? key.mod_revision : key.create_revision, condition.comparison, condition.revision);
  });
}

std::vector<KeyValue> MemoryKeyValueStore::read_range(const std::string& key, const std::string& range_end,
                                                      etcd::Sequence revision) const {
  std::vector<KeyValue> keys;
  for (auto entry = keys_.lower_bound(key); entry != keys_.end() && is_in_range(entry->first, key, range_end);
       ++entry) {
    const auto later = entry->second.upper_bound(revision);
    if (later != entry->second.begin() && std::prev(later)->second.create_revision != 0) {
      keys.push_back(std::prev(later)->second);
    }
  }
  return keys;
}

}  // namespace sparsefs
