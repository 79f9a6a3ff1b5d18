#pragma once

#include "fuse/channel.h"

namespace sparsefs::fuse {

// What the next process needs to serve a backing mount.
struct InheritedBackingMount {
  const File& device;
  const File& root;
  BackingState state;
};

// The mount that holds the page cache behind the outer one (journal/stacked-mounts.md). It is attached to no path, and
// has threads of its own, because outer requests wait for its requests.
class BackingMount {
 public:
  // Fails with the reason if the kernel has no FUSE passthrough, or this process may not mount.
  static Result<std::unique_ptr<BackingMount>> mount(Server& server);
  // `connection` is that of the process which has served it.
  static Result<std::unique_ptr<BackingMount>> adopt(Server& server, const ConnectionState& connection,
                                                     InheritedBackingMount inherited);

  // Sends the page cache of the outer connection `outer_device` here, and completes `server.connection`. It fails, and
  // changes nothing, if the kernel refuses that.
  Status enable_passthrough(int outer_device);
  Channel& get_channel() { return *channel_; }
  WorkerPool& get_workers() { return workers_; }
  const RequestHeaderTable& get_request_headers() const { return *request_headers_; }

 private:
  BackingMount(Server& server, std::unique_ptr<RequestHeaderTable> request_headers);

  static Result<std::unique_ptr<BackingMount>> create(Server& server);

  Server& server_;
  const std::unique_ptr<RequestHeaderTable> request_headers_;
  WorkerPool workers_;
  std::unique_ptr<Channel> channel_;
  std::string features_;
  File root_;  // This and the next move to the BackingFileTable.
  BackingState state_;
};

}  // namespace sparsefs::fuse
