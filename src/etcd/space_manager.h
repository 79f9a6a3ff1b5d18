#pragma once

#include "net/http_client.h"

namespace sparsefs::etcd {

struct SpaceManagerOptions {
  std::vector<std::string> endpoints;
  Duration retention{};
  // A member's supervisor acts only while that member leads, and does the defragmentation itself. Other
  // processes compact an etcd with the keys of another application only from half of its quota.
  bool is_supervisor = false;
};

// Until a stop is requested, compacts etcd as space_policy.h says, and clears its space alarm. It needs no put to
// succeed, so it also starts on a full database. Several processes may run it at once.
void run_space_manager(const std::stop_token& stop_token, net::HttpClient& http, const SpaceManagerOptions& options);

}  // namespace sparsefs::etcd
