#include "etcd/member_selector.h"

#include <algorithm>
#include <utility>

namespace sparsefs::etcd {
namespace {

// Between two searches for the leader. Counted in attempts, so that an idle host sends next to no probes.
constexpr uint64_t kSearchPeriod = 128;
// The interval of election probes grows with the wait, so that hosts do not flood a member that has no quorum.
constexpr Duration kMinProbeInterval{100};
constexpr int kProbesPerWait = 6;
constexpr Duration kUnansweredProbeDelay{300};
// A member is probed for an election at most a fifth of the time, so a slow or silent one is left alone.
constexpr int kProbeLatencyFactor = 4;
// The delay of a probe follows the latency, so a cluster that is only busy gets few.
constexpr Duration kMaxProbeDelay{1500};
// etcd counts as overloaded after a slower probe, or at a higher rate of Raft entries. That of 2,000 idle hosts is 400.
constexpr Duration kOverloadedProbeLatency{250};
constexpr uint64_t kOverloadedEntriesPerSecond = 1500;
constexpr uint64_t kMinOverloadedEntryCount = 150;
// An election can end this soon after the last reply.
constexpr Duration kMinElectionTime{500};
// Before etcd 3.4.20, a new leader drops read index requests until its first commit, and a member that sent one serves
// no read for 5 s plus two election timeouts. Proposals are not affected (journal/etcd-failover.md).
constexpr Duration kRecentTermPeriod = std::chrono::seconds(15);

}  // namespace

MemberSelector::Attempt MemberSelector::start_attempt() {
  const MutexLock lock(mutex_);
  const Deadline now = clock_.now();
  const bool searches_leader = attempts_until_search_ == 0 && now >= min_search_time_;
  if (searches_leader) attempts_until_search_ = kSearchPeriod;
  if (attempts_until_search_ > 0) --attempts_until_search_;
  return {.index = preferred_index_,
          .term = term_,
          .start_time = now,
          .probes_other_members = searches_leader,
          .proposes_reads = may_stall_reads_ && now < recent_term_end_time_};
}

bool MemberSelector::has_term_changed(const Attempt& attempt) {
  const MutexLock lock(mutex_);
  return is_from_earlier_term(attempt);
}

bool MemberSelector::is_overloaded(const Attempt& attempt) {
  const MutexLock lock(mutex_);
  if (clock_.now() < overload_end_time_) return true;
  for (size_t step = 1; step < members_.size(); ++step) {
    if (members_[(attempt.index + step) % members_.size()].next_probe_time != Deadline::max()) return false;
  }
  return members_.size() > 1;
}

// The member of `attempt` is left out: a majority always has another one.
std::optional<size_t> MemberSelector::start_election_probe(const Attempt& attempt) {
  const MutexLock lock(mutex_);
  const Deadline now = clock_.now();
  if (attempt.term == 0 || now < next_probe_time_) return std::nullopt;
  std::optional<size_t> best;
  for (size_t step = 1; step < members_.size(); ++step) {
    const size_t index = (attempt.index + step) % members_.size();
    if (members_[index].next_probe_time < (best ? members_[*best].next_probe_time : now)) best = index;
  }
  if (best) {
    members_[*best].next_probe_time = Deadline::max();
    probe_interval_ = std::clamp<SteadyClock::duration>((now - attempt.start_time) / kProbesPerWait, kMinProbeInterval,
                                                        kMaxProbeDelay);
    next_probe_time_ = now + std::max<SteadyClock::duration>(probe_interval_, kUnansweredProbeDelay);
  }
  return best;
}

void MemberSelector::report_reply(const Attempt& attempt, uint64_t term) {
  const MutexLock lock(mutex_);
  const Deadline now = clock_.now();
  last_latency_ = std::chrono::duration_cast<Duration>(now - attempt.start_time);
  next_probe_time_ = now + (now < overload_end_time_ ? kMaxProbeDelay : std::min(2 * last_latency_, kMaxProbeDelay));
  if (last_latency_ > kSlowAttemptTime) min_search_time_ = now + kSearchDelay;
  last_progress_.reset();
  // The term falls if the metadata was restored into a new cluster.
  if (term > term_ || (term < term_ && attempt.term == term_)) set_term(term, attempt.index);
  if (term == term_) members_[attempt.index].is_healthy = true;
  if (last_latency_ > kSlowAttemptTime && preferred_index_ == attempt.index) {
    preferred_index_ = find_next_healthy_member(attempt.index).value_or(attempt.index);
  }
}

void MemberSelector::report_failure(const Attempt& attempt) {
  const MutexLock lock(mutex_);
  if (is_from_earlier_term(attempt)) return;
  // A client that knows no term cannot tell whether an election caused its timeout.
  if (term_ == 0 && clock_.now() - attempt.start_time > kMinElectionTime) {
    recent_term_end_time_ = clock_.now() + kRecentTermPeriod;
  }
  members_[attempt.index].is_healthy = false;
  if (preferred_index_ != attempt.index) return;
  preferred_index_ = find_next_healthy_member(attempt.index).value_or((attempt.index + 1) % members_.size());
}

void MemberSelector::report_status(size_t index, std::optional<ProbeResult> status, SteadyClock::duration latency) {
  const MutexLock lock(mutex_);
  const Deadline next_time =
      clock_.now() + std::min<SteadyClock::duration>(kProbeLatencyFactor * latency, kOverloadTimeout);
  if (std::exchange(members_[index].next_probe_time, next_time) == Deadline::max() && status) {
    next_probe_time_ = std::max(next_time, clock_.now() - latency + probe_interval_);
  }
  members_[index].is_healthy = false;
  // A leader that resumes after a pause still reports itself, with its old term.
  if (!status || status->term < term_) return;
  if (status->term > term_) set_term(status->term, index);
  members_[index].is_healthy = true;
  may_stall_reads_ = status->may_stall_reads;
  detect_overload(*status, latency);
  if (status->is_leader) preferred_index_ = index;
}

Duration MemberSelector::get_last_latency() {
  const MutexLock lock(mutex_);
  return last_latency_;
}

uint64_t MemberSelector::get_recent_term() {
  const MutexLock lock(mutex_);
  return clock_.now() < recent_term_end_time_ ? term_ : 0;
}

bool MemberSelector::is_from_earlier_term(const Attempt& attempt) const {
  return attempt.term != 0 && attempt.term < term_;
}

void MemberSelector::detect_overload(const ProbeResult& status, SteadyClock::duration latency) {
  const Deadline now = clock_.now();
  const Progress last =
      std::exchange(last_progress_, Progress{status.applied_index, now}).value_or(Progress{status.applied_index, now});
  const uint64_t entry_count = status.applied_index - std::min(last.applied_index, status.applied_index);
  const bool is_busy = entry_count >= kMinOverloadedEntryCount &&
                       Duration(std::chrono::seconds(entry_count)) / kOverloadedEntriesPerSecond >= now - last.time;
  if (is_busy || latency > kOverloadedProbeLatency) overload_end_time_ = now + kOverloadTimeout;
  if (now < overload_end_time_) next_probe_time_ = now + kMaxProbeDelay;
}

// An election means that some member has failed, so only the one that reported the term is used until the next probes.
void MemberSelector::set_term(uint64_t term, size_t reporter_index) {
  if (term_ != 0) {
    attempts_until_search_ = 0;
    recent_term_end_time_ = clock_.now() + kRecentTermPeriod;
  }
  term_ = term;
  last_progress_.reset();
  overload_end_time_ = {};
  for (size_t index = 0; index < members_.size(); ++index) members_[index].is_healthy = index == reporter_index;
  preferred_index_ = reporter_index;
}

std::optional<size_t> MemberSelector::find_next_healthy_member(size_t index) const {
  for (size_t step = 1; step < members_.size(); ++step) {
    const size_t candidate = (index + step) % members_.size();
    if (members_[candidate].is_healthy) return candidate;
  }
  return std::nullopt;
}

}  // namespace sparsefs::etcd
