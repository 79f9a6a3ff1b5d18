#pragma once

#include <thread>

#include "etcd/etcd_client.h"

namespace sparsefs::etcd {

// The thread extends the `configured_endpoints` of `clients` by the voters that join etcd. It adds no
// member that the operator has left out, and none if every endpoint is a proxy, since only that may be reachable.
// It asks for the members after an error or an election, which the supervisor of a new voter causes.
std::jthread start_member_discovery(net::HttpClient& http, std::vector<EtcdClient*> clients,
                                    std::vector<std::string> configured_endpoints);

}  // namespace sparsefs::etcd
