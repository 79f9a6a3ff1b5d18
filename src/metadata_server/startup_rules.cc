#include "metadata_server/startup_rules.h"

#include <algorithm>
#include <format>
#include <random>

namespace sparsefs::metadata_server {
namespace {

using Phase = StartupState::Phase;

bool is_waiting(const StartupState& state) { return state.phase == Phase::kWaiting; }
bool is_running(const StartupState& state) { return state.phase == Phase::kRunning; }
bool is_without_data(const StartupState& state) { return is_waiting(state) && !state.log.has_data(); }
bool has_lost_disk(const StartupState& state) { return is_without_data(state) && !state.is_joining; }
bool awaits_full_stop(const StartupState& state) { return is_waiting(state) && !state.has_seen_full_stop; }

bool is_minority(std::span<const StartupState> states, bool (*predicate)(const StartupState&)) {
  return static_cast<size_t>(std::ranges::count_if(states, predicate)) <= states.size() / 2;
}

bool are_all_reachable(std::span<const StartupState> states) {
  return !std::ranges::contains(states, Phase::kUnreachable, &StartupState::phase);
}

// Returns the waiting member with the newest log. Once that one runs, only those follow whose votes it counts. One
// without data comes last, and only if every committed entry is still on some disk.
std::optional<size_t> find_next_member(std::span<const StartupState> states) {
  const bool is_first = std::ranges::none_of(states, is_running);
  std::optional<size_t> next;
  for (size_t index = 0; index < states.size(); ++index) {
    const StartupState& state = states[index];
    if (!is_waiting(state) || !state.log.has_data() || (!is_first && state.voter.member_id != state.member_id))
      continue;
    if (!next || state.log > states[*next].log) next = index;
  }
  if (next || !is_minority(states, has_lost_disk)) return next;
  for (size_t index = 0; index < states.size(); ++index) {
    if (is_without_data(states[index]) && states[index].voter.member_id != 0) return index;
  }
  return std::nullopt;
}

}  // namespace

bool has_outdated_voters(const std::set<uint64_t>& log_ids, const std::set<uint64_t>& current_ids) {
  if (log_ids.empty() || current_ids.empty()) return false;
  const size_t shared_count = std::ranges::count_if(log_ids, [&](uint64_t id) { return current_ids.contains(id); });
  // A single voter elects itself, so it would not wait for the vote of the newest log either.
  if (log_ids.size() == 1) return current_ids.size() > 1;
  return (log_ids.size() / 2 + 1) + (current_ids.size() / 2 + 1) <= log_ids.size() + current_ids.size() - shared_count;
}

bool has_missed_one_replacement(uint64_t own_id, const std::set<uint64_t>& log_ids,
                                const std::set<uint64_t>& current_ids) {
  return log_ids.size() >= 5 && log_ids.size() == current_ids.size() && current_ids.contains(own_id) &&
         std::ranges::count_if(log_ids, [&](uint64_t id) { return !current_ids.contains(id); }) == 1;
}

void exclude_foreign_members(std::span<StartupState> states, size_t own_index) {
  const uint64_t own_cluster_id = states[own_index].cluster_id;
  if (is_without_data(states[own_index])) return;
  for (StartupState& state : states) {
    if (state.phase == Phase::kUnreachable || is_without_data(state) || state.cluster_id == own_cluster_id) continue;
    state = {.error = std::format("it belongs to another etcd cluster, {:x} instead of {:x}: check that each member "
                                  "has its disk, and empty the data directories of the cluster to give up",
                                  state.cluster_id, own_cluster_id)};
  }
}

StartupStep choose_startup_step(std::span<const StartupState> states, size_t own_index) {
  if (!are_all_reachable(states)) return StartupStep::kWait;

  // The first member to start can no longer show that it had no data, so it waits until all have seen that.
  const uint64_t token = states[own_index].bootstrap_token;
  const auto has_agreed = [&](const StartupState& state) {
    return is_running(state) || state.bootstrap_token == token;
  };
  if (token != 0 && std::ranges::all_of(states, has_agreed)) return StartupStep::kBootstrap;
  if (std::ranges::all_of(states, is_without_data)) return StartupStep::kAgreeToBootstrap;

  // After a full stop, no leader or candidate counts on anything that this member did before it.
  if (awaits_full_stop(states[own_index])) {
    return std::ranges::all_of(states, is_waiting) ? StartupStep::kRecordFullStop : StartupStep::kWait;
  }
  if (std::ranges::any_of(states, awaits_full_stop)) return StartupStep::kWait;

  // Exactly a quorum starts, newest log first. A leader then needs every vote, so its log is at least the newest one.
  const bool is_next = is_minority(states, is_running) && find_next_member(states) == own_index;
  return is_next ? StartupStep::kStartFromDisk : StartupStep::kWait;
}

uint64_t choose_bootstrap_token(std::span<const StartupState> states, size_t own_index) {
  if (own_index != 0 || states.front().bootstrap_token != 0) return states.front().bootstrap_token;
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1)(device);
}

uint64_t get_highest_term(std::span<const StartupState> states) {
  return std::ranges::max_element(states, {}, &StartupState::term)->term;
}

bool is_full_stop_needed(std::span<const StartupState> states) {
  return are_all_reachable(states) && is_minority(states, is_running) && std::ranges::any_of(states, awaits_full_stop);
}

// The margin covers the elections that the survivor missed, and the time covers earlier recoveries that it missed.
uint64_t choose_recovery_term(uint64_t term, std::chrono::seconds now) {
  constexpr uint64_t kMargin = uint64_t{1} << 24;
  return std::max(term + kMargin, static_cast<uint64_t>(now.count()));
}

bool is_new_leader_needed(const LogPosition& log, const BarrierResult& barrier, bool has_failed_start) {
  // A leader of a later term than the first barrier's has never heard from this member.
  if (barrier.term > barrier.first_term) return false;
  // A log that ends in the leader's term is a prefix of the leader's, so etcd exits if it is shorter than remembered.
  return has_failed_start || log.term != barrier.term;
}

}  // namespace sparsefs::metadata_server
