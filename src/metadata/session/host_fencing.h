#pragma once

#include "base/role.h"
#include "metadata/backup/image_roots.h"

namespace sparsefs::metadata {

struct HostRegistration {
  std::string session_id;
  std::string name;
  std::string peer_address;
  etcd::Sequence heartbeat = 0;  // Changes with every heartbeat, by default every 5 s.
  Timestamp heartbeat_time;      // By that host's clock.
  Role role = Role::kMount;
  std::vector<std::string> problems;
  std::optional<uint64_t> parity_count;  // As in HostInfo; absent below format version 4.
};

Result<std::vector<HostRegistration>> list_hosts(etcd::KeyValueStore& etcd, const CallContext& context);
// Removes the registration and all its pins atomically. Returns false if `host.heartbeat` is no longer current.
Result<bool> fence_host(etcd::KeyValueStore& etcd, const HostRegistration& host, const CallContext& context);
// Deletes and returns the pending image roots of `hosts`, whose finish_image_root() then fails.
Result<std::vector<ImageRoot>> cancel_pending_image_roots(etcd::KeyValueStore& etcd,
                                                          std::span<const HostRegistration> hosts,
                                                          const CallContext& context);

}  // namespace sparsefs::metadata
