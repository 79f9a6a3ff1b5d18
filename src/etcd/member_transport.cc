#include "etcd/member_transport.h"

#include <future>
#include <random>

#include "base/metrics.h"
#include "etcd/grpc_call.h"
#include "etcd/member_probe.h"
#include "etcd/rpc_fields.h"
#include "etcd/version.h"

namespace sparsefs::etcd {
namespace {

constexpr Duration kTermCheckInterval{25};

std::optional<ProbeResult> decode_status(const Result<net::HttpResponse>& response) {
  const Result<MemberProbe> probe = decode_probe_response("", response);
  if (!probe || probe->leader_id == 0 || probe->is_learner) return std::nullopt;
  return ProbeResult{probe->term, probe->leader_id == probe->member_id, probe->applied_index,
                     !has_fix(probe->version, {{3, 4, 20}})};
}

}  // namespace

MemberTransport::MemberTransport(net::HttpClient& http, std::vector<std::string> endpoints)
    : http_(http),
      endpoints_(std::move(endpoints)),
      selector_(std::make_shared<MemberSelector>(
          endpoints_.size(), std::random_device()() % std::max<size_t>(endpoints_.size(), 1), get_system_clock())) {}

Result<net::HttpResponse> MemberTransport::send_transaction(const MemberSelector::Attempt& attempt,
                                                            std::string_view request, Duration timeout,
                                                            const CallContext& context) {
  for (size_t step = 1; attempt.probes_other_members && step < endpoints_.size(); ++step) {
    probe_member((attempt.index + step) % endpoints_.size());
  }
  const std::string& endpoint = endpoints_[attempt.index];
  const std::stop_source stop_source;
  const std::stop_callback on_stop(context.stop_token, [&] { stop_source.request_stop(); });
  std::promise<Result<net::HttpResponse>> promise;
  auto future = promise.get_future();
  http_.send_async(
      endpoint, make_grpc_request(rpc::kTransactionMethod, request),
      {context.with_timeout(std::max(timeout, kOverloadTimeout)).deadline, context.priority, stop_source.get_token()},
      [promise = std::move(promise)](Result<net::HttpResponse> reply) mutable { promise.set_value(std::move(reply)); });
  for (Duration delay = kSlowAttemptTime; future.wait_for(delay) == std::future_status::timeout;
       delay = kTermCheckInterval) {
    if (selector_->has_term_changed(attempt)) {
      stop_source.request_stop();
      return make_error(ErrorCode::kUnavailable, "etcd at {}: the leader changed during the request", endpoint);
    }
    if (SteadyClock::now() >= attempt.start_time + timeout && !selector_->is_overloaded(attempt)) {
      stop_source.request_stop();
      return make_error(ErrorCode::kUnavailable, "{}: request timed out", endpoint);
    }
    if (const auto index = selector_->start_election_probe(attempt)) probe_member(*index);
  }
  return future.get();
}

void MemberTransport::probe_member(size_t index) {
  static auto& probes = get_counter("etcd_probes", "Status requests that look for etcd's leader");
  probes.Increment();
  http_.send_async(
      endpoints_[index], make_probe_request(), {make_deadline(kOverloadTimeout)},
      [index, selector = selector_, start_time = SteadyClock::now()](const Result<net::HttpResponse>& response) {
        selector->report_status(index, decode_status(response), SteadyClock::now() - start_time);
      });
}

}  // namespace sparsefs::etcd
