#pragma once

#include <optional>
#include <vector>

#include "base/clock.h"
#include "base/mutex.h"

namespace sparsefs::etcd {

// A reply that takes longer is slow.
inline constexpr Duration kSlowAttemptTime{100};
// How long an attempt waits at least while etcd is overloaded.
inline constexpr Duration kOverloadTimeout{4000};

struct ProbeResult {
  uint64_t term = 0;
  bool is_leader = false;
  uint64_t applied_index = 0;
  bool may_stall_reads = true;  // After an election, as etcd did before 3.4.20.
};

// Chooses the etcd member for each request: the leader, which saves a hop, unless it is slow or failing. A burst from
// many hosts thereby spreads over the members. It also follows the Raft term, because etcd reports no error for a
// request that went to the previous leader, directly or through a follower. Does no I/O. Thread-safe.
class MemberSelector {
 public:
  struct Attempt {
    size_t index = 0;   // Of the member.
    uint64_t term = 0;  // As known at `start_time`; 0 before the first reply.
    SteadyClock::time_point start_time;
    bool probes_other_members = false;
    bool proposes_reads = false;  // A read must go through the Raft log.
  };

  MemberSelector(size_t member_count, size_t first_index, const Clock& clock)
      : clock_(clock), members_(member_count), preferred_index_(first_index) {}

  Attempt start_attempt() EXCLUDES(mutex_);
  // Whether an election is known now that was not when `attempt` started.
  bool has_term_changed(const Attempt& attempt) EXCLUDES(mutex_);
  // For an attempt that is slow. True if the other members are slow or busy too, so that a resend would only add load.
  bool is_overloaded(const Attempt& attempt) EXCLUDES(mutex_);
  // For an attempt that is slow. Returns the member whose status the caller must now request, if one is due.
  std::optional<size_t> start_election_probe(const Attempt& attempt) EXCLUDES(mutex_);

  void report_reply(const Attempt& attempt, uint64_t term) EXCLUDES(mutex_);
  void report_failure(const Attempt& attempt) EXCLUDES(mutex_);
  // `status` is absent if the member did not answer, has no leader or is a learner.
  void report_status(size_t index, std::optional<ProbeResult> status, SteadyClock::duration latency) EXCLUDES(mutex_);

  // Of the last attempt that got a reply.
  Duration get_last_latency() EXCLUDES(mutex_);
  // Returns 0 unless the term has changed in the last seconds.
  uint64_t get_recent_term() EXCLUDES(mutex_);

 private:
  // A search for the leader opens a connection to every member. So it waits for this long after the start and
  // after a slow attempt, which leaves out short commands and bursts.
  static constexpr Duration kSearchDelay{1000};

  struct Member {
    bool is_healthy = false;
    Deadline next_probe_time;  // Deadline::max() during an election probe.
  };
  struct Progress {
    uint64_t applied_index = 0;
    SteadyClock::time_point time;
  };

  bool is_from_earlier_term(const Attempt& attempt) const REQUIRES(mutex_);
  void detect_overload(const ProbeResult& status, SteadyClock::duration latency) REQUIRES(mutex_);
  void set_term(uint64_t term, size_t reporter_index) REQUIRES(mutex_);
  std::optional<size_t> find_next_healthy_member(size_t index) const REQUIRES(mutex_);

  const Clock& clock_;
  Mutex mutex_;
  std::vector<Member> members_ GUARDED_BY(mutex_);
  size_t preferred_index_ GUARDED_BY(mutex_);
  uint64_t term_ GUARDED_BY(mutex_) = 0;
  uint64_t attempts_until_search_ GUARDED_BY(mutex_) = 0;
  Deadline min_search_time_ GUARDED_BY(mutex_) = clock_.now() + kSearchDelay;
  SteadyClock::duration probe_interval_ GUARDED_BY(mutex_){0};
  Duration last_latency_ GUARDED_BY(mutex_){0};
  Deadline next_probe_time_ GUARDED_BY(mutex_);
  std::optional<Progress> last_progress_ GUARDED_BY(mutex_);  // From a probe since the last reply.
  Deadline overload_end_time_ GUARDED_BY(mutex_);
  Deadline recent_term_end_time_ GUARDED_BY(mutex_);
  bool may_stall_reads_ GUARDED_BY(mutex_) = true;  // As of the last probe.
};

}  // namespace sparsefs::etcd
