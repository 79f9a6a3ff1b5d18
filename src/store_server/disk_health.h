#pragma once

#include <atomic>
#include <deque>
#include <list>
#include <memory>

#include "base/clock.h"
#include "base/mutex.h"
#include "base/result.h"

namespace sparsefs::store_server {

// Decides from the results and the ages of a disk's operations whether it has failed or is hung. A failure lasts until
// the process restarts, and a hang until the operation ends (journal/disk-failures.md). Does no I/O. Thread-safe.
class DiskHealth {
  struct OperationFinisher {
    std::list<SteadyClock::time_point>* start_times = nullptr;
    std::list<SteadyClock::time_point>::iterator start_time;
    void operator()(DiskHealth* health) const;
  };

 public:
  static constexpr Duration kDefaultTimeout = std::chrono::seconds(30);
  static constexpr size_t kMaxErrorCount = 3;
  static constexpr Duration kErrorWindow = std::chrono::minutes(10);

  // Its destruction ends the operation.
  using Operation = std::unique_ptr<DiskHealth, OperationFinisher>;

  DiskHealth(const Clock& clock, Duration timeout) : clock_(clock), timeout_(timeout) {}

  [[nodiscard]] Operation begin_operation() EXCLUDES(mutex_);
  [[nodiscard]] Operation begin_read() EXCLUDES(mutex_);
  // The disk fails with kMaxErrorCount errors within kErrorWindow. kNoSpace is not counted.
  void record_error(const Error& error) EXCLUDES(mutex_);
  // Only the first `reason` is kept.
  void record_failure(std::string reason) EXCLUDES(mutex_);

  bool has_failed() const { return has_failed_; }
  // Whether an operation has been running for `timeout`.
  bool is_hung() const EXCLUDES(mutex_);
  // Whether a read has. A frozen filesystem, for example, still serves reads.
  bool has_hung_read() const EXCLUDES(mutex_);
  // Fails with kIo if the disk has failed.
  Status check_not_failed() const EXCLUDES(mutex_);
  // Fails with kIo if the disk has failed or is hung.
  Status check_usable() const EXCLUDES(mutex_);

 private:
  bool exceeds_timeout(const std::list<SteadyClock::time_point>& start_times) const;

  const Clock& clock_;
  const Duration timeout_;
  std::atomic<bool> has_failed_ = false;
  mutable Mutex mutex_;
  std::list<SteadyClock::time_point> start_times_ GUARDED_BY(mutex_);  // One for each running operation, oldest first.
  std::list<SteadyClock::time_point> read_start_times_ GUARDED_BY(mutex_);
  std::deque<SteadyClock::time_point> error_times_ GUARDED_BY(mutex_);
  std::string failure_reason_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::store_server
