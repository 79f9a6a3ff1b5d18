#pragma once

#include "etcd/key_value_store.h"

namespace sparsefs::maintenance {

// A short lease in etcd on one task of the metadata log, so that the processes that need it do not all compete for the
// anchor. It only saves work: safety rests on the anchor's compare-and-swap, and a holder whose turn has expired
// finishes its task. Not thread-safe.
//
// A turn expires once a waiter has seen it unchanged for its duration, so no clocks are compared. The turn that
// replaces an expired one lasts twice as long, up to 8 times `min_duration`, so a slow task gains few holders.
class LogTurn {
 public:
  // Ends the turn at its destruction.
  class Releaser {
   public:
    explicit Releaser(LogTurn& turn) : turn_(turn) {}
    ~Releaser() { turn_.release_key(); }
    Releaser(const Releaser&) = delete;
    Releaser& operator=(const Releaser&) = delete;

   private:
    LogTurn& turn_;
  };

  LogTurn(etcd::KeyValueStore& etcd, std::string_view task, Duration min_duration);

  const std::string& get_key() const { return key_; }

  // Returns false if another process has the turn. It does not wait.
  Result<bool> try_take(const CallContext& context);
  // The same for a caller that has just read get_key(). `stored` is null if that is absent.
  Result<bool> try_take(const etcd::KeyValue* stored, const CallContext& context);
  // For the holder, at each step of a long task.
  void renew_if_due();

 private:
  void release_key();
  void execute_as_holder(etcd::Operation operation);

  etcd::KeyValueStore& etcd_;
  const std::string key_;
  const Duration min_duration_;
  const std::string holder_id_;
  std::string value_;  // The last that this object has written.
  Deadline renewal_time_;
  etcd::Sequence observed_revision_ = 0;
  SteadyClock::time_point observation_time_;  // When the key first had `observed_revision_`.
};

}  // namespace sparsefs::maintenance
