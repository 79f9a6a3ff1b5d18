#pragma once

#define FUSE_USE_VERSION 317
#include <fuse_lowlevel.h>

#include "base/metrics.h"
#include "fuse/page_retriever.h"
#include "fuse/writeback_tracker.h"
#include "vfs/kernel.h"

namespace sparsefs::fuse {

// How many page reads, writebacks and RELEASE requests the kernel sends at a time.
// Page reads, writeback and RELEASE are background requests, and wait in one queue once this many are unanswered.
inline constexpr unsigned kMaxBackgroundCount = 2048;

// Invalidates the kernel's caches with FUSE notifications.
class KernelNotifier final : public vfs::KernelCache {
 public:
  // Counts a page read or a writeback while it is served.
  class BackgroundRequest {
   public:
    explicit BackgroundRequest(KernelNotifier& notifier) : count_(notifier.background_count_) { count_.Increment(); }
    ~BackgroundRequest() { count_.Decrement(); }
    BackgroundRequest(const BackgroundRequest&) = delete;
    BackgroundRequest& operator=(const BackgroundRequest&) = delete;

   private:
    prometheus::Gauge& count_;
  };

  // These must be called before the first request after INIT is served.
  void set_session(fuse_session* session, dev_t device) {
    session_ = session;
    device_ = device;
  }
  void enable_direct_mappings() { supports_direct_mappings_ = true; }
  void record_early_writeback_end() { has_early_writeback_end_ = true; }

  Status store_pages(vfs::KernelInodeId id, uint64_t offset, const Buffer& bytes) override {
    // NOLINTNEXTLINE(bugprone-invalid-enum-default-initialization): a memory buffer has no fuse_buf_flags.
    fuse_bufvec buffers{.count = 1, .buf = {{.size = bytes.size(), .mem = bytes.data()}}};
    const int result =
        fuse_lowlevel_notify_store(session_, id, static_cast<off_t>(offset), &buffers, FUSE_BUF_NO_SPLICE);
    if (result == 0) return {};
    return make_error(ErrorCode::kIo, "FUSE_NOTIFY_STORE failed with error number {}", -result);
  }
  Result<Buffer> retrieve_pages(vfs::KernelInodeId id, ByteRange range, const CallContext& context) override {
    return retriever_.retrieve_pages(session_, id, range, context);
  }
  Status wait_for_writebacks(vfs::KernelInode& node, const CallContext& context) override {
    if (!has_early_writeback_end_) return {};
    const auto send_request = [&] {
      return retrieve_pages(node.get_current_id(), {0, 1}, context).transform([](const Buffer&) {});
    };
    return wait_for_queued_writebacks(node.get_id(), send_request, context);
  }
  PageRetriever& get_retriever() { return retriever_; }
  bool supports_direct_mappings() const override { return supports_direct_mappings_; }
  bool is_background_queue_congested() const override { return 2 * background_count_.Value() >= kMaxBackgroundCount; }
  dev_t get_device() const override { return device_; }

 private:
  void send_attribute_invalidation(vfs::KernelInodeId id) override {
    fuse_lowlevel_notify_inval_inode(session_, id, -1, 0);
  }
  void send_page_invalidation(vfs::KernelInodeId id, ByteRange range) override {
    fuse_lowlevel_notify_inval_inode(session_, id, static_cast<off_t>(range.offset), static_cast<off_t>(range.length));
  }

  fuse_session* session_ = nullptr;
  dev_t device_ = 0;
  PageRetriever retriever_;
  prometheus::Gauge& background_count_ = get_gauge("background_requests", "Page reads and writebacks being served");
  std::atomic<bool> has_early_writeback_end_ = false;
  std::atomic<bool> supports_direct_mappings_ = false;
};

}  // namespace sparsefs::fuse
