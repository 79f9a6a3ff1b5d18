#pragma once

#include "vfs/data/page_copier.h"
#include "vfs/data/page_prefiller.h"
#include "vfs/data/range_cloner.h"
#include "vfs/data/seek.h"
#include "vfs/data/torn_write_detector.h"
#include "vfs/flush/file_committer.h"
#include "vfs/names/attribute_operations.h"

namespace sparsefs::vfs {

struct SavedDataPath;
struct ObjectTables;

// How a read or a write reached the mount.
enum class IoPath {
  kDirect,      // From a call that bypasses the page cache.
  kPageCache,   // A read that fills pages, or a write() that has also changed them.
  kOuterCache,  // A read that fills pages which are not those of mappings, for splice(2) from a direct handle.
  kWriteback,   // Pages that a mapping has dirtied. The caller is not the process that stored to them.
};

struct WriteRequest {
  uint64_t offset = 0;
  ByteSpan bytes;
  IoPath path = IoPath::kDirect;
  int flags = 0;  // The status flags of the descriptor, plus those of this call.
  Buffer buffer;  // If not empty it is `bytes`, and the file may keep it or free it.
  // If set, the uploads that fall due start at its destruction, which can then follow the reply. Where the kernel
  // serializes a file's writes, every writer waits for that reply.
  overlay::DeferredWork* work_after_reply = nullptr;
};

// The mount that has sent an FSYNC: that of fsync(2), or with two mounts that of msync(2) and O_DSYNC.
enum class SyncSource { kDescriptor, kBackingFile };

// The calls that read or change the contents of an open file, and their coherence with the page cache
// (journal/page-cache-coherence.md). Thread-safe.
class DataPath {
 public:
  DataPath(const Environment& environment, InodeTable& inodes, AttributeOperations& attributes,
           FileCommitter& committer);

  RangeCloner& get_cloner() { return cloner_; }
  PagePrefiller& get_prefiller() { return prefiller_; }
  HandleMode choose_handle_mode(int open_flags) const;
  // Must precede the reply to the open. With `holds_directory_lock`, as in CREATE, it fails with kStale where it would
  // wait for a barrier. remove_handle() must follow, also if it fails.
  Status add_handle(const FileHandlePointer& handle, bool holds_directory_lock, const Caller& caller);
  void remove_handle(const FileHandle& handle);

  // The result is short only at the end of the file.
  Result<Buffer> read_range(FileHandle& handle, ByteRange range, IoPath path, const Caller& caller);
  Status write_range(FileHandle& handle, WriteRequest request, const Caller& caller);
  // Drops the pages that write() calls through the page cache may have left stale. Each FSYNC must call it, which
  // follows every such call and holds the inode lock; and each FLUSH, because a killed caller sends no FSYNC.
  void finish_cached_writes(KernelInode& node, bool holds_inode_lock);
  // These must begin each FSYNC and each FLUSH. They get the stores that the kernel's writeback has missed.
  // The result of the first keeps direct writes out, as the inode lock does, and must live until the reply.
  Result<std::optional<WriteGate::Closure>> prepare_sync(FileHandle& handle, SyncSource source, const Caller& caller);
  void prepare_close(FileHandle& handle, const Caller& caller);
  // Must precede the reply to the FSYNC that ends a passthrough write. `result` is that of the request.
  void finish_passthrough_write(KernelInode& node, const Status& result);
  // Returns once every completed store to a mapping has reached the file. The caller holds the outer inode's lock.
  Status write_back_stores(KernelInode& node, const Caller& caller);
  // For a GETATTR that names `handle`.
  static void record_size_request(FileHandle& handle, const Caller& caller);
  // Must precede each FLUSH. Makes `closer` a writer if it has stored to a mapping, or fails as a write would.
  Status record_own_stores(FileHandle& handle, const Caller& closer);
  Status truncate_file(FileHandle& handle, uint64_t size, const Caller& caller);
  // `mode` is that of fallocate(2). Reserves no space: the store allocates it at upload.
  Status allocate_range(FileHandle& handle, ByteRange range, int mode, const Caller& caller);
  // See find_seek_offset().
  Result<std::optional<uint64_t>> find_offset(FileHandle& handle, uint64_t start, SeekTarget target,
                                              const Caller& caller);

  // For a handover.
  SavedDataPath export_state(ObjectTables& tables);
  void import_state(const SavedDataPath& saved, const ObjectTables& tables);

 private:
  // The kernel splits a large read into requests, and sends each after the reply to the last. This tells read-ahead
  // where the call ends, or that the request comes from a page fault.
  void announce_read_call(FileHandle& handle, ByteRange request, IoPath path, const Caller& caller);
  Result<WriteGate::Closure> exclude_direct_writes(KernelInode& node, const Caller& caller);
  Status pass_write_barrier(KernelInode& node, const std::stop_token& stop_token);
  // Whether the write of `request` belongs at the end of the file, whatever size the kernel has.
  bool is_append(const WriteRequest& request, const Caller& caller);
  Result<Buffer> read_pages(FileHandle& handle, ByteRange range, const Caller& caller);
  void record_page_read(FileHandle& handle, ByteRange range, const Caller& caller);
  void record_cached_pages(FileHandle& handle);
  // A page read or a write invalidates the attributes of its own inode alone.
  void invalidate_outer_attributes(KernelInode& node);
  // `bytes` are the result of a direct read at `source_offset`. The kernel has pinned the pages of the caller's buffer,
  // and still drops them on many calls. So the parts that lie in a mapping of this mount are also written to its file.
  Status write_mapped_buffers(KernelInode& source, uint64_t source_offset, ByteSpan bytes, const Caller& caller);
  Status write_mapped_buffer(FileHandle& target, uint64_t offset, ByteSpan bytes, const Caller& caller);
  // Whether the writeback through `handle` can only hold stores to the mappings of revoked handles.
  static bool is_revoked_writeback(FileHandle& handle);
  bool has_storing_inheritor(FileHandle& handle, const ProcessStatus& killed_process);
  // Takes `request.buffer`.
  Status stage_and_apply_write(FileHandle& handle, WriteRequest& request, const Caller& caller);

  const Environment& environment_;
  KernelCache& kernel_cache_;
  WriteBarrier& barrier_;
  ProcessInspector& processes_;
  InodeTable& inodes_;
  AttributeOperations& attributes_;
  FileCommitter& committer_;
  PagePrefiller prefiller_;
  PageCopier page_copier_{environment_, inodes_};
  MappableFileTable mappable_files_;
  DirectWriter direct_writer_{environment_, mappable_files_};
  RangeCloner cloner_{mappable_files_, direct_writer_};
  TornWriteDetector torn_writes_{processes_};
};

}  // namespace sparsefs::vfs
