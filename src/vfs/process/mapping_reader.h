#pragma once

#include "base/thread_pool.h"
#include "vfs/process/file_references.h"

namespace sparsefs::vfs {

// Puts a timeout on the read of a task's mappings, which waits for its mmap lock. Thread-safe.
class MappingReader {
 public:
  MappingReader(ListMappings list_mappings, Duration timeout)
      : list_mappings_(std::move(list_mappings)), timeout_(timeout) {}

  // Fails with kUnavailable after the timeout, and from then on at once until that read has returned.
  Result<std::vector<procfs::Mapping>> list_mappings(procfs::TaskId id) EXCLUDES(mutex_);

 private:
  static constexpr size_t kMaxReadCount = 64;

  const ListMappings list_mappings_;
  const Duration timeout_;
  Mutex mutex_;
  std::multimap<procfs::TaskId, Deadline> running_reads_ GUARDED_BY(mutex_);
  ThreadPool pool_{"proc-maps", kMaxReadCount};
};

}  // namespace sparsefs::vfs
