#include "cache/peer/peer_client.h"

#include <spdlog/spdlog.h>

#include "cache/coverage_map.h"

namespace sparsefs::cache {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinProbeInterval = 2s;
constexpr Duration kMaxProbeInterval = 5min;
// A peer that has not failed for this long starts again at kMinProbeInterval.
constexpr Duration kFailureRetention = 10min;

Result<format::VerifiedBlocks> verify_response(const PeerRequest& request, const Buffer& body) {
  std::vector<Hash> hashes(CoverageMap({0, request.chunk.length}).get_block_count());
  const size_t expected_size = request.range.length + hashes.size() * sizeof(Hash);
  if (body.size() != expected_size) {
    return make_error(ErrorCode::kCorrupt, "the response has {} bytes, expected {}", body.size(), expected_size);
  }
  std::memcpy(hashes.data(), body.data() + request.range.length, hashes.size() * sizeof(Hash));
  return format::VerifiedBlocks::verify(request.chunk, std::move(hashes), request.range.offset,
                                        body.slice(0, request.range.length));
}

net::HttpRequest make_http_request(std::string_view target, const PeerRequest& request) {
  return {"POST", std::string(target), {}, {encode_peer_request(request)}};
}

Result<LookupResponse> parse_lookup_response(const Result<net::HttpResponse>& response, ByteRange range,
                                             LookupMode mode) {
  if (!response) return std::unexpected(response.error());
  if (response->status != 200)
    return make_error(ErrorCode::kUnavailable, "lookup returned status {}", response->status);
  LookupResponse decoded = TRY(decode_lookup_response(response->body.front().span()));
  if (decoded.prefix_length != 0 && (mode != LookupMode::kPrefix || decoded.prefix_length >= range.length)) {
    return make_error(ErrorCode::kCorrupt, "unexpected prefix of {} bytes for a range of {}", decoded.prefix_length,
                      range.length);
  }
  return decoded;
}

}  // namespace

prometheus::Counter& get_peer_received_counter() {
  return get_counter("peer_received_bytes", "Bytes of verified blocks received from other hosts");
}

PeerClient::PeerClient(net::HttpClient& http, PeerTimeouts timeouts)
    : http_(http),
      timeouts_(timeouts),
      states_(std::make_shared<PeerStates>(
          get_counter("peer_exclusions", "Times that a dead, stalled or corrupt peer was excluded"))),
      received_counter_(get_peer_received_counter()) {}

void PeerClient::start_lookup(const std::string& address, const PeerRequest& request, LookupMode mode, Duration timeout,
                              std::move_only_function<void(Result<LookupResponse>)> callback) {
  if (is_excluded(address)) return callback(make_error(ErrorCode::kUnavailable, "peer {} is excluded", address));
  auto on_response = [states = states_, address, range = request.range, mode,
                      callback = std::move(callback)](const Result<net::HttpResponse>& response) mutable {
    Result<LookupResponse> decoded = parse_lookup_response(response, range, mode);
    if (decoded) {
      MutexLock lock(states->mutex);
      states->slow_mark_expiries.erase(address);
    } else if (decoded.error().code != ErrorCode::kCancelled) {
      decoded = states->exclude_peer(address, decoded.error());
    }
    callback(std::move(decoded));
  };
  http_.send_async(address,
                   make_http_request(mode == LookupMode::kPrefix ? kPrefixLookupTarget : kLookupTarget, request),
                   {make_deadline(timeout)}, std::move(on_response));
}

Result<format::VerifiedBlocks> PeerClient::get_blocks(const std::string& address, const PeerRequest& request,
                                                      const CallContext& context) {
  const Deadline pending_deadline = make_deadline(timeouts_.pending);
  net::HttpResponse response;
  do {
    response = TRY(request_blocks(address, request, context));
  } while (response.status == kStatusPending && SteadyClock::now() < pending_deadline);
  if (response.status == kStatusAbsent || response.status == kStatusBusy) {
    return make_error(ErrorCode::kNotFound, "peer {} returned status {}", address, response.status);
  }
  if (response.status != 200) {
    return states_->exclude_peer(address,
                                 {ErrorCode::kUnavailable, std::format("the last status was {}", response.status)});
  }
  Result<format::VerifiedBlocks> blocks = verify_response(request, response.body.front());
  if (!blocks) return states_->exclude_peer(address, blocks.error());
  received_counter_.Increment(request.range.length);
  return blocks;
}

void PeerClient::mark_slow(const std::string& address, Duration duration) {
  MutexLock lock(states_->mutex);
  std::erase_if(states_->slow_mark_expiries,
                [now = SteadyClock::now()](const auto& entry) { return entry.second < now; });
  states_->slow_mark_expiries[address] = make_deadline(duration);
}

bool PeerClient::is_slow(const std::string& address) {
  MutexLock lock(states_->mutex);
  const auto entry = states_->slow_mark_expiries.find(address);
  return entry != states_->slow_mark_expiries.end() && SteadyClock::now() < entry->second;
}

Result<net::HttpResponse> PeerClient::request_blocks(const std::string& address, const PeerRequest& request,
                                                     const CallContext& context) {
  if (is_excluded(address)) return make_error(ErrorCode::kUnavailable, "peer {} is excluded", address);
  Result<net::HttpResponse> response =
      http_.send(address, make_http_request(kBlocksTarget, request), context.with_timeout(timeouts_.response));
  if (!response && !context.is_expired()) return states_->exclude_peer(address, response.error());
  return response;
}

// Starts a probe if one is due.
bool PeerClient::is_excluded(const std::string& address) {
  {
    MutexLock lock(states_->mutex);
    const auto entry = states_->by_address.find(address);
    if (entry == states_->by_address.end() || !entry->second.is_excluded) return false;
    if (SteadyClock::now() < entry->second.probe_time) return true;
    entry->second.probe_time = make_deadline(entry->second.probe_interval + timeouts_.lookup);
  }
  http_.send_async(address, {"GET", std::string(kHealthTarget)}, {make_deadline(timeouts_.lookup)},
                   [states = states_, address](const Result<net::HttpResponse>& response) {
                     MutexLock lock(states->mutex);
                     if (response && response->status == 200) states->by_address[address].is_excluded = false;
                   });
  return true;
}

std::unexpected<Error> PeerClient::PeerStates::exclude_peer(const std::string& address, Error error) {
  MutexLock lock(mutex);
  const Deadline now = SteadyClock::now();
  std::erase_if(by_address, [now](const auto& entry) { return entry.second.probe_time + kFailureRetention < now; });
  PeerState& state = by_address[address];
  if (!std::exchange(state.is_excluded, true)) {
    state.probe_interval = std::clamp(2 * state.probe_interval, kMinProbeInterval, kMaxProbeInterval);
    if (error.code == ErrorCode::kCorrupt) state.probe_interval = kMaxProbeInterval;
    state.probe_time = now + state.probe_interval;
    exclusion_counter.Increment();
    spdlog::warn("skipping peer {} for at least {} ms: {}", address, state.probe_interval.count(), error.message);
  }
  return std::unexpected(std::move(error));
}

}  // namespace sparsefs::cache
