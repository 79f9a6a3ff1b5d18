#pragma once

#define FUSE_USE_VERSION 317
#include <fuse_lowlevel.h>

#include "base/metrics.h"
#include "fuse/backing_file_table.h"
#include "fuse/page_exclusion.h"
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
  void set_backing_mount(fuse_session* session, std::unique_ptr<BackingFileTable> files) {
    backing_session_ = session;
    backing_files_ = std::move(files);
  }
  void enable_direct_mappings() { supports_direct_mappings_ = true; }
  void record_early_writeback_end() { has_early_writeback_end_ = true; }

  bool has_early_writeback_end() const { return has_early_writeback_end_; }
  // Null without a backing mount.
  BackingFileTable* get_backing_files() { return backing_files_.get(); }
  vfs::BackingCache* get_backing_cache() override { return backing_files_.get(); }
  void invalidate_backing_attributes(vfs::KernelInodeId id) {
    fuse_lowlevel_notify_inval_inode(backing_session_, id, -1, 0);
  }
  // Frees the backing inode and the pages of a node that no longer exists.
  void evict_backing_file(vfs::KernelInodeId id) {
    const std::string name = std::to_string(id);
    fuse_lowlevel_notify_inval_entry(backing_session_, FUSE_ROOT_ID, name.c_str(), name.size());
  }
  // See BackingFileTable::record_outer_pages().
  void invalidate_outer_pages(vfs::KernelInodeId id, ByteRange range) {
    if (backing_files_ && backing_files_->may_have_outer_pages(id)) invalidate_range(session_, id, range);
  }
  // One of these must precede the reply to each page read. See PageExclusion.
  void prepare_outer_pages(vfs::KernelInodeId id, vfs::KernelInode& node, ByteRange range) {
    backing_files_->record_outer_pages(id);
    page_exclusion_.exclude_pages(id, PageExclusion::Cache::kOuter, range, [&](ByteRange part) {
      invalidate_range(backing_session_, id, part);
      node.get_tail_readers().record_page_drop();
    });
  }
  void prepare_mappable_pages(vfs::KernelInodeId id, ByteRange range) {
    if (!backing_files_ || !backing_files_->may_have_outer_pages(id)) return;
    page_exclusion_.exclude_pages(id, PageExclusion::Cache::kBacking, range,
                                  [&](ByteRange part) { invalidate_range(session_, id, part); });
  }

  Status store_pages(vfs::KernelInodeId id, uint64_t offset, const Buffer& bytes) override {
    // NOLINTNEXTLINE(bugprone-invalid-enum-default-initialization): a memory buffer has no fuse_buf_flags.
    fuse_bufvec buffers{.count = 1, .buf = {{.size = bytes.size(), .mem = bytes.data()}}};
    const int result =
        fuse_lowlevel_notify_store(get_page_session(), id, static_cast<off_t>(offset), &buffers, FUSE_BUF_NO_SPLICE);
    if (result == 0) return {};
    return make_error(ErrorCode::kIo, "FUSE_NOTIFY_STORE failed with error number {}", -result);
  }
  Result<Buffer> retrieve_pages(vfs::KernelInodeId id, ByteRange range, const CallContext& context) override {
    return retriever_.retrieve_pages(get_page_session(), id, range, context);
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
    invalidate_range(get_page_session(), id, range);
    if (backing_files_) send_attribute_invalidation(id);
    invalidate_outer_pages(id, range);
  }
  static void invalidate_range(fuse_session* session, vfs::KernelInodeId id, ByteRange range) {
    fuse_lowlevel_notify_inval_inode(session, id, static_cast<off_t>(range.offset), static_cast<off_t>(range.length));
  }
  fuse_session* get_page_session() const { return backing_files_ ? backing_session_ : session_; }

  fuse_session* session_ = nullptr;
  fuse_session* backing_session_ = nullptr;
  std::unique_ptr<BackingFileTable> backing_files_;
  dev_t device_ = 0;
  PageExclusion page_exclusion_;
  PageRetriever retriever_;
  prometheus::Gauge& background_count_ = get_gauge("background_requests", "Page reads and writebacks being served");
  std::atomic<bool> has_early_writeback_end_ = false;
  std::atomic<bool> supports_direct_mappings_ = false;
};

}  // namespace sparsefs::fuse
