#include "metadata_server/raft_model.h"

#include <algorithm>

namespace sparsefs::metadata_server::model {

RaftCluster::RaftCluster(uint8_t count) : member_count(count) {
  members[0].role = Role::kLeader;
  std::fill_n(members[0].replies.begin(), count, committed);
}

bool RaftCluster::contains_entry(EntryId log, EntryId entry) const {
  while (log > entry) log = entries[log].previous;
  return log == entry;
}

LogPosition RaftCluster::get_position(EntryId log) const { return {entries[log].term, entries[log].index}; }

void RaftCluster::set_role(size_t index, Role role) {
  members[index].role = role;
  members[index].replies = {};
}

void RaftCluster::raise_term(size_t index, uint8_t term) {
  if (term <= members[index].term) return;
  members[index].term = term;
  members[index].has_voted = false;
  if (is_running(index)) set_role(index, Role::kFollower);
}

bool RaftCluster::exchange_terms(size_t sender, size_t receiver) {
  const bool is_accepted = members[sender].term >= members[receiver].term;
  raise_term(receiver, members[sender].term);
  raise_term(sender, members[receiver].term);
  return is_accepted;
}

void RaftCluster::start_campaign(size_t candidate) {
  raise_term(candidate, members[candidate].term + 1);
  set_role(candidate, Role::kCandidate);
  members[candidate].has_voted = true;
  members[candidate].replies[candidate] = 1;
}

void RaftCluster::request_vote(size_t candidate, size_t voter) {
  RaftMember& self = members[candidate];
  if (!exchange_terms(candidate, voter) || members[voter].has_voted) return;
  if (get_position(self.log) < get_position(members[voter].log)) return;
  members[voter].has_voted = true;
  self.replies[voter] = 1;
  if (std::ranges::count(self.replies, 1) <= member_count / 2) return;

  set_role(candidate, Role::kLeader);
  if ((terms_with_leader >> self.term & 1) != 0) violation = Violation::kTwoLeadersInOneTerm;
  if (self.term > entries[committed].term && !contains_entry(self.log, committed)) violation = Violation::kCommitLost;
  terms_with_leader |= 1U << self.term;
}

EntryId RaftCluster::append_entry(size_t leader) {
  RaftMember& self = members[leader];
  entries.at(entry_count) = {self.term, static_cast<uint8_t>(entries[self.log].index + 1), self.log};
  return self.replies[leader] = self.log = entry_count++;
}

void RaftCluster::replicate_log(size_t leader, size_t follower, EntryId entry) {
  if (!exchange_terms(leader, follower)) return;
  set_role(follower, Role::kFollower);
  if (!contains_entry(members[follower].log, entry)) members[follower].log = entry;
  members[leader].replies[follower] = std::max(members[leader].replies[follower], entry);
  advance_commit(leader);
}

void RaftCluster::advance_commit(size_t leader) {
  auto acknowledged = members[leader].replies;
  std::ranges::sort(acknowledged, std::greater());
  const EntryId entry = acknowledged[member_count / 2];
  if (entries[entry].term != members[leader].term || contains_entry(committed, entry)) return;
  if (!contains_entry(entry, committed)) violation = Violation::kCommitLost;
  committed = entry;
}

bool RaftCluster::send_heartbeat(size_t leader, size_t follower) {
  if (!exchange_terms(leader, follower)) return true;
  set_role(follower, Role::kFollower);
  EntryId entry = members[leader].replies[follower];
  while (!contains_entry(committed, entry)) entry = entries[entry].previous;
  // The follower commits up to that index, whatever it has there.
  if (entries[members[follower].log].index < entries[entry].index) return false;
  if (!contains_entry(members[follower].log, entry)) violation = Violation::kWrongEntryApplied;
  return true;
}

}  // namespace sparsefs::metadata_server::model
