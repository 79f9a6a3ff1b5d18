#pragma once

#include "cache/peer/chunk_tracker.h"
#include "cache/peer/peer_client.h"
#include "cache/peer/tracker_list.h"

namespace sparsefs::cache {

// Sends a lookup to the chunk's tracker, and to the next ones if that fails or is slow. Thread-safe.
class TrackerClient {
 public:
  // `local_tracker` answers where the requester itself is the tracker.
  TrackerClient(HostLister list_hosts, PeerClient& client, ChunkTracker& local_tracker, DownloadWindow& downloads, Duration hedge_delay)
      : client_(client),
        local_tracker_(local_tracker),
        downloads_(downloads), hedge_delay_(hedge_delay),
        trackers_(std::move(list_hosts), get_system_clock()) {}

  // Returns nothing if no tracker answered. `is_shared` means that other hosts are known to read the same data: a slow
  // tracker is then awaited, because each further tracker sends one host to the store. Otherwise the next tracker is
  // asked too, and its response is used if it knows no holder.
  std::optional<LookupResponse> look_up(const LookupRequest& request, bool is_shared,
                                        const CallContext& context);
  // Registers the requester as a holder of the blocks, which it gets from the store. Does not wait for the tracker.
  void announce_fetch(const LookupRequest& request);

 private:
  class Lookups;

  void start_lookup(const std::string& tracker, const LookupRequest& request, Duration timeout,
                    const std::shared_ptr<Lookups>& lookups);

  PeerClient& client_;
  ChunkTracker& local_tracker_;
  DownloadWindow& downloads_;
  const Duration hedge_delay_;
  TrackerList trackers_;
};

}  // namespace sparsefs::cache
