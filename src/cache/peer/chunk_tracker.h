#pragma once

#include <list>
#include <unordered_map>

#include "base/clock.h"
#include "base/mutex.h"
#include "cache/coverage_map.h"
#include "cache/peer/peer_protocol.h"

namespace sparsefs::cache {

// Records which hosts fetch which blocks, and assigns each new fetch to an earlier host. The first host is sent to the
// store. Each host then offers one copy, so the hosts form a chain, which branches once it is long. Only hosts that
// want the blocks ever carry them. The state is a hint: losing it costs one more fetch from the store. A first lookup
// takes a bounded time, whatever the number of holders (journal/peer-distribution.md). Thread-safe.
class ChunkTracker {
 public:
  // Forgets the least recently requested chunks beyond `max_holder_count` (host, chunk) pairs.
  explicit ChunkTracker(const Clock& clock, size_t max_holder_count = 262144)
      : clock_(clock), max_holder_count_(max_holder_count) {}

  LookupResponse assign_sources(const LookupRequest& request) EXCLUDES(mutex_);

 private:
  static constexpr uint32_t kNoHolder = UINT32_MAX;

  struct Host {
    std::string address;
    uint8_t upload_share = kFullShare;
    Deadline share_expiry;
    uint64_t last_extra_copy_number = 0;

    uint8_t get_share(Deadline now) const { return now < share_expiry ? upload_share : kFullShare; }
  };
  struct Holder {
    std::shared_ptr<Host> host;
    CoverageMap blocks;  // Empty once it has failed.
    Ticket ticket = kStoreTicket;
    Deadline expiry;
    Deadline root_time;                 // When the root of its tree asked.
    uint32_t source_index = kNoHolder;  // Of the first part.
    uint32_t depth = 0;
  };
  // Blocks of which a holder has a copy to give.
  struct Offer {
    uint32_t holder_index = 0;
    CoverageMap blocks;
  };
  struct Entry {
    format::ChunkRef chunk;
    std::vector<Holder> holders;
    std::vector<Offer> offers;  // Oldest first, which keeps the tree shallow.
    Ticket last_ticket = kStoreTicket;
    uint32_t relay_count = 0;  // Of the holders that have offered a copy.
  };
  class Assignment;

  Entry& find_or_create_entry(const format::ChunkRef& chunk) REQUIRES(mutex_);
  const std::shared_ptr<Host>& find_or_create_host(const std::string& address) REQUIRES(mutex_);
  void record_failure(Entry& entry, const LookupRequest& request) REQUIRES(mutex_);
  void add_holder(Entry& entry, Holder holder, bool is_relay) REQUIRES(mutex_);

  const Clock& clock_;
  const size_t max_holder_count_;
  Mutex mutex_;
  std::list<Entry> entries_ GUARDED_BY(mutex_);  // Least recently requested first.
  std::unordered_map<format::ChunkRef, std::list<Entry>::iterator, ChunkRefHasher> index_ GUARDED_BY(mutex_);
  std::unordered_map<std::string, std::shared_ptr<Host>> hosts_ GUARDED_BY(mutex_);
  size_t holder_count_ GUARDED_BY(mutex_) = 0;
  uint64_t lookup_count_ GUARDED_BY(mutex_) = 0;
};

}  // namespace sparsefs::cache
