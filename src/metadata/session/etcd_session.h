#pragma once

#include "base/role.h"
#include "metadata/session/session.h"

namespace sparsefs::metadata {

struct HostInfo {
  std::string name;          // Shown in the history.
  std::string peer_address;  // Where this host serves cached blocks; empty if it does not.
  Duration heartbeat_interval = std::chrono::seconds(5);
  Role role = Role::kMount;
  std::optional<uint64_t> parity_count;  // Of the code that this process writes, if the store has one.
  // ChunkStore::verify_location() of this process, or null.
  std::function<Result<std::optional<etcd::Sequence>>(etcd::Sequence, const CallContext&)> verify_store_location;
  bool has_pending_store_move = false;  // ChunkStore::has_pending_move() before a handover to this process.
};

// Registers the host and sends heartbeats. Destruction removes the registration and every pin, within a few seconds
// even if etcd is down. Pins may outlive the session.
Result<std::unique_ptr<Session>> start_session(etcd::KeyValueStore& etcd, HostInfo host, const CallContext& context);

// Returns the hosts that have pinned a revision of the inode, each once, including this host: at most `limit`, those
// with the oldest pins first.
Result<std::vector<HostInfo>> list_inode_hosts(etcd::KeyValueStore& etcd, InodeId id, const CallContext& context,
                                               size_t limit = 1024);

}  // namespace sparsefs::metadata
