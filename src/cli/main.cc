#include <malloc.h>
#include <pthread.h>
#include <semaphore.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <iostream>
#include <thread>

#include "base/process.h"
#include "base/thread_start.h"
#include "cli/command.h"
#include "fuse/mount.h"

namespace sparsefs::cli {
namespace {

// Turns SIGTERM and SIGINT into a stop request; a second SIGINT ends the process. It uses a handler and not a signal
// mask, which child processes would inherit.
class StopSignalListener {
 public:
  StopSignalListener() {
    ::sem_init(&signal_received_, 0, 0);
    struct sigaction action = {};
    action.sa_handler = [](int) { ::sem_post(&signal_received_); };
    action.sa_flags = SA_RESTART;
    ::sigaction(SIGTERM, &action, nullptr);
    action.sa_flags |= SA_RESETHAND;
    ::sigaction(SIGINT, &action, nullptr);
    thread_ = std::jthread([this] {
      TEMP_FAILURE_RETRY(::sem_wait(&signal_received_));
      stop_source_.request_stop();
    });
  }
  ~StopSignalListener() { ::sem_post(&signal_received_); }

  std::stop_token get_stop_token() const { return stop_source_.get_token(); }

 private:
  static inline sem_t signal_received_;
  std::stop_source stop_source_;
  std::jthread thread_;
};

// Staging layers and connections need thousands of descriptors, and the usual soft limit is 1024.
void raise_descriptor_limit() {
  rlimit limit = {};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

// glibc creates up to 8 malloc arenas per core, and each keeps the memory that its threads have freed
// (journal/write-memory.md). Each also reserves 64 MiB, and each stack 8 MiB. Under RLIMIT_AS that would leave nothing
// for buffers, and a failed allocation ends the process.
void limit_thread_memory() {
  constexpr uint64_t kArenaSize = 64 * kMiB;
  constexpr uint64_t kMaxArenaCount = 16;
  rlimit limit = {RLIM_INFINITY, RLIM_INFINITY};
  ::getrlimit(RLIMIT_AS, &limit);
  ::mallopt(M_ARENA_MAX, static_cast<int>(std::clamp<uint64_t>(limit.rlim_cur / 8 / kArenaSize, 1, kMaxArenaCount)));
  if (limit.rlim_cur == RLIM_INFINITY) return;
  pthread_attr_t attributes;
  ::pthread_attr_init(&attributes);
  ::pthread_attr_setstacksize(&attributes, kMiB);
  ::pthread_setattr_default_np(&attributes);
  ::pthread_attr_destroy(&attributes);
}

// A process creates each std::jthread during its start, and that throws if the system refuses the thread.
void report_refused_threads() {
  static const std::terminate_handler default_handler = std::get_terminate();
  std::set_terminate([] {
    try {
      if (const std::exception_ptr exception = std::current_exception()) std::rethrow_exception(exception);
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::resource_unavailable_try_again) default_handler();
      std::cerr << kErrorPrefix << make_task_limit_error().message << '\n';
      _exit(1);
    } catch (...) {
      default_handler();
    }
    default_handler();
  });
}

}  // namespace
}  // namespace sparsefs::cli

int main(int argc, char** argv) {
  sparsefs::cli::limit_thread_memory();
  sparsefs::cli::report_refused_threads();
  if (argc == 2 && argv[1] == sparsefs::fuse::kBarrierHelperCommand) return sparsefs::fuse::run_barrier_helper();
  std::signal(SIGPIPE, SIG_IGN);
  sparsefs::cli::raise_descriptor_limit();
  spdlog::set_default_logger(spdlog::stderr_color_mt("sparsefs"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%e%z %^%l%$ %v");
  spdlog::cfg::load_env_levels("SPARSEFS_LOG_LEVEL");
  const sparsefs::cli::StopSignalListener listener;
  return sparsefs::cli::run_command_line(argc, argv, listener.get_stop_token());
}
