#pragma once

#include <filesystem>

#include "base/call_context.h"
#include "base/result.h"
#include "net/http_client.h"

namespace sparsefs::metadata_server {

// Returns the version that `program --version` prints. Fails with kUnsupported unless it is etcd 3.5.5 or a later 3.5:
// raft_log.h writes that release's private log format, and an earlier single voter acknowledges unsynced writes.
Result<std::string> check_etcd_version(const std::filesystem::path& program, const CallContext& context);

// Fails with kUnsupported if etcd `version` could diverge from the member at `peer_address`. etcd 3.4, which earlier
// releases ran, raises its space alarm for nested puts and then applies them, whereas 3.5.33 and later refuse them.
Status check_peer_version(const std::string& version, net::HttpClient& http, const std::string& peer_address,
                          const CallContext& context);

}  // namespace sparsefs::metadata_server
