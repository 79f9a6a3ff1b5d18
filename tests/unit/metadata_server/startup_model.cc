#include "metadata_server/startup_model.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cstring>
#include <deque>
#include <format>
#include <numeric>

#include "metadata_server/supervisor_model.h"

namespace sparsefs::metadata_server::model {
namespace {

uint64_t hash_state(const State& state) {
  const auto hash_bytes = [](const auto* first, const auto* last) {
    return std::hash<std::string_view>()({reinterpret_cast<const char*>(first), reinterpret_cast<const char*>(last)});
  };
  const RaftCluster& raft = state.raft;
  uint64_t hash =
      uint64_t{raft.terms_with_leader} << 24 | raft.committed << 16 | state.crash_count << 8 | state.campaign_count;
  for (const uint64_t part : {hash_bytes(raft.members.begin(), raft.members.end()),
                              hash_bytes(raft.entries.data(), raft.entries.data() + raft.entry_count),
                              hash_bytes(state.supervisors.begin(), state.supervisors.end()),
                              hash_bytes(state.is_damaged.begin(), state.is_damaged.end())}) {
    hash = hash * 0x9E3779B97F4A7C15 + part;
  }
  return hash;
}

// Orders the members by their state, so that most permutations of one state become equal.
State sort_members(const State& state) {
  const size_t count = state.raft.member_count;
  std::array<std::array<uint8_t, 16>, kMaxMemberCount> keys{};
  for (size_t index = 0; index < count; ++index) {
    const RaftMember& member = state.raft.members[index];
    const Supervisor& supervisor = state.supervisors[index];
    uint8_t reply_sum = 0;
    for (const RaftMember& other : state.raft.members) reply_sum += other.replies[index] * (other.term * 4 - 7);
    keys[index] = {std::to_underlying(member.role), member.term, member.log, member.has_voted, reply_sum,
                   state.is_damaged[index]};
    std::memcpy(&keys[index][6], &supervisor, offsetof(Supervisor, observed_member));
  }
  std::array<size_t, kMaxMemberCount> order{};
  std::iota(order.begin(), order.end(), 0);
  for (size_t end = 1; end < count; ++end) {
    for (size_t index = end; index > 0 && keys[order[index]] < keys[order[index - 1]]; --index) {
      std::swap(order[index], order[index - 1]);
    }
  }
  State sorted = state;
  for (size_t index = 0; index < count; ++index) {
    const RaftMember& member = state.raft.members[order[index]];
    sorted.raft.members[index] = member;
    for (size_t other = 0; other < count; ++other)
      sorted.raft.members[index].replies[other] = member.replies[order[other]];
    sorted.supervisors[index] = state.supervisors[order[index]];
    sorted.is_damaged[index] = state.is_damaged[order[index]];
  }
  return sorted;
}

// Runs every member in turn with no further fault and no bound on terms or entries.
class RecoveryCheck {
 public:
  explicit RecoveryCheck(const ModelOptions& options) : count_(options.member_count), steps_(options) {}

  Violation run_to_recovery(State state) {
    constexpr int kMaxRoundCount = 24;
    std::vector<uint64_t> path;
    for (int round = 0; round < kMaxRoundCount && state.raft.entry_count + 2 * count_ < kMaxEntryCount; ++round) {
      run_round(state);
      if (state.raft.violation != Violation::kNone) return state.raft.violation;
      if (recovering_states_.contains(path.emplace_back(hash_state(state))) || is_healthy(state.raft)) {
        if (recovering_states_.size() < kMaxCachedStateCount) recovering_states_.insert(path.begin(), path.end());
        return Violation::kNone;
      }
    }
    return Violation::kNoRecovery;
  }

  // Every member runs, and has the last entry of the one leader.
  static bool is_healthy(const RaftCluster& raft) {
    const auto members = std::span(raft.members).first(raft.member_count);
    const auto leader = std::ranges::find(members, Role::kLeader, &RaftMember::role);
    return leader != members.end() && std::ranges::count(leader->replies, raft.committed) == raft.member_count &&
           std::ranges::all_of(members, [&](const RaftMember& member) {
             return member.role != Role::kStopped && member.log == raft.committed &&
                    member.term == raft.entries[raft.committed].term;
           });
  }

