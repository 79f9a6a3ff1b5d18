#pragma once

#include <fcntl.h>

#include <map>
#include <memory>

#include "base/file.h"
#include "fuse/backing_state.h"
#include "fuse/recovery_table.h"
#include "vfs/inode/handle.h"
#include "vfs/kernel.h"

namespace sparsefs::fuse {

// The files of the backing mount that have a handle (journal/stacked-mounts.md). Each is named by its node ID. Most
// calls enter that mount, and so wait for its threads. Thread-safe.
class BackingFileTable final : public vfs::BackingCache {
 public:
  // `root` is the root directory of the backing mount. `has_early_writeback_end` says that the kernel ends the
  // writeback of a page before the mount has replied.
  BackingFileTable(File root, int outer_device, bool has_early_writeback_end, RecoveryTable& recovery_table,
                   BackingState state)
      : root_(std::move(root)),
        outer_device_(outer_device),
        has_early_writeback_end_(has_early_writeback_end),
        recovery_table_(recovery_table),
        state_(std::move(state)) {}

  const File& get_root() const { return root_; }
  BackingState get_state() EXCLUDES(mutex_);

  // Must precede the reply to an outer open, and returns its backing ID. It calls `refresh_size` if the node had no
  // handle. release_handle() must follow, also if it fails.
  Result<int32_t> add_handle(uint64_t handle_id, const vfs::FileHandle& handle,
                             const std::function<Status()>& refresh_size) EXCLUDES(mutex_);
  // For an OPEN of the backing mount. Returns the handle whose outer reply has caused it, or nothing for an open by
  // this process or its helper.
  std::optional<uint64_t> claim_handle(uint64_t node_id, vfs::ThreadId thread_id, int open_flags) EXCLUDES(mutex_);
  // For the RELEASE of either mount. Returns true if the kernel has no other handle with this ID.
  bool release_handle(uint64_t handle_id) EXCLUDES(mutex_);

  bool has_handles(uint64_t node_id) EXCLUDES(mutex_) { return find_initial_size(node_id).has_value(); }
  Result<uint64_t> get_size(uint64_t node_id) const override { return read_size(node_id, AT_STATX_DONT_SYNC); }
  // The size for a LOOKUP, or nothing if the node has no handle.
  std::optional<uint64_t> find_initial_size(uint64_t node_id) EXCLUDES(mutex_);
  // The size for a GETATTR. A reply that changes the size makes its caller truncate the page cache with no lock, so
  // only the caller of set_size() gets another size than the kernel has.
  Result<uint64_t> get_reply_size(uint64_t node_id, vfs::ThreadId thread_id) EXCLUDES(mutex_);

  // Read-ahead advice for a direct handle fills the page cache of the outer inode. So does splice(2) on kernels whose
  // fuse_splice_read() does not use copy_splice_read() for such a handle, and it reads those pages.
  void record_outer_pages(uint64_t node_id) EXCLUDES(mutex_);
  bool may_have_outer_pages(uint64_t node_id) EXCLUDES(mutex_);

  Status set_size(vfs::KernelInodeId id, uint64_t size) override EXCLUDES(mutex_);
  Status write_pages(vfs::KernelInodeId id, uint64_t offset, ByteSpan bytes) override;
  Status write_back_pages(vfs::KernelInodeId id, ByteRange range) override;
  Result<File> open_pages(vfs::KernelInodeId id) override { return open_file(id, O_RDONLY); }
  bool try_read_pages(const File& file, uint64_t offset, MutableByteSpan output) override;

 private:
  struct Resize {
    vfs::ThreadId thread_id = vfs::kUnknownThread;
    uint64_t size = 0;
  };

  Result<File> open_file(uint64_t node_id, int flags) const;
  // `flags` are those of statx(2).
  Result<uint64_t> read_size(uint64_t node_id, int flags) const;
  Result<int32_t> register_file(uint64_t node_id, const std::function<Status()>& refresh_size) const;

  const File root_;
  const int outer_device_;
  const bool has_early_writeback_end_;
  RecoveryTable& recovery_table_;
  Mutex mutex_;
  ConditionVariable changed_;
  BackingState state_ GUARDED_BY(mutex_);
  std::set<uint64_t> registering_node_ids_ GUARDED_BY(mutex_);
  std::map<uint64_t, Resize> resizes_ GUARDED_BY(mutex_);  // By node ID.
  // Spares the mutex where no node has outer pages. It is true at first, for an inherited state.
  std::atomic<bool> may_have_outer_pages_ = true;
};

// Fails unless this process may register backing files with the connection of `device`.
Status check_passthrough_permission(int device);
// Makes the connection of `device` drop its reference to a backing file.
void unregister_backing_file(int device, int32_t backing_id);

}  // namespace sparsefs::fuse
