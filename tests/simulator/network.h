#pragma once

#include <memory>
#include <optional>

#include "net/socket.h"
#include "simulator/simulation.h"

namespace sparsefs::simulator {

inline constexpr double kBytesPerGbit = 1e9 / 8;

// A disk, or one direction of a link: it transfers bytes at a fixed rate in the order of their arrival.
class FifoServer {
 public:
  explicit FifoServer(double bytes_per_second) : bytes_per_second_(bytes_per_second) {}

  // Returns the time at which the transfer ends.
  TimePoint enqueue_bytes(TimePoint now, uint64_t size) {
    return idle_time_ = std::max(idle_time_, now) + to_duration(size / bytes_per_second_);
  }
  double get_backlog_seconds(TimePoint now) const { return to_seconds(std::max(idle_time_, now) - now); }
  void scale_rate(double factor) { bytes_per_second_ *= factor; }

 private:
  double bytes_per_second_;
  TimePoint idle_time_;
};

struct Link : FifoServer {
  Link(const Scenario& scenario, double gbit) : FifoServer(gbit * kBytesPerGbit * scenario.link_efficiency) {}

  bool is_down = false;
};

// Carries one request of a known size through the sender's link and then the receiver's. As in TCP, a lost segment is
// sent again when a later one is acknowledged, or else after a timeout that doubles. Create it with std::make_shared.
class TcpConnection : public std::enable_shared_from_this<TcpConnection> {
 public:
  TcpConnection(Simulation& simulation, Link& sender_link, Link& receiver_link, uint32_t size)
      : simulation_(simulation), size_(size), sender_link_(sender_link), receiver_link_(receiver_link) {}
  virtual ~TcpConnection() = default;

  net::SendQueueState read_send_queue() const;

 protected:
  void write_bytes(uint32_t size);
  // Until this call, the receiver accepts only the bytes that fit its socket buffer.
  void start_reading();
  // Segments that a link has queued still take its time.
  void close_connection() { is_closed_ = true; }
  bool is_closed() const { return is_closed_; }

  virtual void handle_header() = 0;
  // Follows start_reading().
  virtual void handle_body() = 0;

  // Keeps this object alive until `callback` has run.
  void schedule_at(TimePoint time, auto callback) {
    simulation_.schedule_at(time, [self = shared_from_this(), callback] { callback(); });
  }

  Simulation& simulation_;
  const uint32_t size_;

 private:
  bool drops_segment(const Link& link) const;
  void send_segments();
  void receive_segment(uint32_t size, uint32_t sequence);
  void acknowledge_segment(uint32_t size, uint32_t sequence);
  void lose_segment(uint32_t size, uint32_t sequence);
  void requeue_lost_segments(uint32_t end_sequence);
  void start_retransmission_timer();

  struct Segment {
    uint32_t size;
    uint32_t sequence;
  };

  Link& sender_link_;
  Link& receiver_link_;
  uint32_t unsent_bytes_ = 0;
  uint32_t sent_bytes_ = 0;  // Without those that the sender knows to be lost.
  uint32_t acknowledged_bytes_ = 0;
  uint32_t congestion_window_ = simulation_.scenario().max_congestion_window;
  uint32_t unacknowledged_segment_count_ = 0;
  uint32_t next_sequence_ = 0;
  uint64_t retransmitted_bytes_ = 0;
  int timeout_count_ = 0;               // Since the last acknowledgement.
  std::vector<Segment> lost_segments_;  // The sender has not detected these losses yet.
  bool has_timer_ = false;
  bool has_header_ = false;
  bool is_reading_ = false;
  bool is_closed_ = false;
};

}  // namespace sparsefs::simulator
