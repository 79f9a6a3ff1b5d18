#pragma once

#include "vfs/data/direct_writer.h"

namespace sparsefs::vfs {

// Serves copy_file_range(2) by sharing chunks. Thread-safe.
class RangeCloner {
 public:
  RangeCloner(MappableFileTable& mappable_files, DirectWriter& direct_writer)
      : mappable_files_(mappable_files), direct_writer_(direct_writer) {}

  // Returns the number of bytes cloned. On kUnsupported the kernel copies the bytes itself.
  Result<uint64_t> clone_range(FileHandle& source, ByteRange source_range, FileHandle& target, uint64_t target_offset,
                               const Caller& caller);

 private:
  MappableFileTable& mappable_files_;
  DirectWriter& direct_writer_;
};

}  // namespace sparsefs::vfs
