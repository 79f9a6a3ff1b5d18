#pragma once

#include "store/anchor/member_selection.h"
#include "store/anchor/paxos_client.h"
#include "store/anchor/tie_breaker.h"

namespace sparsefs::store {

// Creates the anchor's configurations, and keeps them in line with the cluster. Any number of processes may do so at
// once. Not thread-safe.
class AnchorMembership {
 public:
  // Without a `tie_breaker`, each change needs a majority.
  AnchorMembership(PaxosClient& client, size_t parity_count, TieBreaker* tie_breaker = nullptr)
      : client_(client), parity_count_(parity_count), tie_breaker_(tie_breaker) {}

  // Gives the nodes an anchor of number 0, unless they have one. That needs an answer from every node.
  Status found_anchor(const CallContext& context);
  // Starts a new generation on the nodes that work, as Anchor::force_create().
  Result<AnchorVersion> replace_anchor(const AnchorVersion& survivor, std::string_view content,
                                       const CallContext& context);
  // Changes the members if select_members() says so, and updates the nodes that are behind. A node counts as down since
  // the first call that missed it. Fails with kNotFound if no node that answers has an anchor.
  // `lost_name` is a node that the operator has given up.
  Status update_members(Duration dead_node_timeout, const CallContext& context, std::string_view lost_name = {});
  AnchorHealth check_members(const AnchorMembers& members, const CallContext& context);

 private:
  using Targets = std::vector<PaxosClient::Target>;

  Targets survey_nodes(const CallContext& context);
  std::vector<MemberCandidate> list_candidates(const Targets& targets, const AnchorMembers& members);
  Result<VotePointer> seal_configuration(const Vote& vote, const AnchorMembers& next_members, const Targets& targets,
                                         std::string_view lost_name, const CallContext& context);
  void register_configuration(const Targets& targets, const CallContext& context);
  // Returns the names of those of `nodes` that have not confirmed the configuration of `vote`.
  std::vector<std::string> store_vote(const VotePointer& vote, const AnchorMembers& nodes, const CallContext& context);
  void update_outdated_nodes(const Targets& targets, const CallContext& context);

  PaxosClient& client_;
  const size_t parity_count_;
  TieBreaker* const tie_breaker_;
  SteadyClock::time_point survey_start_time_;
  ConfigurationId surveyed_configuration_;                           // The newest at the start of the last survey.
  std::map<std::string, SteadyClock::time_point> down_start_times_;  // By name.
};

}  // namespace sparsefs::store
