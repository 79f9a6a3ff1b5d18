#pragma once

#include "net/http_client.h"

namespace sparsefs::metadata_server {

// Removes the member with the name or peer address `name` from the etcd cluster at `endpoints`. Fails unless that
// member's peer port is closed and the others commit an entry without it, so that the removal loses no commit.
Status remove_stopped_member(net::HttpClient& http, std::span<const std::string> endpoints, const std::string& name,
                             const std::stop_token& stop_token);

}  // namespace sparsefs::metadata_server
