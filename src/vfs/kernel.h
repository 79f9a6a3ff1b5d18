#pragma once

#include <filesystem>
#include <functional>
#include <span>

#include "base/call_context.h"
#include "base/file.h"
#include "vfs/inode/kernel_inode.h"

namespace sparsefs::vfs {

// With two stacked mounts, the inodes that hold the page cache (journal/stacked-mounts.md). The kernel applies no
// change of a direct handle to them. Each `id` includes a cache generation, and a call does nothing if that has no
// handle. The calls wait for reads and writeback, so the caller must hold no lock but the node's size mutex.
// Thread-safe.
class BackingCache {
 public:
  virtual ~BackingCache() = default;

  // The size that the kernel has now. Takes no lock of the kernel.
  virtual Result<uint64_t> get_size(KernelInodeId id) const = 0;
  // Drops the pages beyond `size` without a writeback. Takes no inode lock. Fails during a write with O_DSYNC.
  virtual Status set_size(KernelInodeId id, uint64_t size) = 0;
  // Copies `bytes`, which the file has already, to the cached pages, and then raises the size to their end. It takes
  // the backing inode's lock. No page of the file may be dirty.
  virtual Status write_pages(KernelInodeId id, uint64_t offset, ByteSpan bytes) = 0;
  // Returns once the dirty pages of `range` have reached the mount. It may take the backing inode's lock.
  virtual Status write_back_pages(KernelInodeId id, ByteRange range) = 0;
  // The result keeps the cached pages, also after the last handle. It fails if `id` has no handle.
  virtual Result<File> open_pages(KernelInodeId id) = 0;
  // Fails unless all of `output`, which must end within the size, is cached. `file` comes from open_pages().
  virtual bool try_read_pages(const File& file, uint64_t offset, MutableByteSpan output) = 0;
};

// The kernel's caches of one mount. Thread-safe.
class KernelCache {
 public:
  virtual ~KernelCache() = default;

  // Null if one mount serves both the calls and the page cache.
  virtual BackingCache* get_backing_cache() { return nullptr; }
  // Gives `size` to the backing inode of each cache generation, if there are any. The caller holds the size mutex.
  Status set_backing_size(KernelInode& node, uint64_t size);
  // The same with the size of `file`, which is that of `node`. It takes that mutex. A failure marks the kernel's cache
  // as stale, because a backing inode's size never corrects itself.
  Status refresh_backing_size(KernelInode& node, overlay::OpenFile& file, const CallContext& context);

  // Never blocks.
  void invalidate_attributes(KernelInode& node);
  // Writes back and drops the pages that overlap `range`, and invalidates the attributes. It waits for reads and
  // writeback that other threads serve, so the caller must hold no lock.
  void invalidate_pages(KernelInode& node, ByteRange range);
  // The same for the page that raise_size() has created.
  void invalidate_stored_page(KernelInode& node, uint64_t size);
  // The same for the retired cache generations alone. The kernel applies no change to those, so this must follow each.
  void invalidate_retired_pages(KernelInode& node, ByteRange range);
  // Raises the size of the inode with the page cache to `size`, and truncates no page. `last_byte` is the file's byte
  // at `size` - 1, for whose page invalidate_stored_page() must follow. The caller is restricted as above.
  void raise_size(KernelInode& node, uint64_t size, uint8_t last_byte);
  // Overwrites or adds pages, and extends the kernel's size to the end of `bytes`. `id` includes a cache generation. It
  // waits for reads of those pages, so the caller must hold no lock.
  virtual Status store_pages(KernelInodeId id, uint64_t offset, const Buffer& bytes) = 0;
  // Returns the bytes of `range` up to the first page that is not cached, and possibly fewer. `id` includes a cache
  // generation. It takes no lock of the kernel, and changes no page.
  virtual Result<Buffer> retrieve_pages(KernelInodeId id, ByteRange range, const CallContext& context) = 0;
  // Before Linux 6.16, an invalidation overtakes writeback that has already begun. This returns once that is answered.
  // It takes no lock of the kernel. The caller must hold none of this module.
  virtual Status wait_for_writebacks(KernelInode& /*node*/, const CallContext& /*context*/) { return {}; }

