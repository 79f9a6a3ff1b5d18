#include "etcd/member_selector.h"

#include <algorithm>

namespace sparsefs::etcd {
namespace {

// Counted in attempts, so that an idle host sends next to no probes.
constexpr uint64_t kProbePeriod = 128;
// Leaves out the commands that make only a few requests.
constexpr uint64_t kFirstProbe = 4;
constexpr Duration kElectionProbeInterval{200};
// A member is probed for an election at most a fifth of the time, so a slow or silent one is left alone.
constexpr int kProbeLatencyFactor = 4;
// A reply proves a leader, and no election ends for one election timeout after that. These are its minimum and its
// default. Between them the delay follows the latency, so a cluster that is only busy gets few probes.
constexpr Duration kMinProbeDelay{500};
constexpr Duration kMaxProbeDelay{1500};
// Before etcd 3.4.20, a new leader drops read index requests until its first commit, and a member that sent one serves
// no read for 5 s plus two election timeouts. Proposals are not affected (journal/etcd-failover.md).
constexpr Duration kReadProposalPeriod = std::chrono::seconds(15);

}  // namespace

MemberSelector::Attempt MemberSelector::start_attempt() {
  const MutexLock lock(mutex_);
  const Deadline now = clock_.now();
  return {.index = preferred_index_,
          .term = term_,
          .start_time = now,
          .probes_all_members = ++attempt_count_ % kProbePeriod == kFirstProbe && members_.size() > 1,
          .proposes_reads = now < read_proposal_end_time_};
}

bool MemberSelector::has_term_changed(const Attempt& attempt) {
  const MutexLock lock(mutex_);
  return is_from_earlier_term(attempt);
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
    next_probe_time_ = now + kElectionProbeInterval;
  }
  return best;
}

void MemberSelector::report_reply(const Attempt& attempt, uint64_t term) {
  const MutexLock lock(mutex_);
  const Deadline now = clock_.now();
  last_latency_ = std::chrono::duration_cast<Duration>(now - attempt.start_time);
  next_probe_time_ = now + std::clamp(2 * last_latency_, kMinProbeDelay, kMaxProbeDelay);
  // The term falls if the metadata was restored into a new cluster.
  if (term > term_ || (term < term_ && attempt.term == term_)) set_term(term, attempt.index);
  if (last_latency_ > kSlowAttemptTime && preferred_index_ == attempt.index) {
    preferred_index_ = find_next_healthy_member(attempt.index).value_or(attempt.index);
  }
}

void MemberSelector::report_failure(const Attempt& attempt) {
  const MutexLock lock(mutex_);
  if (is_from_earlier_term(attempt)) return;
  // A client that knows no term cannot tell whether an election caused its timeout.
  if (term_ == 0 && clock_.now() - attempt.start_time > kMinProbeDelay) {
    read_proposal_end_time_ = clock_.now() + kReadProposalPeriod;
  }
  members_[attempt.index].is_healthy = false;
  if (preferred_index_ != attempt.index) return;
  preferred_index_ = find_next_healthy_member(attempt.index).value_or((attempt.index + 1) % members_.size());
}

void MemberSelector::report_status(size_t index, std::optional<ProbeResult> status, SteadyClock::duration latency) {
  const MutexLock lock(mutex_);
  members_[index].next_probe_time = clock_.now() + kProbeLatencyFactor * latency;
  members_[index].is_healthy = false;
  // A leader that resumes after a pause still reports itself, with its old term.
  if (!status || status->term < term_) return;
  if (status->term > term_) set_term(status->term, index);
  members_[index].is_healthy = true;
  if (status->is_leader) preferred_index_ = index;
}

Duration MemberSelector::get_last_latency() {
  const MutexLock lock(mutex_);
  return last_latency_;
}

bool MemberSelector::is_from_earlier_term(const Attempt& attempt) const {
  return attempt.term != 0 && attempt.term < term_;
}

// An election means that some member has failed, so only the one that reported the term is used until the next probes.
void MemberSelector::set_term(uint64_t term, size_t reporter_index) {
  if (term_ != 0) {
    attempt_count_ = 0;
    read_proposal_end_time_ = clock_.now() + kReadProposalPeriod;
  }
  term_ = term;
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
