#include "base/spawn.h"

#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>

#include "base/thread_start.h"

namespace sparsefs {
namespace {

std::vector<char*> make_pointer_array(std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1);
  std::ranges::transform(strings, pointers.begin(), [](std::string& text) { return text.data(); });
  return pointers;
}

}  // namespace

Result<pid_t> spawn_process(std::vector<std::string> arguments, SpawnOptions options) {
  const std::string program = options.program.empty() ? arguments.at(0) : options.program;
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  for (const auto [parent, child] : options.redirections) ::posix_spawn_file_actions_adddup2(&actions, parent, child);
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  ::posix_spawnattr_setsigmask(&attributes, &no_signals);
  ::posix_spawnattr_setflags(&attributes,
                             POSIX_SPAWN_SETSIGMASK | (options.is_session_leader ? POSIX_SPAWN_SETSID : 0));
  pid_t pid = 0;
  const int error = ::posix_spawnp(&pid, program.c_str(), &actions, &attributes, make_pointer_array(arguments).data(),
                                   options.environment ? make_pointer_array(*options.environment).data() : environ);
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error == EAGAIN) return std::unexpected(make_task_limit_error());
  if (error != 0) return make_error(ErrorCode::kIo, "cannot run {}: {}", program, std::strerror(error));
  return pid;
}

std::string describe_wait_status(int wait_status) {
  return WIFSIGNALED(wait_status) ? std::format("was ended by signal {}", WTERMSIG(wait_status))
                                  : std::format("exited with status {}", WEXITSTATUS(wait_status));
}

}  // namespace sparsefs
