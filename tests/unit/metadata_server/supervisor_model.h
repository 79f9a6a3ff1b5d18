#pragma once

#include <algorithm>
#include <utility>

#include "metadata_server/startup_model.h"
#include "metadata_server/startup_rules.h"

// The state of the model, and how a supervisor changes it.
namespace sparsefs::metadata_server::model {

using Phase = StartupState::Phase;

enum class Activity : uint8_t { kIdle, kAwaitsBarrier, kPassedBarrier, kAwaitsSecondView, kPassedFullStop };

// A StartupState in few bytes.
struct Observation {
  uint8_t phase = 0;
  EntryId log = kEmptyLog;
  uint8_t term = 0;
  bool has_seen_full_stop = false;
  bool is_unlisted = false;  // By the running members, which may still be replaying their logs.
};

// The memory of a supervisor while its etcd is stopped. A term of 0 is absent.
struct Supervisor {
  Activity activity = Activity::kIdle;
  uint8_t full_stop_term = 0;
  uint8_t first_barrier_term = 0;
  bool has_failed_start = false;
  EntryId barrier = kEmptyLog;
  uint8_t start_term = 0;
  uint8_t observed_member = 0;
  Observation observation;  // Of `observed_member`, unless unreachable.
};

struct State {
  RaftCluster raft;
  std::array<Supervisor, kMaxMemberCount> supervisors{};
  std::array<bool, kMaxMemberCount> is_damaged{};
  // Each counts only if it is bounded.
  uint8_t crash_count = 0;
  uint8_t campaign_count = 0;
};

using View = std::array<Observation, kMaxMemberCount>;

// The steps of a supervisor, as in member_startup.cc, less the safeguard that the options remove.
class SupervisorSteps {
 public:
  explicit SupervisorSteps(const ModelOptions& options) : options_(options) {}

  bool is_removed(Safeguard safeguard) const { return options_.removed_safeguard == safeguard; }

  static void stop_member(State& state, size_t index) {
    state.raft.set_role(index, Role::kStopped);
    state.supervisors[index] = {};
  }

  static void send_heartbeat(State& state, size_t leader, size_t follower) {
    if (state.raft.send_heartbeat(leader, follower)) return;
    stop_member(state, follower);
    state.supervisors[follower].has_failed_start = true;
  }

  View observe_members(const State& state) const {
    View view{};
    for (size_t index = 0; index < options_.member_count; ++index) {
      if (state.raft.is_running(index)) {
        view[index].phase = std::to_underlying(Phase::kRunning);
      } else if (is_visible(state.supervisors[index].activity)) {
        view[index] = describe_waiting_member(state, index);
      }
    }
    return view;
  }

  std::span<StartupState> decode_view(const State& state, const View& view) {
    const bool is_any_running = std::ranges::contains(view, std::to_underlying(Phase::kRunning), &Observation::phase);
    for (size_t index = 0; index < options_.member_count; ++index) {
      StartupState& member = states_[index];
      member.phase = static_cast<Phase>(view[index].phase);
      member.log = state.raft.get_position(view[index].log);
      member.term = view[index].term;
      member.has_seen_full_stop = view[index].has_seen_full_stop || is_removed(Safeguard::kFullStop);
      member.member_id = 1;
      member.voter.member_id = is_any_running && !view[index].is_unlisted ? 1 : 0;
      if (is_removed(Safeguard::kNewestLogFirst) && member.log.has_data()) member.log = {kInitialTerm, 1};
      if ((is_removed(Safeguard::kAllReachable) && member.phase == Phase::kUnreachable) ||
          (is_removed(Safeguard::kExactlyAQuorum) && member.phase == Phase::kRunning && has_any_seen_full_stop(view))) {
        member = {.phase = Phase::kWaiting, .has_seen_full_stop = true};
      }
    }
    return std::span(states_).first(options_.member_count);
  }

  // With `comes_first`, the member wins every tie between equal logs.
  void decide_without_quorum(State& state, size_t index, View view, bool comes_first) {
    view[index] = describe_waiting_member(state, index);
    const std::span<StartupState> states = decode_view(state, view);
    if (comes_first) std::swap(states[0], states[index]);
    Supervisor& supervisor = state.supervisors[index];
    supervisor.observed_member = 0;
    supervisor.observation = {};
    const StartupStep step = choose_startup_step(states, comes_first ? 0 : index);
    if (step == StartupStep::kRecordFullStop ||
        (step == StartupStep::kStartFromDisk && supervisor.full_stop_term == 0)) {
      supervisor.full_stop_term = get_highest_term(states);
    }
    const bool is_final = std::exchange(supervisor.activity, Activity::kIdle) == Activity::kAwaitsSecondView ||
                          options_.max_stale_view_count == 0 || is_removed(Safeguard::kSecondView);
    if (step != StartupStep::kStartFromDisk) return;
    supervisor.activity = Activity::kAwaitsSecondView;
    const uint8_t term = supervisor.full_stop_term;
    if (is_final) supervisor = {.activity = Activity::kPassedFullStop, .full_stop_term = term, .start_term = term};
  }

  void finish_barrier(State& state, size_t index) const {
    Supervisor& supervisor = state.supervisors[index];
    const uint8_t term = state.raft.entries[std::exchange(supervisor.barrier, kEmptyLog)].term;
    supervisor.activity = Activity::kIdle;
    if (supervisor.first_barrier_term == 0) supervisor.first_barrier_term = term;
    const bool has_failed_start = supervisor.has_failed_start && !is_removed(Safeguard::kNewLeaderAfterFailure);
    if (is_removed(Safeguard::kNewLeader) && !has_failed_start) supervisor.first_barrier_term = 0;
    const LogPosition log = state.raft.get_position(state.raft.members[index].log);
    if (is_new_leader_needed(log, {supervisor.first_barrier_term, term}, has_failed_start)) return;
    const uint8_t visible_term = is_removed(Safeguard::kHiddenDuringBarrier) ? supervisor.full_stop_term : 0;
    supervisor = {.activity = Activity::kPassedBarrier, .full_stop_term = visible_term, .start_term = term};
  }

  void start_member(State& state, size_t index) const {
    const uint8_t term = state.supervisors[index].start_term;
    const bool has_barrier = state.supervisors[index].activity == Activity::kPassedBarrier;
    if (!is_removed(has_barrier ? Safeguard::kTermAfterBarrier : Safeguard::kTermAfterFullStop) &&
        state.raft.members[index].term <= term) {
      state.raft.raise_term(index, term);
      state.raft.members[index].has_voted = true;
    }
    state.raft.set_role(index, Role::kFollower);
    state.supervisors[index] = {};
  }

 private:
  static Observation describe_waiting_member(const State& state, size_t index) {
    const RaftMember& member = state.raft.members[index];
    return {std::to_underlying(Phase::kWaiting), member.log, member.term, state.supervisors[index].full_stop_term != 0};
  }

  bool is_visible(Activity activity) const {
    if (activity == Activity::kPassedFullStop) return is_removed(Safeguard::kSecondView);
    return activity == Activity::kIdle ||
           (activity != Activity::kAwaitsSecondView && is_removed(Safeguard::kHiddenDuringBarrier));
  }

  static bool has_any_seen_full_stop(const View& view) {
    return std::ranges::any_of(view, &Observation::has_seen_full_stop);
  }

  const ModelOptions options_;
  std::array<StartupState, kMaxMemberCount> states_;
};

}  // namespace sparsefs::metadata_server::model
