#include "store/anchor/proposer.h"

namespace sparsefs::store {

void Proposer::observe_reply(const AcceptorReply& reply) {
  if (get_position(reply.vote) > get_position(state_.newest_vote)) state_.newest_vote = reply.vote;
  state_.max_counter = std::max(state_.max_counter, reply.promise.counter);
}

void Proposer::start_operation(AnchorOperation operation) {
  CHECK(state_.newest_vote != nullptr);
  operation_ = std::move(operation);
  state_.was_swap_sent = false;
  // A vote with this proposer's ballot is its own last proposal, so a majority has promised that ballot.
  const Ballot ballot = state_.newest_vote->ballot;
  ballot.proposer_id == id_&& is_applicable(*state_.newest_vote) ? propose_vote(ballot) : start_round(Phase::kQuery);
}

Proposer::Step Proposer::handle_reply(const AcceptorReply& reply) {
  CHECK(state_.phase != Phase::kIdle);
  observe_reply(reply);
  const AcceptorRequest& request = state_.request;
  if (state_.newest_vote->configuration != request.known_position.configuration) {
    start_round(Phase::kQuery);
    return Step::kNextRound;
  }
  const bool has_configuration = reply.position.configuration == request.known_position.configuration;
  const Ballot ballot = state_.phase == Phase::kPrepare ? request.promise : request.known_position.ballot;
  // The votes of one ballot form a chain, so a later one vouches for the requested one.
  const bool has_vote = has_configuration && !reply.is_vote_learned && reply.position.ballot == ballot &&
                        reply.position >= request.known_position;
  if (state_.phase != Phase::kQuery && !has_vote && has_configuration && reply.promise > ballot) {
    // A reader takes a ballot only if the owner of the higher one has made no proposal that it could forward.
    const bool is_blocked = state_.phase == Phase::kWriteBack && state_.newest_vote == request.vote;
    is_blocked ? start_prepare() : start_round(Phase::kQuery);
    return Step::kBackOff;
  }
  const bool has_promise = has_configuration && reply.promise == ballot;
  const bool is_positive = state_.phase == Phase::kQuery || (state_.phase == Phase::kPrepare ? has_promise : has_vote);
  const AnchorMembers& members = state_.newest_vote->members;
  std::vector<AcceptorId>& ids = state_.counted_ids;
  if (!is_positive || reply.is_catching_up || !std::ranges::contains(members, reply.id, &AnchorMember::id) ||
      std::ranges::contains(ids, reply.id)) {
    return Step::kWait;
  }
  if (state_.phase == Phase::kQuery) {
    const VotePosition position = reply.is_vote_learned ? VotePosition() : reply.position;
    state_.oldest_position = ids.empty() ? position : std::min(position, state_.oldest_position);
  }
  ids.insert(std::ranges::upper_bound(ids, reply.id), reply.id);
  return has_quorum() ? finish_round() : Step::kWait;
}

void Proposer::start_round(Phase phase, VotePointer vote, Ballot promise) {
  state_.phase = phase;
  state_.request = {state_.newest_vote->get_position(), std::move(vote), promise};
  state_.counted_ids.clear();
  state_.oldest_position = {};
}

// The request carries a vote, because a member may not know the configuration yet.
void Proposer::start_prepare() { start_round(Phase::kPrepare, state_.newest_vote, {++state_.max_counter, id_}); }

void Proposer::propose_vote(Ballot ballot) {
  const Vote& base = *state_.newest_vote;
  Vote vote{base.configuration, ballot, base.members, base.next_members};
  const bool has_change = is_applicable(base);
  if (const auto* swap = std::get_if<SwapOperation>(&operation_); swap != nullptr && has_change) {
    vote.record = base.record.make_successor(swap->write_id, swap->content);
    state_.was_swap_sent = true;
  } else {
    vote.record = base.record;
    if (has_change) vote.next_members = std::get<SealOperation>(operation_).next_members;
  }
  state_.newest_vote = std::make_shared<const Vote>(std::move(vote));
  start_round(Phase::kAccept, state_.newest_vote);
}

bool Proposer::is_applicable(const Vote& vote) const {
  if (!vote.next_members.empty()) return false;
  if (const auto* swap = std::get_if<SwapOperation>(&operation_)) return vote.record.get_version() == swap->expected;
  const auto* seal = std::get_if<SealOperation>(&operation_);
  return seal != nullptr && seal->configuration == vote.configuration;
}

bool Proposer::has_quorum() const {
  const Vote& vote = *state_.newest_vote;
  const auto* seal = std::get_if<SealOperation>(&operation_);
  if (state_.counted_ids.size() >= compute_majority(vote.members.size())) return true;
  return seal != nullptr && seal->configuration == vote.configuration &&
         std::ranges::equal(state_.counted_ids, seal->granted_half);
}

Proposer::Step Proposer::finish_round() {
  if (state_.phase == Phase::kPrepare) {
    propose_vote(state_.request.promise);
  } else if (state_.phase != Phase::kQuery) {
    return handle_chosen_vote(state_.request.vote);
  } else if (state_.oldest_position == state_.newest_vote->get_position()) {
    return handle_chosen_vote(state_.newest_vote);
  } else {
    start_round(Phase::kWriteBack, state_.newest_vote);
  }
  return Step::kNextRound;
}

Proposer::Step Proposer::handle_chosen_vote(VotePointer vote) {
  if (!vote->next_members.empty()) {
    state_.newest_vote = make_initial_vote(*vote);
    start_round(Phase::kQuery);
    return Step::kNextRound;
  }
  if (is_applicable(*vote)) {
    start_prepare();
    return Step::kNextRound;
  }
  if (const auto* swap = std::get_if<SwapOperation>(&operation_)) {
    swap_outcome_ = vote->record.find_outcome(swap->expected, swap->write_id, state_.was_swap_sent);
  }
  result_ = std::move(vote);
  start_round(Phase::kIdle);
  return Step::kFinished;
}

}  // namespace sparsefs::store
