#include "etcd/member_selector.h"

#include <random>

#include "etcd/etcd_gateway.h"

namespace sparsefs::etcd {
namespace {

// Counted in requests, so that an idle host sends next to no probes.
constexpr uint64_t kProbePeriod = 128;
// Leaves out the commands that make only a few requests.
constexpr uint64_t kFirstProbe = 4;
constexpr Duration kProbeTimeout{1000};

enum class Role { kUnavailable, kFollower, kLeader };

Role decode_role(const Result<net::HttpResponse>& response) {
  if (!response || response->status != 200 || response->body.empty()) return Role::kUnavailable;
  const auto decode = [](const Json& status) {
    const uint64_t leader_id = get_integer(status, "leader");
    if (leader_id == 0 || status.value("isLearner", false)) return Role::kUnavailable;
    return leader_id == get_integer(status.at("header"), "member_id") ? Role::kLeader : Role::kFollower;
  };
  return decode_json(as_string_view(response->body.front().span()), "etcd's status", decode)
      .value_or(Role::kUnavailable);
}

}  // namespace

MemberSelector::MemberSelector(net::HttpClient& http, std::vector<std::string> endpoints)
    : http_(http),
      endpoints_(std::move(endpoints)),
      preference_(std::make_shared<Preference>(std::vector<std::atomic<bool>>(endpoints_.size()),
                                               std::random_device()() % std::max<size_t>(endpoints_.size(), 1))) {}

size_t MemberSelector::select_member() {
  if (++request_count_ % kProbePeriod == kFirstProbe && endpoints_.size() > 1) {
    for (size_t index = 0; index < endpoints_.size(); ++index) probe_member(index);
  }
  return preference_->index;
}

void MemberSelector::probe_member(size_t index) {
  http_.send_async(endpoints_[index], {.method = "POST", .target = "/v3/maintenance/status"},
                   {make_deadline(kProbeTimeout)},
                   [index, preference = preference_](const Result<net::HttpResponse>& response) {
                     const Role role = decode_role(response);
                     preference->is_healthy[index] = role != Role::kUnavailable;
                     if (role == Role::kLeader) preference->index = index;
                   });
}

void MemberSelector::report_failure(size_t index) {
  preference_->is_healthy[index] = false;
  preference_->index.compare_exchange_strong(index, (index + 1) % endpoints_.size());
}

void MemberSelector::report_slow_reply(size_t index) {
  for (size_t step = 1; step < endpoints_.size(); ++step) {
    const size_t candidate = (index + step) % endpoints_.size();
    if (!preference_->is_healthy[candidate]) continue;
    preference_->index.compare_exchange_strong(index, candidate);
    return;
  }
}

}  // namespace sparsefs::etcd
