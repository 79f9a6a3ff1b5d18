#pragma once

#include <variant>

#include "store/anchor/paxos_state.h"

namespace sparsefs::store {

struct ReadOperation {};
struct SwapOperation {
  AnchorVersion expected;
  WriteId write_id = 0;
  std::string content;
};
// Ends `configuration`. It finishes once that has ended, perhaps with the members that another proposer chose.
struct SealOperation {
  ConfigurationId configuration;
  AnchorMembers next_members;
  // Empty, or half of the members, whom a TieBreaker has allowed to replace a majority.
  std::set<AcceptorId> granted_half;
};
using AnchorOperation = std::variant<ReadOperation, SwapOperation, SealOperation>;

// The client side of paxos_state.h, for one operation at a time. An operation is a series of rounds. In each, the
// caller sends get_request() to the members until handle_reply() ends the round. No I/O or clock; not thread-safe.
class Proposer {
 public:
  enum class Phase : uint8_t {
    kIdle,
    kQuery,
    kWriteBack,  // Forwards a vote that the query found on less than a majority.
    kPrepare,
    kAccept,
  };
  enum class Step : uint8_t {
    kWait,
    kNextRound,
    kBackOff,  // As kNextRound, after a random delay: another proposer has a higher ballot.
    kFinished,
  };
  struct State {
    VotePointer newest_vote;  // The latest that this proposer has seen or made.
    uint64_t max_counter = 0;
    Phase phase = Phase::kIdle;
    AcceptorRequest request;
    std::vector<AcceptorId> counted_ids;  // In this round, sorted.
    VotePosition oldest_position;         // Among their replies.
    bool was_swap_sent = false;
  };

  // No other proposer may ever have this `id`.
  explicit Proposer(uint64_t id) : id_(id) {}

  // Learns from any reply. Call it only before start_operation().
  void observe_reply(const AcceptorReply& reply);
  // Requires a known vote. It abandons any unfinished operation, whose update may still take effect.
  void start_operation(AnchorOperation operation);
  const AcceptorRequest& get_request() const { return state_.request; }
  // `reply` must answer a request, or any query, that was sent in this round. It may be from any node.
  Step handle_reply(const AcceptorReply& reply);

  // After kFinished: a chosen vote that is not older than any that was chosen at the start.
  const VotePointer& get_result() const { return result_; }
  SwapOutcome get_swap_outcome() const { return swap_outcome_; }
  const State& state() const { return state_; }

 private:
  void start_round(Phase phase, VotePointer vote = nullptr, Ballot promise = {});
  void start_prepare();
  void propose_vote(Ballot ballot);
  // Whether the operation has a change to make to `vote`.
  bool is_applicable(const Vote& vote) const;
  bool has_quorum() const;
  Step finish_round();
  Step handle_chosen_vote(VotePointer vote);

  uint64_t id_;
  State state_;
  AnchorOperation operation_;
  VotePointer result_;
  SwapOutcome swap_outcome_ = SwapOutcome::kUnknown;
};

}  // namespace sparsefs::store
