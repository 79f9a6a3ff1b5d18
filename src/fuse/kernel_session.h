#pragma once

#include "fuse/mount.h"
#include "fuse/request.h"

namespace sparsefs::fuse {

// These two send no request to a filesystem at `mountpoint`.
Result<std::filesystem::path> resolve_mountpoint(const std::filesystem::path& mountpoint);
std::optional<dev_t> get_device(const std::filesystem::path& mountpoint);
// Whether `mountpoint` has a mount whose daemon has died.
bool has_stale_mount(const std::filesystem::path& mountpoint);

// The mount and the threads that serve its requests.
class KernelSession {
 public:
  // Both complete `server.connection`, and create its recovery table. This one first detaches any stale mount, and
  // refuses a mountpoint that is not empty.
  static Result<std::unique_ptr<KernelSession>> mount(Server& server, const std::filesystem::path& mountpoint);
  // For a connection that another process has served. Sends nothing to the kernel.
  static Result<std::unique_ptr<KernelSession>> adopt(Server& server, ConnectionState connection, const File& device,
                                                      const std::filesystem::path& mountpoint);
  // If it is serving: unmounts, also while files are open, and waits for the handlers, which must have been told to
  // stop.
  ~KernelSession();

  // Gives the helper what it needs to keep the connection after a crash. See Barrier::send_connection().
  Status share_connection(const File* handover_socket = nullptr);
  void start_serving();
  int get_descriptor() const { return fuse_session_fd(session_); }

 private:
  KernelSession(Server& server, fuse_session* session, std::filesystem::path mountpoint)
      : server_(server), session_(session), mountpoint_(std::move(mountpoint)) {}

  static Result<std::unique_ptr<KernelSession>> create(Server& server, const std::filesystem::path& mountpoint);
  // Has libfuse process `init_request`, and returns its reply unsent. `device` is a duplicate of get_descriptor().
  Result<std::string> initialize(const File& device, std::string init_request);
  // A WorkerPool::ServeFunction.
  bool serve_request(MutableByteSpan buffer);
  void stop_serving();

  Server& server_;
  fuse_session* const session_;
  const std::filesystem::path mountpoint_;
  bool is_serving_ = false;
};

}  // namespace sparsefs::fuse
