#include "metadata/session/pin_registry.h"

#include <ranges>

#include "metadata/keys.h"

namespace sparsefs::metadata {
namespace {

// Returns the ID of each stored pin of a session, with its inode or 0.
Result<std::map<std::string, InodeId>> read_session_pins(etcd::KeyValueStore& etcd, const std::string& session_id,
                                                         const CallContext& context) {
  std::map<std::string, InodeId> pins;
  const auto add_key = [&](const etcd::KeyValue& key) -> Status {
    InodeId& inode_id = pins[std::string(keys::get_pin_id(key.key))];
    if (key.key.ends_with("/base")) inode_id = TRY(decode_base_pin(key)).inode_id;
    return {};
  };
  TRY(etcd.scan(keys::format_session_pins(session_id), 0, add_key, context));
  return pins;
}

}  // namespace

etcd::Compare Registration::make_condition() const {
  return etcd::require_create_revision(keys::format_host(session_id), create_revision);
}

Result<bool> delete_registration(etcd::KeyValueStore& etcd, const std::string& session_id,
                                 std::vector<etcd::Compare> conditions, const CallContext& context) {
  std::vector<etcd::Operation> reader_deletions;
  for (const auto& [pin_id, inode_id] : TRY(read_session_pins(etcd, session_id, context))) {
    if (inode_id != 0) reader_deletions.emplace_back(etcd::Delete{keys::format_reader(inode_id, pin_id)});
  }
  const std::string host_key = keys::format_host(session_id);
  etcd::Transaction transaction{
      std::move(conditions), {etcd::Delete{host_key}, etcd::make_prefix_delete(keys::format_session_pins(session_id))}};
  const auto host = transaction.add_get({host_key}, etcd::Branch::kFailure);
  const auto result = TRY(etcd.execute(transaction, context));
  if (!result.succeeded && result.find_key(host) != nullptr) return false;
  TRY(etcd.execute_in_batches(reader_deletions, context));
  return result.succeeded || result.was_resent;
}

std::string PinRegistry::add_pin(const Registration& registration, InodeId inode_id) {
  const MutexLock lock(mutex_);
  std::string pin_id = std::format("{}/{:016x}", registration.session_id, ++pin_count_);
  held_pins_[pin_id] = inode_id;
  return pin_id;
}

void PinRegistry::set_unresolved(UnresolvedPin pin) {
  const MutexLock lock(mutex_);
  UnresolvedPin& stored = unresolved_pins_[pin.pin_id];
  stored = std::move(pin);
}

void PinRegistry::set_inode(const std::string& pin_id, InodeId inode_id) {
  const MutexLock lock(mutex_);
  held_pins_.at(pin_id) = inode_id;
  unresolved_pins_.erase(pin_id);
}

bool PinRegistry::has_upload_pin() {
  const MutexLock lock(mutex_);
  return std::ranges::any_of(held_pins_, [](const auto& entry) { return entry.second == 0; });
}

void PinRegistry::release_pin(const std::string& pin_id) {
  const MutexLock lock(mutex_);
  released_pins_.insert(held_pins_.extract(pin_id));
  unresolved_pins_.erase(pin_id);
}

void PinRegistry::untrack_pin(const std::string& pin_id) {
  const MutexLock lock(mutex_);
  held_pins_.erase(pin_id);
}

void PinRegistry::release_waiter(std::string key) {
  const MutexLock lock(mutex_);
  released_waiters_.insert(std::move(key));
}

// A batch that has succeeded stays deleted, so a backlog of any length drains over several calls.
Status PinRegistry::delete_released_pins(etcd::KeyValueStore& etcd, const CallContext& context) {
  std::map<std::string, InodeId> pins;
  std::set<std::string> waiters;
  {
    const MutexLock lock(mutex_);
    pins.swap(released_pins_);
    waiters.swap(released_waiters_);
  }
  while (!waiters.empty() || !pins.empty()) {
    std::vector<etcd::Operation> deletions;
    auto waiter = waiters.begin();
    for (; waiter != waiters.end() && deletions.size() < etcd::kMaxOperationCount; ++waiter) {
      deletions.emplace_back(etcd::Delete{*waiter});
    }
    auto pin = pins.begin();
    for (; pin != pins.end() && deletions.size() + 2 <= etcd::kMaxOperationCount; ++pin) {
      const auto& [pin_id, inode_id] = *pin;
      if (inode_id != 0) deletions.emplace_back(etcd::Delete{keys::format_reader(inode_id, pin_id)});
      deletions.emplace_back(etcd::make_prefix_delete(keys::format_pin_prefix(pin_id)));
    }
    if (const auto result = etcd.execute({.on_success = std::move(deletions)}, context); !result) {
      const MutexLock lock(mutex_);
      released_pins_.merge(pins);
      released_waiters_.merge(waiters);
      return std::unexpected(result.error());
    }
    waiters.erase(waiters.begin(), waiter);
    pins.erase(pins.begin(), pin);
  }
  return {};
}

Status PinRegistry::resolve_pins(etcd::KeyValueStore& etcd, const CallContext& context) {
  std::set<std::string> pin_ids;
  {
    const MutexLock lock(mutex_);
    pin_ids = unresolved_pins_ | std::views::keys | std::ranges::to<std::set>();
  }
  for (;;) {
    etcd::Transaction transaction;
    std::map<std::string, etcd::ResultHandle> stored_pins;
    {
      const MutexLock lock(mutex_);
      for (auto next_id = pin_ids.begin(); next_id != pin_ids.end() && stored_pins.size() < etcd::kMaxOperationCount;) {
        const auto found = unresolved_pins_.find(*next_id);
        next_id = found == unresolved_pins_.end() ? pin_ids.erase(next_id) : std::next(next_id);
        if (found == unresolved_pins_.end()) continue;
        const auto& [pin_id, pin] = *found;
        const std::string key = keys::format_base_pin(pin_id);
        transaction.conditions.push_back(etcd::require_mod_revision(key, pin.create_revision));
        transaction.on_success.emplace_back(etcd::Put{key, encode_base_pin(pin.record)});
        stored_pins[pin_id] = transaction.add_get({key}, etcd::Branch::kFailure);
      }
    }
    if (stored_pins.empty()) return {};
    const auto result = TRY(etcd.execute(transaction, context));
    const MutexLock lock(mutex_);
    for (const auto& [pin_id, handle] : stored_pins) {
      const auto pin = unresolved_pins_.find(pin_id);
      const etcd::KeyValue* stored = result.succeeded ? nullptr : result.find_key(handle);
      if (pin != unresolved_pins_.end() && (stored == nullptr || stored->mod_revision != pin->second.create_revision)) {
        unresolved_pins_.erase(pin);
      }
    }
  }
}

Status PinRegistry::reconcile_pins(etcd::KeyValueStore& etcd, const Registration& registration,
                                   const CallContext& context) {
  // A pin is held from before its key is created, and an ID is never held twice, so one that is not held is garbage.
  const auto stored_pins = TRY(read_session_pins(etcd, registration.session_id, context));
  const MutexLock lock(mutex_);
  for (const auto& pin : stored_pins) {
    if (!held_pins_.contains(pin.first)) released_pins_.insert(pin);
  }
  return {};
}

}  // namespace sparsefs::metadata
