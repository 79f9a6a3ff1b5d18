#pragma once

#include <chrono>
#include <optional>
#include <span>
#include <string>

#include "metadata_server/raft_log.h"

// When a member may start etcd, given that its disk may be old or empty. The functions do no I/O, so that the model in
// tests/unit/metadata_server drives them. docs/etcd.md gives the argument.
namespace sparsefs::metadata_server {

// What a member's peer port shows: its etcd, or its supervisor while that waits to start etcd.
struct StartupState {
  enum class Phase { kUnreachable, kWaiting, kRunning };

  Phase phase = Phase::kUnreachable;
  LogPosition log;                  // If waiting.
  uint64_t term = 0;                // If waiting.
  bool has_seen_full_stop = false;  // If waiting: since its etcd stopped, it has found every member waiting.
  bool is_joining = false;          // If waiting: as in DiskState, or has_missed_one_replacement().
  // If waiting, and not 0 once it has seen that no member has any data: what makes the new cluster's ID unique.
  uint64_t bootstrap_token = 0;
  uint64_t cluster_id = 0;  // If running, or waiting with a log.
  uint64_t member_id = 0;   // If waiting with a log.
  MemberIdentity voter;     // The voter that a running member lists at this member's address, or zeros.
  std::string error;        // If unreachable.
  // It is about to start a new cluster from `log`. The others count it as unreachable.
  bool claims_new_cluster = false;
  bool is_recovering = false;  // It has begun that, and so does not withdraw the claim.
};

// Whether a member must not run on a log with the voters `log_ids`, because these could form a quorum that shares no
// member with a quorum of `current_ids`. Raft guarantees a shared one only across a single change.
bool has_outdated_voters(const std::set<uint64_t>& log_ids, const std::set<uint64_t>& current_ids);
// Whether `current_ids` only replaces another of at least five voters. That can happen while a member with an intact
// disk is down, so its outdated log is no sign of a lost disk.
bool has_missed_one_replacement(uint64_t own_id, const std::set<uint64_t>& log_ids,
                                const std::set<uint64_t>& current_ids);

// Without a quorum. `states` has every member of a MemberList, in an order that all of them use.

enum class StartupStep { kWait, kAgreeToBootstrap, kBootstrap, kRecordFullStop, kStartFromDisk };

// If the own member has data, makes each member with the data of another cluster count as unreachable. Members that
// all start without their disks form such a cluster, and joining it would discard the real data.
void exclude_foreign_members(std::span<StartupState> states, size_t own_index);
StartupStep choose_startup_step(std::span<const StartupState> states, size_t own_index);
// Returns the first member's token, which that member draws at random, or 0 until it has.
uint64_t choose_bootstrap_token(std::span<const StartupState> states, size_t own_index);
// At kRecordFullStop, bounds every term in which a member may have voted or acknowledged an entry and forgotten it.
uint64_t get_highest_term(std::span<const StartupState> states);
// Whether a running member without a leader must stop etcd, because a waiting member needs to see a full stop.
bool is_full_stop_needed(std::span<const StartupState> states);

// Returns the term in which a survivor of `term` starts a new cluster, so that every log of that cluster ranks above
// any disk from before. `now` is the time since 1970.
uint64_t choose_recovery_term(uint64_t term, std::chrono::seconds now);

// With a quorum. A barrier is an entry that the others commit while this member waits and shows as unreachable.

struct BarrierResult {
  uint64_t first_term = 0;  // The term of the first barrier since this member's etcd stopped.
  uint64_t term = 0;        // The term of the latest barrier.
};

// A leader remembers how much of its log a follower has, and tells it to commit up to there without comparing entries.
// Returns whether the leader may remember more than `log` holds in a way that etcd would not notice, or has noticed
// (`has_failed_start`). The member must then wait for a barrier of a later term.
bool is_new_leader_needed(const LogPosition& log, const BarrierResult& barrier, bool has_failed_start);

}  // namespace sparsefs::metadata_server
