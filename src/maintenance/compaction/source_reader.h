#pragma once

#include <functional>
#include <list>

#include "base/context_factory.h"
#include "base/mutex.h"
#include "store/chunk_store.h"

namespace sparsefs::maintenance {

// Reads the chunks that compaction examines and copies. Most of those are not pinned, so collection may delete them at
// any time. While a store node is down, the store cannot tell a deleted chunk from an unavailable one, and its get
// lasts until the deadline. So etcd decides, and not the store's error (journal/compaction-pacing.md). Thread-safe.
class SourceReader {
 public:
  // Returns whether etcd still retains all revisions that a job reads. Called on the threads of the job's reads.
  using RetentionCheck = std::function<Result<bool>()>;
  // Every read of the job must have a context from `read_contexts`.
  using Job = std::function<Status(const ContextFactory& read_contexts)>;

  // A job's read counts as stalled after `stall_timeout`, and as long again for each 512 KiB.
  explicit SourceReader(store::ChunkStore& store, Duration stall_timeout = std::chrono::seconds(3))
      : store_(store), stall_timeout_(stall_timeout) {}

  // Returns false if a read of the job has failed or stalled, and `is_retained` then returned false.
  Result<bool> run_unpinned_job(const ContextFactory& contexts, const RetentionCheck& is_retained, const Job& job)
      EXCLUDES(mutex_);

  // Fails with kCorrupt for a missing chunk, since compaction takes kNotFound for a removed file.
  Result<format::VerifiedBlocks> read_chunk(const format::ChunkRef& chunk, ByteRange range, const CallContext& context)
      EXCLUDES(mutex_);

 private:
  struct RunningJob {
    std::stop_token stop_token;  // Identifies the job's reads, also those that pass through the shared tree cache.
    std::stop_source cancellation;
    const RetentionCheck* is_retained;
  };

  std::optional<RunningJob> find_job(const CallContext& context) const EXCLUDES(mutex_);
  Result<format::VerifiedBlocks> get_chunk(const format::ChunkRef& chunk, ByteRange range, const CallContext& context);

  store::ChunkStore& store_;
  const Duration stall_timeout_;
  mutable Mutex mutex_;
  std::list<RunningJob> jobs_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::maintenance
