#pragma once

#include <set>

#include "base/mutex.h"
#include "base/range_map.h"

namespace sparsefs::vfs {

struct SavedPageFaults;

// Attributes the stores to one file's mappings to processes. Writeback names no process, but the request that fills a
// page names the thread that faulted, and each mmap() of a direct handle drops the file's pages. So a page that is
// written back counts as stored by the process that last faulted on it. Thread-safe.
class PageFaultTable {
 public:
  struct Fault {
    uint32_t process_id = 0;

    Fault advance(uint64_t) const { return *this; }
    bool operator==(const Fault&) const = default;
  };

  // Past `max_entry_count` ranges or processes, it forgets the earlier ones.
  explicit PageFaultTable(size_t max_entry_count = 65536) : max_entry_count_(max_entry_count) {}

  void record_fault(ByteRange range, uint32_t process_id) EXCLUDES(mutex_);
  // For a page read that belongs to no known process with a writable mapping.
  void clear_range(ByteRange range) EXCLUDES(mutex_);
  void record_writeback(ByteRange range) EXCLUDES(mutex_);

  bool has_processes() EXCLUDES(mutex_);
  // Those to which a page or a store is attributed.
  std::set<uint32_t> list_processes() EXCLUDES(mutex_);
  // Returns whether a store was attributed to `process_id` since the last call.
  bool take_stores(uint32_t process_id) EXCLUDES(mutex_);
  // Whether take_stores() would return true for a process other than `process_id`.
  bool has_other_stores(uint32_t process_id) EXCLUDES(mutex_);
  // For a process that ends, so that a later one with its ID inherits nothing.
  void remove_process(uint32_t process_id) EXCLUDES(mutex_);

  // For a handover.
  SavedPageFaults export_state() EXCLUDES(mutex_);
  void import_state(const SavedPageFaults& saved) EXCLUDES(mutex_);

 private:
  const size_t max_entry_count_;
  Mutex mutex_;
  RangeMap<Fault> faults_ GUARDED_BY(mutex_);
  std::set<uint32_t> storing_processes_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::vfs
