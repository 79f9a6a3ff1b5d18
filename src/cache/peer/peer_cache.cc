#include "cache/peer/peer_cache.h"

#include "cache/peer/sharing_detector.h"

namespace sparsefs::cache {
namespace {

using namespace std::chrono_literals;

constexpr Ticket kPopularTicket = 8;
// A fetch of this size that skips its lookup is still reported, for the hosts that start later.
constexpr uint64_t kMinAnnouncedLength = 1 * kMiB;
// A host with a slow uplink takes an extra copy from an earlier host, or from the store if it is the first. So it waits
// for as long as more hosts arrive. If none comes within kMaxDeferral, it does not wait again for kDeferralPause.
constexpr uint32_t kMinHolderCount = 16;
constexpr Duration kDeferralInterval = 100ms;
constexpr Duration kMaxDeferral = 1500ms;
constexpr Duration kDeferralPause = 15s;

}  // namespace

class PeerCache::FileSource : public BlockSource, public std::enable_shared_from_this<FileSource> {
 public:
  explicit FileSource(PeerCache& peers) : peers_(peers), sharing_(peers.server_->get_request_count()) {}

  Result<format::VerifiedBlocks> fetch(const format::ChunkRef& chunk, ByteRange range, FetchState& state,
                                       const CallContext& context) override {
    sharing_.update_served_count(peers_.server_->get_request_count());
    LookupRequest request{peers_.get_address(), chunk, range, state.ticket, peers_.uploads_.get_share()};
    if (state.ticket == kUnassignedTicket && !sharing_.should_look_up(chunk.key)) {
      state.ticket = request.ticket = kStoreTicket;
      if (range.length >= kMinAnnouncedLength) peers_.trackers_->announce_fetch(request);
    }
    PeerFetch fetch(peers_.services_, chunk, range, state, context);
    for (int count = 0; count < kMaxLookupCount && state.ticket != kStoreTicket; ++count) {
      request.range = fetch.get_missing_range();
      const std::optional<LookupResponse> response = look_up(request, context);
      if (!response || !response->has_peer()) break;
      state.ticket = request.ticket = std::min(request.ticket, response->ticket);
      fetch.advance_start_time(SteadyClock::now() - response->age);
      if (TRY(receive_parts(*response, fetch, request))) return fetch.get_blocks();
      if (context.is_expired()) break;
      peers_.source_failure_counter_.Increment();
    }
    // A retry keeps its position in the tree. Turning to the store here would restart the stampede.
    if (context.is_expired()) return make_error(ErrorCode::kUnavailable, "the fetch expired while waiting for a peer");
    state.ticket = kStoreTicket;
    TRY(fetch.receive_from_store(range.end()));
    return fetch.get_blocks();
  }

 private:
  // Returns false if a peer has failed, which it records in `request`.
  static Result<bool> receive_parts(const LookupResponse& response, PeerFetch& fetch, LookupRequest& request) {
    for (const SourcePart& part : response.parts) {
      const uint64_t end = fetch.get_missing_range().offset + part.length;
      if (part.source.empty()) {
        TRY(fetch.receive_from_store(end));
      } else if (const auto result = fetch.receive_from_peer(part, end); !result) {
        request.failed_source = part.source;
        request.failure = result.error();
        return false;
      }
    }
    return true;
  }

  std::optional<LookupResponse> look_up(LookupRequest request, const CallContext& context) {
    const Deadline deferral_deadline = make_deadline(kMaxDeferral);
    for (uint64_t holder_count = 0, growth = 1;;) {
      const Deadline now = SteadyClock::now();
      if (now >= deferral_deadline && holder_count == 0) peers_.next_deferral_time_ = now + kDeferralPause;
      request.upload_share = peers_.uploads_.get_share();
      // A host with puts is in its cycle, and waits for nobody.
      const bool may_defer = request.upload_share > 0 && request.ticket == kUnassignedTicket && sharing_.is_shared() &&
                             now >= peers_.next_deferral_time_.load() && now < deferral_deadline;
      request.min_holder_count = may_defer && (holder_count == 0 || growth > 0) ? kMinHolderCount : 0;
      std::optional<LookupResponse> response = peers_.trackers_->look_up(request, sharing_.is_shared(), context);
      if (!response) return response;
      peers_.lookup_counter_.Increment();
      if (!response->parts.empty()) {
        record_response(request.chunk.key, *response);
        return response;
      }
      growth = response->ticket - std::min(response->ticket, holder_count);
      holder_count = response->ticket;
      if (holder_count == 0 || growth > 0) sleep_unless_stopped(kDeferralInterval, context.stop_token);
    }
  }

  void record_response(const format::ChunkKey& chunk, const LookupResponse& response) {
    sharing_.record_lookup(chunk, response.has_peer());
    if (!response.has_peer()) return;
    peers_.lookup_hit_counter_.Increment();
    if (response.ticket < kPopularTicket) return;
    MutexLock lock(peers_.mutex_);
    peers_.popular_source_ = weak_from_this();
  }

  PeerCache& peers_;
  SharingDetector sharing_;
};

PeerCache::PeerCache(const PeerOptions& options, store::ChunkStore& store, net::HttpClient& http)
    : downloads_(std::make_shared<DownloadWindow>(options.timeouts)),
      uploads_(get_system_clock(), std::bind_front(&store::ChunkStore::is_uploading, &store),
               options.upload_bytes_per_second),
      client_(http, downloads_),
      services_{store, client_, *downloads_, uploads_, options.timeouts},
      lookup_counter_(get_counter("peer_lookups", "Lookups that a tracker answered")),
      lookup_hit_counter_(get_counter("peer_lookup_hits", "Lookups that named a peer as the source")),
      source_failure_counter_(get_counter("peer_source_failures", "Named peers that did not deliver the blocks")) {}

Result<std::unique_ptr<PeerCache>> PeerCache::start(const PeerOptions& options, const net::TlsOptions& tls,
                                                    BlockCache& cache, store::ChunkStore& store, net::HttpClient& http,
                                                    HostLister list_hosts) {
  std::unique_ptr<PeerCache> peers(new PeerCache(options, store, http));
  peers->server_ = TRY(PeerServer::start(options, tls, cache, peers->uploads_, *peers->downloads_));
  peers->trackers_.emplace(std::move(list_hosts), peers->client_, peers->server_->get_tracker(), *peers->downloads_,
                           options.timeouts);
  return peers;
}

std::shared_ptr<BlockSource> PeerCache::create_source() { return std::make_shared<FileSource>(*this); }

std::shared_ptr<BlockSource> PeerCache::find_popular_source() {
  MutexLock lock(mutex_);
  return popular_source_.lock();
}

}  // namespace sparsefs::cache
