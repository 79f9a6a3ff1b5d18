#pragma once

#include <sys/types.h>

#include <functional>

#include "base/buffer.h"

namespace sparsefs::roofline {

struct MinimalFsOptions {
  bool allows_parallel_writes = true;
  // Replaces read(2) on the FUSE device, if set.
  ssize_t (*read_request)(int descriptor, void* buffer, size_t capacity) = nullptr;
  // These run on any FUSE thread, before the reply to a write and to an fsync.
  std::function<void(ByteSpan)> consume_write = [](ByteSpan) {};
  std::function<void()> wait_for_writes = [] {};
};

// Serves one directory of files that have only a size, until SIGTERM or an unmount. Returns false after an error.
bool serve_minimal_fs(const char* mountpoint, const MinimalFsOptions& options);

}  // namespace sparsefs::roofline
