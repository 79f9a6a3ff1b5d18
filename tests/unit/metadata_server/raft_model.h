#pragma once

#include <array>
#include <cstdint>

#include "metadata_server/raft_log.h"

// Raft as etcd implements it, reduced to what a model of restarts needs. A request and its reply are one step, and the
// sender keeps what it learned for as long as it runs. There is no pre-vote and no leader lease, which only rule out
// some of the elections that happen here.
namespace sparsefs::metadata_server::model {

inline constexpr size_t kMaxMemberCount = 5;
inline constexpr size_t kMaxEntryCount = 32;

// All logs form one tree, so a log is the ID of its last entry. Later entries have higher IDs.
using EntryId = uint8_t;
inline constexpr EntryId kEmptyLog = 0;
inline constexpr uint8_t kInitialTerm = 2;

enum class Role : uint8_t { kStopped, kFollower, kCandidate, kLeader };
enum class Violation : uint8_t { kNone, kTwoLeadersInOneTerm, kCommitLost, kWrongEntryApplied, kNoRecovery };

struct RaftMember {
  // On disk.
  uint8_t term = kInitialTerm;
  bool has_voted = true;
  EntryId log = 1;
  // In memory. A candidate has 1 for each vote, and a leader the last entry that each member acknowledged.
  Role role = Role::kFollower;
  std::array<uint8_t, kMaxMemberCount> replies{};
};

struct RaftCluster {
  // Member 0 leads, and all have the one entry.
  explicit RaftCluster(uint8_t count);

  bool is_running(size_t index) const { return members[index].role != Role::kStopped; }
  bool contains_entry(EntryId log, EntryId entry) const;
  LogPosition get_position(EntryId log) const;

  void set_role(size_t index, Role role);
  void raise_term(size_t index, uint8_t term);
  void start_campaign(size_t candidate);
  void request_vote(size_t candidate, size_t voter);
  EntryId append_entry(size_t leader);
  // Sends the leader's log up to `entry`, and commits what a quorum has acknowledged.
  void replicate_log(size_t leader, size_t follower, EntryId entry);
  // Returns false if the follower exits, because it lacks entries that it had acknowledged.
  bool send_heartbeat(size_t leader, size_t follower);

  struct Entry {
    uint8_t term = 0;
    uint8_t index = 0;
    EntryId previous = kEmptyLog;
  };

  uint8_t member_count;
  uint8_t entry_count = 2;
  EntryId committed = 1;
  Violation violation = Violation::kNone;
  uint32_t terms_with_leader = 1U << kInitialTerm;
  std::array<RaftMember, kMaxMemberCount> members{};
  std::array<Entry, kMaxEntryCount> entries{{{}, {kInitialTerm, 1, kEmptyLog}}};

 private:
  // Returns whether the receiver accepts the sender's term.
  bool exchange_terms(size_t sender, size_t receiver);
  void advance_commit(size_t leader);
};

}  // namespace sparsefs::metadata_server::model
