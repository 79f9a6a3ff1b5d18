#pragma once

#include "vfs/edit/edit_call.h"

namespace sparsefs::vfs {

// The working copies and clones that have a writer when the mount stops. Its later stores to a mapping are lost with no
// error, so their edits and merges must fail. The object holds their pins, for which a publication waits.
class InterruptedWriters {
 public:
  // Must follow FileCommitter::stop_files().
  InterruptedWriters(InodeTable& inodes, FileCommitter& committer);
  ~InterruptedWriters();
  InterruptedWriters(const InterruptedWriters&) = delete;
  InterruptedWriters& operator=(const InterruptedWriters&) = delete;

  // Must follow the last commits of those files.
  Status record_lost_writes(const Services& services, const CallContext& context) const;

 private:
  InodeTable& inodes_;
  std::vector<KernelInodePointer> nodes_;
};

}  // namespace sparsefs::vfs
