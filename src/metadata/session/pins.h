#pragma once

#include <memory>
#include <optional>

#include "base/timed_mutex.h"
#include "metadata/inode.h"

namespace sparsefs::metadata {

class PinHandle;

// Fails with kCancelled or kUnavailable once `context` has expired.
Status check_context(const CallContext& context, std::string_view activity);

// Keeps every chunk stored under one upload ID from collection. Destruction unpins in the background.
class UploadPin {
 public:
  explicit UploadPin(format::UploadId upload_id, std::shared_ptr<const PinHandle> handle = nullptr)
      : upload_id_(upload_id), handle_(std::move(handle)) {}

  format::UploadId get_upload_id() const { return upload_id_; }
  const PinHandle& get_handle() const { return *handle_; }
  const std::shared_ptr<const PinHandle>& get_shared_handle() const { return handle_; }
  // Holds while the pin exists.
  etcd::Compare make_condition() const;

 private:
  const format::UploadId upload_id_;
  const std::shared_ptr<const PinHandle> handle_;
};

struct CommitResult {
  InodeId inode_id = 0;
  etcd::Sequence sequence = 0;
  bool is_synced = false;  // As stored, which may differ from the kind of the request.
  Timestamp ctime;         // That the commit has given the file. The epoch if unknown.
};

struct BasePinState {
  // A commit that was sent, and may have applied or still apply.
  struct PendingCommit {
    std::string commit_id;
    InodeId inode_id = 0;
    format::Revision revision;
  };

  std::shared_ptr<const PinHandle> handle;
  etcd::Sequence create_revision = 0;      // Of the pin's base key; 0 if the pin is known to be invalid.
  etcd::Sequence commit_key_revision = 0;  // The mod_revision of its commit key.
  bool is_lost = false;                    // Renewal has failed.
  InodeId inode_id = 0;
  Head head;
  std::string history_key;     // Of `head`. Empty for a revision that was never in a history.
  std::string last_commit_id;  // Of the commit that moved the pin to `head`, if any.
  std::optional<PendingCommit> pending_commit;
  // The commit record of `head` as last seen, and its mod_revision. They save Session::mark_synced a read.
  std::string record;
  etcd::Sequence record_revision = 0;

  // Hold while the pin exists and no commit that this state does not reflect has moved it.
  std::vector<etcd::Compare> make_conditions() const;
};

// Keeps one revision from collection. Destruction unpins in the background and never blocks. Its methods are for the
// session that created it. Thread-safe.
class BasePin {
 public:
  explicit BasePin(BasePinState state = {}) : state_(std::move(state)) {}

  BasePinState get_state() const EXCLUDES(mutex_);
  void set_state(BasePinState state) EXCLUDES(mutex_);
  // Returns the state's `history_key` if this pins that commit of that inode.
  std::optional<std::string> find_history_key(InodeId id, etcd::Sequence sequence) const EXCLUDES(mutex_);

  // Returns update(), or fails if another update does not end within `context`. It serializes the commits,
  // cancellations and renewals of this pin, with a lock that is ordered before every other one of this module.
  template <typename Update>
  auto run_update(const CallContext& context, Update update) -> decltype(update()) {
    auto ownership = TRY(update_mutex_.lock(context));
    const TimedMutexLock lock(update_mutex_, std::move(ownership));
    return update();
  }

 private:
  TimedMutex update_mutex_;
  mutable Mutex mutex_;  // Ordered before PinRegistry's.
  BasePinState state_ GUARDED_BY(mutex_);
};

// etcd limits the conditions of a transaction, so it compares only this many pins besides its base. The condition on
// the registration covers the fencing of the others.
inline constexpr size_t kMaxComparedPinCount = 100;

// True if `base` and all the other pins belong to one registration, and none is known to be invalid.
bool have_one_registration(const BasePinState& base, std::span<const std::shared_ptr<UploadPin>> upload_pins,
                           std::span<const std::shared_ptr<BasePin>> source_pins);
// Returns the conditions of `base`, then those of the upload pins and the source pins up to kMaxComparedPinCount.
std::vector<etcd::Compare> make_pin_conditions(const BasePinState& base,
                                               std::span<const std::shared_ptr<UploadPin>> upload_pins,
                                               std::span<const std::shared_ptr<BasePin>> source_pins);

}  // namespace sparsefs::metadata
