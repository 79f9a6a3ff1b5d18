#pragma once

#include <climits>

namespace sparsefs::fuse {

// The barrier helper's standard input is a SOCK_SEQPACKET socket to the daemon, and each message is one struct.

// The first request has the mountpoint as its path; each later one has the alias of a file.
struct BarrierRequest {
  char token[33];
  bool writes_back_pages;  // The helper first opens and closes the file.
  char path[PATH_MAX];
};

// Sent for the first request, and for each later one that failed. The daemon answers the first with a LocalMessage that
// has the files of a KeptConnection, or none, and the helper then repeats that reply.
struct BarrierReply {
  char token[33];
  int error_number;
};

}  // namespace sparsefs::fuse