  // From Linux 6.6 on, a direct handle can have shared mappings, and a direct read first writes back dirty pages.
  virtual bool supports_direct_mappings() const = 0;
  // Whether so many page reads and writebacks are running that the kernel may hold back a RELEASE behind them.
  virtual bool is_background_queue_congested() const = 0;
  // The mount's st_dev.
  virtual dev_t get_device() const = 0;

 private:
  // `id` includes a cache generation.
  virtual void send_attribute_invalidation(KernelInodeId id) = 0;
  virtual void send_page_invalidation(KernelInodeId id, ByteRange range) = 0;
};

inline constexpr ByteRange kWholeFile{0, INT64_MAX};

// A plain ID names the current cache generation in the calls of WriteBarrier. The result names exactly `generation`.
constexpr KernelInodeId encode_exact_generation(KernelInodeId id, CacheGeneration generation) {
  return add_generation(id, generation + 1);
}
// Returns the node ID that the kernel knows, or nothing for a plain ID.
constexpr std::optional<KernelInodeId> decode_exact_generation(KernelInodeId id) {
  if (extract_generation(id) == 0) return std::nullopt;
  return add_generation(remove_generation(id), extract_generation(id) - 1);
}

// The kernel splits a write() into requests, and may send a request that does not hold the inode lock, such as FLUSH,
// between two of them. Thread-safe.
class WriteBarrier {
 public:
  virtual ~WriteBarrier() = default;

  // Calls `action`, which must not block, at an instant when no write() to the open inode `id` is partly applied. The
  // caller must hold neither a lock of this module nor the kernel's inode lock. On failure, `action` was not called.
  virtual Status run_between_writes(KernelInodeId id, const std::function<void()>& action,
                                    const CallContext& context) = 0;
  // Returns once every earlier store to a mapping of the open inode `id` has reached the mount. An invalidation is no
  // substitute: before Linux 6.16 it overtakes writeback that has already begun. The caller is restricted as above. It
  // fails if the mount's user may not read the file.
  virtual Status write_back_pages(KernelInodeId id, const CallContext& context) = 0;

  // Gives the kernel the size of the open inode `id` under its inode lock, so after the reply to any earlier SETATTR,
  // and truncates the pages beyond it. No other reply can make the kernel ignore it. The caller is restricted as above.
  // It fails on a read-only mount, and for another user's set-ID file.
  virtual Status replace_size(KernelInodeId id, const CallContext& context) {
    return run_between_writes(id, [] {}, context);
  }

  // The calls below drop no page. The first lookup of an inode by any call of this class waits for the kernel's lock
  // of the root directory. This starts that lookup, and never blocks.
  virtual void start_lookup(KernelInodeId id) = 0;
  // Makes the kernel replace its size of the open inode `id`. Takes no inode lock. Only this call accepts
  // the result of encode_exact_generation().
  virtual Status refresh_size(KernelInodeId id, const CallContext& context) = 0;
  // The same, once the running write() has ended, which takes the inode lock. It goes on after `context` has expired.
  virtual Status refresh_size_after_write(KernelInodeId id, const CallContext& context) = 0;
  // Whether the inode with the page cache has at least `size` bytes. Takes no inode lock and no page lock.
  virtual Result<bool> has_size(KernelInodeId /*id*/, uint64_t /*size*/, const CallContext& /*context*/) {
    return make_error(ErrorCode::kUnsupported, "there is no helper process");
  }
  // A write fault makes a page writable for all threads of its process before it marks the page dirty, so writeback
  // can miss a completed store. This waits for such faults in `ranges`, and returns once their stores have reached the
  // mount. It may take the kernel's inode lock unless the caller has it. It fails if the mount's user may not read the
  // file. With `holds_inode_lock` it also waits for all queued writeback. `id` is KernelInode::get_current_id(), as for
  // has_size().
  virtual Status write_back_faulting_pages(KernelInodeId id, std::span<const ByteRange> ranges, bool holds_inode_lock,
                                           const CallContext& context) = 0;

  virtual bool is_helper_thread(pid_t /*thread_id*/) const { return false; }
  // Makes the kernel look up the directory `path`, which is relative to the mount's root. Fails with kNotFound if there
  // is none, with kStale if a later attempt may succeed, and otherwise with kPermissionDenied or kUnsupported.
  virtual Status resolve_directory(const std::filesystem::path& /*path*/, const CallContext& /*context*/) {
    return make_error(ErrorCode::kUnsupported, "there is no helper process");
  }
};

}  // namespace sparsefs::vfs
