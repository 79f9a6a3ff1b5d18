#pragma once

#include "base/mutex.h"
#include "metadata/inode.h"
#include "vfs/process/process_inspector.h"

namespace sparsefs::fuse {

// The barrier helper reaches files through the root directory, which the mount's user may lack the permission to
// search. The helper's own GETATTR then gets a mode that lets everyone search. Another caller's check can meet that
// mode in the kernel's inode, so each lookup in such a root is checked again here. Thread-safe.
class RootAccess {
 public:
  // A read-only mount needs no barrier, so its helper never counts as excluded.
  RootAccess(vfs::ProcessInspector& processes, bool is_read_only)
      : processes_(processes), is_read_only_(is_read_only) {}

  static constexpr uint32_t kSearchBits = 0111;

  // Whether the helper needs kSearchBits added to the mode of `root`.
  bool is_helper_excluded(const metadata::Permissions& root) EXCLUDES(mutex_);
  // Fails with kPermissionDenied if `caller` can have passed the kernel's check only with those bits.
  Status check_lookup(const metadata::Permissions& root, const vfs::Caller& caller) EXCLUDES(mutex_);

 private:
  vfs::ProcessInspector& processes_;
  const bool is_read_only_;
  Mutex mutex_;
  std::optional<metadata::Permissions> checked_permissions_ GUARDED_BY(mutex_);
  bool is_helper_excluded_ GUARDED_BY(mutex_) = false;  // By `checked_permissions_`.
};

}  // namespace sparsefs::fuse
