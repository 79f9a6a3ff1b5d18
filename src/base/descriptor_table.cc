#include "base/descriptor_table.h"

#include <unistd.h>

#include <climits>
#include <csignal>
#include <system_error>
#include <thread>

namespace sparsefs {

void run_with_empty_descriptor_table(const std::function<void()>& action) {
  // close_range(2) and CLOSE_RANGE_UNSHARE, which older C libraries lack.
  constexpr int kCloseRangeNumber = 436;
  constexpr unsigned kUnshareFlag = 1U << 1;
  try {
    std::thread([&] {
      sigset_t signals;
      sigfillset(&signals);
      pthread_sigmask(SIG_BLOCK, &signals, nullptr);  // A handler may use a descriptor.
      if (syscall(kCloseRangeNumber, 0U, UINT_MAX, kUnshareFlag) == 0) action();
    }).join();
  } catch (const std::system_error&) {
    return;
  }
}

}  // namespace sparsefs
