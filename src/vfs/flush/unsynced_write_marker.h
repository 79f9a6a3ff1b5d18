#pragma once

#include "vfs/environment.h"
#include "vfs/inode/inode_table.h"

namespace sparsefs::vfs {

// Stores the metadata::UnsyncedWrite of one open file with `commit=fsync`, which keeps other hosts from publishing the
// file without this host's writes. The caller holds a reference to the file, and no lock. Thread-safe.
class UnsyncedWriteMarker {
 public:
  UnsyncedWriteMarker(const Environment& environment, InodeTable& inodes, KernelInode& node)
      : environment_(environment), inodes_(inodes), node_(node) {}

  // Must precede each change. If the base is empty, the first one stores the key, so that it outlives a crash.
  Status mark_first_save(const Caller& caller);
  // For a close. A base that has bytes is a whole file, which other hosts may publish while this one is editing it.
  Status mark_overwrite(const Caller& caller, ProcessPhase phase);
  // The file is empty, whatever any host has written to an empty base.
  void remove_first_save();
  // The key may have been deleted. Does not wait.
  void reset() { is_first_save_checked_ = false; }

 private:
  Status put_key(const InodeState& state, const CallContext& context);

  const Environment& environment_;
  InodeTable& inodes_;
  KernelInode& node_;
  std::atomic<bool> is_first_save_checked_ = false;
};

}  // namespace sparsefs::vfs
