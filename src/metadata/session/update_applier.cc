#include "metadata/session/update_applier.h"

#include "base/hash.h"
#include "metadata/keys.h"
#include "metadata/session/abandoned_keys.h"

namespace sparsefs::metadata {
namespace {

constexpr const char* kApplied = "applied";
constexpr const char* kSettled = "settled";

}  // namespace

Result<std::optional<AppliedUpdate>> UpdateApplier::apply(Update update, const CallContext& context) {
  Slot slot = take_slot();
  auto result = apply_in_slot(slot, std::move(update), context);
  const MutexLock lock(mutex_);
  idle_slots_.push_back(std::move(slot));
  return result;
}

UpdateApplier::Slot UpdateApplier::take_slot() {
  const MutexLock lock(mutex_);
  if (idle_slots_.empty()) return {std::string(keys::kRequestSlots) + generate_random_id()};
  Slot slot = std::move(idle_slots_.back());
  idle_slots_.pop_back();
  return slot;
}

Result<std::optional<AppliedUpdate>> UpdateApplier::apply_in_slot(Slot& slot, Update update,
                                                                  const CallContext& context) {
  // An update never compares with revision 0, which would hold again once the idle slot has been pruned.
  while (slot.revision == 0 || slot.has_pending_update) {
    TRY(resolve_pending_update(slot, {.ignores_quota = update.is_removal}, context));
  }

  update.conditions.push_back(etcd::require_mod_revision(slot.key, slot.revision));
  update.writes.emplace_back(etcd::Put{slot.key, kApplied});
  slot.has_pending_update = true;
  etcd::Transaction transaction{.conditions = std::move(update.conditions),
                                .on_success = std::move(update.writes),
                                .confirmed_branch = etcd::Branch::kSuccess,
                                .is_removal = update.is_removal,
                                .ignores_quota = update.is_removal};
  const auto final_read = update.final_read.transform([&](const etcd::Get& get) { return transaction.add_get(get); });
  const auto slot_key = transaction.add_get({slot.key}, etcd::Branch::kFailure);
  const auto result = TRY(etcd_.execute(transaction, context));
  if (result.succeeded) {
    slot = {slot.key, result.revision};
    return AppliedUpdate{result.revision, final_read ? result.get_keys(*final_read) : std::vector<etcd::KeyValue>()};
  }
  const etcd::KeyValue* stored = result.find_key(slot_key);
  if (!result.was_resent && stored != nullptr && stored->mod_revision == slot.revision) {
    slot.has_pending_update = false;
    return std::nullopt;
  }
  // A slot that a copy of this update had written would be too young to have been pruned.
  if (stored == nullptr && result.min_revision != 0 && result.revision <= result.min_revision + kMaxRequestSlotAge) {
    slot = {slot.key};
    return std::nullopt;
  }
  const auto outcome = resolve_pending_update(
      slot,
      {.confirmed_branch = etcd::Branch::kFailure, .is_removal = update.is_removal, .ignores_quota = update.is_removal},
      context);
  if (has_error_code(outcome, ErrorCode::kNoSpace)) {
    return make_error(ErrorCode::kUnavailable, "the outcome of a namespace update is unknown: {}",
                      outcome.error().message);
  }
  const std::optional<etcd::Sequence> sequence = TRY(outcome);
  if (slot.revision == 0 && result.was_resent) {
    return make_error(ErrorCode::kUnavailable,
                      "the outcome of a namespace update is unknown: its request slot expired");
  }
  return sequence.transform([](etcd::Sequence value) { return AppliedUpdate{value}; });
}

Result<std::optional<etcd::Sequence>> UpdateApplier::resolve_pending_update(Slot& slot, etcd::Transaction transaction,
                                                                            const CallContext& context) {
  transaction.conditions = {etcd::require_mod_revision(slot.key, slot.revision)};
  transaction.on_success = {etcd::Put{slot.key, kSettled}};
  const auto slot_key = transaction.add_get({slot.key}, etcd::Branch::kFailure);
  const auto result = TRY(etcd_.execute(transaction, context));
  slot.has_pending_update = false;
  if (result.succeeded) {
    slot.revision = result.revision;
    return std::nullopt;
  }
  const etcd::KeyValue* stored = result.find_key(slot_key);
  slot.revision = stored == nullptr ? 0 : stored->mod_revision;
  if (stored == nullptr || stored->value != kApplied) return std::nullopt;
  return slot.revision;
}

}  // namespace sparsefs::metadata
