#include "store/anchor/tie_breaker.h"

#include <nlohmann/json.hpp>

#include "metadata/store_keys.h"

namespace sparsefs::store {
namespace {

using Update = Result<std::optional<std::string>>;

struct Grants {
  ConfigurationId configuration;
  std::set<std::set<AcceptorId>> halves;

  std::string serialize() const {
    return nlohmann::json{{"generation", configuration.generation},
                          {"origin", configuration.origin},
                          {"number", configuration.number},
                          {"halves", halves}}
        .dump();
  }
};

// Returns the stored grants if they are for `configuration` or for a successor of it.
Result<std::optional<Grants>> find_grants(const std::optional<etcd::KeyValue>& entry,
                                          const ConfigurationId& configuration) {
  if (!entry) return std::nullopt;
  try {
    const auto json = nlohmann::json::parse(entry->value);
    Grants grants{{json.at("generation"), json.at("origin"), json.at("number")}, json.at("halves")};
    const ConfigurationId& stored = grants.configuration;
    if (stored.generation != configuration.generation || stored.origin != configuration.origin) return std::nullopt;
    return stored.number >= configuration.number ? std::optional(std::move(grants)) : std::nullopt;
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::kCorrupt, "etcd key {}: {}", metadata::keys::kAnchorGrants, error.what());
  }
}

}  // namespace

Status TieBreaker::register_configuration(const ConfigurationId& configuration, const CallContext& context) {
  const auto update = [&](const std::optional<etcd::KeyValue>& entry) -> Update {
    if (TRY(find_grants(entry, configuration))) return std::nullopt;
    return Grants{configuration}.serialize();
  };
  TRY(etcd_.update_key(metadata::keys::kAnchorGrants, update, context));
  return {};
}

Status TieBreaker::grant_half(const ConfigurationId& configuration, const std::set<AcceptorId>& half,
                              bool is_other_half_lost, const CallContext& context) {
  const auto update = [&](const std::optional<etcd::KeyValue>& entry) -> Update {
    const std::optional<Grants> stored = TRY(find_grants(entry, configuration));
    if (!stored && !is_other_half_lost) {
      return make_error(ErrorCode::kConflict, "half of the members are down, and etcd has no record of them");
    }
    Grants grants = stored.value_or(Grants{configuration});
    const auto is_disjoint = [&](const std::set<AcceptorId>& other) {
      return std::ranges::none_of(other, [&](AcceptorId id) { return half.contains(id); });
    };
    if (grants.configuration != configuration || std::ranges::any_of(grants.halves, is_disjoint)) {
      return make_error(ErrorCode::kConflict, "the members that are down may have later updates");
    }
    if (!grants.halves.insert(half).second) return std::nullopt;
    return grants.serialize();
  };
  TRY(etcd_.update_key(metadata::keys::kAnchorGrants, update, context));
  return {};
}

}  // namespace sparsefs::store
