#pragma once

#include <fcntl.h>

#include <array>
#include <climits>
#include <string_view>

#include "base/units.h"

namespace sparsefs::fuse {

// The barrier helper's standard input is a SOCK_SEQPACKET socket to the daemon, and each message is one struct, after
// this exchange of LocalMessages:
//
//   daemon                                                  helper
//                                                      <-   kHelperStartedMessage, or an error
//   the two device numbers, with each HelperFile       ->
//                                                      <-   kHelperStartedMessage
//   kHelperOwnerMessage, if it sent a handover socket  ->
inline constexpr std::string_view kHelperStartedMessage = "started";
inline constexpr std::string_view kHelperOwnerMessage = "owner";

// The last three are present unless the device number of the backing mount is 0. The socket to the old process follows
// while the daemon takes the mount over.
enum HelperFile : size_t {
  kDaemonDevice,
  kRequestHeaderFile,
  kRecoveryTableFile,
  kBackingMountDevice,
  kBackingHeaderFile,
  kBackingMountRoot
};

// With this flag, the close of a file that the helper has opened waits for no writeback.
inline constexpr int kHelperMappingFlag = O_DIRECT;

enum class BarrierOperation : uint8_t {
  kSetAttribute,
  kCloseAndSetAttribute,  // The helper first opens and closes the file.
  kRefreshSize,
  kRefreshSizeAfterWrite,
  kWriteBackFaultingPages,
  kResolveDirectory,
  kReplaceSize,
  kCheckSize,  // Fails with ERANGE if the kernel's size is below `min_size`.
};

struct BarrierCommand {
  BarrierOperation operation = BarrierOperation::kSetAttribute;
  bool holds_inode_lock = false;  // The daemon's caller may hold the kernel's inode lock.
  uint64_t min_size = 0;
  // The rest belongs to kWriteBackFaultingPages.
  bool has_early_writeback_end = false;  // The kernel ends the writeback of a page before the mount has replied.
  bool has_locking_close = false;        // Every close takes the inode lock.
  size_t range_count = 0;
  std::array<ByteRange, 256> ranges{};
};

// `path` is the alias of a file, or the path of a directory. A relative one names a file of the backing mount.
struct BarrierRequest {
  char token[33];
  BarrierCommand command;
  char path[PATH_MAX];
};

// Sent for each request.
struct BarrierReply {
  char token[33];
  int error_number;
};

}  // namespace sparsefs::fuse
