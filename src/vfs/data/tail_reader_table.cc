#include "vfs/data/tail_reader_table.h"

#include <algorithm>
#include <vector>

namespace sparsefs::vfs {
namespace {

// Each extending write inspects all of them. The thread whose last request is the oldest makes room for a new one.
constexpr size_t kMaxThreadCount = 256;
// An upper bound on the CPU time of a read call.
constexpr CpuTime kMaxCallTime = std::chrono::seconds(2);

}  // namespace

void TailReaderTable::add_thread(const FileHandle& handle, ThreadId thread_id) {
  MutexLock lock(mutex_);
  record_use(handle, thread_id);
}

void TailReaderTable::record_read_call(const FileHandle& handle, ThreadId thread_id) {
  MutexLock lock(mutex_);
  Thread& thread = record_use(handle, thread_id);
  thread.last_call = thread.last_use;
}

void TailReaderTable::remove_handle(const FileHandle& handle) {
  MutexLock lock(mutex_);
  handles_.erase(&handle);
  if (!handles_.empty()) return;
  threads_.clear();
  needs_announcements_ = false;
}

void TailReaderTable::wait_for_threads(ThreadId writer_id, const ReadCpuTime& read_cpu_time,
                                       const CallContext& context) {
  std::vector<ThreadId> reader_ids;
  uint64_t start = 0;
  {
    MutexLock lock(mutex_);
    needs_announcements_ = !handles_.empty();
    start = use_count_;
    for (const auto& [thread_id, thread] : threads_) {
      if (thread_id != writer_id) reader_ids.push_back(thread_id);
    }
  }
  const auto read_time_in_call = [&](ThreadId thread_id) {
    const std::optional<CpuTime> cpu_time = read_cpu_time(thread_id);
    return cpu_time && may_be_in_earlier_call(thread_id, start, *cpu_time) ? cpu_time : std::nullopt;
  };
  wait_for_preempted_threads(reader_ids, read_time_in_call, context);
}

TailReaderTable::Thread& TailReaderTable::record_use(const FileHandle& handle, ThreadId thread_id) {
  handles_.insert(&handle);
  if (threads_.size() == kMaxThreadCount && !threads_.contains(thread_id)) {
    threads_.erase(std::ranges::min_element(threads_, {}, [](const auto& entry) { return entry.second.last_use; }));
  }
  Thread& thread = threads_[thread_id];
  thread.last_use = ++use_count_;
  thread.cpu_time_after_use.reset();
  return thread;
}

bool TailReaderTable::may_be_in_earlier_call(ThreadId thread_id, uint64_t start, CpuTime cpu_time) {
  MutexLock lock(mutex_);
  const auto found = threads_.find(thread_id);
  if (found == threads_.end()) return false;
  Thread& thread = found->second;
  if (!thread.cpu_time_after_use) thread.cpu_time_after_use = cpu_time;
  if (cpu_time - *thread.cpu_time_after_use < kMaxCallTime) return thread.last_call <= start;
  threads_.erase(found);
  return false;
}

}  // namespace sparsefs::vfs
