#pragma once

#include <set>

#include "metadata/inode.h"
#include "vfs/flush/death_rules.h"
#include "vfs/process/process_inspector.h"

namespace sparsefs::vfs {

// The discards of one file on this host that no fsync, rename or link has reported. Part of the handover state.
struct DiscardEntry {
  ProcessTime death_time;  // Of the writer's death, or of its close.
  DiscardFacts facts;      // Without those of the caller.
  Timestamp mtime;
  uint64_t close_number = 0;              // Tells the discards of one file apart.
  std::set<ProcessId> remaining_writers;  // The writers that started before `death_time`, or at an unknown time.
  metadata::InodeId directory_id = 0;
  // If `facts.has_saved_draft`. 0 in an entry of release 0.3.0, which means the newest draft of this host.
  etcd::Sequence draft_sequence = 0;
  // The inode's mtime in the metadata at the discard. Another value there is from a later utime(2).
  std::optional<Timestamp> stored_mtime;
  std::set<ProcessId> informed_processes;  // Those whose flush of the discarded changes has returned an error.
  bool has_unsynced_key = false;           // The format version had the keys of unsynced writes at the first change.
  // If not empty, the discarded changes only overwrote these ranges, between an fsync and the close. HDF5 marks its
  // header so. Their loss needs no error once the next save has overwritten them too.
  std::vector<ByteRange> ranges_after_sync;
  std::set<ProcessId> later_lock_holders;  // They opened the file under a lock that was granted after `death_time`.
  SteadyClock::time_point discard_time;    // Of the last discard. Not kept over a restart, like those below.
  bool is_reported_by_unlock = false;
  bool is_reported_by_utime = false;
  // Of the unsynced closes whose closers are watched: the largest size, and the changed ranges, or none if unknown.
  std::optional<uint64_t> closed_size;
  std::vector<ByteRange> closed_ranges;
};

}  // namespace sparsefs::vfs
