#pragma once

#include <map>

#include "metadata/history/retention.h"

// Removes expired history entries. Every function is safe to run concurrently with itself, and each of its requests
// has the whole timeout of `context`.
namespace sparsefs::metadata {

struct TrimCounts {
  uint64_t revision_count = 0;  // Entries that were the head.
  uint64_t draft_count = 0;
};

struct TrimReport {
  TrimCounts total;
  std::map<InodeId, TrimCounts> files;  // Those that lost an entry.
};

// Never removes the head. Does nothing if the file is gone.
Result<TrimCounts> trim_file_history(etcd::KeyValueStore& etcd, InodeId id, const RetentionPolicy& policy,
                                     const CallContext& context);
// Deletes the segments that removed files had linked. The cost is proportional to those files.
Status delete_removed_histories(etcd::KeyValueStore& etcd, const CallContext& context);
// Does both, for every file. Reads every history.
Result<TrimReport> trim_history(etcd::KeyValueStore& etcd, const RetentionPolicy& policy, const CallContext& context);

}  // namespace sparsefs::metadata
