#pragma once

#include <atomic>

#include "net/http_client.h"

namespace sparsefs::etcd {

// Chooses the etcd member for each request: the leader, which saves a hop, unless it is slow or failing. A burst from
// many hosts thereby spreads over the members. Thread-safe.
class MemberSelector {
 public:
  MemberSelector(net::HttpClient& http, std::vector<std::string> endpoints);

  // Returns an index into the endpoints. Now and then it also probes the members, in the background.
  size_t select_member();
  // Both move on to another member, unless a concurrent call already has; a slow reply only to a healthy one.
  void report_failure(size_t index);
  void report_slow_reply(size_t index);

 private:
  // Shared with the callbacks of the probes.
  struct Preference {
    std::vector<std::atomic<bool>> is_healthy;
    std::atomic<size_t> index;
  };

  void probe_member(size_t index);

  net::HttpClient& http_;
  const std::vector<std::string> endpoints_;
  const std::shared_ptr<Preference> preference_;
  std::atomic<uint64_t> request_count_ = 0;
};

}  // namespace sparsefs::etcd
