#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace sparsefs {

struct SpawnOptions {
  struct Redirection {
    int parent_descriptor;
    int child_descriptor;
  };

  std::string program;                                  // A path, or a name on PATH. Empty: the first argument.
  std::optional<std::vector<std::string>> environment;  // "NAME=value". Absent: that of this process.
  std::vector<Redirection> redirections;                // Applied in order.
  bool is_session_leader = false;
};

// Starts a child with no blocked signals, and returns once it has executed the program. The caller reaps it.
Result<pid_t> spawn_process(std::vector<std::string> arguments, SpawnOptions options = {});

// Describes a status from waitpid(): "exited with status 1" or "was ended by signal 9".
std::string describe_wait_status(int wait_status);

}  // namespace sparsefs
