#pragma once

#include <deque>

#include "metadata/inode.h"
#include "vfs/inode/memory_reservation.h"

namespace sparsefs::vfs {

// The entries that one directory handle has returned, so that a position from telldir() keeps its entry when the
// directory changes. All handles share a memory limit, at which a handle drops its entries. Not thread-safe.
class ListedEntries {
 public:
  struct Entry {
    std::string name;
    metadata::InodeId inode_id = 0;
    uint32_t mode = 0;
  };

  ListedEntries();

  // Does nothing unless it has exactly the entries before `index`.
  void add_entry(uint64_t index, Entry entry);
  // Returns null if it does not have that entry.
  const Entry* find_entry(uint64_t index) const { return index < entries_.size() ? &entries_[index] : nullptr; }
  void clear();

 private:
  std::deque<Entry> entries_;
  uint64_t byte_count_ = 0;
  MemoryReservation memory_;
};

}  // namespace sparsefs::vfs
