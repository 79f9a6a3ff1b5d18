#pragma once

#include <optional>
#include <vector>

#include "etcd/key_value_store.h"
#include "metadata/inode.h"
#include "metadata/locks/lock_range.h"

namespace sparsefs::metadata {

enum class LockKind {
  kShared,
  kExclusive,
  kWriter,    // Ignored. Release 0.4.0 writes it with `mount.exact_lock_ranges`.
  kWaiter,    // A blocked exclusive request.
  kUpgrader,  // A blocked exclusive request whose owner holds a lock on the file.
};

std::string_view get_kind_name(LockKind kind);
std::string format_kind_prefix(InodeId id, LockKind kind);
// "<kind prefix><holder ID>/<number>", and ":<first>:<last>" unless `range` is the whole file.
std::string format_lock_key(InodeId id, LockKind kind, std::string_view holder_id, uint64_t number,
                            const LockRange& range);
// Of the waiter keys of lock_queue.h, which sort after every other key that counts.
std::string format_queue_prefix(InodeId id);

// The lock keys of one file at one revision of etcd, and what they permit. A holder never conflicts with itself.
class LockTable {
 public:
  struct Entry {
    std::string key;
    std::string holder_id;
    etcd::Sequence create_revision = 0;
    LockKind kind = LockKind::kShared;
    LockRange range;
  };

  struct Request {
    std::string holder_id;
    LockRange range;
    std::string queue_key;  // Of its own entry, if it has one.
  };

  static Result<LockTable> read(etcd::KeyValueStore& etcd, InodeId id, const CallContext& context);
  // Leaves out the queue of lock_queue.h, and for a shared `mode` everything but the exclusive locks.
  static Result<LockTable> read_conflicting_kinds(etcd::KeyValueStore& etcd, InodeId id, LockMode mode,
                                                  const CallContext& context);
  // The two steps of read_conflicting_kinds().
  static etcd::Get make_get(InodeId id, LockMode mode);
  static Result<LockTable> decode(InodeId id, std::span<const etcd::KeyValue> stored_keys, etcd::Sequence sequence);

  const std::vector<Entry>& list_entries() const { return entries_; }
  // Every key that is created after the read has a larger revision.
  etcd::Sequence get_newest_revision() const { return entries_.empty() ? 0 : entries_.back().create_revision; }
  // Of the read. The result of read() has 0.
  etcd::Sequence get_sequence() const { return sequence_; }
  bool has_key(const std::string& key) const;
  // Returns a lock of another holder that conflicts with `range`; an exclusive one if there is one.
  std::optional<LockRange> find_conflict(const std::string& holder_id, const LockRange& range) const;
  // Returns the locks of other holders that conflict with `range`, and the waiters for it that were created up to
  // `ticket`. The newest comes first.
  std::vector<const Entry*> list_blockers(const std::string& holder_id, const LockRange& range,
                                          etcd::Sequence ticket = 0) const;
  // Whether a conflicting lock excludes `request`.
  bool is_blocked(const Request& request) const;
  // Counts the earlier waiters that `request` competes with. If it is not blocked, it passes those that wait for other
  // bytes.
  size_t get_queue_position(const Request& request) const;
  // Whether the holder of `request` and that of an earlier upgrade each wait for a lock of the other.
  bool has_upgrade_deadlock(const Request& request) const;

 private:
  std::span<const Entry> list_earlier_entries(const Request& request) const;
  bool holds_conflicting_lock(const std::string& holder_id, const LockRange& range) const;

  std::vector<Entry> entries_;  // Oldest first.
  etcd::Sequence sequence_ = 0;
};

}  // namespace sparsefs::metadata
