#include "store/anchor/anchor_membership.h"

#include <spdlog/fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "base/metrics.h"

namespace sparsefs::store {
namespace {

using Target = PaxosClient::Target;

// How long a survey or a store waits for a node that does not answer.
constexpr Duration kNodeTimeout = std::chrono::seconds(2);
constexpr int kMaxSurveyCount = 3;

std::vector<std::string> list_names(const AnchorMembers& members) {
  return members | std::views::transform(&AnchorMember::name) | std::ranges::to<std::vector>();
}

std::string format_names(const AnchorMembers& members) {
  return fmt::format("{}", fmt::join(list_names(members), ", "));
}

// Returns an empty string if the member works.
std::string describe_member_failure(const AnchorMember& member, std::span<const Target> targets) {
  const auto target = std::ranges::find(targets, member.name, &Target::name);
  if (target == targets.end()) return "it was not asked";
  if (!target->has_usable_reply()) return target->describe_failure();
  return target->reply->id == member.id ? "" : kReplacedDisk;
}

std::set<AcceptorId> list_working_ids(const AnchorMembers& members, std::span<const Target> targets) {
  std::set<AcceptorId> ids;
  for (const AnchorMember& member : members) {
    if (describe_member_failure(member, targets).empty()) ids.insert(member.id);
  }
  return ids;
}

void export_metrics(const AnchorMembers& members, std::span<const Target> targets) {
  get_gauge("anchor_members", "Store nodes that hold the anchor").Set(members.size());
  get_gauge("anchor_working_members", "Members of the anchor that can vote")
      .Set(list_working_ids(members, targets).size());
}

}  // namespace

// The anchor starts on the first node of the map alone, which thereby decides between concurrent creators.
Status AnchorMembership::found_anchor(const CallContext& context) {
  Status status = client_.find_anchor(context);
  if (has_error_code(status, ErrorCode::kNotFound)) {
    const StoreMember& node = client_.get_map().members()[client_.get_map().list_serving_nodes().front()];
    AnchorMember founder{0, node.name, node.address, node.rack};
    const Targets targets = client_.send_to_nodes({founder}, {}, context);
    if (!targets.front().has_usable_reply()) {
      return make_error(ErrorCode::kUnavailable, "cannot create the anchor on {}", describe_failures(targets));
    }
    founder.id = targets.front().reply->id;
    client_.send_to_nodes({founder}, {.vote = make_founding_vote(founder), .required_id = founder.id}, context);
    status = client_.get_newest_vote()
                 ? Status()
                 : make_error(ErrorCode::kUnavailable, "store node {} has not stored the new anchor", founder.name);
  }
  TRY(status);
  const bool has_value = TRY(client_.run_operation(ReadOperation(), context))->record.number > 0;
  if (has_value) return {};
  return net::retry_while_unavailable(context, [&] { return update_members(Duration::max(), context); });
}

Result<AnchorVersion> AnchorMembership::replace_anchor(const AnchorVersion& survivor, std::string_view content,
                                                       const CallContext& context) {
  const Targets targets = survey_nodes(context);
  const Vote previous = client_.get_newest_vote() ? *client_.get_newest_vote() : Vote{.configuration = {1}};
  TRY(previous.record.check_survivor(survivor));
  const VotePointer vote = make_replacing_vote(
      previous, select_members({}, list_candidates(targets, {}), parity_count_, Duration::zero()), content);
  if (vote->members.empty()) {
    return make_error(ErrorCode::kUnavailable, "no store node can hold an anchor: {}", describe_failures(targets));
  }
  store_vote(vote, vote->members, context);
  if (get_position(client_.get_newest_vote()).configuration != vote->configuration) {
    return make_error(ErrorCode::kUnavailable, "{} have not stored the new anchor", format_names(vote->members));
  }
  TRY(client_.run_operation(ReadOperation(), context));
  update_outdated_nodes(targets, context);
  spdlog::warn("created a new anchor on {}", format_names(vote->members));
  return vote->record.get_version();
}

Status AnchorMembership::update_members(Duration dead_node_timeout, const CallContext& context,
                                        std::string_view lost_name) {
  static auto& changes = get_counter("anchor_membership_changes", "Changes of the anchor's members");
  const Targets targets = survey_nodes(context);
  const VotePointer vote = client_.get_newest_vote();
  if (!vote) return make_error(ErrorCode::kNotFound, "no store node that answers has an anchor");
  if (vote->configuration != surveyed_configuration_) {
    return make_error(ErrorCode::kUnavailable, "another process keeps changing the anchor's members");
  }
  export_metrics(vote->members, targets);
  if (!vote->next_members.empty()) {
    TRY(seal_configuration(*vote, vote->next_members, targets, lost_name, context));
    return {};
  }
  std::vector<MemberCandidate> candidates = list_candidates(targets, vote->members);
  // Each repetition has one working candidate less.
  for (;;) {
    const AnchorMembers selected = select_members(vote->members, candidates, parity_count_, dead_node_timeout);
    if (selected == vote->members) break;
    // A new member must have made its ID durable, and know where to catch up.
    AnchorMembers added = selected;
    std::erase_if(added, [&](const auto& node) { return std::ranges::contains(vote->members, node); });
    const std::vector<std::string> failed_names = store_vote(vote, added, context);
    for (MemberCandidate& candidate : candidates) {
      if (std::ranges::contains(failed_names, candidate.node.name)) candidate.node.id = 0;
    }
    if (!failed_names.empty()) continue;
    const VotePointer result = TRY(seal_configuration(*vote, selected, targets, lost_name, context));
    changes.Increment();
    spdlog::info("the anchor moved from {} to {}", format_names(vote->members), format_names(result->members));
    break;
  }
  update_outdated_nodes(targets, context);
  register_configuration(targets, context);
  return {};
}

Result<VotePointer> AnchorMembership::seal_configuration(const Vote& vote, const AnchorMembers& next_members,
                                                         const Targets& targets, std::string_view lost_name,
                                                         const CallContext& context) {
  SealOperation seal{vote.configuration, next_members};
  const std::set<AcceptorId> working_ids = list_working_ids(vote.members, targets);
  if (tie_breaker_ != nullptr && 2 * working_ids.size() == vote.members.size()) {
    const bool is_other_half_lost = std::ranges::all_of(vote.members, [&](const AnchorMember& member) {
      return working_ids.contains(member.id) || member.name == lost_name ||
             describe_member_failure(member, targets) == kReplacedDisk;
    });
    TRY(tie_breaker_->grant_half(vote.configuration, working_ids, is_other_half_lost, context));
    seal.granted_half = working_ids;
  }
  return client_.run_operation(std::move(seal), context);
}

// The next call repeats it after a failure, or after etcd has lost its data.
void AnchorMembership::register_configuration(const Targets& targets, const CallContext& context) {
  const Vote& vote = *client_.get_newest_vote();
  if (tie_breaker_ == nullptr || vote.members.size() % 2 == 1) return;
  if (list_working_ids(vote.members, targets).size() < compute_majority(vote.members.size())) return;
  std::ignore = tie_breaker_->register_configuration(vote.configuration, context.with_timeout(kNodeTimeout));
}

AnchorHealth AnchorMembership::check_members(const AnchorMembers& members, const CallContext& context) {
  const Targets targets = survey_nodes(context);
  AnchorHealth health{list_names(members), {}, can_survive_rack_loss(members)};
  for (const AnchorMember& member : members) {
    if (const std::string failure = describe_member_failure(member, targets); !failure.empty()) {
      health.problems.push_back(std::format("The anchor lacks its member {}: {}.", member.name, failure));
    }
  }
  if (!health.problems.empty()) return health;
  std::vector<MemberCandidate> candidates = list_candidates(targets, members);
  const AnchorMembers selected = select_members(members, candidates, parity_count_, Duration::zero());
  if (selected != members) {
    health.problems.push_back(std::format("The anchor is on {}, and maintenance has not yet moved it to {}.",
                                          format_names(members), format_names(selected)));
  }
  for (const MemberCandidate& candidate : candidates) {
    if (candidate.node.id != 0 || selected.size() > 2 * parity_count_) continue;
    const auto target = std::ranges::find(targets, candidate.node.name, &Target::name);
    health.problems.push_back(
        std::format("The anchor needs store node {}: {}.", target->name, target->describe_failure()));
  }
  return health;
}

AnchorMembership::Targets AnchorMembership::survey_nodes(const CallContext& context) {
  client_.refresh_map(context);
  survey_start_time_ = SteadyClock::now();
  Targets targets;
  // A new configuration may have members that were not asked, or that have taken their ID since they answered.
  for (int count = 0; count < kMaxSurveyCount; ++count) {
    surveyed_configuration_ = get_position(client_.get_newest_vote()).configuration;
    targets = client_.survey_nodes(context.with_timeout(kNodeTimeout));
    if (get_position(client_.get_newest_vote()).configuration == surveyed_configuration_) break;
  }
  return targets;
}

std::vector<MemberCandidate> AnchorMembership::list_candidates(const Targets& targets, const AnchorMembers& members) {
  const PlacementMap& map = client_.get_map();
  const SteadyClock::time_point now = SteadyClock::now();
  std::vector<MemberCandidate> candidates;
  for (const Target& target : targets) {
    const std::optional<NodeIndex> index = map.find_member(target.name);
    const auto member = std::ranges::find(members, target.name, &AnchorMember::name);
    // A map that lacks a member is outdated, since it would list a removed node.
    if (index ? map.members()[*index].state != ServerState::kActive : member == members.end()) continue;
    MemberCandidate& candidate = candidates.emplace_back(
        AnchorMember{0, target.name, target.address, index ? map.members()[*index].rack : member->rack});
    if (target.has_usable_reply()) {
      candidate.node.id = target.reply->id;
      down_start_times_.erase(target.name);
    } else {
      const SteadyClock::time_point start =
          down_start_times_.try_emplace(target.name, survey_start_time_).first->second;
      candidate.down_duration = std::chrono::floor<Duration>(now - start);
    }
  }
  return candidates;
}

std::vector<std::string> AnchorMembership::store_vote(const VotePointer& vote, const AnchorMembers& nodes,
                                                      const CallContext& context) {
  // The replies include the vote if it is new to the client.
  const AcceptorRequest request{get_position(client_.get_newest_vote()), vote};
  const Targets targets = client_.send_to_nodes(nodes, request, context.with_timeout(kNodeTimeout));
  std::vector<std::string> failed_names;
  for (const AnchorMember& node : nodes) {
    if (!describe_member_failure(node, targets).empty()) failed_names.push_back(node.name);
  }
  return failed_names;
}

// Every node keeps the configuration, so that any one leads a client to the members, and shows that there is an anchor.
void AnchorMembership::update_outdated_nodes(const Targets& targets, const CallContext& context) {
  const VotePointer vote = client_.get_newest_vote();
  AnchorMembers outdated;
  for (const Target& target : targets) {
    if (!target.has_usable_reply()) continue;
    const VotePosition& position = target.reply->position;
    const bool needs_vote = position.configuration < vote->configuration || position.record_number == 0 ||
                            std::ranges::contains(vote->members, target.reply->id, &AnchorMember::id);
    if (needs_vote && position < vote->get_position()) {
      outdated.push_back({target.reply->id, target.name, target.address});
    }
  }
  store_vote(vote, outdated, context);
}

}  // namespace sparsefs::store
