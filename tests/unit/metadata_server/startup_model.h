#pragma once

#include <optional>
#include <string>

#include "metadata_server/raft_model.h"

// An exhaustive model of supervisors that follow startup_rules.h, over the Raft of raft_model.h. In every state any
// member can crash, and can return with an old or empty disk. Only one disk is damaged at a time:
// the next may follow once all members have caught up. No step has to happen, which covers pauses and partitions.
namespace sparsefs::metadata_server::model {

enum class Safeguard : uint8_t {
  kNone,
  kBarrier,
  kHiddenDuringBarrier,
  kNewLeader,
  kNewLeaderAfterFailure,
  kTermAfterBarrier,
  kAllReachable,
  kFullStop,
  kStopForFullStop,
  kNewestLogFirst,
  kExactlyAQuorum,
  kTermAfterFullStop,
  kSecondView,
};

struct ModelOptions {
  uint8_t member_count = 3;
  uint8_t max_new_term_count = 1;
  uint8_t max_new_entry_count = 2;
  std::optional<uint8_t> max_crash_count;  // With those that damage a disk.
  std::optional<uint8_t> max_campaign_count;
  // How many supervisors at a time may have read one member earlier than the rest. With 0, a supervisor reads, decides
  // and confirms in one step; states that differ only in the order of the members count as one; and any of the members
  // with equal logs may come first.
  uint8_t max_stale_view_count = 0;
  // Starts five members from a later state, and counts terms and entries from there: a leader has a new entry on one
  // follower, and does not know that the other three have elected a successor.
  bool has_deposed_leader = false;
  Safeguard removed_safeguard = Safeguard::kNone;
};

struct ModelResult {
  Violation violation = Violation::kNone;
  std::string trace;  // The steps that lead to the violation.
  uint64_t state_count = 0;
  uint64_t barrier_start_count = 0;    // Of damaged disks, over all states.
  uint64_t full_stop_start_count = 0;  // Likewise.
};

// Visits every reachable state, and checks that from each one all members serve again once the faults end. States
// are told apart by a 64-bit hash.
ModelResult explore_states(const ModelOptions& options);

}  // namespace sparsefs::metadata_server::model
