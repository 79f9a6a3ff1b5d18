#include "store/anchor/paxos_client.h"

#include <spdlog/fmt/ranges.h>

#include "base/metrics.h"

namespace sparsefs::store {
namespace {

using namespace std::chrono_literals;

// After this long without a majority, a round also asks the other nodes for a later configuration.
constexpr Duration kSearchInterval = 500ms;
constexpr Duration kMapTimeout = 500ms;
constexpr size_t kMaxFailureCount = 8;  // For one node in a survey. They take about half a second.

std::unexpected<Error> make_expiry_error(const CallContext& context, const std::string& message) {
  return make_error(context.stop_token.stop_requested() ? ErrorCode::kCancelled : ErrorCode::kUnavailable, "{}",
                    message);
}

bool has_final_reply(const PaxosClient::Target& target) { return target.reply && !target.reply->is_catching_up; }

}  // namespace

PaxosClient::PaxosClient(net::HttpClient& http, PlacementMap map, PlacementSource source)
    : source_(std::move(source)), map_(std::move(map)), client_(http) {}

void PaxosClient::refresh_map(const CallContext& context) {
  Result<PlacementMap> map = source_(map_.members().empty() ? context : context.with_timeout(kMapTimeout));
  if (map && (map_.members().empty() || map->cluster_id() == map_.cluster_id())) map_ = *std::move(map);
}

Status PaxosClient::find_anchor(const CallContext& context) {
  if (get_newest_vote()) return {};
  if (map_.members().empty()) refresh_map(context);
  if (map_.list_serving_nodes().empty()) {
    return make_expiry_error(context, "the anchor cannot be found, because no store node is registered");
  }
  const auto is_answered = [&] { return std::ranges::all_of(list_best_targets(), has_final_reply); };
  client_.start_round(map_.cluster_id());
  client_.add_serving_nodes(map_, {});
  while (!context.is_expired()) {
    for (const CallContext interval = context.with_timeout(kSearchInterval); !is_answered();) {
      const AcceptorReply* reply = client_.wait_for_reply(interval);
      if (reply == nullptr) break;
      proposer_.observe_reply(*reply);
      if (get_newest_vote()) return {};
    }
    const uint64_t version = map_.version();
    refresh_map(context);
    if (map_.version() != version) {
      client_.start_round(map_.cluster_id());
      client_.add_serving_nodes(map_, {});
    }
    if (is_answered()) return make_error(ErrorCode::kNotFound, "the store has no anchor");
  }
  return make_expiry_error(context, "no store node that answers has an anchor. Start or remove the others: " +
                                        describe_failures(list_best_targets()));
}

Result<VotePointer> PaxosClient::run_operation(AnchorOperation operation, const CallContext& context) {
  static auto& preemptions = get_counter("anchor_preemptions", "Rounds that another writer of the anchor interrupted");
  TRY(find_anchor(context));
  proposer_.start_operation(std::move(operation));
  for (net::Backoff backoff(4ms, 256ms);;) {
    const Proposer::Step step = TRY(run_round(context));
    if (step == Proposer::Step::kFinished) return proposer_.get_result();
    if (step != Proposer::Step::kBackOff) continue;
    preemptions.Increment();
    if (!backoff.wait(context)) return make_expiry_error(context, "other writers of the anchor kept interrupting");
  }
}

Result<Proposer::Step> PaxosClient::run_round(const CallContext& context) {
  static auto& rounds = get_counter("anchor_rounds", "Round trips to the members of the anchor");
  rounds.Increment();
  client_.start_round(map_.cluster_id());
  client_.add_members(get_newest_vote()->members, map_, proposer_.get_request());
  for (bool has_searched = false;; has_searched = true) {
    const CallContext interval = context.with_timeout(kSearchInterval);
    while (const AcceptorReply* reply = client_.wait_for_reply(interval)) {
      if (const Proposer::Step step = proposer_.handle_reply(*reply); step != Proposer::Step::kWait) return step;
    }
    if (context.is_expired()) return make_expiry_error(context, describe_missing_members());
    if (has_searched && has_erased_majority()) return make_error(ErrorCode::kCorrupt, "{}", describe_missing_members());
    refresh_map(context);
    client_.add_members(get_newest_vote()->members, map_, proposer_.get_request());
    client_.add_serving_nodes(map_, {get_position(get_newest_vote())});
  }
}

std::vector<PaxosClient::Target> PaxosClient::survey_nodes(const CallContext& context) {
  const AcceptorRequest query{get_position(get_newest_vote())};
  client_.start_round(map_.cluster_id());
  client_.add_serving_nodes(map_, query);
  if (get_newest_vote()) client_.add_members(get_newest_vote()->members, map_, query);
  return collect_replies(context);
}

std::vector<PaxosClient::Target> PaxosClient::send_to_nodes(const AnchorMembers& nodes, const AcceptorRequest& request,
                                                            const CallContext& context) {
  client_.start_round(map_.cluster_id());
  client_.add_members(nodes, map_, request);
  return collect_replies(context);
}

std::vector<PaxosClient::Target> PaxosClient::collect_replies(const CallContext& context) {
  std::multimap<std::string, std::string> awaited_addresses;  // By name.
  for (const Target& target : client_.get_targets()) awaited_addresses.emplace(target.name, target.address);
  while (!awaited_addresses.empty()) {
    const Target* target = client_.wait_for_attempt(context);
    if (target == nullptr) break;
    if (target->reply) proposer_.observe_reply(*target->reply);
    if (has_final_reply(*target)) {
      awaited_addresses.erase(target->name);
    } else if (target->failure_count == kMaxFailureCount) {
      std::erase_if(awaited_addresses,
                    [&](const auto& entry) { return entry.first == target->name && entry.second == target->address; });
    }
  }
  return list_best_targets();
}

// A node has two targets while its address is in doubt.
std::vector<PaxosClient::Target> PaxosClient::list_best_targets() const {
  std::vector<Target> targets;
  for (const Target& target : client_.get_targets()) {
    const auto other = std::ranges::find(targets, target.name, &Target::name);
    if (other == targets.end()) {
      targets.push_back(target);
    } else if (!other->reply) {
      *other = target;
    }
  }
  return targets;
}

// A node that does not answer may have a later configuration.
bool PaxosClient::has_erased_majority() const {
  const std::vector<Target> targets = list_best_targets();
  const AnchorMembers& members = get_newest_vote()->members;
  const size_t surviving_count = std::ranges::count_if(targets, [&](const Target& target) {
    return target.reply && std::ranges::contains(members, target.reply->id, &AnchorMember::id);
  });
  return std::ranges::all_of(targets, &Target::has_usable_reply) &&
         surviving_count < compute_majority(members.size() - 1);
}

std::string PaxosClient::describe_missing_members() const {
  const AnchorMembers& members = get_newest_vote()->members;
  std::vector<Target> targets = list_best_targets();
  std::erase_if(targets, [&](Target& target) {
    const auto member = std::ranges::find(members, target.name, &AnchorMember::name);
    if (member == members.end()) return true;
    if (target.reply && target.reply->id != member->id) target.reply->disk_error = kReplacedDisk;
    return false;
  });
  return std::format("the anchor needs {} of its {} store nodes: {}", compute_majority(members.size()), members.size(),
                     describe_failures(targets));
}

std::string describe_failures(std::span<const PaxosClient::Target> targets) {
  std::vector<std::string> failures;
  for (const PaxosClient::Target& target : targets) {
    if (!target.has_usable_reply()) failures.push_back(target.name + ": " + target.describe_failure());
  }
  return fmt::format("{}", fmt::join(failures, "; "));
}

}  // namespace sparsefs::store
