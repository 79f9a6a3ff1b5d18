#include "vfs/process/exit_watcher.h"

#include <poll.h>
#include <sys/ioctl.h>
#include <sys/utsname.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <thread>

#include "vfs/process/exit_listener.h"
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

bool supports_pidfd_status() {
  utsname system{};
  return uname(&system) == 0 && strverscmp(system.release, "6.15") >= 0;
}

// Null if /proc and the pidfd show the status, or if the kernel refuses the subscription.
std::unique_ptr<ExitListener> open_listener(ProcessId process_id) {
  if (supports_pidfd_status() && read_visibility(process_id) == Visibility::kFull) return nullptr;
  return ExitListener::open(process_id).value_or(nullptr);
}

class PidfdWatch final : public ExitWatch {
 public:
  explicit PidfdWatch(ProcessId process_id)
      : process_id_(process_id),
        pidfd_(static_cast<int>(syscall(kPidfdOpenNumber, process_id, 0))),
        listener_(open_listener(process_id)) {}

  bool has_ended() const override {
    if (pidfd_.descriptor() < 0) return procfs::is_absent(process_id_);
    pollfd request{.fd = pidfd_.descriptor(), .events = POLLIN};
    return TEMP_FAILURE_RETRY(poll(&request, 1, 0)) == 1;
  }

  bool may_be_killed() const override {
    // First, because the kernel stores the status for the pidfd before it removes the process from /proc.
    const ProcessStatus status = read_process_status(process_id_);
    if (const std::optional<int> wait_status = read_wait_status(pidfd_)) return WTERMSIG(*wait_status) != 0;
    if (const std::optional<int> wait_status = read_reported_status()) return WTERMSIG(*wait_status) != 0;
    // Before Linux 6.15 a pidfd has no status. That is the usual case after a normal exit too, which must commit.
    if (status.id == kUnknownProcess) return pidfd_.descriptor() < 0 && procfs::is_absent(process_id_);
    return status.phase == ProcessPhase::kKilled;
  }

  bool has_exited_successfully() const override { return read_wait_status(pidfd_) == 0; }

  bool wait_for_normal_exit(const CallContext& context) const override {
    constexpr Duration kPollInterval{1};
    if (!listener_ && !supports_pidfd_status()) return false;
    for (; !context.is_expired(); std::this_thread::sleep_for(kPollInterval)) {
      const std::optional<int> wait_status = read_wait_status(pidfd_).or_else([&] { return read_reported_status(); });
      if (wait_status) return WTERMSIG(*wait_status) == 0;
    }
    return false;
  }

 private:
  std::optional<int> read_reported_status() const {
    return listener_ && has_ended() ? listener_->read_wait_status() : std::nullopt;
  }

  const ProcessId process_id_;
  const File pidfd_;
  const std::unique_ptr<ExitListener> listener_;
};

}  // namespace

std::shared_ptr<const ExitWatch> ExitWatcher::watch_exit(ProcessId process_id) {
  MutexLock lock(mutex_);
  if (auto watch = watches_[process_id].lock(); watch && !watch->has_ended()) return watch;
  std::erase_if(watches_, [](const auto& entry) { return entry.second.expired(); });
  const auto status = procfs::read_status(process_id);
  if (status && !status->has_address_space && read_process_status(process_id).phase == ProcessPhase::kRunning)
    return nullptr;
  auto watch = std::make_shared<const PidfdWatch>(process_id);
  watches_[process_id] = watch;
  return watch;
}

}  // namespace sparsefs::vfs
