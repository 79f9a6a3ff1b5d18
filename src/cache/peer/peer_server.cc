#include "cache/peer/peer_server.h"

#include <unistd.h>

#include <array>
#include <climits>

#include "net/socket.h"

namespace sparsefs::cache {
namespace {

constexpr size_t kMaxRunningCount = 512;
constexpr uint64_t kMaxResponseBytes = 256 * kMiB;
constexpr Duration kStallTimeout = std::chrono::seconds(5);
// How long a response may wait for cache.peer_upload_rate. It is below the shortest timeout of the requester.
constexpr Duration kMaxPacingDelay{250};

net::HttpResponse make_text_response(int status, std::string_view text) {
  return {status, {}, {Buffer::copy_from(as_byte_span(text))}};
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

// Counts the bytes of a response until it has been sent.
struct PeerServer::Reservation {
  std::atomic<uint64_t>& total_bytes;
  uint64_t byte_count = 0;

  ~Reservation() { total_bytes -= byte_count; }
};

PeerServer::PeerServer(BlockCache& cache, UploadPolicy& uploads, DownloadWindow& downloads)
    : cache_(cache),
      uploads_(uploads),
      downloads_(downloads),
      sent_counter_(get_counter("peer_sent_bytes", "Bytes of blocks sent to other hosts")),
      refusal_counter_(get_counter("peer_refusals", "Requests refused because the uplink has puts or is too slow")),
      pool_("peer-server", kMaxRunningCount) {}

Result<std::unique_ptr<PeerServer>> PeerServer::start(const PeerOptions& options, const net::TlsOptions& tls,
                                                      BlockCache& cache, UploadPolicy& uploads,
                                                      DownloadWindow& downloads) {
  std::unique_ptr<PeerServer> server(new PeerServer(cache, uploads, downloads));
  const net::HttpServerOptions http_options{
      .listen_address = options.listen_address, .tls = tls, .max_body_size = 4 * kKiB, .stall_timeout = kStallTimeout};
  auto http_server =
      net::HttpServer::start(http_options, [self = server.get()](std::unique_ptr<net::PendingRequest> pending) {
        pending->accept([self, reservation = std::make_shared<Reservation>(self->response_bytes_)](
                            const net::HttpRequest& request, net::HttpResponder respond) {
          self->handle_request(request, std::move(respond), reservation);
        });
      });
  if (!http_server) {
    return make_error(http_server.error().code, "cache.peer_listen_address: {}", http_server.error().message);
  }
  server->http_server_ = *std::move(http_server);
  server->address_ = TRY(make_advertised_address(options, server->http_server_->get_port()));
  server->is_started_ = true;
  return server;
}

void PeerServer::handle_request(const net::HttpRequest& request, net::HttpResponder respond,
                                std::shared_ptr<Reservation> reservation) {
  if (request.target == kHealthTarget) return respond({});
  if (request.method != "POST" || (request.target != kLookupTarget && request.target != kBlocksTarget)) {
    return respond(make_text_response(400, "unknown method or target"));
  }
  if (request.target == kLookupTarget) {
    const Result<LookupRequest> lookup = decode_lookup_request(request.body.front().span());
    if (!lookup) return respond(make_text_response(400, lookup.error().message));
    return respond({200, {}, {encode_lookup_response(tracker_.assign_sources(*lookup))}});
  }
  const Result<BlockRequest> decoded = decode_block_request(request.body.front().span());
  if (!decoded) return respond(make_text_response(400, decoded.error().message));
  ++request_count_;
  if (decoded->missed_rate > 0) uploads_.record_missed_rate(decoded->missed_rate);
  if (!is_serving(*decoded)) return respond({kStatusBusy});
  downloads_.record_block_request(decoded->chunk, decoded->min_fetch_count);
  if (++running_count_ > kMaxRunningCount) {
    --running_count_;
    return respond({kStatusBusy});
  }
  pool_.submit(
      [this, decoded = *decoded, respond = std::move(respond), reservation = std::move(reservation)]() mutable {
        respond(serve_blocks(decoded, *reservation));
        --running_count_;
      });
}

bool PeerServer::is_serving(const BlockRequest& request) {
  const uint8_t share = is_started_ ? uploads_.get_share() : 0;
  if (share > 0 && (request.is_last_resort || is_in_upload_share(address_, request.chunk, share))) return true;
  refusal_counter_.Increment();
  return false;
}

net::HttpResponse PeerServer::serve_blocks(const BlockRequest& request, Reservation& reservation) {
  const FillTable::Availability availability = cache_.get_fills().wait_for_blocks(
      request.chunk, request.range, request.ticket, make_deadline(request.poll_time));
  if (availability.length == 0) return {availability.is_pending ? kStatusPending : kStatusAbsent};
  const uint64_t length = std::min<uint64_t>(availability.length, request.max_length);
  BlockTrailer trailer{{}, static_cast<uint32_t>(availability.length - length), downloads_.get_receive_rate()};
  if (length == 0) return {200, {}, {encode_block_trailer(trailer)}};
  reservation.byte_count = length;
  response_bytes_ += length;
  if (response_bytes_ > kMaxResponseBytes || !is_serving(request)) return {kStatusBusy};
  const std::optional<Deadline> start_time = uploads_.reserve_upload(length, make_deadline(kMaxPacingDelay));
  if (!start_time) return {kStatusBusy};
  std::this_thread::sleep_until(*start_time);
  std::optional<ExportedBlocks> blocks = cache_.export_blocks(request.chunk, {request.range.offset, length});
  if (!blocks) return {kStatusAbsent};
  if (request.needs_hashes) trailer.block_hashes = std::move(blocks->block_hashes);
  blocks->parts.push_back(encode_block_trailer(trailer));
  sent_counter_.Increment(length);
  return {200, {}, std::move(blocks->parts)};
}

}  // namespace sparsefs::cache
