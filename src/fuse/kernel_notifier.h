#pragma once

#define FUSE_USE_VERSION 317
#include <fuse_lowlevel.h>

#include "vfs/kernel.h"

namespace sparsefs::fuse {

// Invalidates the kernel's caches with FUSE notifications.
class KernelNotifier final : public vfs::KernelCache {
 public:
  // Both must be called before the first request after INIT is served.
  void set_session(fuse_session* session, dev_t device) {
    session_ = session;
    device_ = device;
  }
  void enable_direct_mappings() { supports_direct_mappings_ = true; }

  void invalidate_attributes(vfs::KernelInodeId id) override { fuse_lowlevel_notify_inval_inode(session_, id, -1, 0); }
  void invalidate_pages(vfs::KernelInodeId id, ByteRange range) override {
    fuse_lowlevel_notify_inval_inode(session_, id, static_cast<off_t>(range.offset), static_cast<off_t>(range.length));
  }
  bool supports_direct_mappings() const override { return supports_direct_mappings_; }
  dev_t get_device() const override { return device_; }

 private:
  fuse_session* session_ = nullptr;
  dev_t device_ = 0;
  std::atomic<bool> supports_direct_mappings_ = false;
};

}  // namespace sparsefs::fuse
