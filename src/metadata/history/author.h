#pragma once

#include <cstdint>
#include <string>

namespace sparsefs::metadata {

// The process that made a commit. Only `uid` comes from the kernel: a process can choose the rest, so nothing may
// depend on it. An unknown value is 0 or empty.
struct Author {
  uint32_t uid = 0;
  uint32_t process_id = 0;  // In the PID namespace of the mount.
  std::string command;      // The program and its script, without any other argument.
  std::string slurm_job_id;
  std::string pod;  // The name of a Kubernetes pod, or else its UID.

  bool operator==(const Author&) const = default;
};

}  // namespace sparsefs::metadata