 private:
  static constexpr size_t kMaxCachedStateCount = 1 << 22;

  void run_round(State& state) {
    const bool has_quorum = commit_entry(state);
    bool needs_new_leader = false;
    for (size_t index = 0; index < count_; ++index) {
      Supervisor& supervisor = state.supervisors[index];
      if (state.raft.is_running(index)) {
        if (!has_quorum && !steps_.is_removed(Safeguard::kStopForFullStop) &&
            is_full_stop_needed(steps_.decode_view(state, steps_.observe_members(state)))) {
          SupervisorSteps::stop_member(state, index);
        }
      } else if (supervisor.start_term != 0) {
        steps_.start_member(state, index);
      } else if (has_quorum) {
        supervisor.barrier = state.raft.committed;
        steps_.finish_barrier(state, index);
        needs_new_leader |= supervisor.activity == Activity::kIdle;
      } else {
        supervisor.barrier = kEmptyLog;
        steps_.decide_without_quorum(state, index, steps_.observe_members(state), false);
      }
    }
    if (needs_new_leader) elect_leader(state.raft);
  }

  // Returns whether a quorum has committed a new entry.
  bool commit_entry(State& state) const {
    RaftCluster& raft = state.raft;
    std::optional<size_t> leader = find_leader(raft);
    if (!leader) leader = elect_leader(raft);
    if (!leader) return false;
    for (size_t index = 0; index < count_; ++index) {
      if (index != *leader && raft.is_running(index)) SupervisorSteps::send_heartbeat(state, *leader, index);
    }
    if (!has_running_quorum(raft)) return false;
    const EntryId entry = raft.append_entry(*leader);
    for (size_t index = 0; index < count_; ++index) {
      if (index != *leader && raft.is_running(index)) raft.replicate_log(*leader, index, entry);
    }
    return raft.committed == entry;
  }

  bool has_running_quorum(const RaftCluster& raft) const {
    return static_cast<size_t>(std::ranges::count(raft.members, Role::kStopped, &RaftMember::role)) < (count_ + 1) / 2;
  }

  uint8_t get_running_term(const RaftCluster& raft) const {
    uint8_t term = 0;
    for (size_t index = 0; index < count_; ++index) {
      if (raft.is_running(index)) term = std::max(term, raft.members[index].term);
    }
    return term;
  }

  std::optional<size_t> find_leader(const RaftCluster& raft) const {
    for (size_t index = 0; index < count_; ++index) {
      if (raft.members[index].role == Role::kLeader && raft.members[index].term == get_running_term(raft)) return index;
    }
    return std::nullopt;
  }

  std::optional<size_t> elect_leader(RaftCluster& raft) const {
    if (!has_running_quorum(raft)) return std::nullopt;
    std::optional<size_t> candidate;
    for (size_t index = 0; index < count_; ++index) {
      if (!raft.is_running(index)) continue;
      if (!candidate || raft.get_position(raft.members[index].log) > raft.get_position(raft.members[*candidate].log)) {
        candidate = index;
      }
    }
    raft.raise_term(*candidate, get_running_term(raft));
    raft.start_campaign(*candidate);
    for (size_t index = 0; index < count_ && raft.members[*candidate].role == Role::kCandidate; ++index) {
      if (raft.is_running(index)) raft.request_vote(*candidate, index);
    }
    return find_leader(raft);
  }

  const size_t count_;
  SupervisorSteps steps_;
  boost::unordered_flat_set<uint64_t> recovering_states_;
};

State make_initial_state(const ModelOptions& options) {
  RaftCluster raft(options.member_count);
  if (!options.has_deposed_leader) return {raft};
  raft.replicate_log(0, 1, raft.append_entry(0));
  raft.start_campaign(2);
  raft.request_vote(2, 3);
  raft.request_vote(2, 4);
  return {raft};
}

// A breadth-first search.
class Explorer {
 public:
  explicit Explorer(const ModelOptions& options) : options_(options), steps_(options), recovery_(options) {}

