#pragma once

#include <atomic>
#include <map>
#include <optional>
#include <set>

#include "base/call_context.h"
#include "base/mutex.h"
#include "vfs/process/preempted_threads.h"

namespace sparsefs::vfs {

class FileHandle;

// The threads that may be reading the end of one file through the page cache
// (journal/bugs/log-follower-reads-zeros.md).
//
// The kernel pads the last page with zeros. A cached read takes a reference to that page, and then compares its range
// with the size. If a write drops the page and raises the size in between, the read copies the padding. The reader does
// not sleep in that interval, so it has passed it once it sleeps, sends a GETATTR or uses some CPU time. Thread-safe.
class TailReaderTable {
 public:
  // For the opener of a readable page-cache handle, and for a thread that reads its last page.
  void add_thread(const FileHandle& handle, ThreadId thread_id) EXCLUDES(mutex_);
  // The GETATTR with which the kernel begins a read() that would end past the size, unless it has cached attributes.
  void record_read_call(const FileHandle& handle, ThreadId thread_id) EXCLUDES(mutex_);
  void remove_handle(const FileHandle& handle) EXCLUDES(mutex_);
  // Whether the file has grown under its present readers. The kernel must then cache no attributes.
  bool needs_announcements() const { return needs_announcements_; }
  // The last page may have been dropped. The second returns whether that has happened since its previous call.
  void record_page_drop() { has_dropped_page_ = true; }
  bool take_page_drop() { return has_dropped_page_.exchange(false); }

  // Returns once no thread can hold a page that was dropped before this call, or when `context` expires.
  void wait_for_threads(ThreadId writer_id, const ReadCpuTime& read_cpu_time, const CallContext& context)
      EXCLUDES(mutex_);

 private:
  struct Thread {
    uint64_t last_use = 0;   // The value of `use_count_` at its last request.
    uint64_t last_call = 0;  // The same for its last GETATTR.
    std::optional<CpuTime> cpu_time_after_use;
  };

  Thread& record_use(const FileHandle& handle, ThreadId thread_id) REQUIRES(mutex_);
  // Returns false if the thread has begun a read call since `start`, a value of `use_count_`, or has ended its last
  // one.
  bool may_be_in_earlier_call(ThreadId thread_id, uint64_t start, CpuTime cpu_time) EXCLUDES(mutex_);

  Mutex mutex_;
  std::set<const FileHandle*> handles_ GUARDED_BY(mutex_);
  std::map<ThreadId, Thread> threads_ GUARDED_BY(mutex_);
  uint64_t use_count_ GUARDED_BY(mutex_) = 0;
  std::atomic<bool> needs_announcements_ = false;
  std::atomic<bool> has_dropped_page_ = true;  // A handover does not carry this table.
};

}  // namespace sparsefs::vfs
