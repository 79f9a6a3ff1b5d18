#pragma once

#include "fuse/request.h"

namespace sparsefs::fuse {

// Invalidates the kernel's caches with FUSE notifications.
class KernelNotifier final : public vfs::KernelCache {
 public:
  // Must be called before the first request is served.
  void set_session(fuse_session* session) { session_ = session; }

  void invalidate_attributes(vfs::KernelInodeId id) override { fuse_lowlevel_notify_inval_inode(session_, id, -1, 0); }
  void invalidate_pages(vfs::KernelInodeId id, ByteRange range) override {
    fuse_lowlevel_notify_inval_inode(session_, id, static_cast<off_t>(range.offset), static_cast<off_t>(range.length));
  }

 private:
  fuse_session* session_ = nullptr;
};

}  // namespace sparsefs::fuse
