#include "etcd/member_transport.h"

#include <future>
#include <random>

#include "base/metrics.h"
#include "etcd/grpc_call.h"
#include "etcd/rpc_fields.h"

namespace sparsefs::etcd {
namespace {

constexpr Duration kProbeTimeout{1000};
constexpr Duration kTermCheckInterval{25};

Result<std::optional<ProbeResult>> decode_status(const Result<net::HttpResponse>& response) {
  if (!response) return std::nullopt;
  const ProtobufMessage status = TRY(decode_grpc_response("", *response));
  const ProtobufMessage header = TRY(parse_reply_message(status.get_bytes(rpc::kResponseHeader)));
  const uint64_t leader_id = status.get_integer(rpc::status_response::kLeader);
  if (leader_id == 0 || status.get_integer(rpc::status_response::kIsLearner) != 0) return std::nullopt;
  return ProbeResult{header.get_integer(rpc::response_header::kRaftTerm),
                     leader_id == header.get_integer(rpc::response_header::kMemberId)};
}

}  // namespace

MemberTransport::MemberTransport(net::HttpClient& http, std::vector<std::string> endpoints)
    : http_(http),
      endpoints_(std::move(endpoints)),
      selector_(std::make_shared<MemberSelector>(
          endpoints_.size(), std::random_device()() % std::max<size_t>(endpoints_.size(), 1), get_system_clock())) {}

Result<net::HttpResponse> MemberTransport::send_transaction(const MemberSelector::Attempt& attempt,
                                                            std::string_view request, const CallContext& context) {
  if (attempt.probes_all_members) {
    for (size_t index = 0; index < endpoints_.size(); ++index) probe_member(index);
  }
  const std::string& endpoint = endpoints_[attempt.index];
  const std::stop_source stop_source;
  const std::stop_callback on_stop(context.stop_token, [&] { stop_source.request_stop(); });
  std::promise<Result<net::HttpResponse>> promise;
  auto future = promise.get_future();
  http_.send_async(
      endpoint, make_grpc_request(rpc::kTransactionMethod, request),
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
  return future.get();
}

void MemberTransport::probe_member(size_t index) {
  static auto& probes = get_counter("etcd_probes", "Status requests that look for etcd's leader");
  probes.Increment();
  http_.send_async(
      endpoints_[index], make_grpc_request(rpc::kStatusMethod, ""), {make_deadline(kProbeTimeout)},
      [index, selector = selector_, start_time = SteadyClock::now()](const Result<net::HttpResponse>& response) {
        selector->report_status(index, decode_status(response).value_or(std::nullopt), SteadyClock::now() - start_time);
      });
}

}  // namespace sparsefs::etcd
