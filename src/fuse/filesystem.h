#pragma once

#define FUSE_USE_VERSION 317
#include <fuse_lowlevel.h>

#include "fuse/barrier.h"
#include "fuse/file_opener.h"
#include "fuse/mount.h"

namespace sparsefs::fuse {

// An open file or directory. fuse_file_info::fh points to it. A handler must not touch it, or hold its mutex, once it
// has replied: the kernel may release it at once.
struct Handle {
  virtual ~Handle() = default;

  KernelInodePointer node;
  Mutex mutex;
  std::string control_reply GUARDED_BY(mutex);
};

struct FileHandle : Handle {
  std::shared_ptr<overlay::OpenFile> file;
  overlay::WriterId opener_thread_id = overlay::kUnknownWriter;
  std::atomic<bool> is_writable = false;  // Counted in OpenState::writer_count.
  bool is_direct = false;
  std::atomic<bool> is_active = false;  // Counted in KernelInode::active_handle_count.
};

// Owns the handles, because the kernel releases none of those that are open at an unmount. Thread-safe.
class HandleTable {
 public:
  template <typename T>
  T* create_handle(fuse_file_info* info) EXCLUDES(mutex_) {
    auto handle = std::make_unique<T>();
    info->fh = std::bit_cast<uint64_t>(static_cast<Handle*>(handle.get()));
    const MutexLock lock(mutex_);
    return static_cast<T*>((handles_[info->fh] = std::move(handle)).get());
  }

  std::unique_ptr<Handle> take_handle(const fuse_file_info* info) EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    return std::move(handles_.extract(info->fh).mapped());
  }

 private:
  Mutex mutex_;
  std::unordered_map<uint64_t, std::unique_ptr<Handle>> handles_ GUARDED_BY(mutex_);
};

// What the request handlers share. A handler may block: libfuse starts a thread whenever none is free.
//
// Lock order: name mutexes, InodeTable::mutex or Barrier or PageCacheGuard, Overlay, OpenFile, StagingArea.
struct Filesystem {
  const MountOptions& options;
  metadata::Namespace& directory_tree;
  metadata::Session& session;
  store::ChunkStore& store;
  format::ExtentTrees& trees;
  InodeTable& nodes;
  FileOpener& opener;
  FileCommitter& committer;
  Barrier& barrier;
  std::stop_token stop_token;
  fuse_session* kernel_session = nullptr;
  std::atomic<bool> is_shutting_down = false;
  std::stop_source disconnect_source;  // Stopped once the kernel has closed the connection.
  HandleTable handles;

  CallContext make_context() const { return {make_deadline(options.io_timeout), Priority::kDemandRead, stop_token}; }
  // The kernel sends only node IDs that it has not forgotten.
  KernelInodePointer get_node(KernelInodeId id) const;
  metadata::Inode get_cached_inode(const KernelInode& node) const;
};

template <typename T>
T& get_handle(const fuse_file_info* info) {
  return static_cast<T&>(*std::bit_cast<Handle*>(info->fh));
}

inline overlay::WriterId get_thread_id(fuse_req_t request) { return fuse_req_ctx(request)->pid; }

int convert_to_errno(const Error& error);
// For reads, writes and flushes, where a missing chunk or a refused certificate must not look like ENOENT or EACCES.
std::unexpected<Error> convert_to_io_error(const Error& error);

template <typename T>
Result<T> convert_io_result(Result<T> result) {
  return result ? std::move(result) : convert_to_io_error(result.error());
}

// Adapts `Status handler(Filesystem&, fuse_req_t, ...)` to libfuse. The handler replies only if it succeeds.
template <auto kHandler, typename... Arguments>
void dispatch(fuse_req_t request, Arguments... arguments) {
  const Status status = kHandler(*static_cast<Filesystem*>(fuse_req_userdata(request)), request, arguments...);
  if (!status) fuse_reply_err(request, convert_to_errno(status.error()));
}

inline Status reply_success(fuse_req_t request) {
  fuse_reply_err(request, 0);
  return {};
}

// The attributes of `node` as this host sees them, and how long the kernel may keep them.
fuse_entry_param describe_node(const InodeTable& nodes, const KernelInode& node) REQUIRES(nodes.mutex);
// describe_node(), counting a lookup.
fuse_entry_param make_entry(const InodeTable& nodes, KernelInode& node) REQUIRES(nodes.mutex);
// Fetches the attributes of an open file or of the root if they are old. It keeps the old ones while the metadata is
// unreachable.
void refresh_open_node(Filesystem& filesystem, KernelInode& node);
Status change_attributes(Filesystem& filesystem, KernelInode& node, const metadata::AttributeChange& change);
// Fails for a name that is too long or reserved, and in a virtual directory.
Result<metadata::EntryName> make_entry_name(const Filesystem& filesystem, KernelInodeId parent_id,
                                            std::string_view name);
Result<fuse_entry_param> lookup_virtual_node(Filesystem& filesystem, const KernelInode& parent, std::string_view name);

void register_name_handlers(fuse_lowlevel_ops& operations);
void register_attribute_handlers(fuse_lowlevel_ops& operations);
void register_open_handlers(fuse_lowlevel_ops& operations);
void register_data_handlers(fuse_lowlevel_ops& operations);
void register_directory_handlers(fuse_lowlevel_ops& operations);
void register_control_handlers(fuse_lowlevel_ops& operations);

// Makes the close of `handle` commit, if it does not already.
void mark_handle_writable(InodeTable& nodes, FileHandle& handle) REQUIRES(nodes.mutex);
// Counts `handle` in KernelInode::active_handle_count, or stops counting it.
void set_handle_active(FileHandle& handle, bool is_active);
// Does what Linux does when an unprivileged caller changes the contents of a file.
Status clear_set_id_bits(Filesystem& filesystem, fuse_req_t request, KernelInode& node);

}  // namespace sparsefs::fuse
