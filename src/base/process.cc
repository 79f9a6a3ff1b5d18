#include "base/process.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <fstream>

#include "base/hash.h"
#include "base/procfs.h"
#include "base/spawn.h"

namespace sparsefs {
namespace {

// The glibc headers that the build targets predate these calls (Linux 5.3).
constexpr long kPidfdSendSignal = 424;
constexpr long kPidfdOpen = 434;
constexpr std::string_view kReadyMessage = "READY=1";

// Returns an empty string if there is no such process.
std::string read_start_time(int pid) {
  static const std::string boot_id = procfs::read_boot_id();
  const auto statistics = procfs::read_statistics(pid);
  return statistics ? std::format("{}/{}", boot_id, statistics->start_time) : "";
}

// Calls bind or sendto with the address of a socket whose name is a path, or abstract if it starts with '@'.
template <typename Call>
auto call_with_socket_address(const std::string& name, Call call) {
  sockaddr_un address = {.sun_family = AF_UNIX};
  const size_t length = name.copy(address.sun_path, sizeof address.sun_path);
  if (name.starts_with('@')) address.sun_path[0] = '\0';
  return call(reinterpret_cast<const sockaddr*>(&address), offsetof(sockaddr_un, sun_path) + length);
}

}  // namespace

Result<pid_t> spawn_daemon(std::vector<std::string> command, int output_descriptor, int error_descriptor,
                           std::vector<std::string> environment) {
  // An inherited pipe or lock would otherwise stay open for the life of the daemon.
  for (const int descriptor : procfs::list_descriptors(procfs::kSelf).value_or(std::vector<int>{})) {
    if (descriptor > STDERR_FILENO) ::fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  }
  for (char** variable = environ; *variable; ++variable) environment.emplace_back(*variable);
  const File input = TRY(File::open("/dev/null", O_RDONLY));
  return spawn_process(std::move(command), {.environment = std::move(environment),
                                            .redirections = {{input.descriptor(), STDIN_FILENO},
                                                             {output_descriptor, STDOUT_FILENO},
                                                             {error_descriptor, STDERR_FILENO}},
                                            .is_session_leader = true});
}

std::optional<Process> Process::open(const ProcessIdentity& identity) {
  // The start time is compared after the pidfd is open, which proves that the pidfd is that process.
  Process process(File(static_cast<int>(::syscall(kPidfdOpen, identity.pid, 0))));
  if (process.descriptor_.descriptor() < 0 || read_start_time(identity.pid) != identity.start_time) return std::nullopt;
  if (process.wait_for_exit(SteadyClock::now())) return std::nullopt;
  return process;
}

std::vector<Process> Process::list_session_members(const ProcessIdentity& leader,
                                                   const std::filesystem::path& directory) {
  std::vector<Process> members;
  const std::string start_time = read_start_time(leader.pid);
  const bool is_pid_reused = !start_time.empty() && start_time != leader.start_time;
  if (leader.pid == 0 || is_pid_reused) return members;
  if (auto process = open(leader)) members.push_back(*std::move(process));
  for (const procfs::TaskId id : procfs::list_processes().value_or(std::vector<procfs::TaskId>{})) {
    const auto pid = static_cast<int>(id);
    if (pid == leader.pid || ::getsid(pid) != leader.pid) continue;
    auto process = open({pid, read_start_time(pid)});
    if (process && procfs::read_link(id, "cwd") == directory) members.push_back(*std::move(process));
  }
  return members;
}

void Process::send_signal(int signal_number) const {
  ::syscall(kPidfdSendSignal, descriptor_.descriptor(), signal_number, nullptr, 0);
}

bool Process::wait_for_exit(Deadline deadline) const {
  pollfd request = {.fd = descriptor_.descriptor(), .events = POLLIN};
  const auto get_timeout = [&] {
    return std::max(Duration(0), std::chrono::ceil<Duration>(deadline - SteadyClock::now()));
  };
  return TEMP_FAILURE_RETRY(::poll(&request, 1, get_timeout().count())) > 0;
}

Result<Daemon> Daemon::start(const std::vector<std::string>& arguments, const std::filesystem::path& log_path) {
  Daemon daemon;
  const std::string socket_name = "@sparsefs-" + generate_random_id();
  daemon.notification_socket_ = File(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  const auto bind_socket = std::bind_front(::bind, daemon.notification_socket_.descriptor());
  if (call_with_socket_address(socket_name, bind_socket) != 0) return make_system_error("cannot bind " + socket_name);

  const File log = TRY(File::open(log_path, O_WRONLY | O_CREAT | O_APPEND));
  daemon.log_path_ = log_path;
  daemon.log_offset_ = ::lseek(log.descriptor(), 0, SEEK_END);
  std::vector<std::string> command{TRY(get_executable_path())};
  command.insert(command.end(), arguments.begin(), arguments.end());
  ::unsetenv("NOTIFY_SOCKET");
  daemon.identity_.pid =
      TRY(spawn_daemon(std::move(command), log.descriptor(), log.descriptor(), {"NOTIFY_SOCKET=" + socket_name}));
  daemon.identity_.start_time = read_start_time(daemon.identity_.pid);
  return daemon;
}

Result<bool> Daemon::poll_readiness() {
  if (int status = 0; ::waitpid(identity_.pid, &status, WNOHANG) != 0) {
    return make_error(ErrorCode::kIo, "{}; {}", describe_wait_status(status), read_log_tail());
  }
  std::array<char, 64> message{};
  const ssize_t length = ::recv(notification_socket_.descriptor(), message.data(), message.size(), 0);
  is_ready_ |= length > 0 && std::string_view(message.data(), length) == kReadyMessage;
  return is_ready_;
}

std::string Daemon::read_log_tail() const {
  const std::vector<std::string> lines = read_last_lines(log_path_, log_offset_);
  std::string text = log_path_.string() + (lines.empty() ? " has no new lines" : " ends with:");
  for (const std::string& line : lines) text += "\n  " + line;
  return text;
}

ReadinessNotifier::ReadinessNotifier() {
  if (const char* name = std::getenv("NOTIFY_SOCKET")) socket_name_ = name;
  ::unsetenv("NOTIFY_SOCKET");
}

void ReadinessNotifier::notify_ready() const { send_message(kReadyMessage); }

void ReadinessNotifier::notify_main_process() const { send_message(std::format("MAINPID={}", ::getpid())); }

void ReadinessNotifier::send_message(std::string_view message) const {
  if (socket_name_.empty()) return;
  const File socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  // A failure means that the starter no longer waits.
  call_with_socket_address(socket_name_,
                           std::bind_front(::sendto, socket.descriptor(), message.data(), message.size(), 0));
}

std::vector<std::string> read_last_lines(const std::filesystem::path& path, uint64_t start_offset) {
  constexpr size_t kLineCount = 5;
  constexpr std::streamoff kMaxLength = 16 * kKiB;
  std::ifstream log(path, std::ios::ate);
  log.seekg(std::max<std::streamoff>(start_offset, log.tellg() - kMaxLength));
  std::vector<std::string> lines;
  for (std::string line; std::getline(log, line);) {
    if (lines.size() == kLineCount) lines.erase(lines.begin());
    lines.push_back(line);
  }
  return lines;
}

Result<std::filesystem::path> get_executable_path() { return procfs::read_link(procfs::kSelf, "exe"); }

}  // namespace sparsefs
