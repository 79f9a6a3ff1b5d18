#pragma once

#include "base/metrics.h"
#include "fuse/barrier.h"
#include "fuse/kernel_notifier.h"
#include "fuse/kill_watchdog.h"
#include "vfs/filesystem.h"

namespace sparsefs::fuse {

// Owns the handles, because the kernel releases none of those that are open at an unmount. fuse_file_info::fh points
// to one. A handler must not touch a handle once it has replied: the kernel may release it at once. Thread-safe.
class HandleTable {
 public:
  void add_handle(std::shared_ptr<vfs::Handle> handle, fuse_file_info* info) EXCLUDES(mutex_);
  void remove_handle(const fuse_file_info* info) EXCLUDES(mutex_);

 private:
  Mutex mutex_;
  std::unordered_map<uint64_t, std::shared_ptr<vfs::Handle>> handles_ GUARDED_BY(mutex_);
};

// What the request handlers share. Each decodes a request, calls the filesystem, and replies. A handler may block:
// libfuse starts a thread whenever none is free.
struct Server {
  vfs::Filesystem& filesystem;
  Barrier& barrier;
  KernelNotifier& notifier;
  const bool allows_parallel_writes;
  KillWatchdog watchdog{filesystem.get_stop_token()};
  HandleTable handles;
  std::stop_source disconnect_source;  // Stopped once the kernel has closed the connection.
};

template <typename T = vfs::FileHandle>
T& get_handle(const fuse_file_info* info) {
  return static_cast<T&>(*std::bit_cast<vfs::Handle*>(info->fh));
}

vfs::Caller get_caller(fuse_req_t request, const fuse_file_info* info = nullptr);
fuse_entry_param encode_entry(const vfs::InodeDescription& description);
// Call it before the first request: an alert cannot see the increase that creates a counter.
prometheus::Counter& get_io_error_counter();
int convert_to_errno(const Error& error);
void reply_failure(Server& server, fuse_req_t request, const Error& error);

// Adapts `Status handler(Server&, fuse_req_t, ...)` to libfuse. The handler replies only if it succeeds.
template <auto kHandler, typename... Arguments>
void dispatch(fuse_req_t request, Arguments... arguments) {
  Server& server = *static_cast<Server*>(fuse_req_userdata(request));
  const KillWatchdog::Watch watch(server.watchdog, fuse_req_ctx(request)->pid);
  const Status status = kHandler(server, request, arguments...);
  if (!status) reply_failure(server, request, status.error());
}

inline Status reply_success(fuse_req_t request) {
  fuse_reply_err(request, 0);
  return {};
}

void register_name_handlers(fuse_lowlevel_ops& operations);
void register_attribute_handlers(fuse_lowlevel_ops& operations);
void register_open_handlers(fuse_lowlevel_ops& operations);
void register_data_handlers(fuse_lowlevel_ops& operations);
void register_directory_handlers(fuse_lowlevel_ops& operations);
void register_control_handlers(fuse_lowlevel_ops& operations);
void register_lock_handlers(fuse_lowlevel_ops& operations);

}  // namespace sparsefs::fuse
