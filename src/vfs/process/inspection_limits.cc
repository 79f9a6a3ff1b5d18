#include "vfs/process/inspection_limits.h"

#include <fmt/ranges.h>

#include "base/procfs.h"

namespace sparsefs::vfs {
namespace {

std::vector<std::string> list_inspection_limits() {
  if (!procfs::is_of_own_pid_namespace()) {
    return {
        "/proc is not that of the mount's PID namespace, so the changes of a killed writer are committed; mount procfs "
        "there"};
  }
  std::vector<std::string> limits;
  if (!procfs::is_in_initial_pid_namespace()) {
    limits.emplace_back(
        "the changes of a killed writer outside the mount's PID namespace are committed; if jobs run there, start the "
        "mount in the host's PID namespace");
  }
  if (!procfs::has_ptrace_capability()) {
    limits.emplace_back(
        "the mount lacks CAP_SYS_PTRACE, so a crash (SIGSEGV, SIGABRT) of a job that it may not trace, such as another "
        "user's, looks like an exit and commits; run it as root, in a container with --cap-add SYS_PTRACE");
  }
  if (procfs::is_attach_restricted()) {
    limits.emplace_back(
        "kernel.yama.ptrace_scope hides the system calls of jobs from the mount, so stat uses no cached name and "
        "truncate(2) of an open file to 0 commits at its next flush; the mount needs CAP_SYS_PTRACE and a scope below "
        "3");
  }
  return limits;
}

}  // namespace

std::optional<std::string> describe_inspection_limit() {
  const std::vector<std::string> limits = list_inspection_limits();
  if (limits.empty()) return std::nullopt;
  return fmt::to_string(fmt::join(limits, ". Also, "));
}

}  // namespace sparsefs::vfs
