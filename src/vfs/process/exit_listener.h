#pragma once

#include <memory>

#include "base/call_context.h"
#include "base/mutex.h"
#include "base/procfs.h"

namespace sparsefs::vfs {

// Gets the wait status of one process from the kernel's process connector, which needs no permission to trace it and
// also works after it is reaped. The kernel reports each thread directly after it has become a zombie. Thread-safe.
class ExitListener {
 public:
  // Needs the initial network, PID and user namespaces, and before Linux 6.6 CAP_NET_ADMIN.
  static Result<std::unique_ptr<ExitListener>> open(procfs::TaskId process_id);

  explicit ExitListener(File socket) : socket_(std::move(socket)) {}
  ~ExitListener();
  ExitListener(const ExitListener&) = delete;
  ExitListener& operator=(const ExitListener&) = delete;

  // For a process that has ended. Returns the status of a thread that a signal has killed, or else that of the main
  // thread. Only the first calls wait for it, for a second at most.
  std::optional<int> read_wait_status() EXCLUDES(mutex_);

 private:
  const File socket_;
  Mutex mutex_;
  std::optional<Deadline> deadline_ GUARDED_BY(mutex_);
  std::optional<int> wait_status_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::vfs
