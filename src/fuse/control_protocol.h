#pragma once

#include <sys/ioctl.h>

#include <cstdint>

namespace sparsefs::fuse {

// The argument of both control ioctls, in both directions. An ioctl carries less than 16 KiB.
struct ControlMessage {
  uint64_t offset;  // The offset of `text` in the reply.
  uint64_t length;  // The length of `text`; 0 at the end of the reply.
  char text[16000];
};

// Runs the JSON query in `text`, and keeps the reply, {"result": ...} or {"error": "..."}, in the handle.
inline constexpr unsigned kQueryIoctl = _IOW(0xB7, 1, ControlMessage);
// The kernel passes an ioctl through a read-only bind mount, and refuses a setxattr. So before a query that changes
// something, the client sets this attribute of the same file to a random token, which it then adds to the query.
inline constexpr const char* kWriteTokenAttributeName = "system.sparsefs.write_token";
// Returns a part of that reply.
inline constexpr unsigned kReadReplyIoctl = _IOWR(0xB7, 2, ControlMessage);

}  // namespace sparsefs::fuse
