#include "store/anchor/paxos_state.h"

#include "base/hash.h"

namespace sparsefs::store {

VotePointer make_founding_vote(const AnchorMember& founder) {
  return std::make_shared<const Vote>(Vote{.configuration = {1, founder.id, 0}, .members = {founder}});
}

VotePointer make_replacing_vote(const Vote& survivor, AnchorMembers members, std::string_view content) {
  format::ByteEncoder encoder;
  survivor.record.encode(encoder);
  encoder.write_string(content);
  for (const AnchorMember& member : members) encoder.write_fixed(member.id);
  const uint64_t origin = std::hash<Hash>()(compute_hash({encoder.get_bytes()})) | 1;
  return std::make_shared<const Vote>(Vote{.configuration = {survivor.configuration.generation + 1, origin, 0},
                                           .members = std::move(members),
                                           .record = survivor.record.make_forced_successor(origin, content)});
}

VotePointer make_initial_vote(const Vote& seal) {
  Vote vote{.configuration = seal.configuration, .members = seal.next_members, .record = seal.record};
  ++vote.configuration.number;
  return std::make_shared<const Vote>(std::move(vote));
}

bool AcceptorState::apply_request(const AcceptorRequest& request) {
  if (!request.vote || (request.required_id != 0 && request.required_id != id)) return false;
  const VotePosition position = get_position(vote);
  const VotePosition offered = request.vote->get_position();
  if (offered.configuration < position.configuration) return false;
  const Ballot previous_promise = promise;
  if (offered.configuration > position.configuration) promise = {};
  const bool accepts = offered > position && offered.ballot >= promise;
  if (accepts) {
    vote = request.vote;
    is_vote_learned = false;
  }
  promise = std::max({promise, offered.ballot, request.promise});
  return accepts || promise != previous_promise;
}

AcceptorReply AcceptorState::make_reply(const AcceptorRequest& request) const {
  const VotePosition position = get_position(vote);
  return {id, position, promise, position > request.known_position ? vote : nullptr, is_vote_learned};
}

void AcceptorCatchUp::add_reply(const AcceptorReply& reply) {
  // A node that is no acceptor yet has ID 0.
  if (reply.id != newest_.id && reply.id != 0) replied_ids_.insert(reply.id);
  const VotePosition position = get_position(newest_.vote);
  if (get_position(reply.vote) > position) {
    newest_.vote = reply.vote;
    has_new_vote_ = true;
  }
  if (reply.position.configuration > position.configuration) newest_.promise = {};
  if (reply.position.configuration >= position.configuration) {
    newest_.promise = std::max(newest_.promise, reply.promise);
  }
  if (has_new_vote_) newest_.is_vote_learned = newest_.vote->ballot < newest_.promise;
}

bool AcceptorCatchUp::is_complete(size_t other_node_count) const {
  const auto has_enough_replies = [&](const AnchorMembers& members) {
    // A sole member may have ended its configuration, and then any node can be a member of the next.
    if (members.size() == 1 && members.front().id == newest_.id) return replied_ids_.size() >= other_node_count;
    const size_t silent_count =
        std::ranges::count_if(members, [&](const AnchorMember& member) { return !replied_ids_.contains(member.id); });
    return silent_count < compute_majority(members.size());
  };
  // If a seal is chosen, this acceptor may have voted in the next configuration.
  return !newest_.vote || (has_enough_replies(newest_.vote->members) && has_enough_replies(newest_.vote->next_members));
}

}  // namespace sparsefs::store
