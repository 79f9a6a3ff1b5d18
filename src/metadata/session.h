#pragma once

#include <memory>
#include <vector>

#include "metadata/inode.h"

namespace sparsefs::metadata {

// Keeps one committed revision from collection. Destruction unpins in the background and never blocks.
class BasePin {
 public:
  virtual ~BasePin() = default;
};

// Keeps every chunk stored under one upload ID from collection. Destruction unpins in the background.
class UploadPin {
 public:
  virtual ~UploadPin() = default;
  virtual format::UploadId get_upload_id() const = 0;
};

struct PinnedInode {
  std::shared_ptr<BasePin> pin;
  Inode inode;  // inode.head is the pinned revision.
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
  // If set, and the head is no longer the base, the revision is only appended to the history.
  bool only_if_base_is_head = false;
};

struct CommitResult {
  InodeId inode_id = 0;
  etcd::Sequence sequence = 0;
  bool is_head = true;
  // Set if the head that the commit replaced was a compaction of its base. Best effort.
  std::optional<format::Revision> replaced_compaction;
};

// One host's registration, pins and commits. A fenced session registers again by itself, and with its next heartbeat
// renews the base pins that it can; its upload pins stay invalid. Thread-safe.
class Session {
 public:
  virtual ~Session() = default;

  // Pins the current head. Fails with kStale if the inode is gone or one of `expected_names` does not name it.
  virtual Result<PinnedInode> pin_head(InodeId id, std::span<const EntryName> expected_names,
                                       const CallContext& context) = 0;
  // Pins a retained revision. Fails with kNotFound if it is no longer in the history.
  virtual Result<PinnedInode> pin_history(InodeId id, etcd::Sequence sequence, const CallContext& context) = 0;
  // Pins `revision` a second time. Fails with kConflict if `source` no longer pins it.
  virtual Result<std::shared_ptr<BasePin>> copy_pin(BasePin& source, const format::Revision& revision,
                                                    const CallContext& context) = 0;
  // Makes `pin` valid again after fencing. Fails with kFenced if its revision is neither a head nor in the history.
  virtual Status renew_pin(BasePin& pin, const CallContext& context) = 0;
  virtual Result<std::shared_ptr<UploadPin>> create_upload_pin(const CallContext& context) = 0;

  // Applies `request` exactly once, however often it is called; all its chunks must be durable. kUnavailable and
  // kCancelled leave the outcome unknown: repeat the request before any other commit on that pin. With kFenced (a pin
  // is invalid) and kStale (no inode to commit to) it was not applied.
  virtual Result<CommitResult> commit(const CommitRequest& request, const CallContext& context) = 0;

  // True for a minute after a commit of this host has undone a compaction of the inode, or until one has kept it.
  virtual bool is_compaction_pending(InodeId id) = 0;
};

}  // namespace sparsefs::metadata
