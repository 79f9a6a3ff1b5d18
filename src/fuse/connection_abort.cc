#include "fuse/connection_abort.h"

#include <fcntl.h>
#include <linux/mount.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include "base/procfs.h"
#include "fuse/connection_keeper.h"
#include "fuse/handover.h"
#include "fuse/local_socket.h"

namespace sparsefs::fuse {
namespace {

// The connection in the recovery table of a daemon. Only its threads that have not exited still show descriptors.
std::optional<ConnectionState> find_served_connection(procfs::TaskId pid) {
  const std::string table_name = std::format("/memfd:{} (deleted)", RecoveryTable::kFileLabel);
  for (const procfs::TaskId thread_id : procfs::list_threads(pid).value_or(std::vector<procfs::TaskId>{})) {
    for (const int descriptor : procfs::list_descriptors(thread_id).value_or(std::vector<int>{})) {
      if (procfs::read_link(thread_id, std::format("fd/{}", descriptor)).value_or("") != table_name) continue;
      const auto contents = File::open(std::format("/proc/{}/fd/{}", thread_id, descriptor), O_RDONLY)
                                .and_then(RecoveryTable::read_contents);
      if (contents) return contents->connection;
    }
  }
  return std::nullopt;
}

// Waits until only the zombie main thread is left, and so every descriptor is closed. Returns false after
// kDaemonExitTimeout.
Result<bool> wait_for_daemon_exit(procfs::TaskId pid, const std::stop_token& stop_token) {
  const Deadline deadline = make_deadline(kDaemonExitTimeout);
  while (procfs::list_threads(pid).value_or(std::vector<procfs::TaskId>{}).size() > 1) {
    if (SteadyClock::now() >= deadline) return false;
    if (!sleep_unless_stopped(Duration(10), stop_token)) return make_error(ErrorCode::kCancelled, "interrupted");
  }
  return true;
}

}  // namespace

int open_abort_file(dev_t device) {
  const std::string name = std::format("{}/abort", minor(device));
  if (geteuid() != 0) return open(("/sys/fs/fuse/connections/" + name).c_str(), O_WRONLY | O_CLOEXEC);
  // Containers seldom mount the control filesystem, but root can have a private instance.
  const File context(static_cast<int>(syscall(SYS_fsopen, "fusectl", FSOPEN_CLOEXEC)));
  syscall(SYS_fsconfig, context.descriptor(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0);
  const File root(static_cast<int>(syscall(SYS_fsmount, context.descriptor(), FSMOUNT_CLOEXEC, 0)));
  return openat(root.descriptor(), name.c_str(), O_WRONLY | O_CLOEXEC);
}

Status abort_abandoned_connection(const MountOptions& options, const std::stop_token& stop_token) {
  const Result<File> socket = connect_to_mount_process(options.data_directory);
  if (!socket) return {};
  const auto pid = static_cast<procfs::TaskId>(TRY(get_peer_credentials(*socket)).pid);
  const Result<procfs::TaskStatus> status = procfs::read_status(pid);
  if (!status || !status->is_zombie || TRY(wait_for_daemon_exit(pid, stop_token))) return {};
  const std::optional<ConnectionState> connection = find_served_connection(pid);
  if (!connection) return {};
  // The daemon's descriptors keep that device number from being reused.
  if (connection->backing_device != 0)
    std::ignore = write(File(open_abort_file(connection->backing_device)).descriptor(), "1", 1);
  if (connection->identity.device != get_device(options.mountpoint)) return {};
  spdlog::warn("aborting the connection of process {}, which was killed and cannot exit", pid);
  if (write(File(open_abort_file(connection->identity.device)).descriptor(), "1", 1) != 1) {
    return make_error(ErrorCode::kIo,
                      "cannot abort the connection of killed process {}: run `umount --force {}` as root", pid,
                      options.mountpoint.string());
  }
  TRY(wait_for_daemon_exit(pid, stop_token));
  return {};
}

}  // namespace sparsefs::fuse
