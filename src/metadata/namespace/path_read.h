#pragma once

#include "metadata/namespace/entry_hints.h"
#include "metadata/namespace/namespace.h"

namespace sparsefs::metadata {

// The gets of the entries and inodes of a predicted path. `steps` and `hints` must outlive it.
class PathRead {
 public:
  // etcd applies updates serially, and counting subdirectories takes linear time. With `is_in_update` the counts are
  // therefore taken from `hints`, and read separately for a directory that has changed since.
  PathRead(etcd::Transaction& transaction, std::span<const PathStep> steps, EntryHints& hints, bool is_in_update);

  // Returns PathInodes::inodes, and corrects the hint of the first step that it leaves out.
  std::vector<std::optional<Inode>> decode_result(etcd::KeyValueStore& etcd, const etcd::TransactionResult& result,
                                                  const CallContext& context) const;

 private:
  struct StepGets {
    etcd::ResultHandle entry;
    etcd::ResultHandle inode_keys;
    std::optional<etcd::ResultHandle> subdirectories;
  };

  Result<Inode> decode_step_inode(etcd::KeyValueStore& etcd, size_t index, const etcd::TransactionResult& result,
                                  const CallContext& context) const;

  std::span<const PathStep> steps_;
  EntryHints& hints_;
  std::vector<StepGets> gets_;
};

}  // namespace sparsefs::metadata
