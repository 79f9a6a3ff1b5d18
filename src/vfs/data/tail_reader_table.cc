#include "vfs/data/tail_reader_table.h"

#include <algorithm>
#include <thread>

namespace sparsefs::vfs {
namespace {

using CpuTime = TailReaderTable::CpuTime;

// Each extending write inspects all of them. The thread whose last request is the oldest makes room for a new one.
constexpr size_t kMaxThreadCount = 256;
// Upper bounds on the CPU time between the reference to a page and the read of the size, and on that of a whole call.
constexpr CpuTime kMaxIntervalTime = std::chrono::microseconds(200);
constexpr CpuTime kMaxCallTime = std::chrono::seconds(2);
constexpr std::chrono::microseconds kPollInterval{50};

// The first sample may lag by a scheduler tick, so only the time after its first change is known to follow it.
class CpuTimeMeter {
 public:
  CpuTime add_sample(CpuTime sample) {
    if (!first_sample_) first_sample_ = sample;
    if (!start_ && sample != *first_sample_) start_ = sample;
    return sample - start_.value_or(sample);
  }

 private:
  std::optional<CpuTime> first_sample_;
  std::optional<CpuTime> start_;
};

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
  std::map<ThreadId, CpuTimeMeter> meters;
  uint64_t start = 0;
  {
    MutexLock lock(mutex_);
    needs_announcements_ = !handles_.empty();
    start = use_count_;
    for (const auto& [thread_id, thread] : threads_) {
      if (thread_id != writer_id) meters.try_emplace(thread_id);
    }
  }
  while (true) {
    for (auto entry = meters.begin(); entry != meters.end();) {
      auto& [thread_id, meter] = *entry;
      const std::optional<CpuTime> cpu_time = read_cpu_time(thread_id);
      const bool may_hold_page = cpu_time && may_be_in_earlier_call(thread_id, start, *cpu_time) &&
                                 meter.add_sample(*cpu_time) < kMaxIntervalTime;
      entry = may_hold_page ? std::next(entry) : meters.erase(entry);
    }
    if (meters.empty() || context.is_expired()) return;
    std::this_thread::sleep_for(kPollInterval);
  }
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
