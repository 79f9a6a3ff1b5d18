#pragma once

#include "vfs/environment.h"
#include "vfs/inode/inode_table.h"

namespace sparsefs::vfs {

// The calls of a FlushExecutor that wait for the kernel or the cluster. The caller holds a reference to the file,
// and no lock. Thread-safe.
class FlushIo {
 public:
  FlushIo(const Environment& environment, InodeTable& inodes, KernelInode& node)
      : environment_(environment), services_(environment.services), inodes_(inodes), node_(node) {}

  // See WriteBarrier.
  Status run_at_barrier(const std::function<void()>& action, const std::stop_token& stop_token = {}) const;
  void write_back_pages(const std::stop_token& stop_token = {}) const;
  // Must follow a discard.
  void replace_pages_and_size() const;
  // Returns the base of the first of `edits` for which is_checkpoint_edit() holds. Bytes that cannot be read count as
  // changed.
  std::optional<overlay::ChangeNumber> find_protected_base(std::span<const overlay::Edit> edits,
                                                           bool is_file_locked) const;
  // For the log. Does not wait.
  std::string describe_file() const;

 private:
  bool is_base_synced() const;

  const Environment& environment_;
  const Services& services_;
  InodeTable& inodes_;
  KernelInode& node_;
};

}  // namespace sparsefs::vfs
