#pragma once

// Moves a live mount to a new process, through a socket in its data directory (journal/handover.md).
//
//   new process                          old process
//   "describe"                      ->
//                                   <-   kStateVersion, with its TCP listeners and the lock on the data directory
//   starts, then "count nodes"      ->   answers, so that the new one can first make the kernel forget some
//   "transfer"                      ->   drains and freezes
//                                   <-   kStateVersion, with the FUSE device and the MountState; or a refusal
//   loads it, and shares the
//   connection with its helper
//   "loaded"                        ->   kills its own helper
//                                   <-   "committed"
//   serves                               exits
//
// The old process decides. Until it has sent "committed", the new one has changed nothing, and any failure or timeout
// makes the old one go on.

#include "fuse/kernel_session.h"

namespace sparsefs::fuse {

// The side of the running process.
class HandoverServer {
 public:
  // If it cannot listen, it warns, and the mount cannot be handed over.
  HandoverServer(Server& server, KernelSession& session, vfs::StateTransfer& transfer, const MountOptions& options,
                 const File& directory_lock);

  // Returns once `stop_token` is stopped. After a handover it ends the process with status 0 instead.
  void serve_clients(const std::stop_token& stop_token);

 private:
  Status serve_client(const File& client, const std::stop_token& stop_token);
  // Returns only a failure, after which the mount must be resumed.
  Status hand_over(const File& client, const std::stop_token& stop_token);
  Status drain_mount(const File& client, const std::stop_token& stop_token);
  // Returns what keeps the mount from being idle, or nothing.
  std::optional<std::string_view> find_activity();

  Server& server_;
  KernelSession& session_;
  vfs::StateTransfer& transfer_;
  const Duration drain_timeout_;
  const File& directory_lock_;
  File listener_;
};

// Connects to the HandoverServer of `data_directory`.
Result<File> connect_to_mount_process(const std::filesystem::path& data_directory);

// The side of the new process, after contact_running_mount(). On success this process owns the mount, and must serve
// it. A failure after it has begun to load the state ends the process. `on_commit` runs before the old process exits.
Result<std::unique_ptr<KernelSession>> take_over_mount(Server& server, vfs::StateTransfer& transfer,
                                                       const MountOptions& options,
                                                       const std::function<void()>& on_commit,
                                                       const std::stop_token& stop_token);

// For the helper of a new process that has died. `socket` is its connection to the old one.
bool is_abandoned_handover_committed(const File& socket);

}  // namespace sparsefs::fuse
