#pragma once

#include <memory>
#include <vector>

#include "metadata/session/pins.h"

namespace sparsefs::metadata {

struct PinnedInode {
  std::shared_ptr<BasePin> pin;
  Inode inode;  // inode.head is the pinned revision.
};

// The pin of a file that is yet to be created, for the transaction that creates it.
struct PreparedPin {
  std::vector<etcd::Compare> conditions;
  std::vector<etcd::Operation> writes;
  // Call it only if that transaction has applied, with the file's head.
  std::function<std::shared_ptr<BasePin>(const Head&)> activate;
};

// Gets that share the transaction of another request.
struct AttachedRead {
  etcd::Transaction transaction;                  // Has only gets, in its success branch.
  std::optional<etcd::TransactionResult> result;  // Nothing if they did not run, or their reply was lost.
};

enum class CommitKind {
  kClose,  // Also an unlock, a rename and a truncation by path.
  kSync,   // Sets Head::is_synced.
  // No process waits for it. Fails with kStale unless the base is still the head of the pinned inode.
  kBackground,
};

// CommitRequest::fallback_name and CommitRequest::fallback_permissions.
struct CommitFallback {
  EntryName name;
  WriteAuthorization permissions;
};

struct CommitRequest {
  std::string commit_id;  // Unique; the same in every retry of this commit.
  // The base. A successful commit moves this pin to the new revision and to the inode that received it.
  std::shared_ptr<BasePin> base_pin;
  // Receives the commit if the pinned inode has no name any more and a regular file now has this one.
  EntryName fallback_name;
  format::Revision revision;
  Timestamp mtime;
  // The pins of every chunk that `revision` adds to the base. The commit requires them all to exist, and drops the
  // upload pins.
  std::vector<std::shared_ptr<UploadPin>> upload_pins;
  std::vector<std::shared_ptr<BasePin>> source_pins;
  // If not empty, the head moves only while this etcd key exists. It must never be created again.
  std::string lock_key;
  // A draft only enters the history. It moves no pin, drops none, ignores `mtime` and `lock_key`, and uses
  // `fallback_name` only with ConflictPolicy::kRefuse.
  bool is_draft = false;
  // Of a draft: how many bytes it adds to its base, which counts against the space for drafts. Default: all of them.
  std::optional<uint64_t> written_bytes;
  CommitKind kind = CommitKind::kClose;
  // Unless it is kReplace, the commit fails with kStale if the head of the pinned inode differs from the base. With
  // kAppend, the caller then moves the appended bytes to the end of the head.
  ConflictPolicy conflict = ConflictPolicy::kReplace;
  // Neither of these two changes what the session stores.
  bool is_append = false;  // `revision` only adds bytes after the end of the base.
  bool is_moved_append =
      false;  // `revision` is the head plus an open file's append, and not the contents of that file.

  std::optional<Author> author;
  // What authorized the writes. The file at `fallback_name` receives them only if can_redirect_change() allows it.
  WriteAuthorization fallback_permissions;
  // If not empty, and `conflict` is not kReplace, the commit also fails with kStale if another inode has this name.
  EntryName guarded_name;
  // If not empty, the history key of a draft whose changes `revision` includes. The commit deletes it.
  std::string published_draft_key;
  etcd::Sequence restored_draft_sequence = 0;  // As in HistoryEntry.
  // The commit fails with kStale if replaces_guarded_update() holds, or while any host has a later write lock than one
  // for which is_own_file_lock() holds. A draft and an append to the head ignore them.
  std::vector<GuardLock> guard_locks;
  bool requires_no_write_lock = false;     // The commit fails with kStale while any host has one on the pinned inode.
  std::optional<GuardLock> own_file_lock;  // The grant of `lock_key`. It is stored with `guard_locks`, but not checked.
  bool is_rewrite = false;                 // As in Head.
  // With ConflictPolicy::kReplace: the commit fails with kStale unless the head is the base, or has Head::is_rewrite.
  bool replaces_only_rewrite = false;
  bool is_unconfirmed = false;  // The commit stores the key of UnsyncedCause::kUnconfirmedHead.
  // If not null, further conditions and writes of the commit, which fails with kStale while one of those is false.
  std::shared_ptr<const etcd::Transaction> extension;
};

struct RevisionPinRequest {
  std::shared_ptr<BasePin> base_pin;
  format::Revision base;  // What `base_pin` is expected to pin.
  format::Revision revision;
  // The pins of every chunk that `revision` adds to the base.
  std::vector<std::shared_ptr<UploadPin>> upload_pins;
  std::vector<std::shared_ptr<BasePin>> source_pins;
};

// One host's registration, pins and commits. A fenced session registers again by itself, and with its next heartbeat
// renews the base pins that it can; its upload pins stay invalid. Thread-safe.
class Session {
 public:
  virtual ~Session() = default;

