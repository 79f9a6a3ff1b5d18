#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <thread>
#include <vector>

#include "base/mutex.h"
#include "base/reserved_thread.h"
#include "metadata/inode.h"
#include "metadata/locks/lock_reaper.h"
#include "metadata/locks/lock_table.h"

namespace sparsefs::metadata {

// Below this format version, every lock between hosts covers the whole file.
inline constexpr uint64_t kMinRangeLockFormatVersion = 3;
// A mount of an earlier format version takes a lock without deleting the tokens of its former holders.
inline constexpr uint64_t kMinLockTokenFormatVersion = 5;

class ClusterLocks;

// One registration of a host as a holder of locks. Its revocation takes all its keys.
struct LockHolder {
  std::string id;
  etcd::Sequence create_revision = 0;
  // The newest mod_revision of its key that this host knows.
  std::atomic<etcd::Sequence> heartbeat = 0;
  std::atomic<bool> is_revoked = false;
  std::atomic<bool> is_lost_in_restore = false;  // Why it is revoked.
};

std::vector<etcd::Compare> require_live_holder(const LockHolder& holder);

// What a handover carries of a LockKey.
struct LockKeyState {
  std::shared_ptr<LockHolder> holder;
  std::string key;
  etcd::Sequence creation_sequence = 0;
  std::string token_key;  // See keys::kLockTokens. Empty if it has no token.
};

// A lock on one range, or an entry in the queue for one. Destruction deletes the key in the background, and must
// precede that of the ClusterLocks.
class LockKey {
 public:
  LockKey(ClusterLocks& locks, LockKeyState state) : locks_(locks), state_(std::move(state)) {}
  ~LockKey();
  LockKey(const LockKey&) = delete;
  LockKey& operator=(const LockKey&) = delete;

  // Exists in etcd while the lock is held, and is never used again. See CommitRequest::lock_key.
  const std::string& get_key() const { return state_.key; }
  // A revision at which the key was new.
  etcd::Sequence get_creation_sequence() const { return state_.creation_sequence; }
  const std::shared_ptr<LockHolder>& get_holder() const { return state_.holder; }
  // False is only a hint: the host learns of a revocation with its next heartbeat.
  bool is_revoked() const { return state_.holder->is_revoked; }
  const LockKeyState& get_state() const { return state_; }

 private:
  friend class ClusterLocks;

  ClusterLocks& locks_;
  LockKeyState state_;
};

// The state of one blocking request, between its attempts.
struct LockWait {
  // The requester holds a lock on the file, and keeps it while it waits.
  bool is_upgrade = false;
  std::unique_ptr<LockKey> queue_entry;
  etcd::Sequence ticket = 0;  // Of `queue_entry`, if that is in the queue of lock_queue.h.

  // What the last attempt has found.
  InodeId inode_id = 0;
  LockRange range;
  size_t queue_position = 0;  // A lower bound of the number of requests ahead.
  std::string blocking_key;   // The request cannot be granted while it exists. Empty if the request must poll.
  etcd::Sequence read_sequence = 0;

  // What the last pause has waited for, and since when.
  std::optional<std::string> awaited_key;
  SteadyClock::time_point start_time;
};

struct HeldLock {
  InodeId inode_id = 0;
  LockRange range;
  std::shared_ptr<LockHolder> holder;  // Of `reclaimed_key`, if there is one.
  // Excludes other hosts in place of a key that a metadata restore has invalidated. No commit is conditional on it,
  // because the restore may have changed the file, or hidden that the lock had been revoked.
  std::unique_ptr<LockKey> reclaimed_key;
  std::string token_key;  // That of the original key.
};

// What a handover carries of ClusterLocks.
struct ClusterLockState {
  uint64_t key_count = 0;
  std::shared_ptr<LockHolder> holder;
  std::map<std::string, HeldLock> held_locks;  // By the key that ClusterLocks::try_acquire() returned.
  std::vector<std::string> dropped_keys;
  Deadline reaping_end_time;
};

// Byte-range locks between hosts. Keys of one host never conflict with one another, so a host upgrades by adding an
// exclusive key to its shared one. Blocking exclusive requests are granted in order. Thread-safe.
class ClusterLocks {
 public:
  static constexpr Duration kHeartbeatInterval = std::chrono::seconds(2);
  // For a host that holds no lock, and so has only its positions in queues to lose.
  static constexpr Duration kWaiterHeartbeatInterval = std::chrono::seconds(5);

  // `host_name` appears in keys and logs. The host sends heartbeats only while it uses locks.
  ClusterLocks(etcd::KeyValueStore& etcd, Clock& clock, std::string host_name);
  ~ClusterLocks();

