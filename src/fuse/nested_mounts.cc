#include "fuse/nested_mounts.h"

#include <algorithm>

#include "base/mutex.h"
#include "base/procfs.h"

namespace sparsefs::fuse {
namespace {

Mutex scan_mutex;
Deadline result_expiry GUARDED_BY(scan_mutex);
bool last_result GUARDED_BY(scan_mutex) = false;

bool has_mount_below_device(const std::vector<procfs::Mount>& mounts, dev_t device) {
  return std::ranges::any_of(mounts, [&](const procfs::Mount& outer) {
    if (outer.device != device) return false;
    const std::string prefix = std::filesystem::path(outer.mount_point) / "";
    return std::ranges::any_of(mounts,
                               [&](const procfs::Mount& inner) { return inner.mount_point.starts_with(prefix); });
  });
}

}  // namespace

// The link to a process's mount namespace would save repeated reads, but can wait for an exec that waits for this
// mount.
bool has_nested_mount(dev_t device) {
  const MutexLock lock(scan_mutex);
  if (SteadyClock::now() < result_expiry) return last_result;
  const auto process_ids = procfs::list_processes();
  last_result = !process_ids || std::ranges::any_of(*process_ids, [device](procfs::TaskId id) {
    return has_mount_below_device(procfs::list_mounts(id), device);
  });
  result_expiry = make_deadline(std::chrono::seconds(1));
  return last_result;
}

}  // namespace sparsefs::fuse
