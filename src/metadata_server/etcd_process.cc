#include "metadata_server/etcd_process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/spawn.h"
#include "base/units.h"

namespace sparsefs::metadata_server {
namespace {

// A leader whose followers are stopping as well would wait 7 s for one to take over.
constexpr Duration kTerminationTimeout{1000};

}  // namespace

Result<std::unique_ptr<EtcdProcess>> EtcdProcess::start(const std::filesystem::path& program,
                                                        std::vector<std::string> arguments, const File& lock) {
  if (access(program.c_str(), X_OK) != 0) return make_system_error(std::format("cannot run {}", program.string()));
  arguments.insert(arguments.begin(), program);
  std::vector<char*> argument_pointers;
  argument_pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) argument_pointers.push_back(argument.data());
  argument_pointers.push_back(nullptr);
  // etcd takes options from ETCD_* variables, and sends peer traffic to a proxy that the environment names.
  char* const environment[] = {nullptr};

  // Not spawn_process(), which cannot set a parent-death signal.
  const pid_t parent_pid = getpid();
  const pid_t pid = fork();
  if (pid < 0) return make_system_error("fork");
  if (pid > 0) return std::unique_ptr<EtcdProcess>(new EtcdProcess(pid));

  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent_pid && fcntl(lock.descriptor(), F_SETFD, 0) == 0) {
    execve(argument_pointers.front(), argument_pointers.data(), environment);
  }
  _exit(127);
}

EtcdProcess::~EtcdProcess() {
  if (!check_running()) return;
  kill(pid_, SIGTERM);
  for (const Deadline deadline = make_deadline(kTerminationTimeout); SteadyClock::now() < deadline;) {
    if (!check_running()) return;
    std::this_thread::sleep_for(Duration(10));
  }
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

Status EtcdProcess::check_running() {
  if (pid_ != 0 && waitpid(pid_, &wait_status_, WNOHANG) == 0) return {};
  pid_ = 0;
  return make_error(ErrorCode::kUnavailable, "etcd {}", describe_wait_status(wait_status_));
}

std::optional<int> EtcdProcess::get_exit_status() const {
  return pid_ == 0 && WIFEXITED(wait_status_) ? std::optional(WEXITSTATUS(wait_status_)) : std::nullopt;
}

}  // namespace sparsefs::metadata_server
