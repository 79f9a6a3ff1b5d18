#include "cache/peer/peer_cache.h"

#include <unistd.h>

#include <array>
#include <climits>

#include "net/socket.h"

namespace sparsefs::cache {
namespace {

constexpr size_t kDiscoveryThreadCount = 4;
constexpr int kMaxSourceCount = 6;  // Tried for one fetch before the store.
constexpr size_t kCrowdedHostCount = 8;
// After this many remote lookups in a row that found no source, with no upload meanwhile, the hosts evidently read
// different data. Only every kSamplingInterval-th chunk is then looked up, the same ones on all hosts, until one hits.
constexpr uint64_t kMaxUselessLookupCount = 64;
constexpr uint64_t kSamplingInterval = 8;

Result<std::string> make_advertised_address(const PeerOptions& options, uint16_t port) {
  if (net::parse_address(options.advertise_address)) return options.advertise_address;
  std::string host = options.advertise_address;
  if (host.empty()) host = TRY(net::parse_address(options.listen_address)).host;
  if (host == "0.0.0.0" || host == "::") {
    std::array<char, HOST_NAME_MAX + 1> name{};
    if (::gethostname(name.data(), name.size()) != 0) return make_system_error("gethostname");
    host = name.data();
  }
  if (host.contains(':') && net::is_ip_address(host)) host = "[" + host + "]";
  std::string address = std::format("{}:{}", host, port);
  if (!net::parse_address(address) || address.size() > kMaxPeerAddressLength) {
    return make_error(ErrorCode::kInvalidArgument, "cache.peer_advertise_address: expected host or host:port, got {}",
                      host);
  }
  return address;
}

}  // namespace

class PeerCache::FileSource : public BlockSource, public std::enable_shared_from_this<FileSource> {
 public:
  FileSource(PeerCache& peers, HostLister list_hosts)
      : peers_(peers),
        trackers_(std::make_shared<TrackerList>(std::move(list_hosts), peers.discovery_pool_,
                                                peers.stop_source_.get_token())) {}

  Result<format::VerifiedBlocks> fetch(const format::ChunkRef& chunk, ByteRange range, std::atomic<Ticket>& ticket,
                                       const CallContext& context) override {
    PeerRequest request{peers_.address_, chunk, range, ticket};
    for (int count = 0; count < kMaxSourceCount && ticket != kStoreTicket && should_look_up(chunk); ++count) {
      request.upload_backlog = peers_.server_->get_upload_backlog();
      const std::optional<LookupResponse> response = look_up(request, context);
      if (response) ticket = request.ticket = std::min(request.ticket, response->ticket);
      if (!response || response->source.empty()) break;
      Result<format::VerifiedBlocks> blocks = peers_.client_.get_blocks(response->source, request, context);
      if (blocks) return blocks;
      if (context.is_expired()) break;
      peers_.source_failure_counter_.Increment();
      request.failed_source = response->source;
    }
    // A retry keeps its position in the tree. Turning to the store here would restart the stampede.
    if (context.is_expired()) return make_error(ErrorCode::kUnavailable, "the fetch expired while waiting for a peer");
    return peers_.store_source_.fetch(chunk, range, ticket, context);
  }

 private:
  bool should_look_up(const format::ChunkRef& chunk) {
    const uint64_t upload_count = peers_.server_->get_upload_count();
    if (last_upload_count_.exchange(upload_count) != upload_count) useless_lookup_count_ = 0;
    return useless_lookup_count_ < kMaxUselessLookupCount || chunk.key.id.bytes.back() % kSamplingInterval == 0;
  }

  std::optional<LookupResponse> look_up(const PeerRequest& request, const CallContext& context) {
    for (const std::string& tracker : trackers_->get_trackers(request.chunk)) {
      const bool is_local = tracker == peers_.address_;
      Result<LookupResponse> response =
          is_local ? peers_.server_->get_tracker().assign_source(request)
                   : peers_.client_.look_up(tracker, request, trackers_->get_host_count() == kMaxTrackerCount, context);
      if (!response) continue;
      peers_.lookup_counter_.Increment();
      if (response->source.empty()) {
        if (!is_local) ++useless_lookup_count_;
      } else {
        record_hit();
      }
      return *std::move(response);
    }
    return std::nullopt;
  }

  void record_hit() {
    peers_.lookup_hit_counter_.Increment();
    useless_lookup_count_ = 0;
    if (trackers_->get_host_count() < kCrowdedHostCount) return;
    MutexLock lock(peers_.mutex_);
    peers_.crowded_source_ = weak_from_this();
  }

  PeerCache& peers_;
  const std::shared_ptr<TrackerList> trackers_;
  std::atomic<uint64_t> useless_lookup_count_ = 0;
  std::atomic<uint64_t> last_upload_count_ = 0;
};

PeerCache::PeerCache(const PeerOptions& options, std::unique_ptr<PeerServer> server, std::string address,
                     store::ChunkStore& store, net::HttpClient& http)
    : server_(std::move(server)),
      address_(std::move(address)),
      store_source_(store),
      client_(http, options.timeouts),
      lookup_counter_(get_counter("peer_lookups", "Lookups that a tracker answered")),
      lookup_hit_counter_(get_counter("peer_lookup_hits", "Lookups that named a peer as the source")),
      source_failure_counter_(get_counter("peer_source_failures", "Named peers that did not deliver the blocks")),
      discovery_pool_("peer-discovery", kDiscoveryThreadCount) {}

PeerCache::~PeerCache() { stop_source_.request_stop(); }

Result<std::unique_ptr<PeerCache>> PeerCache::start(const PeerOptions& options, const net::TlsOptions& tls,
                                                    BlockCache& cache, store::ChunkStore& store,
                                                    net::HttpClient& http) {
  auto server = PeerServer::start(options.listen_address, tls, options.upload_bytes_per_second, cache);
  if (!server) return make_error(server.error().code, "cache.peer_listen_address: {}", server.error().message);
  std::string address = TRY(make_advertised_address(options, (*server)->get_port()));
  return std::unique_ptr<PeerCache>(new PeerCache(options, *std::move(server), std::move(address), store, http));
}

std::shared_ptr<BlockSource> PeerCache::create_source(HostLister list_hosts) {
  return std::make_shared<FileSource>(*this, std::move(list_hosts));
}

std::shared_ptr<BlockSource> PeerCache::find_crowded_source() {
  MutexLock lock(mutex_);
  return crowded_source_.lock();
}

}  // namespace sparsefs::cache
