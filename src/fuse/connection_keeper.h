#pragma once

// A bind mount works only as long as its FUSE connection. So when the daemon crashes, its helper process keeps the
// connection for the next daemon (journal/handover.md).

#include "base/file.h"
#include "base/reserved_thread.h"

namespace sparsefs::fuse {

// The connection of a killed daemon that has not exited by then is aborted.
inline constexpr Duration kDaemonExitTimeout{10000};

struct KeptConnection {
  // Not a duplicate of the daemon's: the kernel fails the requests that were read from a device once that is closed.
  File device;
  File recovery_table;
};

// Opens another device of the connection of `descriptor`.
Result<File> clone_fuse_device(int descriptor);

struct DyingDaemon {
  File device;           // A duplicate of the daemon's, with the requests that it had read.
  File request_headers;  // Its RequestHeaderTable.
  int socket = -1;       // Its exit closes the other end.
  // The same two of its backing mount, if it has one.
  File backing_device;
  File backing_request_headers;
};

// For the helper, once the daemon is dying. Fails every request, because even SIGKILL does not end a caller's wait for
// some. Returns true when the next daemon has the connection, and false if it has ended or must be aborted. The process
// must then exit.
bool keep_connection(const KeptConnection& connection, DyingDaemon daemon, dev_t device_number,
                     ReservedThread& invalidation_thread);

// For the next daemon. Dropping the result ends the connection.
Result<KeptConnection> claim_kept_connection(dev_t device_number);

}  // namespace sparsefs::fuse