  ModelResult explore_states() {
    queue_.push_back(initial_state_);
    for (; !queue_.empty() && result_.violation == Violation::kNone; queue_.pop_front()) {
      current_hash_ = hash_state(queue_.front());
      for (size_t index = 0; index < options_.member_count; ++index) {
        add_faults(index);
        if (queue_.front().raft.is_running(index)) {
          add_raft_steps(index);
        } else {
          add_supervisor_steps(index);
        }
      }
    }
    result_.state_count = origins_.size();
    return result_;
  }

 private:
  struct Origin {
    uint64_t previous_hash = 0;
    const char* step = nullptr;
  };

  template <typename Change>
  void add_step(const char* step, Change change) {
    State state = queue_.front();
    change(state);
    if (RecoveryCheck::is_healthy(state.raft)) state.is_damaged = {};
    if (options_.max_stale_view_count == 0) state = sort_members(state);
    Violation violation = state.raft.violation;
    if (violation == Violation::kNone) {
      if (!origins_.try_emplace(hash_state(state), current_hash_, step).second) return;
      if (checks_recovery_) violation = recovery_.run_to_recovery(state);
      queue_.push_back(state);
    }
    if (violation == Violation::kNone || result_.violation != Violation::kNone) return;
    result_.violation = violation;
    result_.trace = step;
    for (uint64_t hash = current_hash_; hash != initial_hash_; hash = origins_.at(hash).previous_hash) {
      result_.trace = std::format("{}, {}", origins_.at(hash).step, result_.trace);
    }
  }

  void add_faults(size_t index) {
    const State& current = queue_.front();
    if (current.crash_count == options_.max_crash_count) return;
    const auto add_crash = [&](const char* step, auto change) {
      add_step(step, [&](State& state) {
        change(state);
        if (options_.max_crash_count) ++state.crash_count;
      });
    };
    add_crash("crash", [&](State& state) { SupervisorSteps::stop_member(state, index); });
    // As for a defragmentation, or when a leader steps down.
    if (current.raft.is_running(index)) {
      add_crash("restart in place", [&](State& state) { state.raft.set_role(index, Role::kFollower); });
    }
    if (!current.is_damaged[index] && std::ranges::contains(current.is_damaged, true)) return;
    // An old disk has any log from before the member's term ended, and no memory of a vote or of later terms.
    const uint8_t own_term = current.raft.members[index].term;
    for (EntryId log = 0; log < current.raft.entry_count; ++log) {
      const uint8_t last_term = log == kEmptyLog ? 0 : own_term;
      for (uint8_t term = current.raft.entries[log].term; term <= last_term; ++term) {
        add_crash("disk fault", [&](State& state) {
          state.raft.members[index] = {term, false, log};
          state.is_damaged[index] = true;
          SupervisorSteps::stop_member(state, index);
        });
      }
    }
  }

  bool can_append() const {
    return queue_.front().raft.entry_count < initial_state_.raft.entry_count + options_.max_new_entry_count;
  }

  void add_raft_steps(size_t index) {
    const RaftCluster& raft = queue_.front().raft;
    const RaftMember& member = raft.members[index];
    if (member.log != kEmptyLog && member.term < max_term_ &&
        queue_.front().campaign_count != options_.max_campaign_count) {
      add_step("campaign", [&](State& state) {
        state.raft.start_campaign(index);
        if (options_.max_campaign_count) ++state.campaign_count;
      });
    }
    if (member.role == Role::kLeader && can_append()) {
      add_step("write", [&](State& state) { state.raft.append_entry(index); });
    }
    for (size_t other = 0; other < options_.member_count; ++other) {
      if (other == index || !raft.is_running(other)) continue;
      if (member.role == Role::kCandidate)
        add_step("vote", [&](State& state) { state.raft.request_vote(index, other); });
      if (member.role != Role::kLeader) continue;
      add_step("heartbeat", [&](State& state) { SupervisorSteps::send_heartbeat(state, index, other); });
      for (EntryId entry = member.log; entry > member.replies[other]; entry = raft.entries[entry].previous) {
        add_step("replicate", [&](State& state) { state.raft.replicate_log(index, other, entry); });
      }
    }
  }

