#pragma once

#include <map>

#include "base/metrics.h"
#include "base/mutex.h"
#include "cache/peer/peer_options.h"
#include "cache/peer/peer_protocol.h"
#include "net/http_client.h"

namespace sparsefs::cache {

// Sends requests to other hosts. A peer that fails, stalls or sends wrong bytes is excluded: calls to it fail at once
// until a background probe succeeds, at intervals that double with each failure. Thread-safe.
class PeerClient {
 public:
  PeerClient(net::HttpClient& http, PeerTimeouts timeouts);

  // A shared tracker, one of a full list, gets a longer timeout: if any one of its many hosts gives up on it, the next
  // tracker sends that host to the store.
  Result<LookupResponse> look_up(const std::string& address, const PeerRequest& request, bool is_tracker_shared,
                                 const CallContext& context);
  // Waits for as long as the peer reports a live fetch, up to PeerTimeouts::pending.
  Result<format::VerifiedBlocks> get_blocks(const std::string& address, const PeerRequest& request,
                                            const CallContext& context);

 private:
  struct PeerState {
    bool is_excluded = false;
    Duration probe_interval{0};
    Deadline probe_time;
  };
  // Shared with the callbacks of probes.
  struct PeerStates {
    Mutex mutex;
    std::map<std::string, PeerState> by_address GUARDED_BY(mutex);  // Only peers that have failed.
  };

  Result<net::HttpResponse> send(const std::string& address, std::string_view target, const PeerRequest& request,
                                 Duration timeout, const CallContext& context);
  bool is_excluded(const std::string& address);
  std::unexpected<Error> exclude_peer(const std::string& address, Error error);

  net::HttpClient& http_;
  const PeerTimeouts timeouts_;
  const std::shared_ptr<PeerStates> states_ = std::make_shared<PeerStates>();
  prometheus::Counter& received_counter_;
  prometheus::Counter& exclusion_counter_;
};

prometheus::Counter& get_peer_received_counter();

}  // namespace sparsefs::cache
