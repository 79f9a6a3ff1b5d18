#include "fuse/request_class.h"

#include <fcntl.h>

#include <cerrno>

#include "fuse/raw_request.h"

namespace sparsefs::fuse {

RequestClass get_request_class(ByteSpan request) {
  using enum RequestClass;
  const uint32_t opcode = decode_header(request).opcode;
  if (!expects_reply(opcode)) return kIndependent;
  switch (opcode) {
    case FUSE_READ:
      return (decode_argument<fuse_read_in>(request).read_flags & FUSE_READ_LOCKOWNER) != 0 ? kRead : kIndependent;
    case FUSE_WRITE:
      return (decode_argument<fuse_write_in>(request).write_flags & FUSE_WRITE_CACHE) != 0 ? kIndependent : kWrite;
    case kSeekOpcode:
      return kRead;
    case FUSE_SETATTR:
    case FUSE_SETXATTR:
    case FUSE_REMOVEXATTR:
    case FUSE_FALLOCATE:
    case kCopyFileRangeOpcode:
    case kCopyFileRange64Opcode:
      return kAttributeChange;
    case FUSE_CREATE:
    case FUSE_MKNOD:
    case FUSE_MKDIR:
    case FUSE_SYMLINK:
    case FUSE_LINK:
    case FUSE_UNLINK:
    case FUSE_RMDIR:
    case FUSE_RENAME:
    case FUSE_RENAME2:
      return kNameChange;
    case FUSE_OPEN:
      return kOpen;
    case FUSE_FSYNC:
      return kSync;
    case FUSE_FLUSH:
      return kFlush;
    case FUSE_RELEASE:
    case FUSE_RELEASEDIR:
      return kRelease;
    case FUSE_GETLK:
    case FUSE_SETLK:
      return kLock;
    case FUSE_SETLKW:
      return decode_argument<fuse_lk_in>(request).lk.type == F_UNLCK ? kLock : kLockWait;
    case FUSE_IOCTL:
      return kQuery;
    default:
      return kLookup;
  }
}

int get_refusal_error_number(RequestClass request_class) {
  using enum RequestClass;
  switch (request_class) {
    case kIndependent:
    case kHelper:
    case kFlush:
    case kRelease:
    case kLock:
      return 0;
    case kLockWait:
      return ENOLCK;
    default:
      return ENOMEM;  // After most other errors of a LOOKUP, the kernel detaches the mounts below the name.
  }
}

}  // namespace sparsefs::fuse
