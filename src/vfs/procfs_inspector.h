#pragma once

#include "vfs/process_inspector.h"

namespace sparsefs::vfs {

// Reads /proc. Most of its files need permission to trace the thread, which root has.
class ProcfsInspector final : public ProcessInspector {
 public:
  bool is_in_read_call(ThreadId thread_id) override { return vfs::is_in_read_call(thread_id); }
  std::vector<MappedBuffer> list_mapped_buffers(ThreadId thread_id, ByteRange source_range) override {
    return vfs::list_mapped_buffers(thread_id, source_range);
  }
  PathCall classify_path_call(ThreadId thread_id) override;
  FileReferences find_file_references(dev_t device, ino_t inode_number) override {
    return scan_file_references(device, inode_number);
  }
  bool is_truncating_by_path(ThreadId thread_id) override;
  bool may_be_creating(ThreadId thread_id) override;
  std::vector<uint32_t> list_groups(ThreadId thread_id) override;
};

}  // namespace sparsefs::vfs
