#pragma once

#include <deque>
#include <map>

#include "base/mutex.h"
#include "net/http_client.h"
#include "net/retry.h"
#include "store/anchor/paxos_state.h"
#include "store/policy/placement.h"

namespace sparsefs::store {

// Sends one round of requests at a time to the acceptors of store nodes. An attempt that is still running at the end of
// its round continues, so that slow members get the update too and keep their connections. For one thread at a time.
class AcceptorClient {
 public:
  // A node, and what it has answered in this round.
  struct Target {
    std::string name;
    std::string address;
    std::optional<AcceptorReply> reply;  // The latest.
    std::string error = "no reply";      // Of the latest attempt that failed.
    size_t failure_count = 0;

    // Whether the node has applied the request.
    bool has_usable_reply() const { return reply && !reply->is_catching_up && reply->disk_error.empty(); }
    std::string describe_failure() const;
  };

  explicit AcceptorClient(net::HttpClient& http) : http_(http) {}
  // Cancels the attempts that still run.
  ~AcceptorClient() { shutdown_.request_stop(); }

  // Forgets the previous targets and their replies.
  void start_round(const std::string& cluster_id);
  // Ignores a node that the round has at that address.
  void add_target(const std::string& name, const std::string& address, const Buffer& request, bool is_update);
  // Adds each of `members` at its recorded address, and at that in `map`: either may be outdated.
  void add_members(const AnchorMembers& members, const PlacementMap& map, const AcceptorRequest& request);
  void add_serving_nodes(const PlacementMap& map, const AcceptorRequest& request);
  // Sends and repeats the requests until an attempt ends. Returns null once `context` has expired.
  const Target* wait_for_attempt(const CallContext& context);
  // The same, until it has a reply, which may be one that it has returned before.
  const AcceptorReply* wait_for_reply(const CallContext& context);
  const std::deque<Target>& get_targets() const { return targets_; }

 private:
  static constexpr Duration kInitialTimeout{1000};

  struct Transmission {
    Buffer request;
    bool is_update = false;
    size_t running_count = 0;
    Deadline next_attempt_time;
    Duration timeout = kInitialTimeout;  // Doubles after each expiry.
    net::Backoff backoff{Duration(10), Duration(200)};
  };
  struct Completion {
    uint64_t round = 0;
    size_t target_index = 0;
    std::string address;
    Result<net::HttpResponse> response;
    bool has_timed_out = false;
  };
  // Shared with the callbacks, which may outlive the client.
  struct CompletionQueue {
    Mutex mutex;
    ConditionVariable changed;
    std::deque<Completion> completions GUARDED_BY(mutex);
  };

  // Returns the time of the next attempt that is not due yet.
  Deadline send_due_attempts();
  void send_attempt(size_t index);
  std::optional<Completion> wait_for_completion(Deadline deadline, const std::stop_token& stop_token);
  // Returns null for an attempt of an earlier round.
  const Target* record_completion(const Completion& completion);

  net::HttpClient& http_;
  std::stop_source shutdown_;
  const std::shared_ptr<CompletionQueue> queue_ = std::make_shared<CompletionQueue>();
  std::map<std::string, size_t> running_counts_;  // By address.
  uint64_t round_ = 0;
  std::string cluster_id_;
  std::deque<Target> targets_;
  std::deque<Transmission> transmissions_;  // One for each target.
};

}  // namespace sparsefs::store
