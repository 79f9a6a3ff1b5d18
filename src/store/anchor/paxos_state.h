#pragma once

// The messages of the anchor on store nodes, and the rules of its acceptors. No I/O.
//
// Each configuration, a fixed set of members, is a Paxos register of its own. Its last value is a *seal*, which names
// the members of the next configuration. Once the seal is chosen, the sealed record is the initial vote of that one.
// So no quorum spans two configurations, and an acceptor needs only its newest (journal/anchor.md).

#include <memory>
#include <set>

#include "store/anchor/anchor_record.h"

namespace sparsefs::store {

// Identifies the durable state of one acceptor. A node that has lost that state takes a new ID.
using AcceptorId = uint64_t;

struct AnchorMember {
  AcceptorId id = 0;
  std::string name;
  std::string address;
  std::string rack;

  bool operator==(const AnchorMember&) const = default;
};
using AnchorMembers = std::vector<AnchorMember>;

inline size_t compute_majority(size_t member_count) { return member_count / 2 + 1; }

struct ConfigurationId {
  uint64_t generation = 0;  // 1 after create(); force_create() raises it.
  uint64_t origin = 0;      // Orders two anchors of one generation, which concurrent calls of force_create() make.
  uint64_t number = 0;      // Counts the seals.

  auto operator<=>(const ConfigurationId&) const = default;
};

struct Ballot {
  uint64_t counter = 0;  // 0 in the initial vote.
  uint64_t proposer_id = 0;

  auto operator<=>(const Ballot&) const = default;
};

// Orders and identifies votes. The default precedes all.
struct VotePosition {
  ConfigurationId configuration;
  Ballot ballot;
  uint64_t record_number = 0;
  bool is_sealed = false;

  auto operator<=>(const VotePosition&) const = default;
};

// A proposal. It is immutable, and anyone may forward it to any acceptor at any time.
struct Vote {
  ConfigurationId configuration;
  Ballot ballot;
  AnchorMembers members;
  AnchorMembers next_members;  // Empty unless this is a seal.
  AnchorRecord record;

  VotePosition get_position() const { return {configuration, ballot, record.number, !next_members.empty()}; }
};
using VotePointer = std::shared_ptr<const Vote>;

inline VotePosition get_position(const VotePointer& vote) { return vote ? vote->get_position() : VotePosition(); }

// The first vote of a new anchor. It depends only on `founder`, so concurrent creators send the same one.
VotePointer make_founding_vote(const AnchorMember& founder);
// The first vote of the generation after that of `survivor`. It too depends only on the arguments.
VotePointer make_replacing_vote(const Vote& survivor, AnchorMembers members, std::string_view content);
// The initial vote of the configuration after that of `seal`, which must be chosen.
VotePointer make_initial_vote(const Vote& seal);

// Without `vote` this is a query; with it, an accept request; with a `promise` too, a prepare request. Idempotent.
struct AcceptorRequest {
  VotePosition known_position;  // The reply includes the acceptor's vote only if that is later.
  VotePointer vote;
  Ballot promise;
  AcceptorId required_id = 0;  // If set, another acceptor treats the request as a query.
};

// The acceptor's durable state after the request.
struct AcceptorReply {
  AcceptorId id = 0;
  VotePosition position;
  Ballot promise;  // In the configuration of `position`.
  VotePointer vote;
  bool is_vote_learned = false;
  bool is_catching_up = false;  // The state may be from an old copy of the disk, and the request was not applied.
  std::string disk_error;       // Set if the acceptor cannot write. The request was not applied.
};

// A node that is no member follows the same rules; proposers do not count it.
struct AcceptorState {
  AcceptorId id = 0;
  VotePointer vote;
  Ballot promise;  // At least the ballot of `vote`.
  // `vote` is from a catch-up, and below `promise`. The acceptor may have cast it, or have promised not to. So a new
  // ballot must build on it, but it does not count towards a majority.
  bool is_vote_learned = false;

  // Returns true if the state has changed. It must be durable before any reply shows it.
  bool apply_request(const AcceptorRequest& request);
  AcceptorReply make_reply(const AcceptorRequest& request) const;
};

// A restarted acceptor cannot know whether its disk is an old copy. This collects what it may have forgotten, from
// enough other members that every majority has one of them.
class AcceptorCatchUp {
 public:
  explicit AcceptorCatchUp(AcceptorState state) : newest_(std::move(state)) {}

  AcceptorRequest make_query() const { return {get_position(newest_.vote)}; }
  // For the reply to any query since the restart.
  void add_reply(const AcceptorReply& reply);
  const std::set<AcceptorId>& get_replied_ids() const { return replied_ids_; }
  // `other_node_count` is the number of the cluster's other store nodes.
  bool is_complete(size_t other_node_count) const;
  // The state with which the acceptor continues.
  const AcceptorState& get_state() const { return newest_; }

 private:
  AcceptorState newest_;
  bool has_new_vote_ = false;
  std::set<AcceptorId> replied_ids_;
};

}  // namespace sparsefs::store
