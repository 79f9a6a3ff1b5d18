#pragma once

#include <map>

#include "base/thread_pool.h"
#include "metadata/history/unsynced_writes.h"
#include "vfs/flush/discard_table.h"

namespace sparsefs::vfs {

// Stores the keys of discards that etcd did not take in time, once it does. A key is dropped when its discard has been
// reported or its file written again, so DiscardTable bounds their number. Thread-safe.
class MissingKeyWriter {
 public:
  MissingKeyWriter(const Environment& environment, DiscardTable& discards)
      : environment_(environment), discards_(discards) {}
  ~MissingKeyWriter() { stop_source_.request_stop(); }

  void add_write(metadata::UnsyncedWrite write) EXCLUDES(mutex_);

 private:
  void store_keys() EXCLUDES(mutex_);
  // Ends the task if it returns nothing.
  std::optional<metadata::UnsyncedWrite> take_next_write() EXCLUDES(mutex_);

  const Environment& environment_;
  DiscardTable& discards_;
  std::stop_source stop_source_;
  Mutex mutex_;
  std::map<InodeId, metadata::UnsyncedWrite> writes_ GUARDED_BY(mutex_);
  bool is_running_ GUARDED_BY(mutex_) = false;
  ThreadPool pool_{"missing-keys", 1};
};

}  // namespace sparsefs::vfs
