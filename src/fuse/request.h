#pragma once

#include "base/metrics.h"
#include "base/reserved_thread.h"
#include "fuse/barrier.h"
#include "fuse/handle_table.h"
#include "fuse/kernel_notifier.h"
#include "fuse/kernel_read_ahead.h"
#include "fuse/kill_watchdog.h"
#include "fuse/request_gate.h"
#include "fuse/root_access.h"
#include "vfs/filesystem.h"

namespace sparsefs::fuse {

// Whether `thread_id` belongs to the helper, or to this process, which enters the backing mount.
bool is_internal_thread(const Barrier& barrier, pid_t thread_id);

// What the request handlers share. Each decodes a request, calls the filesystem, and replies. A handler may block:
// WorkerPool starts a thread whenever none is free.
struct Server {
  vfs::Filesystem& filesystem;
  Barrier& barrier;
  KernelNotifier& notifier;
  const bool allows_passthrough;
  bool allows_direct_mappings;  // Read at INIT. An adopted connection keeps the value of its first process.
  ConnectionState connection;   // Constant once requests are served.
  RequestHeaderTable& request_headers;
  const Duration io_timeout;
  RootAccess root_access;
  bool has_passthrough = false;  // As `allows_direct_mappings`. There may still be no backing mount.
  WorkerPool workers{request_headers, std::bind_front(&Barrier::is_helper_thread, &barrier), io_timeout};
  RequestGate gate{workers, std::bind_front(is_internal_thread, std::cref(barrier))};
  KillWatchdog watchdog{filesystem.get_stop_token()};
  RecoveryTable recovery_table;
  HandleTable handles{recovery_table};
  KernelReadAhead read_ahead;
  ReservedThread pruner;               // For run_inode_pruner().
  std::stop_source disconnect_source;  // Stopped once the kernel has closed the connection.
};

// The handle of every open by the barrier helper, and by this process on the backing mount.
inline constexpr uint64_t kHelperHandle = 0;

template <typename T = vfs::FileHandle>
T& get_handle(const fuse_file_info* info) {
  return static_cast<T&>(*HandleTable::find_handle(info->fh));
}

vfs::Caller get_caller(fuse_req_t request, const fuse_file_info* info = nullptr);
// The kernel writes and syncs a backing file with this process's credentials. Returns `caller` with the opener's.
vfs::Caller replace_credentials(vfs::Caller caller, const vfs::FileHandle& handle);
// Every reply with attributes must come from this. It may wait for an extending write, so the caller must hold no lock
// that a write needs.
fuse_entry_param encode_entry(fuse_req_t request, const vfs::InodeDescription& description);
// Call it before the first request: an alert cannot see the increase that creates a counter.
prometheus::Counter& get_io_error_counter();
int convert_to_errno(const Error& error);
// As convert_to_errno(), but EINTR if the caller of the current request was killed.
int choose_error_number(Server& server, const Error& error);
void reply_failure(Server& server, fuse_req_t request, const Error& error);

// Adapts `Status handler(Server&, fuse_req_t, ...)` to libfuse. The handler replies only if it succeeds.
template <auto kHandler, typename... Arguments>
void dispatch(fuse_req_t request, Arguments... arguments) {
  Server& server = *static_cast<Server*>(fuse_req_userdata(request));
  const KillWatchdog::Watch watch(server.watchdog, fuse_req_ctx(request)->pid);
  const Status status = kHandler(server, request, arguments...);
  if (!status) reply_failure(server, request, status.error());
}

inline Status reply_errno(fuse_req_t request, int error_number) {
  fuse_reply_err(request, error_number);
  return {};
}
inline Status reply_success(fuse_req_t request) { return reply_errno(request, 0); }

// Whether `node` has a handle whose writes pass through the outer mount, with no request of their own.
bool has_passthrough_writer(Server& server, vfs::KernelInode& node);
// For each RELEASE, and for an open whose reply has failed. A mapping holds only the handle of the backing mount.
void release_kernel_handle(Server& server, const fuse_file_info* info);

void register_backing_handlers(fuse_lowlevel_ops& operations);
void register_name_handlers(fuse_lowlevel_ops& operations);
void register_attribute_handlers(fuse_lowlevel_ops& operations);
void register_extended_attribute_handlers(fuse_lowlevel_ops& operations);
void register_open_handlers(fuse_lowlevel_ops& operations);
void register_page_handlers(fuse_lowlevel_ops& operations);  // The part of the next that both mounts need.
void register_data_handlers(fuse_lowlevel_ops& operations);
void register_directory_handlers(fuse_lowlevel_ops& operations);
void register_control_handlers(fuse_lowlevel_ops& operations);
void register_lock_handlers(fuse_lowlevel_ops& operations);

}  // namespace sparsefs::fuse
