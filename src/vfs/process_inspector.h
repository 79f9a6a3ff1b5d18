#pragma once

#include <vector>

#include "vfs/caller.h"
#include "vfs/file_references.h"
#include "vfs/read_buffers.h"

namespace sparsefs::vfs {

// The system call that resolves a path.
enum class PathCall {
  kAttributeRead,  // stat, access, readlink and the like.
  kRename,
  kOther,
  kUnknown,
};

// What a request does not say about its caller. Each method names its result for a thread that cannot be inspected.
// Thread-safe.
class ProcessInspector {
 public:
  virtual ~ProcessInspector() = default;

  // Tells read(2) and its variants from a page fault. False if unknown.
  virtual bool is_in_read_call(ThreadId thread_id) = 0;
  // The mappings that receive `source_range` of the file that the thread is reading. Empty if unknown.
  virtual std::vector<MappedBuffer> list_mapped_buffers(ThreadId thread_id, ByteRange source_range) = 0;
  virtual PathCall classify_path_call(ThreadId thread_id) = 0;
  // Can block while any process is in an exec.
  virtual FileReferences find_file_references(dev_t device, ino_t inode_number) = 0;
  // Tells truncate(2) from the truncation in an open with O_TRUNC. False if unknown.
  virtual bool is_truncating_by_path(ThreadId thread_id) = 0;
  // Whether the thread's open has O_CREAT. True if unknown.
  virtual bool may_be_creating(ThreadId thread_id) = 0;
  // The supplementary groups. Empty if unknown.
  virtual std::vector<uint32_t> list_groups(ThreadId thread_id) = 0;
};

}  // namespace sparsefs::vfs
