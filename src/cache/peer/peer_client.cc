#include "cache/peer/peer_client.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

namespace sparsefs::cache {
namespace {

using namespace std::chrono_literals;

constexpr Duration kProbeTimeout = 3s;
constexpr Duration kMinProbeInterval = 2s;
constexpr Duration kMaxProbeInterval = 5min;
// A peer that has not failed for this long starts again at kMinProbeInterval.
constexpr Duration kFailureRetention = 10min;

Result<LookupResponse> parse_lookup_response(const Result<net::HttpResponse>& response, const LookupRequest& request) {
  if (!response) return std::unexpected(response.error());
  if (response->status != 200)
    return make_error(ErrorCode::kUnavailable, "lookup returned status {}", response->status);
  return decode_lookup_response(response->body.front().span(), request);
}

// Saves each hop of a block two wakeups, and decrypts it on the core that verifies it.
Result<net::HttpResponse> send_on_this_thread(net::HttpClient& http, const std::string& address,
                                              net::HttpRequest request, const CallContext& context) {
  std::optional<Result<net::HttpResponse>> response;
  const std::unique_ptr<net::CallerLoop> loop = http.try_acquire_caller_loop();
  if (!loop) return http.send(address, std::move(request), context);
  http.send_async(
      address, std::move(request), context, [&](Result<net::HttpResponse> result) { response = std::move(result); },
      loop.get());
  while (!response) loop->run_events(context.deadline);
  return *std::move(response);
}

}  // namespace

PeerClient::PeerClient(net::HttpClient& http, std::shared_ptr<DownloadWindow> downloads)
    : http_(http),
      downloads_(std::move(downloads)),
      states_(std::make_shared<PeerStates>(
          get_counter("peer_exclusions", "Times that a dead, stalled or corrupt peer was excluded"))) {}

void PeerClient::start_lookup(const std::string& address, const LookupRequest& request, Duration timeout,
                              std::move_only_function<void(Result<LookupResponse>)> callback) {
  if (is_excluded(address)) return callback(make_error(ErrorCode::kUnavailable, "peer {} is excluded", address));
  auto on_response = [states = states_, downloads = downloads_, address, request, start_time = SteadyClock::now(),
                      callback = std::move(callback)](const Result<net::HttpResponse>& response) mutable {
    Result<LookupResponse> decoded = parse_lookup_response(response, request);
    if (decoded) {
      downloads->record_latency(SteadyClock::now() - start_time);
      MutexLock lock(states->mutex);
      states->slow_mark_expiries.erase(address);
      const auto state = states->by_address.find(address);
      if (state != states->by_address.end() && !state->second.has_sent_wrong_bytes) state->second.is_excluded = false;
    } else if (decoded.error().code != ErrorCode::kCancelled) {
      decoded = states->exclude_peer(address, decoded.error());
    }
    callback(std::move(decoded));
  };
  http_.send_async(address, {"POST", std::string(kLookupTarget), {}, {encode_lookup_request(request)}},
                   {make_deadline(timeout)}, std::move(on_response));
}

Result<net::HttpResponse> PeerClient::request_blocks(const std::string& address, const BlockRequest& request,
                                                     const CallContext& context) {
  if (is_excluded(address)) return make_error(ErrorCode::kUnavailable, "peer {} is excluded", address);
  Result<net::HttpResponse> response =
      send_on_this_thread(http_, address, {"POST", std::string(kBlocksTarget), {}, {encode_block_request(request)}},
                          context.with_timeout(request.poll_time + downloads_->get_response_timeout()));
  if (!response) return context.is_expired() ? response : states_->exclude_peer(address, response.error());
  if (std::ranges::contains(std::array{200, kStatusPending, kStatusAbsent, kStatusBusy}, response->status)) {
    return response;
  }
  return states_->exclude_peer(address, {ErrorCode::kUnavailable, std::format("status {}", response->status)});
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

// Starts a probe if one is due.
bool PeerClient::is_excluded(const std::string& address) {
  {
    MutexLock lock(states_->mutex);
    const auto entry = states_->by_address.find(address);
    if (entry == states_->by_address.end() || !entry->second.is_excluded) return false;
    if (SteadyClock::now() < entry->second.probe_time) return true;
    entry->second.probe_time = make_deadline(entry->second.probe_interval + kProbeTimeout);
  }
  http_.send_async(address, {"GET", std::string(kHealthTarget)}, {make_deadline(kProbeTimeout)},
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
  state.has_sent_wrong_bytes |= error.code == ErrorCode::kCorrupt;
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
