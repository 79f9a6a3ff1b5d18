#pragma once

#include "etcd/etcd_gateway.h"
#include "etcd/member_selector.h"

namespace sparsefs::etcd {

// Sends the attempts and the status probes of a MemberSelector. Thread-safe.
class MemberTransport {
 public:
  MemberTransport(net::HttpClient& http, std::vector<std::string> endpoints);

  MemberSelector& get_selector() { return *selector_; }
  // Returns the body of a successful reply. Fails with kUnavailable, and an unknown outcome, as soon as `attempt` is
  // slow and etcd is known to have elected another leader.
  Result<std::string> send_transaction(const MemberSelector::Attempt& attempt, const Json& request,
                                       const CallContext& context);

 private:
  void probe_member(size_t index);

  net::HttpClient& http_;
  const std::vector<std::string> endpoints_;
  const std::shared_ptr<MemberSelector> selector_;  // Shared with the callbacks of the probes.
};

}  // namespace sparsefs::etcd
