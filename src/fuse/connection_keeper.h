#pragma once

// A bind mount works only as long as its FUSE connection. So when the daemon crashes, its helper process keeps the
// connection for the next daemon (journal/handover.md).

#include "base/file.h"

namespace sparsefs::fuse {

struct KeptConnection {
  // Not a duplicate of the daemon's: the kernel fails the requests that were read from a device once that is closed.
  File device;
  File recovery_table;
};

// Opens another device of the connection of `descriptor`.
Result<File> clone_fuse_device(int descriptor);

// For the helper, once the daemon is dying. Fails every request, because even SIGKILL does not end a
// caller's wait for some. `daemon_device` is a duplicate of the daemon's, with the requests that it had read.
// `daemon_socket` is closed by the daemon's exit. Returns true when the next daemon has the
// connection, and false if it has ended or must be aborted.
bool keep_connection(const KeptConnection& connection, File daemon_device, dev_t device_number, int daemon_socket);

// For the next daemon. Dropping the result ends the connection.
Result<KeptConnection> claim_kept_connection(dev_t device_number);

}  // namespace sparsefs::fuse
