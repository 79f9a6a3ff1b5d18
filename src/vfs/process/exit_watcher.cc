#include "vfs/process/exit_watcher.h"

#include <sys/ioctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "vfs/process/process_files.h"

namespace sparsefs::vfs {
namespace {

// The first version of `struct pidfd_info`, which older kernel headers lack.
struct PidfdInfo {
  uint64_t mask = 0;
  uint64_t cgroup_id = 0;
  std::array<uint32_t, 11> ids{};
  int32_t wait_status = 0;
};
static_assert(sizeof(PidfdInfo) == 64);

constexpr int kPidfdOpenNumber = 434;
constexpr auto kPidfdGetInfo = _IOWR(0xFF, 11, PidfdInfo);
constexpr uint64_t kPidfdInfoExit = 1 << 3;

// Returns nothing until the process is reaped.
std::optional<int> read_wait_status(const File& pidfd) {
  PidfdInfo info{.mask = kPidfdInfoExit};
  if (ioctl(pidfd.descriptor(), kPidfdGetInfo, &info) != 0 || (info.mask & kPidfdInfoExit) == 0) return std::nullopt;
  return info.wait_status;
}

}  // namespace

void ExitWatcher::watch_exit(ProcessId process_id) {
  File pidfd(static_cast<int>(syscall(kPidfdOpenNumber, process_id, 0)));
  MutexLock lock(mutex_);
  watches_[process_id] = {std::move(pidfd), ++last_watch_number_};
  if (watches_.size() <= kMaxProcessCount) return;
  watches_.erase(std::ranges::min_element(watches_, {}, [](const auto& entry) { return entry.second.number; }));
}

bool ExitWatcher::was_killed(ProcessId process_id) {
  // First, because the kernel stores the status for the pidfd before it removes the process from /proc.
  const ProcessPhase phase = read_process_status(process_id).phase;
  MutexLock lock(mutex_);
  const auto found = watches_.find(process_id);
  const std::optional<int> wait_status = found == watches_.end() ? std::nullopt : read_wait_status(found->second.pidfd);
  return wait_status ? WTERMSIG(*wait_status) != 0 : phase == ProcessPhase::kKilled;
}

}  // namespace sparsefs::vfs
