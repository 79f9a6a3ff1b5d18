#pragma once

#include <set>

#include "base/thread_pool.h"
#include "vfs/data/prefill_plan.h"
#include "vfs/inode/handle.h"
#include "vfs/kernel.h"

namespace sparsefs::vfs {

struct SavedPrefiller;
struct ObjectTables;

// Fills the page cache ahead of a scan. The kernel's own read-ahead allocates each page on the reader's thread, whose
// CPU time then limits the scan (journal/page-cache-prefill.md).
//
// Unlike a page read, a store takes its page locks only after the bytes were read, so it could undo the invalidation
// that follows a change. A file is therefore prefilled only while it is clean and has no writer.
//
// The pages are charged to the mount's cgroup, which cannot evict those that a job locks. So nothing is prefilled for a
// reader outside the mount's memory limit (journal/bugs/locked-mapping-kills-mount.md). Thread-safe.
class PagePrefiller {
 public:
  PagePrefiller(const PrefillOptions& options, KernelCache& kernel_cache);
  ~PagePrefiller() { stop_all_scans(); }

  // Must follow PageCacheGuard::record_page_read(). Returns the bytes of `range` if it has them.
  std::optional<Buffer> record_page_read(const FileHandle& handle, ByteRange range, ThreadId reader_id)
      EXCLUDES(mutex_);
  // Must succeed before `handle` can change its file. Waits for the running stores, and allows none until the handle is
  // removed. Fails if `stop_token` ends the wait.
  Status add_writer(const FileHandle& handle, const std::stop_token& stop_token) EXCLUDES(mutex_);
  // Must precede the release of each handle. The last reader of a file waits for the running stores.
  void remove_handle(const FileHandle& handle) EXCLUDES(mutex_);
  // Nothing is stored after it returns.
  void stop_all_scans() EXCLUDES(mutex_);
  // No store begins during a pause. Does not wait for the running ones.
  void set_paused(bool is_paused) EXCLUDES(mutex_);
  bool is_idle() EXCLUDES(mutex_);

  // For a handover.
  SavedPrefiller export_state(ObjectTables& tables) EXCLUDES(mutex_);
  void import_state(const SavedPrefiller& saved, const ObjectTables& tables) EXCLUDES(mutex_);

 private:
  // The prefill of one file. The mutable fields are guarded by `mutex_`.
  struct Scan {
    const KernelInodePointer node;
    const KernelInodeId id;  // With the cache generation.
    const std::shared_ptr<overlay::OpenFile> file;
    PrefillPlan plan;
    std::set<const FileHandle*> readers;
    std::stop_source stop_source;
    size_t worker_count = 0;
    std::once_flag memory_limit_check;
  };

  PrefillPlan resume_or_create_plan(const std::shared_ptr<overlay::OpenFile>& file, uint64_t file_size)
      REQUIRES(mutex_);
  void suspend_plan(const Scan& scan) REQUIRES(mutex_);
  // Returns whether the plan has work.
  bool schedule_ranges(Scan& scan) REQUIRES(mutex_);
  void run_worker(Scan& scan, ThreadId reader_id) EXCLUDES(mutex_);
  std::optional<ByteRange> take_range(Scan& scan) EXCLUDES(mutex_);
  Status prefill_range(Scan& scan, ByteRange range) EXCLUDES(mutex_);
  // Returns false if `stop_token` ends the wait for the running stores.
  bool stop_scan(KernelInodeId id, const std::stop_token& stop_token) REQUIRES(mutex_);

  const PrefillOptions options_;
  KernelCache& kernel_cache_;
  Mutex mutex_;
  ConditionVariable store_finished_;
  bool is_stopped_ GUARDED_BY(mutex_);
  bool is_paused_ GUARDED_BY(mutex_) = false;
  std::map<KernelInodeId, std::shared_ptr<Scan>> scans_ GUARDED_BY(mutex_);
  std::map<KernelInodeId, std::set<const FileHandle*>> writers_ GUARDED_BY(mutex_);
  // torch.load() closes the handle of its visits before its mapping has a page fault. A scan must end with its last
  // reader, after which the file may change. The mapping's scan resumes its plan, without any bytes.
  std::map<std::weak_ptr<overlay::OpenFile>, PrefillPlan, std::owner_less<>> suspended_plans_ GUARDED_BY(mutex_);
  std::multiset<KernelInodeId> running_stores_ GUARDED_BY(mutex_);
  ThreadPool pool_;
};

}  // namespace sparsefs::vfs
