#pragma once

#include <atomic>
#include <functional>

#include "store/chunk_store.h"

namespace sparsefs::cache {

// Orders the fetches of one chunk on different hosts. A fetch waits only for one with a lower ticket, and an assigned
// ticket never rises, so hosts cannot wait for each other in a cycle.
using Ticket = uint64_t;
inline constexpr Ticket kStoreTicket = 0;  // The fetch waits for no other host.
inline constexpr Ticket kUnassignedTicket = UINT64_MAX;

// What a running fetch shows to the hosts that wait for it. It keeps its values between the retries of one fill.
struct FetchState {
  std::atomic<Ticket> ticket = kUnassignedTicket;
  // Receives the start of the range each time that more of it has arrived.
  std::function<void(format::VerifiedBlocks)> publish_prefix;
  // Only the fetch uses these: the peer that it waits for, and since when that has sent no block.
  std::string source;
  SteadyClock::time_point progress_time;
};

// Where the block cache fetches missing blocks. Thread-safe.
class BlockSource {
 public:
  virtual ~BlockSource() = default;

  // Has the contract of ChunkStore::get(). Sets `state.ticket`.
  virtual Result<format::VerifiedBlocks> fetch(const format::ChunkRef& chunk, ByteRange range, FetchState& state,
                                               const CallContext& context) = 0;
};

class StoreSource : public BlockSource {
 public:
  explicit StoreSource(store::ChunkStore& store) : store_(store) {}

  Result<format::VerifiedBlocks> fetch(const format::ChunkRef& chunk, ByteRange range, FetchState& state,
                                       const CallContext& context) override {
    state.ticket = kStoreTicket;
    return store_.get(chunk, range, context);
  }

 private:
  store::ChunkStore& store_;
};

}  // namespace sparsefs::cache
