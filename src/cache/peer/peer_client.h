#pragma once

#include <map>

#include "base/metrics.h"
#include "base/mutex.h"
#include "cache/peer/download_window.h"
#include "cache/peer/peer_protocol.h"
#include "net/http_client.h"

namespace sparsefs::cache {

// Sends requests to other hosts. A peer that fails, stalls or sends wrong bytes is excluded: calls to it fail at once
// until a background probe succeeds, at intervals that double with each failure. Thread-safe.
class PeerClient {
 public:
  PeerClient(net::HttpClient& http, std::shared_ptr<DownloadWindow> downloads);

  // Calls `callback` once, on this thread or an I/O thread, possibly after this object's destruction.
  void start_lookup(const std::string& address, const LookupRequest& request, Duration timeout,
                    std::move_only_function<void(Result<LookupResponse>)> callback);
  // Sends one request. The status of the result is 200, kStatusPending, kStatusAbsent or kStatusBusy.
  Result<net::HttpResponse> request_blocks(const std::string& address, const BlockRequest& request,
                                           const CallContext& context);
  // For a failure that the caller has found.
  void exclude_peer(const std::string& address, Error error) { states_->exclude_peer(address, std::move(error)); }

  // The mark lasts for `duration`, or until the peer answers a lookup. It does not affect the other methods.
  void mark_slow(const std::string& address, Duration duration);
  bool is_slow(const std::string& address);

 private:
  struct PeerState {
    bool is_excluded = false;
    bool has_sent_wrong_bytes = false;  // Otherwise a late response to a lookup ends the exclusion.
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

  bool is_excluded(const std::string& address);

  net::HttpClient& http_;
  const std::shared_ptr<DownloadWindow> downloads_;
  const std::shared_ptr<PeerStates> states_;
};

}  // namespace sparsefs::cache
