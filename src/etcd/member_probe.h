#pragma once

#include "etcd/etcd_admin.h"

// Requests to one member that cost etcd far less than those of EtcdAdmin, and do not block the caller.
namespace sparsefs::etcd {

struct MemberProbe {
  uint64_t cluster_id = 0;
  uint64_t member_id = 0;
  uint64_t leader_id = 0;  // 0 if the member knows no leader.
  bool is_learner = false;
  uint64_t term = 0;  // Of the last entry that the member has applied.
  uint64_t applied_index = 0;
  std::string version;
};

// The member answers from its own state, also without a leader.
net::HttpRequest make_probe_request();
Result<MemberProbe> decode_probe_response(const std::string& address, const Result<net::HttpResponse>& response);

// The member answers once it has heard from a leader that has a quorum. It writes nothing.
net::HttpRequest make_quorum_read_request();

}  // namespace sparsefs::etcd
