#pragma once

#include <functional>

#include "store/anchor/acceptor_client.h"
#include "store/anchor/proposer.h"
#include "store/cluster/membership.h"

namespace sparsefs::store {

inline constexpr const char* kReplacedDisk = "it has another disk";

// Finds the anchor on the store nodes, and runs a Proposer over the network. Not thread-safe.
class PaxosClient {
 public:
  using Target = AcceptorClient::Target;

  // `source` is asked again only while the nodes of `map` do not suffice, and by refresh_map().
  // An outdated map is enough while one of its nodes answers.
  PaxosClient(net::HttpClient& http, PlacementMap map, PlacementSource source);

  // Fails with kNotFound if every node answers, and none has a vote.
  Status find_anchor(const CallContext& context);
  // Returns Proposer::get_result(). Includes find_anchor(). Fails with kCorrupt if most members have another disk.
  Result<VotePointer> run_operation(AnchorOperation operation, const CallContext& context);
  SwapOutcome get_swap_outcome() const { return proposer_.get_swap_outcome(); }
  // Null until a node has shown a vote. It may not be chosen.
  const VotePointer& get_newest_vote() const { return proposer_.state().newest_vote; }

  // Both return once each node has answered or keeps failing, or `context` has expired, with one entry for each name.
  // This queries the serving nodes and the known members.
  std::vector<Target> survey_nodes(const CallContext& context);
  std::vector<Target> send_to_nodes(const AnchorMembers& nodes, const AcceptorRequest& request,
                                    const CallContext& context);

  // Keeps the present map if the source fails, or has none of this cluster.
  void refresh_map(const CallContext& context);
  const PlacementMap& get_map() const { return map_; }

 private:
  Result<Proposer::Step> run_round(const CallContext& context);
  std::vector<Target> collect_replies(const CallContext& context);
  std::vector<Target> list_best_targets() const;
  // Whether the replies of this round show that no quorum can ever vote again.
  bool has_erased_majority() const;
  std::string describe_missing_members() const;

  const PlacementSource source_;
  PlacementMap map_;
  AcceptorClient client_;
  Proposer proposer_{generate_nonzero_id()};
};

// Returns "NAME: cause" for each target without a usable reply.
std::string describe_failures(std::span<const PaxosClient::Target> targets);

}  // namespace sparsefs::store
