#pragma once

#include "metadata_server/supervisor.h"

namespace sparsefs::metadata_server {

struct EtcdMember {
  uint64_t id = 0;
  std::string name;  // Empty until the member has first started.
  std::string peer_address;
  std::string client_address;  // Empty until the member has first served.
  bool is_learner = false;
};

struct EtcdMemberStatus {
  uint64_t member_id = 0;
  uint64_t leader_id = 0;  // 0 if the member knows no leader.
  uint64_t database_size = 0;
  uint64_t used_database_size = 0;
};

// etcd's membership and maintenance calls. Each makes one attempt, at one member's client address.
class EtcdAdmin {
 public:
  EtcdAdmin(net::HttpClient& http, std::string address) : http_(http), address_(std::move(address)) {}

  // Succeeds only at a voter whose cluster commits a new log entry. It changes no key.
  Status check_quorum(const CallContext& context) const;
  Result<EtcdMemberStatus> get_status(const CallContext& context) const;
  Result<std::vector<EtcdMember>> list_members(const CallContext& context) const;
  // Returns the members, the new one included.
  Result<std::vector<EtcdMember>> add_learner(const std::string& peer_address, const CallContext& context) const;
  // Fails until the learner has caught up.
  Status promote_learner(uint64_t id, const CallContext& context) const;
  Status remove_member(uint64_t id, const CallContext& context) const;
  Status defragment(const CallContext& context) const;
  // Writes a key, because etcd counts the pages that a compaction has freed only at a later write.
  Status refresh_used_size(const CallContext& context) const;
  // Lets a cluster that had exceeded its quota accept writes again.
  Status disarm_space_alarms(const CallContext& context) const;

 private:
  net::HttpClient& http_;
  const std::string address_;
};

// Defragments the members that have enough free space, one at a time and only while all of them are healthy. Does
// nothing unless the member at `options.client_address` is the leader.
Status defragment_cluster(net::HttpClient& http, const MetadataServerOptions& options,
                          const std::stop_token& stop_token);

}  // namespace sparsefs::metadata_server
