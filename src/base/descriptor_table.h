#pragma once

#include <cerrno>
#include <functional>

namespace sparsefs {

// Runs `action` on a new thread whose descriptor table is private and empty, and waits for it. `action` must use no
// descriptor of the process, so it must not log, and must close those that it opens. Does nothing if the system refuses
// the thread or the table.
void run_with_empty_descriptor_table(const std::function<void()>& action);

// Returns the Result of `read`, which is repeated as above after EMFILE: RLIMIT_NOFILE applies to each table.
auto run_despite_descriptor_limit(const auto& read) {
  errno = 0;
  auto result = read();
  if (!result && errno == EMFILE) run_with_empty_descriptor_table([&] { result = read(); });
  return result;
}

}  // namespace sparsefs