  // Pins the current head. Fails with kStale if the inode is gone or one of `expected_names` does not name it.
  virtual Result<PinnedInode> pin_head(InodeId id, std::span<const EntryName> expected_names,
                                       const CallContext& context) = 0;
  // The same, and may run `read` in the transaction of the pin.
  virtual Result<PinnedInode> pin_head_and_read(InodeId id, std::span<const EntryName> expected_names,
                                                AttachedRead& /*read*/, const CallContext& context) {
    return pin_head(id, expected_names, context);
  }
  // Makes no request. Returns nothing if the caller must use pin_head() after the creation.
  virtual std::optional<PreparedPin> prepare_pin(InodeId new_file_id) = 0;
  // Pins the head or a retained revision. Fails with kNotFound if it is no longer in the history.
  virtual Result<PinnedInode> pin_history(InodeId id, etcd::Sequence sequence, const CallContext& context) = 0;
  // Pins a revision of inode `id` that the image of `root_key` references. `head.sequence` is that of the image root.
  // Fails with kNotFound if that root has been deleted.
  virtual Result<std::shared_ptr<BasePin>> pin_image_revision(const std::string& root_key, InodeId id, const Head& head,
                                                              const CallContext& context) = 0;
  // Pins `revision` a second time. Fails with kConflict if `source` no longer pins it.
  virtual Result<std::shared_ptr<BasePin>> copy_pin(BasePin& source, const format::Revision& revision,
                                                    const CallContext& context) = 0;
  // Pins a revision that is in no history, so that the caller can release the pins of the request. The new pin can be
  // a source pin, and does not survive fencing. Fails with kConflict if the base has moved or a pin is invalid.
  virtual Result<std::shared_ptr<BasePin>> pin_uncommitted_revision(const RevisionPinRequest& request,
                                                                    const CallContext& context) = 0;
  // Makes `pin` valid again after fencing. Fails with kFenced if its revision is neither a head nor in the history.
  virtual Status renew_pin(BasePin& pin, const CallContext& context) = 0;
  // For a pin that etcd has failed to renew in time. Fails unless the chunk store shows that no rollback has followed
  // it.
  virtual Status check_no_rollback(BasePin& /*pin*/, const CallContext& /*context*/) { return {}; }
  virtual Result<std::shared_ptr<UploadPin>> create_upload_pin(const CallContext& context) = 0;

  // Applies `request` exactly once, however often it is called; all its chunks must be durable. It replaces whatever
  // head there is. With kFenced (a pin is invalid) and kStale (no inode to commit to, or the lock was lost) it was not
  // applied.
  //
  // kUnavailable and kCancelled leave the outcome unknown. The commit may then still apply, but never after one that
  // began once this call had returned or `context` had expired. Repeat or cancel it before another request on that
  // pin; otherwise that request cancels it, and fails with kConflict if it had applied.
  virtual Result<CommitResult> commit(const CommitRequest& request, const CallContext& context) = 0;
  // Returns the result of `request`, which is not a draft, if it has applied and so moved the pin. Otherwise nothing
  // sent so far can apply any more, and the pin remains usable. Idempotent.
  virtual Result<std::optional<CommitResult>> cancel_commit(const CommitRequest& request,
                                                            const CallContext& context) = 0;
  // Sets Head::is_synced of commit `sequence`, which need not be the head any more. Does nothing if `pin` has moved to
  // another commit or that one is no longer retained, and makes no request if it is known to be synced.
  virtual Status mark_synced(BasePin& pin, etcd::Sequence sequence, const CallContext& context) = 0;

  // True for a minute after a commit of this host has undone a compaction of the inode, or until one has kept it.
  virtual bool is_compaction_pending(InodeId id) = 0;
  // Returns the cluster's format version. Makes no request.
  virtual uint64_t get_format_version() = 0;
};

}  // namespace sparsefs::metadata
