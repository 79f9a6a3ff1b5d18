#include "metadata/session/abandoned_keys.h"

#include <set>

#include "base/context_factory.h"
#include "etcd/compaction_hold.h"
#include "metadata/keys.h"

namespace sparsefs::metadata {
namespace {

Status delete_abandoned_keys(etcd::KeyValueStore& etcd, const CallContext& context) {
  const ContextFactory contexts(context);
  const etcd::Sequence now =
      TRY(etcd.execute({.on_success = {etcd::Get{keys::kFormat}}}, contexts.make_context())).revision;
  std::set<std::string, std::less<>> pin_ids;
  std::vector<etcd::Operation> deletions;
  const auto add_pin = [&](const etcd::KeyValue& key) {
    pin_ids.emplace(keys::get_pin_id(key.key));
    return Status();
  };
  const auto check_reader = [&](const etcd::KeyValue& key) {
    if (!pin_ids.contains(key.key.substr(keys::kReaders.size() + keys::kNumberLength + 1)))
      deletions.emplace_back(etcd::Delete{key.key});
    return Status();
  };
  const auto check_slot = [&](const etcd::KeyValue& key) -> Status {
    if (key.mod_revision + kMaxRequestSlotAge < now) {
      TRY(etcd.execute({{etcd::require_mod_revision(key.key, key.mod_revision)}, {etcd::Delete{key.key}}},
                       contexts.make_context()));
    }
    return {};
  };
  TRY(etcd.scan(std::string(keys::kPins), now, add_pin, contexts.make_context()));
  TRY(etcd.scan(std::string(keys::kReaders), now, check_reader, contexts.make_context()));
  TRY(etcd.scan(std::string(keys::kRequestSlots), now, check_slot, contexts.make_context()));
  TRY(etcd.execute_in_batches(deletions, contexts.make_context()));
  return {};
}

}  // namespace

Status prune_abandoned_keys(etcd::KeyValueStore& etcd, const CallContext& context) {
  return etcd::retry_with_compaction_hold(
      etcd, context, [&](const CallContext& attempt) { return delete_abandoned_keys(etcd, attempt); });
}

}  // namespace sparsefs::metadata
