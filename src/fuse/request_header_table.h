#pragma once

#include <linux/fuse.h>

#include <memory>
#include <vector>

#include "base/file.h"
#include "base/mutex.h"

namespace sparsefs::fuse {

// The headers of the requests that this process has read, in memory that the helper shares, so that the helper can
// answer them after a crash. The kernel itself stores each header here, so no crash falls between a read and its
// record. Thread-safe.
class RequestHeaderTable {
 public:
  using Slot = std::shared_ptr<fuse_in_header>;

  static Result<std::unique_ptr<RequestHeaderTable>> create();
  ~RequestHeaderTable();

  // The slot must not outlive the table. If the table is full, it is private memory.
  Slot allocate_slot() EXCLUDES(mutex_);
  const File& get_file() const { return file_; }

  // Includes requests that have been answered. The kernel refuses a second reply, and never reuses a request's ID.
  static Result<std::vector<fuse_in_header>> read_headers(const File& file);

 private:
  struct alignas(64) Entry {  // Threads must not share a cache line.
    fuse_in_header header;
  };

  RequestHeaderTable(File file, std::span<Entry> entries) : file_(std::move(file)), entries_(entries) {}

  const File file_;
  const std::span<Entry> entries_;
  Mutex mutex_;
  size_t used_count_ GUARDED_BY(mutex_) = 0;
  std::vector<fuse_in_header*> free_headers_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::fuse
