#pragma once

#include <thread>

#include "net/http_client.h"
#include "store/cluster/membership.h"
#include "store_server/acceptor_file.h"
#include "store_server/disk_health.h"

namespace sparsefs::store_server {

// A store node's part in the anchor. It has its own thread and file, so it never waits behind a put. Thread-safe.
class AnchorAcceptor {
 public:
  using ReplyCallback = std::move_only_function<void(Result<Buffer>)>;

  // Opens the file, or keeps trying in the background, as on a full disk. Starts the catch-up.
  AnchorAcceptor(std::string node_name, std::filesystem::path directory, DiskHealth& health, net::HttpClient& http,
                 const store::PlacementCache& placement);

  // Does not block. `callback` runs at once for a query, and otherwise once the update is durable.
  void handle_request(ByteSpan body, ReplyCallback callback) EXCLUDES(mutex_);
  // Returns once the acceptor votes, or after `timeout`.
  void wait_for_catch_up(Duration timeout) EXCLUDES(mutex_);
  // Whether the store is known to have an anchor with a value.
  bool has_seen_anchor() const EXCLUDES(mutex_);
  // No callback runs after it returns, except within handle_request().
  void stop() EXCLUDES(mutex_);

 private:
  struct Update {
    store::AcceptorRequest request;
    ReplyCallback callback;
  };

  void run_worker(const std::stop_token& stop_token) EXCLUDES(mutex_);
  void open_file() EXCLUDES(mutex_);
  // Returns `state` with what the other nodes know.
  store::AcceptorState catch_up(const store::AcceptorState& state, const std::stop_token& stop_token);
  // Waits for at least one, unless a stop is requested.
  std::vector<Update> take_updates(const std::stop_token& stop_token) EXCLUDES(mutex_);
  Status write_state(const store::AcceptorState& state) EXCLUDES(mutex_);
  store::AcceptorReply make_reply(const store::AcceptorRequest& request) const REQUIRES(mutex_);

  const std::string node_name_;
  const std::filesystem::path directory_;
  DiskHealth& health_;
  net::HttpClient& http_;
  const store::PlacementCache& placement_;
  Result<AcceptorFile> file_;  // For the worker.
  mutable Mutex mutex_;
  ConditionVariable changed_;
  store::AcceptorState state_ GUARDED_BY(mutex_);  // As in the file.
  std::string open_error_ GUARDED_BY(mutex_);
  bool is_catching_up_ GUARDED_BY(mutex_) = true;
  std::vector<Update> updates_ GUARDED_BY(mutex_);
  std::jthread worker_;
};

}  // namespace sparsefs::store_server
