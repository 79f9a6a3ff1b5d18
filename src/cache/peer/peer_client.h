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

  // Calls `callback` once, on this thread or an I/O thread, possibly after this object's destruction.
  void start_lookup(const std::string& address, const PeerRequest& request, LookupMode mode, Duration timeout,
                    std::move_only_function<void(Result<LookupResponse>)> callback);
  // Waits for as long as the peer reports a live fetch, up to PeerTimeouts::pending.
  Result<format::VerifiedBlocks> get_blocks(const std::string& address, const PeerRequest& request,
                                            const CallContext& context);

  // The mark lasts for `duration`, or until the peer answers a lookup. It does not affect the other methods.
  void mark_slow(const std::string& address, Duration duration);
  bool is_slow(const std::string& address);

 private:
  struct PeerState {
    bool is_excluded = false;
    Duration probe_interval{0};
    Deadline probe_time;
  };
  // Shared with the callbacks of lookups and probes.
  struct PeerStates {
    std::unexpected<Error> exclude_peer(const std::string& address, Error error) EXCLUDES(mutex);

    prometheus::Counter& exclusion_counter;
    Mutex mutex;
    std::map<std::string, PeerState> by_address GUARDED_BY(mutex);  // Only peers that have failed.
    std::map<std::string, Deadline> slow_mark_expiries GUARDED_BY(mutex);
  };

  Result<net::HttpResponse> request_blocks(const std::string& address, const PeerRequest& request,
                                           const CallContext& context);
  bool is_excluded(const std::string& address);

  net::HttpClient& http_;
  const PeerTimeouts timeouts_;
  const std::shared_ptr<PeerStates> states_;
  prometheus::Counter& received_counter_;
};

prometheus::Counter& get_peer_received_counter();

}  // namespace sparsefs::cache
