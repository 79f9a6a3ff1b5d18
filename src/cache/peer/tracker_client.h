#pragma once

#include "cache/peer/chunk_tracker.h"
#include "cache/peer/peer_client.h"
#include "cache/peer/tracker_list.h"

namespace sparsefs::cache {

// Sends a lookup to the chunk's tracker, and to the next ones if that fails or is slow. Thread-safe.
class TrackerClient {
 public:
  // `local_tracker` answers where the requester itself is the tracker.
  TrackerClient(HostLister list_hosts, PeerClient& client, ChunkTracker& local_tracker, PeerTimeouts timeouts)
      : client_(client),
        local_tracker_(local_tracker),
        timeouts_(timeouts),
        trackers_(std::move(list_hosts), get_system_clock()) {}

  // Returns nothing if no tracker answered. `is_shared` means that other hosts are known to read the same data: a slow
  // tracker is then awaited, because each further tracker sends one host to the store. Otherwise the next tracker is
  // asked too, and its response is used if it knows no holder.
  std::optional<LookupResponse> look_up(const PeerRequest& request, LookupMode mode, bool is_shared,
                                        const CallContext& context);
  // Registers the requester as a holder of the blocks, which it gets from the store. Does not wait for the tracker.
  void announce_fetch(const PeerRequest& request);

 private:
  class Lookups;

  Duration get_lookup_timeout(size_t tracker_count) const;
  void start_lookup(const std::string& tracker, const PeerRequest& request, LookupMode mode, Duration timeout,
                    const std::shared_ptr<Lookups>& lookups);

  PeerClient& client_;
  ChunkTracker& local_tracker_;
  const PeerTimeouts timeouts_;
  TrackerList trackers_;
};

}  // namespace sparsefs::cache
