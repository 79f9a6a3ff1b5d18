#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "etcd/etcd_admin.h"

// The part of `sparsefs status` that asks the members of etcd.
namespace sparsefs::cli {

struct HealthReport {
  nlohmann::json details = {{"meta", nlohmann::json::array()}, {"store", nlohmann::json::array()}};
  std::vector<std::string> summary;
  std::vector<std::string> problems;
};

struct MetadataHealth {
  std::string serving_address;  // Of a member that has a leader; empty if none has.
  std::vector<etcd::EtcdMember> voters;
  uint64_t etcd_token = 0;  // The sum of the member IDs. A recovery from one member gives the others new ones.
  std::map<uint64_t, uint64_t> start_times;  // By member ID, as from EtcdAdmin::get_start_time().
};

// Checks `endpoints`, and each other voter that they list. Takes at most twice `kMemberTimeout`.
inline constexpr Duration kMemberTimeout = std::chrono::seconds(5);
MetadataHealth check_metadata(std::span<const std::string> endpoints, net::HttpClient& http, const CallContext& context,
                              HealthReport& report);

}  // namespace sparsefs::cli
