#include "store/cluster/reserve_activation.h"

#include <spdlog/spdlog.h>

#include "metadata/store_keys.h"

namespace sparsefs::store {
namespace {

constexpr const char* kActive = "active";
constexpr const char* kPostponed = "postponed";

}  // namespace

Result<bool> is_reserve_postponed(etcd::KeyValueStore& etcd, const CallContext& context) {
  const auto entry = TRY(etcd.get(metadata::keys::kRebuildReserve, context));
  return entry && entry->value == kPostponed;
}

Result<bool> activate_reserve_if_it_fits(etcd::KeyValueStore& etcd, const PlacementMap& map,
                                         const std::map<NodeIndex, NodeSpace>& spaces, ErasureScheme scheme,
                                         const CallContext& context) {
  std::string state;
  const auto update = [&](const std::optional<etcd::KeyValue>& entry) -> Result<std::optional<std::string>> {
    state = (entry && entry->value == kActive) || has_space_for_reserve(map, spaces, scheme) ? kActive : kPostponed;
    if (entry && entry->value == state) return std::nullopt;
    if (entry || state == kPostponed) spdlog::warn("the rebuild reserve is {}", state);
    return state;
  };
  TRY(etcd.update_key(metadata::keys::kRebuildReserve, update, context));
  return state == kActive;
}

}  // namespace sparsefs::store
