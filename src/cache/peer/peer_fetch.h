#pragma once

#include "cache/peer/peer_client.h"
#include "cache/peer/upload_policy.h"
#include "format/block_assembler.h"

namespace sparsefs::cache {

// Assembles one range of a chunk from peers and the store, in order. Each part is verified and published to the hosts
// that wait for it as it arrives. Not thread-safe.
class PeerFetch {
 public:
  struct Services {
    store::ChunkStore& store;
    PeerClient& client;
    DownloadWindow& downloads;
    UploadPolicy& uploads;
    PeerTimeouts timeouts;
  };

  PeerFetch(const Services& services, const format::ChunkRef& chunk, ByteRange range, FetchState& state,
            const CallContext& context);

  void advance_start_time(Deadline time) { registration_.advance_start_time(time); }
  ByteRange get_missing_range() const { return {position_, range_.end() - position_}; }
  // These receive the blocks up to the offset `end`. After a failure, get_missing_range() shows how far they got.
  std::expected<void, SourceFailure> receive_from_peer(const SourcePart& part, uint64_t end);
  Status receive_from_store(uint64_t end);
  // Requires that no range is missing.
  format::VerifiedBlocks get_blocks() const { return store_blocks_ ? *store_blocks_ : assembler_.get_blocks(); }

 private:
  // Returns nothing if the peer is still fetching the first block.
  std::expected<std::optional<BlockResponse>, SourceFailure> request_blocks(const std::string& source,
                                                                            const BlockRequest& request);
  Status append_blocks(const Buffer& data);
  Status get_from_store(const DownloadWindow::Transfer& transfer, const CallContext& context);
  // Returns whether the store has answered.
  bool take_store_sample(uint64_t end);

  const Services& services_;
  const format::ChunkRef chunk_;
  const ByteRange range_;
  FetchState& state_;
  const CallContext& context_;
  DownloadWindow::Fetch registration_;
  format::BlockAssembler assembler_;
  std::vector<Hash> block_hashes_;                      // Empty until a part has been verified.
  std::optional<format::VerifiedBlocks> store_blocks_;  // If the store has sent the whole range.
  uint64_t position_;
};

prometheus::Counter& get_peer_received_counter();

}  // namespace sparsefs::cache
