#include "cache/peer/chunk_tracker.h"

#include <algorithm>
#include <tuple>

namespace sparsefs::cache {
namespace {

// An older holder has probably evicted the blocks.
constexpr Duration kHolderLifetime = std::chrono::minutes(10);
// A host serves each chunk once, and this share of them twice. The mean is the load on the uplinks of the earliest
// hosts, and the base of the logarithm in the tree's depth.
constexpr uint64_t kSecondCopyPercent = 30;
constexpr double kBacklogWeight = 1.0 / 64;
constexpr double kOverloadFactor = 2;
constexpr double kOverloadMargin = 2;

// Orders the sources of one requester in the same way for every chunk, so that it reuses its connections.
uint64_t compute_affinity(uint64_t requester_hash, uint64_t holder_hash) {
  return (requester_hash ^ holder_hash) * 0x9e3779b97f4a7c15;
}

}  // namespace

LookupResponse ChunkTracker::assign_source(const PeerRequest& request, LookupMode mode) {
  const Deadline now = SteadyClock::now();
  const CoverageMap blocks(request.range);
  MutexLock lock(mutex_);
  Entry& entry = find_or_create_entry(request.chunk);
  holder_count_ -= std::erase_if(entry.holders, [&](const Holder& holder) {
    return holder.expiry < now || holder.address == request.failed_source;
  });

  LookupResponse response{request.ticket == kUnassignedTicket ? ++entry.last_ticket : request.ticket};
  entry.last_ticket = std::max(entry.last_ticket, response.ticket);
  PeerRequest part = request;
  part.ticket = response.ticket;
  if (mode == LookupMode::kPrefix) part.range.length = compute_prefix_length(entry, part);
  if (part.range != request.range) response.prefix_length = part.range.length;
  uint32_t depth = 0;
  if (Holder* source = choose_source(entry, part)) {
    source->assigned_block_count += CoverageMap(part.range).get_block_count();
    response.source = source->address;
    depth = source->depth + 1;
  }

  auto holder = std::ranges::find(entry.holders, request.requester, &Holder::address);
  if (holder == entry.holders.end()) {
    holder = entry.holders.insert(
        holder, {request.requester, compute_peer_hash(request.requester, 0), assign_fan_out(entry, request)});
    ++holder_count_;
  }
  holder->blocks.add(blocks);
  holder->depth = depth;
  holder->ticket = response.ticket;
  holder->expiry = now + kHolderLifetime;
  return response;
}

// Hosts that read in lockstep advance at the rate of the slowest source. A host whose backlog is well above the mean
// therefore serves no copy, and hosts below the mean take over its share, which keeps the mean fan-out and the depth.
int ChunkTracker::assign_fan_out(Entry& entry, const PeerRequest& request) {
  const bool serves_twice =
      compute_peer_hash(request.requester, ChunkRefHasher{}(request.chunk)) % 100 < kSecondCopyPercent;
  const int fan_out = serves_twice ? 2 : 1;
  mean_upload_backlog_ += (request.upload_backlog - mean_upload_backlog_) * kBacklogWeight;
  if (request.upload_backlog > kOverloadFactor * mean_upload_backlog_ + kOverloadMargin) {
    entry.unassigned_copy_count += fan_out;
    return 0;
  }
  if (entry.unassigned_copy_count == 0 || request.upload_backlog > mean_upload_backlog_) return fan_out;
  --entry.unassigned_copy_count;
  return fan_out + 1;
}

ChunkTracker::Entry& ChunkTracker::find_or_create_entry(const format::ChunkRef& chunk) {
  for (; holder_count_ >= max_holder_count_; entries_.pop_front()) {
    holder_count_ -= entries_.front().holders.size();
    index_.erase(entries_.front().chunk);
  }
  const auto [position, is_new] = index_.try_emplace(chunk);
  if (is_new) position->second = entries_.insert(entries_.end(), {chunk});
  entries_.splice(entries_.end(), entries_, position->second);
  return entries_.back();
}

// Returns the longest prefix of the range that one holder has. If none has its first block, returns the prefix that no
// holder has, so the store sends no block twice although clones need different parts of a chunk.
uint64_t ChunkTracker::compute_prefix_length(const Entry& entry, const PeerRequest& request) {
  const ByteRange range = request.range;
  const auto extend_prefix = [&](uint64_t length) { return std::min(length + format::kBlockSize, range.length); };
  CoverageMap held_blocks;
  uint64_t length = 0;
  for (const Holder& holder : entry.holders) {
    if (!holder.may_serve(request)) continue;
    held_blocks.add(holder.blocks);
    while (length < range.length && holder.blocks.contains(CoverageMap({range.offset, extend_prefix(length)}))) {
      length = extend_prefix(length);
    }
  }
  if (length > 0) return length;
  while (length < range.length && !held_blocks.overlaps(CoverageMap({range.offset, extend_prefix(length)}))) {
    length = extend_prefix(length);
  }
  return length;
}

// Prefers the holders with spare fan-out, and among them the shallowest. After a failure it prefers the latest, which
// is the least likely to have cancelled its fetch or evicted the blocks too.
ChunkTracker::Holder* ChunkTracker::choose_source(Entry& entry, const PeerRequest& request) {
  const CoverageMap blocks(request.range);
  const uint64_t requester_hash = compute_peer_hash(request.requester, 1);
  const auto compute_cost = [&](const Holder& holder) {
    const int capacity = holder.fan_out * holder.blocks.get_block_count();
    const int overload = std::max(0, holder.assigned_block_count + blocks.get_block_count() - capacity);
    const uint64_t rank = request.failed_source.empty() ? holder.depth : request.ticket - holder.ticket;
    return std::tuple(overload, rank, compute_affinity(requester_hash, holder.address_hash));
  };
  Holder* best = nullptr;
  for (Holder& holder : entry.holders) {
    if (!holder.blocks.contains(blocks) || !holder.may_serve(request)) continue;
    if (best == nullptr || compute_cost(holder) < compute_cost(*best)) best = &holder;
  }
  return best;
}

}  // namespace sparsefs::cache
