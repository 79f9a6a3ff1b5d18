#pragma once

// A model checker for the anchor on store nodes. It runs the product's Proposer, AcceptorState and AcceptorCatchUp
// under lost, late and repeated messages, membership changes, erased disks and old copies of a disk.

#include <cstdint>
#include <string>
#include <vector>

namespace sparsefs::store::model {

// What the model can take away, to show that the check notices.
enum class Safeguard {
  kNone,
  kPromiseCheck,         // An acceptor refuses a vote below its promise.
  kDurablePromise,       // A promise survives a restart.
  kUniqueProposerId,     // Two proposers never share a ballot.
  kFreshReplies,         // A reply counts only in the round of its request.
  kWriteBack,            // A reader returns only a chosen vote.
  kSeal,                 // A configuration starts only after the previous one has ended,
  kChosenSeal,           // and only once its seal is chosen.
  kTieBreaker,           // Half of the members suffice only if no disjoint half has been granted.
  kNewIdAfterErasure,    // An empty disk is a new acceptor.
  kStateBeforeSeal,      // A node gets a vote before it becomes a member, so that no copy of a member's disk is empty.
  kCatchUp,              // A restarted acceptor asks the other members before it votes,
  kCatchUpOfSoleMember,  // and all other nodes if it knows no other member.
  kLearnedVote,          // A vote that it finds below a promise does not count as its own.
};

enum class Violation {
  kNone,
  kStaleResult,   // Older than the result of an operation that had finished before this one started.
  kTwoHistories,  // Two results disagree about the update that made some version.
  kWrongOutcome,  // An update took effect after a conflict, or without its expected version.
  kNoProgress,    // A single client does not finish, although a majority answers.
};

struct ModelOptions {
  size_t node_count = 3;
  size_t member_count = 3;  // The first nodes form the first configuration.
  // The operations of each client, separated by spaces: "read", "swap", or the next members, such as "013". A
  // suffix such as "/01" names the nodes that ask the tie-breaker.
  std::vector<std::string> scripts;
  uint64_t max_ballot_counter = 3;
  int late_request_count = 0;  // Deliveries of any earlier request to any node, whose replies are lost.
  int late_reply_count = 0;    // Replies that others overtake.
  int timeout_count = 0;       // Operations that their client abandons.
  int erasure_count = 0;
  // Restarts from an earlier copy of a disk. The catch-up then reaches enough members, and no round spans the restart.
  int old_disk_count = 0;
  Safeguard removed_safeguard = Safeguard::kNone;
};

struct ModelResult {
  uint64_t state_count = 0;
  uint64_t finished_count = 0;  // States in which every script has ended.
  Violation violation = Violation::kNone;
  std::string trace;  // The steps that lead to the violation.
};

// Visits every reachable state.
ModelResult explore_states(const ModelOptions& options);
// For bounds that are too large for that.
ModelResult run_random_walks(const ModelOptions& options, uint64_t walk_count);

}  // namespace sparsefs::store::model