  void add_supervisor_steps(size_t index) {
    const State& current = queue_.front();
    const Supervisor& supervisor = current.supervisors[index];
    if (supervisor.start_term != 0) {
      const bool has_barrier = supervisor.activity == Activity::kPassedBarrier;
      if (current.is_damaged[index]) ++(has_barrier ? result_.barrier_start_count : result_.full_stop_start_count);
      add_step("start", [&](State& state) { steps_.start_member(state, index); });
    } else if (supervisor.activity == Activity::kAwaitsBarrier) {
      if (current.raft.contains_entry(current.raft.committed, supervisor.barrier) ||
          steps_.is_removed(Safeguard::kBarrier)) {
        add_step("barrier succeeds", [&](State& state) { steps_.finish_barrier(state, index); });
      }
      add_step("barrier fails", [&](State& state) {
        state.supervisors[index].activity = Activity::kIdle;
        state.supervisors[index].barrier = kEmptyLog;
      });
    } else {
      add_barriers(index);
      add_decisions(index);
    }
  }

  void add_barriers(size_t index) {
    const State& current = queue_.front();
    const Supervisor& supervisor = current.supervisors[index];
    if (!can_append() || supervisor.activity != Activity::kIdle || supervisor.observation.phase != 0) return;
    for (size_t leader = 0; leader < options_.member_count; ++leader) {
      if (current.raft.members[leader].role != Role::kLeader) continue;
      add_step("propose barrier", [&](State& state) {
        state.supervisors[index].activity = Activity::kAwaitsBarrier;
        state.supervisors[index].barrier = state.raft.append_entry(leader);
      });
    }
  }

  void add_decisions(size_t index) {
    const Supervisor& supervisor = queue_.front().supervisors[index];
    const View view = steps_.observe_members(queue_.front());
    const auto add_decision = [&](const View& seen) {
      add_step("decide", [&](State& state) {
        steps_.decide_without_quorum(state, index, seen, options_.max_stale_view_count == 0);
      });
    };
    const auto is_observing = [](const Supervisor& member) { return member.observation.phase != 0; };
    const bool can_observe =
        !is_observing(supervisor) &&
        std::ranges::count_if(queue_.front().supervisors, is_observing) < options_.max_stale_view_count;
    add_decision(view);
    for (size_t other = 0; other < options_.member_count; ++other) {
      if (other == index) continue;
      View seen = view;
      seen[other] = supervisor.observed_member == other ? supervisor.observation : Observation();
      add_decision(seen);
      if (view[other].phase == std::to_underlying(Phase::kWaiting)) {
        seen[other] = view[other];
        seen[other].is_unlisted = true;
        add_decision(seen);
      }
      if (!can_observe || view[other].phase == 0) continue;
      add_step("observe", [&](State& state) {
        state.supervisors[index].observed_member = other;
        state.supervisors[index].observation = view[other];
      });
    }
  }

  const ModelOptions options_;
  SupervisorSteps steps_;
  RecoveryCheck recovery_;
  // Without a safeguard of safety, the search goes on to a loss instead of stopping at a stall.
  const bool checks_recovery_ = !steps_.is_removed(Safeguard::kFullStop);
  std::deque<State> queue_;
  boost::unordered_flat_map<uint64_t, Origin> origins_;
  const State initial_state_ = make_initial_state(options_);
  const uint64_t initial_hash_ = hash_state(initial_state_);
  const int max_term_ =
      std::ranges::max(initial_state_.raft.members, {}, &RaftMember::term).term + options_.max_new_term_count;
  uint64_t current_hash_ = 0;
  ModelResult result_;
};

}  // namespace

ModelResult explore_states(const ModelOptions& options) { return Explorer(options).explore_states(); }

}  // namespace sparsefs::metadata_server::model
