#pragma once

#include "simulator/client.h"
#include "store/policy/request_policy.h"

namespace sparsefs::simulator {

// One attempt to store a fragment, from the host's send window through the node's admission and disk to the reply.
class Upload final : public TcpConnection {
 public:
  // ReplySource::kNode reports a success, and kTransport a cancellation.
  using Callback = std::move_only_function<void(store::ReplySource)>;

  Upload(Client& client, const store::RequestPolicy::Request& request, uint32_t size, Callback callback);

  // `order` is that of SendWindow::add_sender().
  void start_attempt(TimePoint order);
  // Does nothing if the attempt has finished.
  void cancel_attempt();
  // Returns TimePoint::max() while the upload waits for its first grant.
  TimePoint get_send_time() const { return send_time_; }

  void mark_server_as_slow() { has_slow_server_ = true; }

 private:
  void request_grant();
  void use_grant(uint32_t size);
  void finish_attempt(store::ReplySource source);

  void handle_header() override;
  void handle_decision(RequestQueue::Decision decision);
  void handle_body() override;
  void send_reply(store::ReplySource source);
  void release_node();

  Client& client_;
  Node& node_;
  const store::RequestPolicy::Request request_;
  Callback callback_;
  TimePoint send_time_ = TimePoint::max();
  std::optional<net::SendWindow::SenderId> sender_;
  std::optional<int> descriptor_;
  std::atomic<bool> has_slow_server_ = false;

  std::unique_ptr<store_server::TransferMeter::Transfer> transfer_;
  std::optional<store_server::AdmissionPolicy::RequestId> admission_id_;
  bool has_body_ = false;
};

}  // namespace sparsefs::simulator
