#include "cache/peer/peer_server.h"

namespace sparsefs::cache {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxBlockRequestCount = 256;
// A request for blocks that are being fetched is answered with kStatusPending after this time.
constexpr Duration kPollInterval = 1s;
// After this time in the upload queue, another source is probably faster. A healthy 1 Gbit/s host can queue for 2 s.
constexpr Duration kMaxQueueTime = 4s;
constexpr Duration kStallTimeout = 5s;

net::HttpResponse make_text_response(int status, std::string_view text) {
  return {status, {}, {Buffer::copy_from(as_byte_span(text))}};
}

}  // namespace

// Holds an upload slot until the response has been sent.
struct PeerServer::Upload {
  UploadLimiter& limiter;
  std::string slot_owner;  // Empty without a slot.

  ~Upload() {
    if (!slot_owner.empty()) limiter.release_slot(slot_owner);
  }
};

PeerServer::PeerServer(uint64_t upload_bytes_per_second, BlockCache& cache)
    : cache_(cache),
      limiter_(upload_bytes_per_second),
      sent_counter_(get_counter("peer_sent_bytes", "Bytes of blocks sent to other hosts")),
      pool_("peer-server", kMaxBlockRequestCount) {}

Result<std::unique_ptr<PeerServer>> PeerServer::start(const std::string& listen_address, const net::TlsOptions& tls,
                                                      uint64_t upload_bytes_per_second, BlockCache& cache) {
  std::unique_ptr<PeerServer> server(new PeerServer(upload_bytes_per_second, cache));
  net::HttpServerOptions options{.listen_address = listen_address, .tls = tls, .max_body_size = 4 * kKiB};
  options.stall_timeout = kStallTimeout;
  options.max_thread_count = UploadLimiter::kSlotCount / 2;
  server->http_server_ =
      TRY(net::HttpServer::start(options, [self = server.get()](std::unique_ptr<net::PendingRequest> pending) {
        pending->accept([self, upload = std::make_shared<Upload>(self->limiter_)](const net::HttpRequest& request,
                                                                                  net::HttpResponder respond) {
          self->handle_request(request, std::move(respond), upload);
        });
      }));
  return server;
}

void PeerServer::handle_request(const net::HttpRequest& request, net::HttpResponder respond,
                                std::shared_ptr<Upload> upload) {
  if (request.target == kHealthTarget) return respond({});
  const bool is_lookup = request.target == kLookupTarget || request.target == kPrefixLookupTarget;
  if (request.method != "POST" || (!is_lookup && request.target != kBlocksTarget)) {
    return respond(make_text_response(400, "unknown method or target"));
  }
  Result<PeerRequest> decoded = decode_peer_request(request.body.front().span());
  if (!decoded) return respond(make_text_response(400, decoded.error().message));
  if (is_lookup) {
    const LookupMode mode = request.target == kLookupTarget ? LookupMode::kWholeRange : LookupMode::kPrefix;
    return respond({200, {}, {encode_lookup_response(tracker_.assign_source(*decoded, mode))}});
  }
  if (++request_count_ > kMaxBlockRequestCount) {
    --request_count_;
    return respond({kStatusBusy});
  }
  pool_.submit(
      [this, decoded = *std::move(decoded), respond = std::move(respond), upload = std::move(upload)]() mutable {
        respond(serve_blocks(decoded, *upload));
        --request_count_;
      });
}

net::HttpResponse PeerServer::serve_blocks(const PeerRequest& request, Upload& upload) {
  const FillTable::Availability availability = cache_.get_fills().wait_for_blocks(
      request.chunk, CoverageMap(request.range), request.ticket, make_deadline(kPollInterval));
  if (availability == FillTable::Availability::kAbsent) return {kStatusAbsent};
  if (availability == FillTable::Availability::kPending) return {kStatusPending};
  if (!limiter_.acquire_slot(request.requester, request.range.length, make_deadline(kMaxQueueTime)))
    return {kStatusBusy};
  upload.slot_owner = request.requester;
  std::optional<ExportedBlocks> blocks = cache_.export_blocks(request.chunk, request.range);
  if (!blocks) return {kStatusAbsent};
  const auto& hashes = blocks->block_hashes;
  blocks->parts.push_back(
      Buffer::copy_from({reinterpret_cast<const uint8_t*>(hashes.data()), hashes.size() * sizeof(Hash)}));
  sent_counter_.Increment(request.range.length);
  ++upload_count_;
  return {200, {}, std::move(blocks->parts)};
}

}  // namespace sparsefs::cache
