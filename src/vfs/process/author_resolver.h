#pragma once

#include <future>

#include "base/thread_pool.h"
#include "metadata/history/author.h"
#include "vfs/process/caller.h"

namespace sparsefs::vfs {

// Describes the process that opens a file for writing. That needs its mmap lock, whose holder may wait for this mount,
// so it runs on another thread, while the open waits for etcd. Thread-safe.
class AuthorResolver {
 public:
  using DescribeFunction = std::function<metadata::Author(ThreadId)>;

  struct Lookup {
    uint32_t uid = 0;
    Deadline deadline;
    std::future<metadata::Author> result;  // Invalid if every thread was busy.
  };

  explicit AuthorResolver(DescribeFunction describe_process, Duration timeout = Duration(200))
      : describe_process_(std::move(describe_process)), timeout_(timeout) {}

  Lookup start_lookup(const Caller& caller);
  // Never null. After the timeout, the result has only the user ID.
  static std::shared_ptr<const metadata::Author> finish_lookup(Lookup lookup);

 private:
  const DescribeFunction describe_process_;
  const Duration timeout_;
  ThreadPool pool_{"proc-author", /*max_thread_count=*/256};
};

}  // namespace sparsefs::vfs
