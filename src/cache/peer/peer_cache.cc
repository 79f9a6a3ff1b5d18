#include "cache/peer/peer_cache.h"

#include <unistd.h>

#include <array>
#include <climits>

#include "cache/peer/sharing_detector.h"
#include "net/socket.h"

namespace sparsefs::cache {
namespace {

constexpr int kMaxSourceCount = 6;   // Tried for one part before the store.
constexpr size_t kMaxPartCount = 4;  // The parts of one fetch are sequential.
constexpr Ticket kPopularTicket = 8;
// A fetch of this size that skips its lookup is still reported, for the hosts that start later.
constexpr uint64_t kMinAnnouncedLength = 1 * kMiB;

// `parts` are consecutive and cover `range`.
Result<format::VerifiedBlocks> concatenate_parts(const format::ChunkRef& chunk, ByteRange range,
                                                 std::vector<format::VerifiedBlocks> parts) {
  if (parts.size() == 1) return std::move(parts.front());
  Buffer data = Buffer::allocate(range.length);
  uint64_t position = 0;
  for (const format::VerifiedBlocks& part : parts) {
    CHECK(position + part.data().size() <= data.size());
    std::ranges::copy(part.data().span(), data.data() + position);
    position += part.data().size();
  }
  return format::VerifiedBlocks::verify(chunk, parts.front().block_hashes(), range.offset, std::move(data));
}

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
  explicit FileSource(PeerCache& peers) : peers_(peers), sharing_(peers.server_->get_upload_count()) {}

  Result<format::VerifiedBlocks> fetch(const format::ChunkRef& chunk, ByteRange range, std::atomic<Ticket>& ticket,
                                       const CallContext& context) override {
    sharing_.update_served_count(peers_.server_->get_upload_count());
    if (ticket == kUnassignedTicket && !sharing_.should_look_up(chunk.key)) {
      ticket = kStoreTicket;
      if (range.length >= kMinAnnouncedLength) peers_.trackers_.announce_fetch({peers_.address_, chunk, range, ticket});
    }
    std::vector<format::VerifiedBlocks> parts;
    for (ByteRange rest = range; rest.length > 0;) {
      const LookupMode mode = parts.size() + 1 < kMaxPartCount ? LookupMode::kPrefix : LookupMode::kWholeRange;
      parts.push_back(TRY(fetch_prefix({peers_.address_, chunk, rest, ticket}, mode, ticket, context)));
      const uint64_t length = parts.back().data().size();
      rest = {rest.offset + length, rest.length - std::min(length, rest.length)};
    }
    return concatenate_parts(chunk, range, std::move(parts));
  }

 private:
  // Returns at least the first block of `request.range`.
  Result<format::VerifiedBlocks> fetch_prefix(PeerRequest request, LookupMode mode, std::atomic<Ticket>& ticket,
                                              const CallContext& context) {
    ByteRange prefix = request.range;
    for (int count = 0; count < kMaxSourceCount && ticket != kStoreTicket; ++count) {
      request.upload_backlog = peers_.server_->get_upload_backlog();
      const std::optional<LookupResponse> response = look_up(request, mode, context);
      if (!response) break;
      ticket = request.ticket = std::min(request.ticket, response->ticket);
      prefix.length = response->prefix_length == 0 ? request.range.length : response->prefix_length;
      if (response->source.empty()) break;
      Result<format::VerifiedBlocks> blocks = peers_.client_.get_blocks(
          response->source, {request.requester, request.chunk, prefix, request.ticket}, context);
      if (blocks) return blocks;
      if (context.is_expired()) break;
      peers_.source_failure_counter_.Increment();
      request.failed_source = response->source;
    }
    // A retry keeps its position in the tree. Turning to the store here would restart the stampede.
    if (context.is_expired()) return make_error(ErrorCode::kUnavailable, "the fetch expired while waiting for a peer");
    if (prefix == request.range) ticket = kStoreTicket;  // Otherwise the fetch may yet wait for a peer.
    return peers_.store_.get(request.chunk, prefix, context);
  }

  std::optional<LookupResponse> look_up(const PeerRequest& request, LookupMode mode, const CallContext& context) {
    std::optional<LookupResponse> response = peers_.trackers_.look_up(request, mode, sharing_.is_shared(), context);
    if (!response) return response;
    const bool is_hit = !response->source.empty();
    sharing_.record_lookup(request.chunk.key, is_hit);
    peers_.lookup_counter_.Increment();
    if (is_hit) peers_.lookup_hit_counter_.Increment();
    if (is_hit && response->ticket >= kPopularTicket) {
      MutexLock lock(peers_.mutex_);
      peers_.popular_source_ = weak_from_this();
    }
    return response;
  }

  PeerCache& peers_;
  SharingDetector sharing_;
};

PeerCache::PeerCache(const PeerOptions& options, std::unique_ptr<PeerServer> server, std::string address,
                     store::ChunkStore& store, net::HttpClient& http, HostLister list_hosts)
    : server_(std::move(server)),
      address_(std::move(address)),
      store_(store),
      client_(http, options.timeouts),
      trackers_(std::move(list_hosts), client_, server_->get_tracker(), options.timeouts),
      lookup_counter_(get_counter("peer_lookups", "Lookups that a tracker answered")),
      lookup_hit_counter_(get_counter("peer_lookup_hits", "Lookups that named a peer as the source")),
      source_failure_counter_(get_counter("peer_source_failures", "Named peers that did not deliver the blocks")) {}

Result<std::unique_ptr<PeerCache>> PeerCache::start(const PeerOptions& options, const net::TlsOptions& tls,
                                                    BlockCache& cache, store::ChunkStore& store, net::HttpClient& http,
                                                    HostLister list_hosts) {
  auto server = PeerServer::start(options.listen_address, tls, options.upload_bytes_per_second, cache);
  if (!server) return make_error(server.error().code, "cache.peer_listen_address: {}", server.error().message);
  std::string address = TRY(make_advertised_address(options, (*server)->get_port()));
  return std::unique_ptr<PeerCache>(
      new PeerCache(options, *std::move(server), std::move(address), store, http, std::move(list_hosts)));
}

std::shared_ptr<BlockSource> PeerCache::create_source() { return std::make_shared<FileSource>(*this); }

std::shared_ptr<BlockSource> PeerCache::find_popular_source() {
  MutexLock lock(mutex_);
  return popular_source_.lock();
}

}  // namespace sparsefs::cache
