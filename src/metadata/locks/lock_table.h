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

  const std::vector<Entry>& list_entries() const { return entries_; }
  // Every key that is created after the read has a larger revision.
  etcd::Sequence get_newest_revision() const { return entries_.empty() ? 0 : entries_.back().create_revision; }
  bool has_key(const std::string& key) const;
  // Returns a lock of another holder that conflicts with `range`; an exclusive one if there is one.
  std::optional<LockRange> find_conflict(const std::string& holder_id, const LockRange& range) const;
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
};

}  // namespace sparsefs::metadata
