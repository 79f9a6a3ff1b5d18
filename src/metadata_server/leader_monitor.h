#pragma once

#include "metadata_server/supervisor.h"

// etcd waits one to two election timeouts for a leader that is dead or frozen, and keeps one that pauses for less. A
// shorter timeout would depose a leader whenever a shared disk or machine stalls. So the supervisors compare the leader
// with the other members, and move the leadership themselves. journal/etcd-failover.md has the alternatives.
namespace sparsefs::metadata_server {

// Watches the leader until a stop is requested. Nothing that it does affects Raft's safety.
void run_leader_monitor(const std::stop_token& stop_token, net::HttpClient& http, const MetadataServerOptions& options);

// If this member is the leader, makes a follower that answers the leader. Call it before a planned stop of etcd, which
// does that itself only after its clients have disconnected.
void resign_leadership(net::HttpClient& http, const MetadataServerOptions& options);

// Makes this member the leader, and so starts a new term, at which clients ask for the members.
Status take_leadership(net::HttpClient& http, const MetadataServerOptions& options, const CallContext& context);

}  // namespace sparsefs::metadata_server
