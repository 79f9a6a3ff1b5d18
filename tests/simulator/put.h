#pragma once

#include "simulator/report.h"
#include "simulator/upload.h"
#include "store/policy/put_planner.h"
#include "store/policy/window_policy.h"

namespace sparsefs::simulator {

// Connects the PutPlanner and the RequestPolicy of one chunk to simulated uploads. Corresponds to ChunkPut,
// run_planner() and RequestGroup. Create it with std::make_shared.
class Put : public std::enable_shared_from_this<Put> {
 public:
  // The outcome lacks `has_waiters`.
  using RoundCallback = std::move_only_function<void(store::WindowPolicy::Outcome)>;

  Put(Client& client, const store::ChunkLayout& layout, PutCounters& counters);

  // The caller keeps this object alive until `on_round_end`, and starts another round unless is_durable().
  void start_round(RoundCallback on_round_end);
  bool is_durable() const { return planner_.is_durable(); }
  uint64_t get_window_size() const { return window_size_; }
  SteadyClock::duration draw_retry_delay();

 private:
  struct Request {
    store::PutPlanner::Action action;
    uint32_t size;
    store::RequestPolicy::Request description;
    std::shared_ptr<Upload> upload;
  };

  void run_planner();
  void start_request(const store::PutPlanner::Action& action);
  void send_attempt(store::RequestId id);
  void exclude_send_queue_time(store::RequestId id);
  void handle_reply(store::RequestId id, store::ReplySource source);
  bool poll_requests();
  void schedule_poll(TimePoint time);
  void finish_round();
  void audit_durability();

  Client& client_;
  Simulation& simulation_;
  PutCounters& counters_;
  const uint64_t window_size_;
  store::PutPlanner planner_;
  net::Backoff backoff_;
  int round_count_ = 0;
  uint64_t attempted_bytes_ = 0;
  // The first acknowledged copy of each fragment. It is recorded independently of the planner, which it audits.
  std::vector<store::FragmentHolder> holders_;

  // Of the current round.
  RoundCallback on_round_end_;  // Null between rounds.
  std::optional<store::RequestPolicy> policy_;
  std::vector<Request> requests_;  // By request ID.
  TimePoint start_time_;
  TimePoint poll_time_ = TimePoint::max();
};

}  // namespace sparsefs::simulator
