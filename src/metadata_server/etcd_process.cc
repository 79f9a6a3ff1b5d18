#include "metadata_server/etcd_process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/memory_cgroup.h"
#include "base/spawn.h"
#include "base/units.h"

namespace sparsefs::metadata_server {
namespace {

// A leader whose followers are stopping as well would wait 7 s for one to take over.
constexpr Duration kTerminationTimeout{1000};

// With Go's default, garbage collection takes a large part of etcd's CPU time in a burst (journal/metadata-bursts.md).
// The heap may therefore grow to five times its live size, within half of the machine's memory.
std::vector<std::string> make_go_variables() {
  const uint64_t memory_size = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * getpagesize();
  if (find_limited_cgroup(read_file("/proc/self/cgroup").value_or(""), procfs::list_mounts(procfs::kSelf), memory_size))
    return {};
  return {"GOGC=400", std::format("GOMEMLIMIT={}", memory_size / 2)};
}

std::vector<char*> make_pointer_array(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (std::string& text : strings) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

}  // namespace

Result<std::unique_ptr<EtcdProcess>> EtcdProcess::start(const std::filesystem::path& program,
                                                        std::vector<std::string> arguments, const File& lock) {
  if (access(program.c_str(), X_OK) != 0) return make_system_error(std::format("cannot run {}", program.string()));
  arguments.insert(arguments.begin(), program);
  const std::vector<char*> argument_pointers = make_pointer_array(arguments);
  // etcd takes options from ETCD_* variables, and sends peer traffic to a proxy that the environment names.
  std::vector<std::string> variables = make_go_variables();
  const std::vector<char*> environment = make_pointer_array(variables);

  // Not spawn_process(), which cannot set a parent-death signal.
  const pid_t parent_pid = getpid();
  const pid_t pid = fork();
  if (pid < 0) return make_system_error("fork");
  if (pid > 0) return std::unique_ptr<EtcdProcess>(new EtcdProcess(pid));

  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent_pid && fcntl(lock.descriptor(), F_SETFD, 0) == 0) {
    execve(argument_pointers.front(), argument_pointers.data(), environment.data());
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
