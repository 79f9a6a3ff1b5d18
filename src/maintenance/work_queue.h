#pragma once

#include <map>
#include <set>

#include "maintenance/work_group.h"

namespace sparsefs::maintenance {

struct WorkItem {
  uint64_t id = 0;
  uint64_t byte_count = 0;  // Of the work that is left.
  uint64_t argument = 0;    // The task defines it.
  Timestamp creation_time;
  std::string holder_id;  // The member that has claimed it, or empty.
  etcd::Sequence mod_revision = 0;
};

struct WorkBacklog {
  uint64_t item_count = 0;
  uint64_t byte_count = 0;
  Duration max_age{};
};

// Returns what is queued or running for the task, in all processes.
Result<WorkBacklog> read_work_backlog(etcd::KeyValueStore& etcd, std::string_view task_name,
                                      const CallContext& context);

// The long jobs of a WorkGroup's task, in etcd. Ownership by hash gives the members uneven shares, so any member with
// spare capacity claims the next item. A claim ends when its holder leaves the group or expires; like ownership, it
// excludes no one for certain. Thread-safe.
class WorkQueue {
 public:
  static constexpr size_t kMaxItemCount = 4096;

  WorkQueue(etcd::KeyValueStore& etcd, std::string_view task_name, WorkGroup& group);

  // Also refreshes the group. The methods without a context answer as of the last refresh and this process's later
  // updates.
  Status refresh_items(const CallContext& context) EXCLUDES(mutex_);
  bool contains_item(uint64_t id) const EXCLUDES(mutex_);
  bool has_claimable_item() const EXCLUDES(mutex_);
  // Then add no item.
  bool is_full() const EXCLUDES(mutex_);
  WorkBacklog get_backlog() const EXCLUDES(mutex_);

  // Does nothing if the queue has the item.
  Status add_item(uint64_t id, uint64_t byte_count, uint64_t argument, const CallContext& context) EXCLUDES(mutex_);
  // Takes the item that has waited longest, preferring those that this member owns. Returns nothing if none is left.
  Result<std::optional<WorkItem>> claim_item(const CallContext& context) EXCLUDES(mutex_);
  // Ends the claim. The item goes to the end of the queue, or is removed if `item.byte_count` is 0. Does nothing if
  // another member has taken it over. After a failure, this member claims the item again.
  Status release_item(WorkItem item, const CallContext& context) EXCLUDES(mutex_);

 private:
  bool is_claimable(const WorkItem& item) const REQUIRES(mutex_);
  // Stores `item`, or deletes it, if its key still has `item.mod_revision`. Returns the item as etcd has it afterwards.
  Result<std::optional<WorkItem>> update_item(const WorkItem& item, const CallContext& context) EXCLUDES(mutex_);

  etcd::KeyValueStore& etcd_;
  const std::string prefix_;
  WorkGroup& group_;
  mutable Mutex mutex_;  // Ordered before that of the group.
  std::map<uint64_t, WorkItem> items_ GUARDED_BY(mutex_);
  std::set<uint64_t> held_ids_ GUARDED_BY(mutex_);  // From the start of a claim until the end of its release.
  std::set<uint64_t> lost_ids_ GUARDED_BY(mutex_);  // Claimed by others since the last refresh.
};

}  // namespace sparsefs::maintenance
