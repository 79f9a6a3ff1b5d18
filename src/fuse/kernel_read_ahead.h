#pragma once

#include <sys/types.h>

#include "base/file.h"
#include "base/mutex.h"

namespace sparsefs::fuse {

// Sets the kernel's read-ahead for each open. The kernel has one setting for a mount, but copies it into a file when
// the reply to its open arrives. Of two concurrent opens, one can get the other's value, which costs only time or
// bytes. Only root may change it. Thread-safe.
class KernelReadAhead {
 public:
  // `device` is that of the mount with the page cache. Call it before the first request.
  void set_device(dev_t device) EXCLUDES(mutex_);
  // Call it directly before the reply to an open of that mount.
  void prepare_open(int open_flags) EXCLUDES(mutex_);

 private:
  File setting_;
  Mutex mutex_;
  std::string_view value_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::fuse
