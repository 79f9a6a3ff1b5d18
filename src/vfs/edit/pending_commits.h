#pragma once

#include <set>

#include "vfs/edit/edit_call.h"

// A job that ends with stores in a mapping leaves their commit to the background. That commit gives way to any other,
// with no error, so an edit must not overtake it.
namespace sparsefs::vfs {

class PendingCommits {
 public:
  // Construct it before the read of the heads that it is to check.
  explicit PendingCommits(const EditCall& call);

  // Waits for this host's commits of those of the files `ids` whose writers are gone. Returns whether a head may have
  // moved since the construction.
  Result<bool> wait_for_local_commits(const std::set<InodeId>& ids) const;
  // The same for those that other hosts have begun. Fails with kConflict if one takes too long.
  Result<bool> wait_for_remote_commits(const std::set<InodeId>& ids) const;

 private:
  const EditCall& call_;
  std::vector<KernelInodePointer> changed_nodes_;
};

}  // namespace sparsefs::vfs
