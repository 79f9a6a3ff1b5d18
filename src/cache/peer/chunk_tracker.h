#pragma once

#include <list>
#include <unordered_map>

#include "base/mutex.h"
#include "cache/coverage_map.h"
#include "cache/peer/peer_protocol.h"

namespace sparsefs::cache {

// Records which hosts fetch which blocks, and assigns each new fetch to an earlier host. The first host is sent to the
// store and the others form a tree below it, so only hosts that want the blocks ever carry them. The state is a hint:
// losing it costs one more fetch from the store. journal/peer-selection.md compares the alternatives. Thread-safe.
class ChunkTracker {
 public:
  // Forgets the least recently requested chunks beyond `max_holder_count` (host, chunk) pairs.
  explicit ChunkTracker(size_t max_holder_count = 131072) : max_holder_count_(max_holder_count) {}

  LookupResponse assign_source(const PeerRequest& request, LookupMode mode = LookupMode::kWholeRange) EXCLUDES(mutex_);

 private:
  struct Holder {
    std::string address;
    uint64_t address_hash = 0;
    int fan_out = 0;  // Copies of `blocks` that it is expected to serve.
    CoverageMap blocks;
    int assigned_block_count = 0;
    uint32_t depth = 0;
    Ticket ticket = kStoreTicket;
    Deadline expiry;

    bool may_serve(const PeerRequest& request) const { return ticket < request.ticket && address != request.requester; }
  };
  struct Entry {
    format::ChunkRef chunk;
    std::vector<Holder> holders;
    Ticket last_ticket = kStoreTicket;
    int unassigned_copy_count = 0;  // Taken from the fan-out of overloaded holders, and not yet given to others.
  };

  Entry& find_or_create_entry(const format::ChunkRef& chunk) REQUIRES(mutex_);
  int assign_fan_out(Entry& entry, const PeerRequest& request) REQUIRES(mutex_);
  // For both, `request` has its assigned ticket.
  static uint64_t compute_prefix_length(const Entry& entry, const PeerRequest& request);
  static Holder* choose_source(Entry& entry, const PeerRequest& request);

  const size_t max_holder_count_;
  Mutex mutex_;
  std::list<Entry> entries_ GUARDED_BY(mutex_);  // Least recently requested first.
  std::unordered_map<format::ChunkRef, std::list<Entry>::iterator, ChunkRefHasher> index_ GUARDED_BY(mutex_);
  size_t holder_count_ GUARDED_BY(mutex_) = 0;
  double mean_upload_backlog_ GUARDED_BY(mutex_) = 0;
};

}  // namespace sparsefs::cache
