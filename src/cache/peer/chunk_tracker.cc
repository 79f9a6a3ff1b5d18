#include "cache/peer/chunk_tracker.h"

#include <algorithm>

namespace sparsefs::cache {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHolderLifetime = 10min;  // An older holder has probably evicted the blocks.
// After this time, a host is tried again. It refuses the request if its share is still low.
constexpr Duration kShareLifetime = 2s;
// From this depth on, a host offers a second copy of one chunk in kBranchInterval. The depth then grows with the
// logarithm of the number of hosts, and no uplink carries more than 1.125 copies.
constexpr uint32_t kMinBranchDepth = 24;
constexpr uint64_t kBranchInterval = 8;
// A host that offers no copy ends the branch that it takes. One for this many relays is kept, which bounds the depth.
constexpr size_t kRelaysPerBranch = 20;
// Slow uplinks are used once the store has sent this many copies, and one more for each kHoldersPerStoreCopy holders.
constexpr size_t kMinStoreCopyCount = 2;
constexpr size_t kHoldersPerStoreCopy = 8;
constexpr size_t kMaxScanLength = 256;
constexpr size_t kMaxOfferCount = 1024;
constexpr size_t kMaxHolderCountPerChunk = 32768;
constexpr size_t kMaxHostCount = 65536;

}  // namespace

// Chooses the sources of one lookup.
class ChunkTracker::Assignment {
 public:
  struct Choice {
    uint32_t holder_index = kNoHolder;
    uint64_t length = 0;
    bool is_last_resort = false;
  };

  Assignment(Entry& entry, const Host& requester, Ticket ticket, bool is_relay, Deadline now, uint64_t lookup_number)
      : entry_(entry), requester_(requester), ticket_(ticket), is_relay_(is_relay), now_(now), number_(lookup_number) {}

  // Returns the source of the start of `range`. Blocks that no host holds come from the store, and only those, so it
  // sends no block twice although clones need different parts of a chunk.
  Choice choose_source(ByteRange range) {
    // A requester that offers no copy leaves the ends of the chains to those that do.
    if (is_relay_ || entry_.offers.size() > 1 + entry_.relay_count / kRelaysPerBranch) {
      if (const std::optional<Choice> choice = take_offer(range)) return *choice;
    }
    const Scan scan = scan_holders(range);
    const bool spares_store = scan.store_copy_count >= kMinStoreCopyCount + scan.holder_count / kHoldersPerStoreCopy;
    const uint32_t index = scan.best_index != kNoHolder || !spares_store ? scan.best_index : scan.best_slow_index;
    if (index == kNoHolder) {
      CoverageMap unheld_blocks(range);
      unheld_blocks.remove(scan.served_blocks);
      return {kNoHolder, unheld_blocks.get_prefix_length(range)};
    }
    Holder& holder = entry_.holders[index];
    holder.host->last_extra_copy_number = number_;
    return {index, holder.blocks.get_prefix_length(range), index != scan.best_index};
  }

 private:
  struct Scan {
    // Of the holders of the first block, the one whose last extra copy is the oldest.
    uint32_t best_index = kNoHolder;
    uint32_t best_slow_index = kNoHolder;
    size_t holder_count = 0;
    size_t store_copy_count = 0;
    CoverageMap served_blocks;
  };

  bool is_eligible(const Holder& holder) const {
    return holder.ticket < ticket_ && holder.host.get() != &requester_ && now_ < holder.expiry &&
           holder.host->get_share(now_) > 0;
  }

  bool is_in_share(const Host& host) const {
    return is_in_upload_share(host.address, entry_.chunk, host.get_share(now_));
  }

  std::optional<Choice> take_offer(ByteRange range) {
    for (auto offer = entry_.offers.begin(); offer != entry_.offers.end(); ++offer) {
      const Holder& holder = entry_.holders[offer->holder_index];
      const uint64_t length = offer->blocks.get_prefix_length(range);
      if (length == 0 || !is_eligible(holder) || !is_in_share(*holder.host)) continue;
      const Choice choice{offer->holder_index, length};
      offer->blocks.remove(CoverageMap({range.offset, length}));
      if (offer->blocks.empty()) entry_.offers.erase(offer);
      return choice;
    }
    return std::nullopt;
  }

  // Only holders that arrived before the requester are eligible. The start varies, so that trackers which know nothing
  // of each other choose different hosts.
  Scan scan_holders(ByteRange range) const {
    Scan scan;
    const size_t count = std::min<uint64_t>(entry_.holders.size(), std::max<uint64_t>(2 * ticket_, kMaxScanLength));
    const uint64_t start = compute_peer_hash(requester_.address, ChunkRefHasher{}(entry_.chunk));
    for (size_t step = 0; step < std::min(count, kMaxScanLength); ++step) {
      const uint32_t index = (start % count + step) % count;
      const Holder& holder = entry_.holders[index];
      if (!is_eligible(holder)) continue;
      if (is_in_share(*holder.host)) scan.served_blocks.add(holder.blocks);
      if (holder.blocks.get_prefix_length(range) == 0) continue;
      ++scan.holder_count;
      scan.store_copy_count += holder.source_index == kNoHolder;
      uint32_t& best = is_in_share(*holder.host) ? scan.best_index : scan.best_slow_index;
      if (best == kNoHolder || compute_cost(holder) < compute_cost(entry_.holders[best])) best = index;
    }
    return scan;
  }

  std::pair<bool, uint64_t> compute_cost(const Holder& holder) const {
    return {holder.host->get_share(now_) < kFullShare, holder.host->last_extra_copy_number};
  }

  Entry& entry_;
  const Host& requester_;
  const Ticket ticket_;
  const bool is_relay_;
  const Deadline now_;
  const uint64_t number_;
};

