#pragma once

#include "etcd/member_selector.h"
#include "net/http_client.h"

namespace sparsefs::etcd {

// Sends the attempts and the status probes of a MemberSelector. Thread-safe.
class MemberTransport {
 public:
  MemberTransport(net::HttpClient& http, std::vector<std::string> endpoints);

  MemberSelector& get_selector() { return *selector_; }
  const std::vector<std::string>& get_endpoints() const { return endpoints_; }
  // `request` is a TxnRequest. Fails with kUnavailable, and an unknown outcome, as soon as `attempt` is slow and etcd
  // is known to have elected another leader, or after `timeout`. While etcd is overloaded, that is kOverloadTimeout or
  // more.
  Result<net::HttpResponse> send_transaction(const MemberSelector::Attempt& attempt, std::string_view request,
                                             Duration timeout, const CallContext& context);

 private:
  void probe_member(size_t index);

  net::HttpClient& http_;
  const std::vector<std::string> endpoints_;
  const std::shared_ptr<MemberSelector> selector_;  // Shared with the callbacks of the probes.
};

}  // namespace sparsefs::etcd
