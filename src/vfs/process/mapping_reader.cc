#include "vfs/process/mapping_reader.h"

#include <future>

namespace sparsefs::vfs {

Result<std::vector<procfs::Mapping>> MappingReader::list_mappings(procfs::TaskId id) {
  const auto make_timeout_error = [id] {
    return make_error(ErrorCode::kUnavailable, "task {} blocks the read of its mappings", id);
  };
  const Deadline deadline = make_deadline(timeout_);
  std::multimap<procfs::TaskId, Deadline>::iterator entry;
  {
    MutexLock lock(mutex_);
    const auto [oldest, end] = running_reads_.equal_range(id);
    if ((oldest != end && oldest->second <= SteadyClock::now()) || running_reads_.size() >= kMaxReadCount)
      return make_timeout_error();
    entry = running_reads_.emplace(id, deadline);
  }
  std::packaged_task task([this, id, entry] {
    auto mappings = list_mappings_(id);
    MutexLock lock(mutex_);
    running_reads_.erase(entry);
    return mappings;
  });
  auto result = task.get_future();
  pool_.submit(std::move(task));
  if (result.wait_until(deadline) != std::future_status::ready) return make_timeout_error();
  return result.get();
}

}  // namespace sparsefs::vfs
