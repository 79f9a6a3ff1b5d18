#pragma once

#include "fuse/backing_mount.h"
#include "fuse/mount.h"

namespace sparsefs::fuse {

// These two send no request to a filesystem at `mountpoint`.
Result<std::filesystem::path> resolve_mountpoint(const std::filesystem::path& mountpoint);
std::optional<dev_t> get_device(const std::filesystem::path& mountpoint);
// Whether `mountpoint` has a mount whose daemon has died.
bool has_stale_mount(const std::filesystem::path& mountpoint);

enum class AdoptionKind { kHandover, kAfterCrash };

// The mount, its backing mount if it has one, and the threads that serve their requests.
class KernelSession {
 public:
  // Both complete `server.connection`, and create its recovery table. This one first detaches any stale mount, and
  // refuses a mountpoint that is not empty.
  static Result<std::unique_ptr<KernelSession>> mount(Server& server, const std::filesystem::path& mountpoint);
  // For a connection that another process has served. Sends nothing to it. After a crash it gets a new backing mount.
  static Result<std::unique_ptr<KernelSession>> adopt(Server& server, ConnectionState connection, const File& device,
                                                      std::optional<InheritedBackingMount> inherited_backing,
                                                      AdoptionKind kind, const std::filesystem::path& mountpoint);
  // If it is serving: unmounts, also while files are open, and waits for the handlers, which must have been told to
  // stop.
  ~KernelSession();

  // Gives the helper what it needs to keep the connection after a crash. See Barrier::send_connection().
  Status share_connection(const File* handover_socket = nullptr);
  void start_serving();
  int get_descriptor() const { return channel_->get_descriptor(); }
  // Null if there is none.
  BackingMount* get_backing_mount() { return backing_.get(); }

 private:
  KernelSession(Server& server, std::unique_ptr<Channel> channel, std::filesystem::path mountpoint)
      : server_(server), channel_(std::move(channel)), mountpoint_(std::move(mountpoint)) {}

  static Result<std::unique_ptr<KernelSession>> create(Server& server, const std::filesystem::path& mountpoint);
  // If it fails, it logs the reason, and the outer mount has the page cache.
  void try_enable_backing(Result<std::unique_ptr<BackingMount>> backing);
  void finish_initialization();
  void stop_serving();

  Server& server_;
  const std::unique_ptr<Channel> channel_;
  std::unique_ptr<BackingMount> backing_;
  const std::filesystem::path mountpoint_;
  bool is_serving_ = false;
};

}  // namespace sparsefs::fuse
