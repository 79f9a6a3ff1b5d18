#pragma once

#include <map>
#include <set>

#include "maintenance/collection/collection.h"
#include "maintenance/compaction/examination_pacer.h"
#include "maintenance/compaction/head_compactor.h"
#include "maintenance/compaction/history_compactor.h"
#include "metadata/session/change_reader.h"

namespace sparsefs::maintenance {

// Compacts the files that it is told about, in the background and a few at a time. Destruction waits for the running
// batches, which end early once the stop token of `contexts` is set. Thread-safe.
class Compactor {
 public:
  Compactor(etcd::KeyValueStore& etcd, metadata::Session& session, store::ChunkStore& store, ContextFactory contexts,
            uint64_t window_size);

  void record_change(const metadata::FileChange& change) EXCLUDES(mutex_);
  // Finds the files whose changes this process has missed. `files` are all those of the filesystem that have data.
  void record_marked_files(std::span<const MarkedFile> files) EXCLUDES(mutex_);
  // One pass: starts the files that are waiting, unless a delay is left.
  void schedule_waiting_files() EXCLUDES(mutex_);

 private:
  // What one task passes on to the next task of its file.
  struct FileHints {
    etcd::Sequence last_branch_sequence = 0;
    format::DuplicateRatios duplicate_ratios;
    format::Revision examined_head;
  };

  struct FileState {
    FileHints hints;
    ExaminationPacer pacer;
    std::optional<MarkedFile> last_mark;
    int delay_pass_count = 0;  // An attempt that fails can copy gigabytes for nothing.
  };

  void run_file_task(metadata::InodeId id, FileHints hints) EXCLUDES(mutex_);
  Result<CompactionOutcome> compact_file(metadata::InodeId id, FileHints& hints);
  void update_gauges() const REQUIRES(mutex_);

  CompactionServices services_;
  HeadCompactor head_compactor_{services_};
  Mutex mutex_;
  // The sets are subsets of the keys of `files_`, which has no file that is too simple to need compaction.
  std::map<metadata::InodeId, FileState> files_ GUARDED_BY(mutex_);
  std::set<metadata::InodeId> waiting_files_ GUARDED_BY(mutex_);
  std::set<metadata::InodeId> running_files_ GUARDED_BY(mutex_);
  size_t marked_file_count_ GUARDED_BY(mutex_) = 0;
  ThreadPool file_pool_;  // Last, so that its tasks end before the other members are destroyed.
};

}  // namespace sparsefs::maintenance
