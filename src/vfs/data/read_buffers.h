#pragma once

#include <sys/types.h>

#include <optional>
#include <vector>

#include "base/procfs.h"
#include "vfs/process/caller.h"

namespace sparsefs::vfs {

// A part of a read call's buffer that lies in a shared writable mapping of a file.
struct MappedBuffer {
  uint64_t source_offset = 0;  // In the file that is being read.
  dev_t device = 0;
  ino_t inode_number = 0;
  ByteRange target_range;  // In the mapped file.
  uint64_t address = 0;

  bool operator==(const MappedBuffer&) const = default;
};

// These implement the methods of ProcessInspector that have their names, with /proc.
std::optional<ByteRange> find_read_call_range(ThreadId thread_id);
std::vector<MappedBuffer> list_mapped_buffers(ThreadId thread_id, ino_t source_inode_number, ByteRange source_range);

}  // namespace sparsefs::vfs
