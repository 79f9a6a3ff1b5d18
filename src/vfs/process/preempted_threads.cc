#include "vfs/process/preempted_threads.h"

#include <map>
#include <thread>

namespace sparsefs::vfs {
namespace {

constexpr CpuTime kMaxSectionTime = std::chrono::microseconds(200);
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

void wait_for_preempted_threads(std::span<const ThreadId> thread_ids, const ReadCpuTime& read_cpu_time,
                                const CallContext& context) {
  std::map<ThreadId, CpuTimeMeter> meters;
  for (const ThreadId thread_id : thread_ids) meters.try_emplace(thread_id);
  while (true) {
    for (auto entry = meters.begin(); entry != meters.end();) {
      auto& [thread_id, meter] = *entry;
      const std::optional<CpuTime> cpu_time = read_cpu_time(thread_id);
      const bool may_be_in_section = cpu_time && meter.add_sample(*cpu_time) < kMaxSectionTime;
      entry = may_be_in_section ? std::next(entry) : meters.erase(entry);
    }
    if (meters.empty() || context.is_expired()) return;
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace sparsefs::vfs