LookupResponse ChunkTracker::assign_sources(const LookupRequest& request) {
  MutexLock lock(mutex_);
  const Deadline now = clock_.now();  // Under the mutex, so that no holder has a later `root_time`.
  const std::shared_ptr<Host> host = find_or_create_host(request.requester);
  host->upload_share = request.upload_share;
  host->share_expiry = now + kShareLifetime;
  Entry& entry = find_or_create_entry(request.chunk);
  if (!request.failed_source.empty()) record_failure(entry, request);

  const bool is_relay = is_in_upload_share(request.requester, request.chunk, request.upload_share);
  LookupResponse response{request.ticket == kUnassignedTicket ? entry.last_ticket + 1 : request.ticket};
  Assignment assignment(entry, *host, response.ticket, is_relay, now, ++lookup_count_);
  if (!is_relay && entry.relay_count < request.min_holder_count) {
    const LookupResponse deferral{entry.relay_count};
    if (entry.holders.empty()) {
      index_.erase(entry.chunk);
      entries_.pop_back();
    }
    return deferral;
  }
  entry.last_ticket = std::max(entry.last_ticket, response.ticket);

  Holder holder{host, CoverageMap(request.range), response.ticket, now + kHolderLifetime, now};
  for (ByteRange rest = request.range; rest.length > 0;) {
    // A host that has gone to the store already only reports that.
    const auto [index, length, is_last_resort] =
        response.ticket == kStoreTicket ? Assignment::Choice{kNoHolder, rest.length} : assignment.choose_source(rest);
    const std::string source = index == kNoHolder ? "" : entry.holders[index].host->address;
    if (response.parts.empty() && index != kNoHolder) {
      holder.source_index = index;
      holder.depth = entry.holders[index].depth + 1;
      holder.root_time = entry.holders[index].root_time;
    }
    if (response.parts.empty() || response.parts.back().source != source) response.parts.push_back({source});
    response.parts.back().length += length;
    response.parts.back().is_last_resort |= is_last_resort;
    rest = {rest.offset + length, rest.length - length};
  }
  response.age = std::min(kMaxAge, std::chrono::floor<std::chrono::microseconds>(now - holder.root_time));
  const auto is_same_fetch = [&](const Holder& other) { return other.host == host && other.ticket == holder.ticket; };
  const bool is_first = request.ticket == kUnassignedTicket || request.ticket == kStoreTicket;
  const auto known = is_first ? entry.holders.end() : std::ranges::find_if(entry.holders, is_same_fetch);
  if (known == entry.holders.end()) {
    add_holder(entry, std::move(holder), is_relay);
  } else {
    known->source_index = holder.source_index;
  }
  return response;
}

void ChunkTracker::add_holder(Entry& entry, Holder holder, bool is_relay) {
  const bool branches =
      holder.depth >= kMinBranchDepth &&
      (compute_peer_hash(holder.host->address, 0) + entry.chunk.key.id.bytes[0]) % kBranchInterval == 0;
  const Offer offer{static_cast<uint32_t>(entry.holders.size()), holder.blocks};
  if (is_relay) entry.offers.insert(entry.offers.end(), branches ? 2 : 1, offer);
  while (entry.offers.size() > kMaxOfferCount) entry.offers.erase(entry.offers.begin());
  entry.holders.push_back(std::move(holder));
  entry.relay_count += is_relay;
  ++holder_count_;
}

// A source that is unreachable no longer takes a copy from its own source, which can give that to the requester.
void ChunkTracker::record_failure(Entry& entry, const LookupRequest& request) {
  const auto found = hosts_.find(request.failed_source);
  if (found == hosts_.end()) return;
  Host& host = *found->second;
  if (request.failure != SourceFailure::kAbsent && host.get_share(clock_.now()) == kFullShare) {
    host.upload_share = 0;
    host.share_expiry = clock_.now() + kShareLifetime;
  }
  for (Holder& holder : entry.holders) {
    if (holder.host.get() != &host || !holder.blocks.overlaps(CoverageMap(request.range))) continue;
    if (request.failure == SourceFailure::kUnreachable && holder.source_index != kNoHolder) {
      Offer offer{holder.source_index, holder.blocks};
      offer.blocks.intersect(entry.holders[holder.source_index].blocks);
      entry.offers.insert(entry.offers.begin(), offer);
    }
    holder.blocks = {};
  }
  std::erase_if(entry.offers, [&](const Offer& offer) { return entry.holders[offer.holder_index].blocks.empty(); });
}

ChunkTracker::Entry& ChunkTracker::find_or_create_entry(const format::ChunkRef& chunk) {
  for (; holder_count_ >= max_holder_count_; entries_.pop_front()) {
    holder_count_ -= entries_.front().holders.size();
    index_.erase(entries_.front().chunk);
  }
  const auto [position, is_new] = index_.try_emplace(chunk);
  if (is_new) position->second = entries_.insert(entries_.end(), {chunk});
  entries_.splice(entries_.end(), entries_, position->second);
  Entry& entry = entries_.back();
  if (entry.holders.size() >= kMaxHolderCountPerChunk) {
    holder_count_ -= entry.holders.size();
    entry = {chunk, {}, {}, entry.last_ticket};
  }
  return entry;
}

const std::shared_ptr<ChunkTracker::Host>& ChunkTracker::find_or_create_host(const std::string& address) {
  if (hosts_.size() >= kMaxHostCount) {
    hosts_.clear();
    index_.clear();
    entries_.clear();
    holder_count_ = 0;
  }
  std::shared_ptr<Host>& host = hosts_[address];
  if (!host) host = std::make_shared<Host>(address);
  return host;
}

}  // namespace sparsefs::cache
