#pragma once

#include <thread>

#include "fuse/mount.h"
#include "fuse/request.h"

namespace sparsefs::fuse {

// Returns the canonical path of a usable mountpoint, after detaching a mount whose daemon has died.
Result<std::filesystem::path> prepare_mountpoint(const std::filesystem::path& mountpoint);

// The mount and the threads that serve its requests.
class KernelSession {
 public:
  static Result<std::unique_ptr<KernelSession>> start(Server& server, const MountOptions& options,
                                                      const std::filesystem::path& mountpoint);
  // Unmounts, also while files are open, and waits for the handlers, which must have been told to stop.
  ~KernelSession();

 private:
  KernelSession(Server& server, fuse_session* session, std::filesystem::path mountpoint)
      : server_(server), session_(session), mountpoint_(std::move(mountpoint)) {}

  Server& server_;
  fuse_session* const session_;
  const std::filesystem::path mountpoint_;
  std::optional<dev_t> device_;
  std::thread loop_;
};

}  // namespace sparsefs::fuse
