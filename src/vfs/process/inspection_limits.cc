#include "vfs/process/inspection_limits.h"

#include <fmt/ranges.h>

#include "base/procfs.h"

namespace sparsefs::vfs {
namespace {

std::vector<std::string> list_inspection_limits() {
  if (!procfs::is_of_own_pid_namespace()) {
    return {
        "/proc is not that of the mount's PID namespace, so every job is hidden and by default cannot write; mount "
        "procfs there"};
  }
  std::vector<std::string> limits;
  if (!procfs::is_in_initial_pid_namespace()) {
    limits.emplace_back(
        "a job outside the mount's PID namespace is hidden and by default cannot write; if jobs run there, start the "
        "mount in the host's PID namespace");
  }
  if (!procfs::has_ptrace_capability()) {
    limits.emplace_back(
        "the mount lacks CAP_SYS_PTRACE, so the jobs of other users are hidden and by default cannot write; run it as "
        "root, in a container with --cap-add SYS_PTRACE");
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