  // Starts the thread that calls run_background_pass().
  void start();
  // Returns null if another host has a conflicting lock, or with `wait`, if an earlier request comes first. Fails with
  // kDeadlock if `wait` is an upgrade and an earlier upgrade waits for this host. During the grace period after a
  // metadata restore, a call without `wait` blocks until it finds a conflict or the period ends.
  Result<std::unique_ptr<LockKey>> try_acquire(InodeId id, const LockRange& range, LockWait* wait,
                                               const CallContext& context) EXCLUDES(mutex_);
  // After try_acquire() has returned null. Returns once another attempt is due, or a stop is requested. A short wait is
  // polled, and a longer one watches the key that blocks it.
  void wait_for_turn(LockWait& wait, const std::stop_token& stop_token) EXCLUDES(mutex_);
  // Returns the strongest lock of another host that conflicts with `range`.
  Result<std::optional<LockRange>> find_conflict(InodeId id, const LockRange& range, const CallContext& context)
      EXCLUDES(mutex_);
  // Whether another holder has an exclusive lock on any range of `id` that was granted after `sequence`.
  // `former_holder_id` is an earlier registration of this host, whose keys a metadata restore makes look newer.
  Result<bool> has_later_write_lock(InodeId id, etcd::Sequence sequence, const std::string& former_holder_id,
                                    const CallContext& context) EXCLUDES(mutex_);
  // For an exclusive lock on `id` that is lost. Returns nothing if another holder has had an exclusive lock since, or
  // has a shared one now. Otherwise returns conditions that hold for as long as that stays so.
  Result<std::optional<std::vector<etcd::Compare>>> check_token(InodeId id, const std::string& token_key,
                                                                const CallContext& context) EXCLUDES(mutex_);
  // Deletes, in the background, a token that an earlier process of this host has left.
  void drop_token(const std::string& token_key) EXCLUDES(mutex_);
  // Brings `holder.is_revoked` up to date.
  Status refresh_holder(LockHolder& holder, const CallContext& context);
  // Whether the result of a LockKey::get_key() still exists in etcd.
  Result<bool> has_key(const std::string& key, const CallContext& context);
  // Deletes the keys that are not null, and their tokens. If etcd does not answer, that goes on in the background.
  void release(std::vector<std::unique_ptr<LockKey>> lock_keys, const CallContext& context);

  // Sends a heartbeat when one is due, deletes dropped keys, and reclaims locks after a metadata restore. It also
  // checks the holders that were in the way of a request, and all holders once one of those was dead, so that locks are
  // released without a maintenance node. For one thread at a time.
  Status run_background_pass(const CallContext& context) EXCLUDES(mutex_);
  // For a handover. Neither process unregisters the holder while the other may still use it.
  void visit_state(const std::function<void(ClusterLockState&)>& visitor) EXCLUDES(mutex_);

 private:
  friend class LockKey;

  struct KeyRequest {
    InodeId inode_id = 0;
    LockKind kind = LockKind::kShared;
    LockRange range;
    bool has_token = false;
    etcd::Sequence ticket = 0;  // For an entry in the queue of lock_queue.h.
  };

  // The keys up to `revision` do not conflict with a request of `holder_id`.
  struct ConflictCheck {
    std::string holder_id;
    etcd::Sequence revision = 0;
  };

  void add_suspect(std::string holder_key) EXCLUDES(mutex_);
  void add_suspects(std::span<const LockTable::Entry* const> blockers) EXCLUDES(mutex_);
  // Returns false if the watch has failed, or this host already has a key that covers the request.
  bool watch_blocking_key(const LockWait& wait, Duration keepalive_interval, const CallContext& context)
      EXCLUDES(mutex_);
  Result<std::shared_ptr<LockHolder>> get_or_register_holder(const CallContext& context) EXCLUDES(mutex_);
  // Empty if the host is not registered.
  std::string get_holder_id() EXCLUDES(mutex_);
  uint64_t allocate_key_number() EXCLUDES(mutex_);
  Result<bool> is_registration_live(const CallContext& context) EXCLUDES(mutex_);
  Result<std::unique_ptr<LockKey>> try_acquire_key(const KeyRequest& request, LockWait* wait,
                                                   const CallContext& context);
  // These return nothing if the request must wait, and then add it to the queue. The second is for a request in the
  // queue of lock_queue.h.
  Result<std::optional<ConflictCheck>> check_turn(const KeyRequest& request, LockWait* wait,
                                                  const CallContext& context);
  Result<std::optional<ConflictCheck>> check_queued_turn(const KeyRequest& request, LockWait& wait,
                                                         const CallContext& context);
  Status join_queue(const KeyRequest& request, LockWait& wait, const CallContext& context);
  // With `check`, returns null if another holder has a key that the check did not include, of a kind that can
  // conflict, and fails with kWouldBlock during the grace period.
  Result<std::unique_ptr<LockKey>> create_key(const KeyRequest& request, const std::optional<ConflictCheck>& check,
                                              const CallContext& context) EXCLUDES(mutex_);
  Status send_heartbeat(LockHolder& holder, const CallContext& context);
  Status record_revocation(LockHolder& holder, const CallContext& context);
  Status reclaim_locks(const CallContext& context) EXCLUDES(mutex_);
  Status maintain_own_keys(const CallContext& context) EXCLUDES(mutex_);
  Status unregister_if_idle(const CallContext& context) EXCLUDES(mutex_);

  etcd::KeyValueStore& etcd_;
  Clock& clock_;
  const std::string host_name_;
  LockReaper reaper_;           // Used by run_background_pass() alone.
  Deadline conflict_end_time_;  // Likewise. Until then, this host counts as blocked.
  std::atomic<SteadyClock::time_point> last_heartbeat_time_{};
  std::atomic<InodeId> contended_inode_id_ = 0;  // Of the last request, unless that was granted.

  Mutex mutex_;
  ClusterLockState state_ GUARDED_BY(mutex_);
  Deadline unregistration_time_ GUARDED_BY(mutex_);  // If the holder has no key by then.
  // A handover carries neither of these two: it repeats the requests that wait.
  std::set<std::string> new_suspects_ GUARDED_BY(mutex_);
  std::multimap<InodeId, std::stop_source> watches_ GUARDED_BY(mutex_);  // A grant to this host ends them.
  ReservedThread background_thread_;
};

}  // namespace sparsefs::metadata
