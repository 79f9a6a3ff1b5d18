#pragma once

#include "base/file.h"
#include "store_server/disk_health.h"

namespace sparsefs::store_server {

// A file of one page, whose write and read show whether a disk works when nothing else uses it. Thread-safe.
class ProbeFile {
 public:
  // Creates the file if there is space, and otherwise in a later probe.
  ProbeFile(std::filesystem::path path, DiskHealth& health);

  // Writes, syncs and reads back the page until that succeeds or `health` has failed. A full disk passes. Blocks on a
  // disk that hangs, unless `health` knows that already.
  Status probe_disk() EXCLUDES(mutex_);

 private:
  Status open_file() REQUIRES(mutex_);
  Status write_and_read_page() EXCLUDES(mutex_);

  const std::filesystem::path path_;
  DiskHealth& health_;
  Mutex mutex_;  // Held across the I/O.
  File file_ GUARDED_BY(mutex_);
  uint8_t fill_byte_ GUARDED_BY(mutex_) = 0;
};

}  // namespace sparsefs::store_server
