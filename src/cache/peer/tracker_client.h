#pragma once

#include "cache/peer/chunk_tracker.h"
#include "cache/peer/peer_client.h"
#include "cache/peer/tracker_list.h"

namespace sparsefs::cache {

// Sends a lookup to the chunk's tracker, and to the next ones if that fails or is slow. Thread-safe.
class TrackerClient {
 public:
  // `local_tracker` answers where the requester itself is the tracker.
  TrackerClient(HostLister list_hosts, PeerClient& client, ChunkTracker& local_tracker, DownloadWindow& downloads,
                PeerTimeouts timeouts)
      : client_(client),
        local_tracker_(local_tracker),
        downloads_(downloads),
        timeouts_(timeouts),
        trackers_(std::move(list_hosts), get_system_clock()) {}

  // Returns nothing if no tracker answered. If a tracker is slow, the next is asked too, but each further tracker sends
  // one host to the store. So its response is used only once the first has timed out, or if it names no peer and
  // `is_shared` is false: no other host is known to read the same data.
  std::optional<LookupResponse> look_up(const LookupRequest& request, bool is_shared, const CallContext& context);
  // Registers the requester as a holder of the blocks, which it gets from the store. Does not wait for the tracker.
  void announce_fetch(const LookupRequest& request);

 private:
  class Lookups;

  void start_lookup(const std::string& tracker, const LookupRequest& request, const std::shared_ptr<Lookups>& lookups);

  PeerClient& client_;
  ChunkTracker& local_tracker_;
  DownloadWindow& downloads_;
  const PeerTimeouts timeouts_;
  TrackerList trackers_;
};

}  // namespace sparsefs::cache
