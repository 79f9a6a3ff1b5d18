#include "vfs/process/writer_admission.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <atomic>

#include "base/procfs.h"

namespace sparsefs::vfs {
namespace {

std::string_view describe_cause_and_remedy(ThreadId thread_id, Visibility visibility) {
  if (thread_id == kUnknownThread) {
    return "it is outside the mount's PID namespace. Start the mount in the host's PID namespace";
  }
  if (!procfs::is_of_own_pid_namespace()) return "/proc is not that of the mount's PID namespace. Mount procfs there";
  if (visibility == Visibility::kUntraceable) {
    return "the mount may not trace it. Run the mount as root with CAP_SYS_PTRACE";
  }
  return "/proc does not show it, as under hidepid. Run the mount as root with CAP_SYS_PTRACE";
}

}  // namespace

Status check_writer_visibility(const Caller& caller, Visibility visibility) {
  const bool is_admitted =
      visibility == Visibility::kUntraceable ? caller.uid == geteuid() : visibility != Visibility::kHidden;
  if (is_admitted) return {};
  auto refusal = make_error(ErrorCode::kPermissionDenied,
                            "refused write access to thread {} of uid {}, whose death would commit an unfinished edit: "
                            "{}, or set the policy commit=fsync on the directory, or accept that risk with "
                            "mount.allow_hidden_writers",
                            caller.thread_id, caller.uid, describe_cause_and_remedy(caller.thread_id, visibility));
  static std::atomic<Deadline> next_log_time;
  if (SteadyClock::now() >= next_log_time.load()) {
    next_log_time = make_deadline(std::chrono::seconds(1));
    spdlog::error("{}", refusal.error().message);
  }
  return refusal;
}

}  // namespace sparsefs::vfs
