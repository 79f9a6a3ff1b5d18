#pragma once

#include "fuse/request.h"
#include "fuse/worker_limit.h"

namespace sparsefs::fuse {

// The settings of INIT that the outer mount and the backing mount share.
void configure_page_io(fuse_conn_info& connection);

// One FUSE connection: its libfuse session, and the loop of the threads that serve it.
class Channel {
 public:
  struct Initialization {
    std::string request;
    std::string features;  // The fields of the reply that the handlers rely on: flags, max_write and flags2.
  };

  // `mount_options` are for fuse_session_mount().
  static Result<std::unique_ptr<Channel>> create(Server& server, WorkerPool& workers,
                                                 const fuse_lowlevel_ops& operations, std::string mount_options = {});
  ~Channel() { fuse_session_destroy(session_); }
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;

  // For a connection that libfuse has not mounted.
  Status attach_device(const File& device);
  // One of these must precede the rest. The first is for a new connection. The second attaches `device`, sends nothing
  // to the kernel, and fails unless this process negotiates `initialization.features` too.
  Result<Initialization> answer_init_request();
  Status replay_init_request(const File& device, const Initialization& initialization);

  void start_serving();
  // Waits for the handlers, which must have been told to stop.
  void stop_serving();
  fuse_session* get_session() const { return session_; }
  int get_descriptor() const { return fuse_session_fd(session_); }

 private:
  Channel(Server& server, WorkerPool& workers, fuse_session* session)
      : server_(server), workers_(workers), session_(session) {}

  // Returns libfuse's reply, which it does not send. `device` is a duplicate of get_descriptor().
  Result<std::string> process_init_request(const File& device, std::string init_request);
  // Fails with EINTR if the request needs no handler.
  ssize_t read_valid_request(MutableByteSpan buffer);
  // A WorkerPool::ServeFunction.
  bool serve_request(MutableByteSpan buffer);

  Server& server_;
  WorkerPool& workers_;
  fuse_session* const session_;
  WorkerLimit worker_limit_;
};

}  // namespace sparsefs::fuse
