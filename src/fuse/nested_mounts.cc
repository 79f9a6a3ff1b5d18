#include "fuse/nested_mounts.h"

#include <algorithm>
#include <charconv>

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

// mountinfo has a backslash and three octal digits for white space and for a backslash.
std::string decode_mount_path(std::string_view escaped_path) {
  constexpr size_t kEscapeLength = 4;
  std::string path;
  while (!escaped_path.empty()) {
    auto byte = static_cast<uint8_t>(escaped_path.front());
    const bool is_escape = byte == '\\' && escaped_path.size() >= kEscapeLength;
    if (is_escape)
      std::from_chars(&escaped_path[1], std::to_address(escaped_path.begin() + kEscapeLength), byte, /*base=*/8);
    path.push_back(static_cast<char>(byte));
    escaped_path.remove_prefix(is_escape ? kEscapeLength : 1);
  }
  return path;
}

}  // namespace

std::set<std::filesystem::path> list_mount_roots(dev_t device) {
  std::set<std::filesystem::path> roots;
  for (const procfs::TaskId id : procfs::list_processes().value_or(std::vector<procfs::TaskId>())) {
    for (const procfs::Mount& mount : procfs::list_mounts(id)) {
      if (mount.device == device && !mount.root.ends_with("//deleted")) roots.insert(decode_mount_path(mount.root));
    }
  }
  return roots;
}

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
