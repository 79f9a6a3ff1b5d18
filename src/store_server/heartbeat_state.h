#pragma once

#include <deque>
#include <list>
#include <memory>

#include "base/clock.h"
#include "base/mutex.h"
#include "store/policy/down_list.h"

namespace sparsefs::store_server {

// Measures the puts and gets of a node, from the arrival of the header to the end of the reply, for its replies to
// heartbeats. Create it with std::make_shared. Thread-safe.
class TransferMeter : public std::enable_shared_from_this<TransferMeter> {
 public:
  // A transfer runs until this is destroyed.
  class Transfer {
   public:
    explicit Transfer(std::shared_ptr<TransferMeter> meter);
    Transfer(const Transfer&) = delete;
    Transfer& operator=(const Transfer&) = delete;
    ~Transfer();

    // Without this call, the transfer counts as abandoned: it has a latency, but no bytes.
    void set_size(uint64_t size) { size_ = size; }

   private:
    const std::shared_ptr<TransferMeter> meter_;
    std::list<SteadyClock::time_point>::iterator start_;
    uint64_t size_ = 0;
  };

  explicit TransferMeter(const Clock& clock) : clock_(clock) {}

  std::unique_ptr<Transfer> begin_transfer() { return std::make_unique<Transfer>(shared_from_this()); }
  store::HeartbeatReply summarize_transfers() const EXCLUDES(mutex_);

 private:
  struct Sample {
    SteadyClock::time_point end;
    SteadyClock::duration latency;
    uint64_t size;
  };

  const Clock& clock_;
  mutable Mutex mutex_;
  std::list<SteadyClock::time_point> running_starts_ GUARDED_BY(mutex_);
  std::deque<Sample> samples_ GUARDED_BY(mutex_);  // The latest ones, oldest first.
};

// The down list of the latest heartbeat, which the node repeats in its replies. Thread-safe.
class DownListRelay {
 public:
  explicit DownListRelay(const Clock& clock) : clock_(clock) {}

  void set_list(const store::DownList& list) EXCLUDES(mutex_);
  // Returns nothing once the list has expired.
  std::optional<std::string> get_header_value() const EXCLUDES(mutex_);

 private:
  const Clock& clock_;
  mutable Mutex mutex_;
  std::string text_ GUARDED_BY(mutex_);
  SteadyClock::time_point expiry_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::store_server
