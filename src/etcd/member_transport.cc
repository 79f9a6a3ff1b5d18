#include "etcd/member_transport.h"

#include <future>
#include <random>

#include "base/metrics.h"

namespace sparsefs::etcd {
namespace {

constexpr Duration kProbeTimeout{1000};
constexpr Duration kTermCheckInterval{25};

std::optional<ProbeResult> decode_status(const Result<net::HttpResponse>& response) {
  if (!response || response->status != 200 || response->body.empty()) return std::nullopt;
  const auto decode = [](const Json& status) -> std::optional<ProbeResult> {
    const uint64_t leader_id = get_integer(status, "leader");
    if (leader_id == 0 || status.value("isLearner", false)) return std::nullopt;
    const Json& header = status.at("header");
    return ProbeResult{get_integer(header, "raft_term"), leader_id == get_integer(header, "member_id")};
  };
  return decode_json(as_string_view(response->body.front().span()), "etcd's status", decode).value_or(std::nullopt);
}

}  // namespace

MemberTransport::MemberTransport(net::HttpClient& http, std::vector<std::string> endpoints)
    : http_(http),
      endpoints_(std::move(endpoints)),
      selector_(std::make_shared<MemberSelector>(
          endpoints_.size(), std::random_device()() % std::max<size_t>(endpoints_.size(), 1), get_system_clock())) {}

Result<std::string> MemberTransport::send_transaction(const MemberSelector::Attempt& attempt, const Json& request,
                                                      const CallContext& context) {
  if (attempt.probes_all_members) {
    for (size_t index = 0; index < endpoints_.size(); ++index) probe_member(index);
  }
  const std::string& endpoint = endpoints_[attempt.index];
  const std::stop_source stop_source;
  const std::stop_callback on_stop(context.stop_token, [&] { stop_source.request_stop(); });
  std::promise<Result<net::HttpResponse>> promise;
  auto future = promise.get_future();
  http_.send_async(
      endpoint, make_gateway_request("/v3/kv/txn", request),
      {context.deadline, context.priority, stop_source.get_token()},
      [promise = std::move(promise)](Result<net::HttpResponse> reply) mutable { promise.set_value(std::move(reply)); });
  for (Duration delay = kSlowAttemptTime; future.wait_for(delay) == std::future_status::timeout;
       delay = kTermCheckInterval) {
    if (selector_->has_term_changed(attempt)) {
      stop_source.request_stop();
      return make_error(ErrorCode::kUnavailable, "etcd at {}: the leader changed during the request", endpoint);
    }
    if (const auto index = selector_->start_election_probe(attempt)) probe_member(*index);
  }
  return decode_gateway_response(endpoint, TRY(future.get()));
}

void MemberTransport::probe_member(size_t index) {
  static auto& probes = get_counter("etcd_probes", "Status requests that look for etcd's leader");
  probes.Increment();
  http_.send_async(
      endpoints_[index], {.method = "POST", .target = "/v3/maintenance/status"}, {make_deadline(kProbeTimeout)},
      [index, selector = selector_, start_time = SteadyClock::now()](const Result<net::HttpResponse>& response) {
        selector->report_status(index, decode_status(response), SteadyClock::now() - start_time);
      });
}

}  // namespace sparsefs::etcd
