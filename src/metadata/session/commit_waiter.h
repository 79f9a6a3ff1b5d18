#pragma once

#include "metadata/session/pin_registry.h"

// Orders the commits of one file, so that a request that is delayed in the network never replaces a commit that began
// after it was sent, although its host may be dead. journal/delayed-commits.md has the argument and the alternatives.
//
// An uncontended commit requires that the head is unchanged since a revision that its host has seen, and that the file
// has no waiter. Any other commit writes a waiter key before each attempt. The attempt requires that write to be the
// latest of its key, and every waiter of the file to have been written since the commit began. So a commit applies
// only once each attempt sent before it began has applied or become impossible, while simultaneous commits do not
// obstruct one another. A commit with a `conflict` policy instead requires its base, and deletes every waiter. It
// first gives those of an unlink or a rename some time.
namespace sparsefs::metadata {

std::vector<etcd::Compare> make_uncontended_conditions(InodeId id, etcd::Sequence observed_revision);

// Of the waiter keys of unlink and rename.
std::string format_removal_waiter_prefix(InodeId id);

// The waiter key of one commit. Destruction deletes it in the background, before any pin that is released later.
class CommitWaiter {
 public:
  // etcd must have reached `known_revision`, which may be 0.
  CommitWaiter(PinRegistry& registry, InodeId id, etcd::Sequence known_revision);
  ~CommitWaiter();
  CommitWaiter(const CommitWaiter&) = delete;
  CommitWaiter& operator=(const CommitWaiter&) = delete;

  InodeId get_inode_id() const { return inode_id_; }
  const std::string& get_key() const { return key_; }
  // For a key that the commit has deleted.
  void mark_deleted() { is_deleted_ = true; }

  // Holds if every waiter of the file was written after `start_revision`.
  etcd::Compare require_no_older_waiter(etcd::Sequence start_revision) const;
  // Deletes the waiters that make that condition false, and returns whether there was one. It is always safe: an
  // attempt that depends on one fails, and a living host repeats it.
  Result<bool> evict_older_waiters(etcd::KeyValueStore& etcd, etcd::Sequence start_revision,
                                   const CallContext& context) const;

 private:
  PinRegistry& registry_;
  const InodeId inode_id_;
  const std::string prefix_;
  const std::string key_;
  bool is_deleted_ = false;
};

}  // namespace sparsefs::metadata
