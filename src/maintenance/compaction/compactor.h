#pragma once

#include <map>
#include <set>

#include "maintenance/collection/collection.h"
#include "maintenance/compaction/batch_runner.h"
#include "maintenance/compaction/examination_pacer.h"
#include "maintenance/compaction/history_compactor.h"
#include "metadata/session/change_reader.h"

namespace sparsefs::maintenance {

inline constexpr std::string_view kCompactionTaskName = "compaction";

// Compacts the files that it is told about, in the background, together with the compactors of the other maintenance
// processes. Each examines the files that it owns and compacts their histories. A head that needs a batch enters a
// queue that all of them serve. Destruction waits for the running work, which ends early once the stop token of
// `contexts` is set. Thread-safe.
class Compactor {
 public:
  Compactor(etcd::KeyValueStore& etcd, metadata::Session& session, store::ChunkStore& store, ContextFactory contexts,
            uint64_t window_size);
  ~Compactor();

  // Reads the other compactors and the queue, and starts a batch if it can. Call it every second, from one thread.
  Status refresh_queue();
  void record_change(const metadata::FileChange& change) EXCLUDES(mutex_);
  // Finds the files whose changes this process has missed. `files` are all those of the filesystem that have data.
  void record_marked_files(std::span<const MarkedFile> files) EXCLUDES(mutex_);
  // One pass: starts the examination of the files that are waiting, unless a delay is left.
  void schedule_waiting_files() EXCLUDES(mutex_);

 private:
  // What one task passes on to the next task of its file.
  struct FileHints {
    etcd::Sequence last_branch_sequence = 0;
    format::DuplicateRatios duplicate_ratios;
    format::Revision examined_head;
    bool has_unexamined_history = false;
  };

  struct FileState {
    FileHints hints;
    ExaminationPacer pacer;
    std::optional<MarkedFile> last_mark;
    int delay_pass_count = 0;
    int active_pass_count = 0;  // Counts down from the last commit.
  };

  // When an examination includes the history.
  enum class HistoryRule { kNever, kIfHeadIsCompact, kAlways };

  static HistoryRule choose_history_rule(const FileState& file);
  void run_file_task(metadata::InodeId id, FileHints hints, HistoryRule rule) EXCLUDES(mutex_);
  Result<CompactionOutcome> examine_file(metadata::InodeId id, FileHints& hints, HistoryRule rule);
  void update_gauges() const REQUIRES(mutex_);

  CompactionServices services_;
  WorkGroup group_;
  WorkQueue queue_;
  BatchRunner batches_{services_, queue_};
  Mutex mutex_;
  // The sets are subsets of the keys of `files_`, which has no file that is too simple to need compaction.
  std::map<metadata::InodeId, FileState> files_ GUARDED_BY(mutex_);
  std::set<metadata::InodeId> waiting_files_ GUARDED_BY(mutex_);
  // Files that another process owns, and that have changed. They wait here in case it leaves.
  std::set<metadata::InodeId> foreign_files_ GUARDED_BY(mutex_);
  std::set<metadata::InodeId> running_files_ GUARDED_BY(mutex_);
  size_t marked_file_count_ GUARDED_BY(mutex_) = 0;
  ThreadPool file_pool_;  // Last, so that its tasks end before the other members are destroyed.
};

}  // namespace sparsefs::maintenance
