#include "simulator/network.h"

#include <utility>

namespace sparsefs::simulator {
namespace {

// The defaults of Linux.
constexpr double kMinRetransmissionSeconds = 0.2;
constexpr int kMaxTimeoutDoublings = 9;
constexpr uint32_t kReceiveBufferSize = 128 * kKiB;

}  // namespace

net::SendQueueState TcpConnection::read_send_queue() const {
  return {unsent_bytes_ + sent_bytes_ - acknowledged_bytes_, unsent_bytes_ > 0 && unacknowledged_segment_count_ == 0,
          retransmitted_bytes_, true};
}

void TcpConnection::write_bytes(uint32_t size) {
  unsent_bytes_ += size;
  send_segments();
}

void TcpConnection::start_reading() {
  is_reading_ = true;
  acknowledged_bytes_ == size_ ? handle_body() : send_segments();
}

bool TcpConnection::drops_segment(const Link& link) const {
  return link.get_backlog_seconds(simulation_.now()) > simulation_.scenario().link_queue_seconds;
}

void TcpConnection::send_segments() {
  while (unsent_bytes_ > 0 && unacknowledged_segment_count_ < congestion_window_ &&
         (is_reading_ || sent_bytes_ < kReceiveBufferSize)) {
    const uint32_t size = std::min(unsent_bytes_, simulation_.scenario().segment_size);
    const uint32_t sequence = next_sequence_++;
    unsent_bytes_ -= size;
    sent_bytes_ += size;
    ++unacknowledged_segment_count_;
    if (drops_segment(sender_link_)) {
      lost_segments_.emplace_back(size, sequence);
    } else {
      schedule_at(sender_link_.enqueue_bytes(simulation_.now(), size) + simulation_.draw_one_way_delay(),
                  [this, size, sequence] { receive_segment(size, sequence); });
    }
  }
  start_retransmission_timer();
}

void TcpConnection::receive_segment(uint32_t size, uint32_t sequence) {
  // Retransmissions to a link that is down are single packets, so they are omitted.
  if (is_closed_ || receiver_link_.is_down) return;
  if (drops_segment(receiver_link_)) return lose_segment(size, sequence);
  schedule_at(receiver_link_.enqueue_bytes(simulation_.now(), size) + simulation_.draw_one_way_delay(),
              [this, size, sequence] { acknowledge_segment(size, sequence); });
  if (!std::exchange(has_header_, true)) handle_header();
}

void TcpConnection::acknowledge_segment(uint32_t size, uint32_t sequence) {
  if (is_closed_) return;
  acknowledged_bytes_ += size;
  --unacknowledged_segment_count_;
  timeout_count_ = 0;
  congestion_window_ = std::min(congestion_window_ + 1, simulation_.scenario().max_congestion_window);
  requeue_lost_segments(sequence);
  is_reading_&& acknowledged_bytes_ == size_ ? handle_body() : send_segments();
}

void TcpConnection::lose_segment(uint32_t size, uint32_t sequence) {
  lost_segments_.emplace_back(size, sequence);
  start_retransmission_timer();
}

void TcpConnection::requeue_lost_segments(uint32_t end_sequence) {
  std::erase_if(lost_segments_, [&](const Segment& segment) {
    if (segment.sequence >= end_sequence) return false;
    unsent_bytes_ += segment.size;
    sent_bytes_ -= segment.size;
    --unacknowledged_segment_count_;
    retransmitted_bytes_ += segment.size;
    return true;
  });
}

// The timer runs only while no acknowledgement can arrive, which saves an event for each segment.
void TcpConnection::start_retransmission_timer() {
  if (has_timer_ || lost_segments_.empty() || lost_segments_.size() < unacknowledged_segment_count_) return;
  has_timer_ = true;
  const TimePoint now = simulation_.now();
  const double round_trip_seconds = sender_link_.get_backlog_seconds(now) + receiver_link_.get_backlog_seconds(now);
  const auto timeout = to_duration(kMinRetransmissionSeconds + round_trip_seconds) * (1 << timeout_count_);
  schedule_at(now + timeout, [this, previous_bytes = acknowledged_bytes_] {
    has_timer_ = false;
    if (is_closed_) return;
    if (acknowledged_bytes_ == previous_bytes) {
      timeout_count_ = std::min(timeout_count_ + 1, kMaxTimeoutDoublings);
      congestion_window_ = 1;
      requeue_lost_segments(next_sequence_);
    }
    send_segments();
  });
}

}  // namespace sparsefs::simulator
