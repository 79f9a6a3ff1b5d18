#pragma once

// For the few places that handle a request without libfuse.

#include <linux/fuse.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <string>

#include "base/buffer.h"

namespace sparsefs::fuse {

// The kernel headers that the build targets predate this.
inline constexpr uint32_t kSeekOpcode = 46;
inline constexpr uint32_t kCopyFileRangeOpcode = 47;
inline constexpr uint32_t kStatxOpcode = 52;
inline constexpr uint32_t kCopyFileRange64Opcode = 53;

// Bytes past the end of `request` are zeros.
template <typename T>
T decode_request_part(ByteSpan request, size_t offset) {
  T part{};
  if (offset < request.size()) std::memcpy(&part, &request[offset], std::min(sizeof part, request.size() - offset));
  return part;
}

inline fuse_in_header decode_header(ByteSpan request) { return decode_request_part<fuse_in_header>(request, 0); }

template <typename T>
T decode_argument(ByteSpan request, size_t offset = 0) {
  return decode_request_part<T>(request, sizeof(fuse_in_header) + offset);
}

// Returns the whole request, with the `payload` that receive_request() has left out of it.
inline std::string copy_request(ByteSpan request, ByteSpan payload = {}) {
  return std::string(request.begin(), request.end()).append(payload.begin(), payload.end());
}

// In flags2 of INIT and its reply.
inline constexpr uint32_t kDirectIoAllowMmapFlag = 1 << 4;
inline constexpr uint32_t kPassthroughFlag = 1 << 5;

inline bool is_passthrough_offered(ByteSpan init_request) {
  constexpr size_t kFlags2Offset = 16;
  return (decode_argument<uint32_t>(init_request, kFlags2Offset) & kPassthroughFlag) != 0;
}

inline bool expects_reply(uint32_t opcode) {
  return opcode != FUSE_FORGET && opcode != FUSE_BATCH_FORGET && opcode != FUSE_INTERRUPT &&
         opcode != FUSE_NOTIFY_REPLY;
}

// A failure means that the request or the connection is gone.
inline void send_error_reply(int descriptor, const fuse_in_header& request, int error_number) {
  const fuse_out_header reply{.len = sizeof reply, .error = -error_number, .unique = request.unique};
  std::ignore = write(descriptor, &reply, sizeof reply);
}

inline constexpr int64_t kAttributesOnly = -1;

// An `offset` of kAttributesOnly drops no page, and so waits for nothing. Returns false if the kernel has forgotten the
// node.
inline bool invalidate_inode(int descriptor, uint64_t node_id, int64_t offset) {
  const struct {
    fuse_out_header header;
    fuse_notify_inval_inode_out argument;
  } notification{{.len = sizeof notification, .error = FUSE_NOTIFY_INVAL_INODE}, {.ino = node_id, .off = offset}};
  return write(descriptor, &notification, sizeof notification) > 0;
}

}  // namespace sparsefs::fuse
