#pragma once

#include <filesystem>

#include "base/call_context.h"
#include "base/result.h"
#include "net/http_client.h"

namespace sparsefs::metadata_server {

// Runs `program --version`. Fails with kUnsupported unless it is an etcd release with which raft_log.h is tested: that
// writes etcd's private log format before each start. Returns whether it is the newest such minor release.
Result<bool> check_etcd_version(const std::filesystem::path& program, const CallContext& context);

// Fails with kUnsupported if `program`, as the only voter, could lose an acknowledged write in a power loss.
Status check_single_voter_support(const std::filesystem::path& program, const CallContext& context);

// Whether the member at `peer_address` reports the major and minor number of `version` as its cluster's version.
bool has_cluster_version(net::HttpClient& http, const std::string& peer_address, std::string_view version,
                         const CallContext& context);

// Fails with kUnsupported if `program` is etcd 3.4, and the member at `peer_address` reports a later cluster version.
Status check_no_downgrade(const std::filesystem::path& program, net::HttpClient& http, const std::string& peer_address,
                          const CallContext& context);

}  // namespace sparsefs::metadata_server
