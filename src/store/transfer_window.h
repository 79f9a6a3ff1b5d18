#pragma once

#include <atomic>
#include <map>

#include "base/call_context.h"
#include "base/metrics.h"
#include "base/mutex.h"
#include "store/policy/window_policy.h"

namespace sparsefs::store {

// Blocks transfers until a WindowPolicy admits them, in the order of their priority. Thread-safe.
class TransferWindow {
 public:
  // Reports the bytes of one admitted transfer of `size` bytes as they arrive. Destroy it before release().
  class Progress {
   public:
    Progress(TransferWindow& window, uint64_t size) : window_(window), size_(size) {}
    Progress(const Progress&) = delete;
    ~Progress();

    void add_received_bytes(uint64_t byte_count);

   private:
    TransferWindow& window_;
    const uint64_t size_;
    uint64_t received_bytes_ = 0;
  };

  TransferWindow(const std::string& direction, size_t min_count);

  // Returns false if `context` expired first.
  bool acquire(uint64_t size, const CallContext& context) EXCLUDES(mutex_);
  // `latency` is zero for a transfer that failed.
  void release(uint64_t size, SteadyClock::duration latency, SteadyClock::duration target_latency) EXCLUDES(mutex_);
  // Whether more transfers wait than are needed to keep the window full.
  bool has_backlog() const { return has_backlog_; }
  // Whether enough bytes to occupy the link are in flight, or just were. The commit of a small file is not enough.
  bool is_active() const { return running_bytes_ >= kMinActiveBytes || SteadyClock::now() < idle_time_.load(); }

 private:
  static constexpr uint64_t kMinActiveBytes = kMiB;

  struct Waiter {
    uint64_t size = 0;
    bool is_admitted = false;
    ConditionVariable admitted;
  };

  void admit_waiters() REQUIRES(mutex_);

  prometheus::Gauge& limit_gauge_;
  std::atomic<bool> has_backlog_ = false;
  std::atomic<uint64_t> running_bytes_ = 0;
  std::atomic<Deadline> idle_time_;
  Mutex mutex_;
  std::multimap<Priority, Waiter*> waiters_ GUARDED_BY(mutex_);
  WindowPolicy policy_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::store
