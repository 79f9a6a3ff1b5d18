#pragma once

#include <fcntl.h>

#include <array>
#include <climits>

#include "base/units.h"

namespace sparsefs::fuse {

// The barrier helper's standard input is a SOCK_SEQPACKET socket to the daemon, and each message is one struct.

// With this flag, an open by the helper gets a page-cache handle, whose mmap() drops no page.
inline constexpr int kHelperMappingFlag = O_DIRECT;

enum class BarrierOperation : uint8_t {
  kSetAttribute,
  kCloseAndSetAttribute,  // The helper first opens and closes the file.
  kRefreshSize,
  kRefreshSizeAfterWrite,
  kWriteBackFaultingPages,
  kResolveDirectory,
};

struct BarrierCommand {
  BarrierOperation operation = BarrierOperation::kSetAttribute;
  bool holds_inode_lock = false;  // The daemon's caller may hold the kernel's inode lock.
  // The rest belongs to kWriteBackFaultingPages.
  bool has_early_writeback_end = false;  // The kernel ends the writeback of a page before the mount has replied.
  size_t range_count = 0;
  std::array<ByteRange, 256> ranges{};
};

// The first request has the mountpoint as its path; each later one has the alias of a file, or the path of a directory.
struct BarrierRequest {
  char token[33];
  BarrierCommand command;
  char path[PATH_MAX];
};

// Sent for each request. The first has an empty token, and the daemon answers its reply with a LocalMessage that has
// the files of a KeptConnection, or none. The helper then repeats that reply.
struct BarrierReply {
  char token[33];
  int error_number;
};

}  // namespace sparsefs::fuse
