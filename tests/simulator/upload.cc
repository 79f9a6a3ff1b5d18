#include "simulator/upload.h"

#include <utility>

namespace sparsefs::simulator {

using store::ReplySource;

Upload::Upload(Client& client, const store::RequestPolicy::Request& request, uint32_t size, Callback callback)
    : TcpConnection(client.simulation(), client.link(), client.cluster().get_node(request.node).link, size),
      client_(client),
      node_(client.cluster().get_node(request.node)),
      request_(request),
      callback_(std::move(callback)) {}

void Upload::start_attempt(TimePoint order) {
  client_.health().record_start(request_.node, size_);
  if (!simulation_.scenario().has_send_window) return use_grant(size_);
  sender_ = client_.send_window().add_sender(
      order, size_, [this](uint64_t size) { schedule_at(simulation_.now(), [this, size] { use_grant(size); }); },
      &has_slow_server_);
  request_grant();
}

void Upload::cancel_attempt() {
  finish_attempt(ReplySource::kTransport);
  if (admission_id_ && !has_body_) release_node();
}

void Upload::request_grant() {
  if (const uint64_t size = client_.send_window().request_grant(*sender_)) use_grant(size);
}

void Upload::use_grant(uint32_t size) {
  if (is_closed()) return;
  send_time_ = std::min(send_time_, simulation_.now());
  if (sender_ && !descriptor_) {
    descriptor_ = client_.open_socket(*this);
    client_.send_window().attach_socket(*sender_, *descriptor_);
  }
  write_bytes(size);
  if (sender_) request_grant();
}

void Upload::finish_attempt(ReplySource source) {
  if (is_closed()) return;
  close_connection();
  if (sender_) client_.send_window().remove_sender(*sender_);
  if (descriptor_) client_.close_socket(*descriptor_);
  client_.health().record_end(request_.node, size_);
  if (source != ReplySource::kTransport) client_.record_reply_headers(request_.node);
  if (source == ReplySource::kNode) client_.health().record_success(request_.node, request_.request_class, send_time_);
  std::exchange(callback_, nullptr)(source);
}

void Upload::handle_header() {
  transfer_ = node_.meter->begin_transfer();
  node_.select_queue(size_).add_request(
      client_.id(), size_,
      [this, self = shared_from_this()](RequestQueue::Decision decision) { handle_decision(decision); });
}

void Upload::handle_decision(RequestQueue::Decision decision) {
  if (!decision.is_admitted) return send_reply(ReplySource::kOverloadedNode);
  admission_id_ = decision.id;
  is_closed() ? release_node() : start_reading();
}

void Upload::handle_body() {
  has_body_ = true;
  const Scenario& scenario = simulation_.scenario();
  schedule_at(node_.disk.enqueue_bytes(simulation_.now(), size_) + to_duration(scenario.sync_seconds) +
                  simulation_.draw_exponential_delay(scenario.reply_jitter_seconds),
              [this] { send_reply(ReplySource::kNode); });
}

// The reply takes no time, because handle_body() has already waited for an acknowledgement to reach the host.
void Upload::send_reply(ReplySource source) {
  release_node();
  finish_attempt(source);
}

void Upload::release_node() {
  if (has_body_) transfer_->set_size(size_);
  transfer_.reset();
  if (admission_id_) node_.select_queue(size_).finish_request(*std::exchange(admission_id_, {}));
}

}  // namespace sparsefs::simulator
