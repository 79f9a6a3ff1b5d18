#pragma once

#include <filesystem>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/units.h"

namespace sparsefs {

// Starts the message with which a failed command ends its standard error.
inline constexpr std::string_view kErrorPrefix = "sparsefs: ";

// Names one process for ever, unlike a PID, which the kernel reuses.
struct ProcessIdentity {
  int pid = 0;
  std::string start_time;  // The boot ID and the clock tick at which the process started.
};

// A pidfd, through which a signal cannot reach any other process.
class Process {
 public:
  // Returns nothing if the process has exited.
  static std::optional<Process> open(const ProcessIdentity& identity);
  // Returns `leader`, if it runs, and the members of its session whose working directory is `directory`.
  static std::vector<Process> list_session_members(const ProcessIdentity& leader,
                                                   const std::filesystem::path& directory);

  void send_signal(int signal_number) const;
  // Returns false if `deadline` passes first.
  bool wait_for_exit(Deadline deadline) const;

 private:
  explicit Process(File descriptor) : descriptor_(std::move(descriptor)) {}

  File descriptor_;
};

// Starts `command` in a new session, which no signal of the caller's terminal reaches. It has no input, and no other
// descriptors than the given standard output and error. `environment` adds to that of this process.
Result<pid_t> spawn_daemon(std::vector<std::string> command, int output_descriptor, int error_descriptor,
                           std::vector<std::string> environment = {});

// This executable, started in a session of its own, which reports readiness with systemd's notification protocol.
class Daemon {
 public:
  // Appends the daemon's output to `log_path`.
  static Result<Daemon> start(const std::vector<std::string>& arguments, const std::filesystem::path& log_path);

  const ProcessIdentity& get_identity() const { return identity_; }
  // Does not block. Fails, with the end of the log, if the daemon has exited.
  Result<bool> poll_readiness();
  // Returns the last lines that this daemon logged.
  std::string read_log_tail() const;

 private:
  ProcessIdentity identity_;
  File notification_socket_;
  std::filesystem::path log_path_;
  uint64_t log_offset_ = 0;
  bool is_ready_ = false;
};

// The daemon's side of the protocol. Removes NOTIFY_SOCKET from the environment, so that etcd does not report for it.
class ReadinessNotifier {
 public:
  ReadinessNotifier();
  void notify_ready() const;
  // Tells systemd that this process replaces the service's main process.
  void notify_main_process() const;

 private:
  void send_message(std::string_view message) const;

  std::string socket_name_;
};

// Returns the last few lines of a log, from `start_offset` on.
std::vector<std::string> read_last_lines(const std::filesystem::path& path, uint64_t start_offset = 0);

Result<std::filesystem::path> get_executable_path();

}  // namespace sparsefs
