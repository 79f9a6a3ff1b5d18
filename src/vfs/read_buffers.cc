#include "vfs/read_buffers.h"

#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>

#include <fstream>
#include <sstream>

#include "base/file.h"
#include "vfs/system_call.h"

namespace sparsefs::vfs {
namespace {

struct MemoryBuffer {
  uint64_t source_offset = 0;
  ByteRange addresses;
};

bool is_vector_read(const SystemCall& call) {
  return call.number == SYS_readv || call.number == SYS_preadv || call.number == SYS_preadv2;
}

bool is_read(const SystemCall& call) {
  return call.number == SYS_read || call.number == SYS_pread64 || is_vector_read(call);
}

ByteRange intersect_ranges(ByteRange first, ByteRange second) {
  const uint64_t begin = std::max(first.offset, second.offset);
  return {begin, std::max(std::min(first.end(), second.end()), begin) - begin};
}

std::optional<uint64_t> find_start_offset(ThreadId thread_id, const SystemCall& call) {
  constexpr uint64_t kUseFilePosition = UINT64_MAX;
  if (call.number != SYS_read && call.number != SYS_readv && call.arguments[3] != kUseFilePosition) {
    return call.arguments[3];
  }
  // The kernel stores the new position only when the call returns.
  std::ifstream description(std::format("/proc/{}/fdinfo/{}", thread_id, static_cast<int>(call.arguments[0])));
  std::string key;
  uint64_t position = 0;
  return description >> key >> position && key == "pos:" ? std::optional(position) : std::nullopt;
}

std::vector<iovec> list_call_buffers(ThreadId thread_id, const SystemCall& call) {
  const auto address = std::bit_cast<void*>(call.arguments[1]);
  if (!is_vector_read(call)) return {{address, call.arguments[2]}};
  std::vector<iovec> buffers(std::min<size_t>(static_cast<uint32_t>(call.arguments[2]), UIO_MAXIOV));
  const iovec local{buffers.data(), buffers.size() * sizeof(iovec)};
  const iovec remote{address, local.iov_len};
  if (std::cmp_not_equal(process_vm_readv(static_cast<pid_t>(thread_id), &local, 1, &remote, 1, 0), local.iov_len)) {
    return {};
  }
  return buffers;
}

std::vector<MemoryBuffer> list_memory_buffers(ThreadId thread_id, ByteRange source_range) {
  // The thread cannot go on before the reply, so it only has to get a CPU.
  constexpr Duration kSleepTimeout{10000};
  const auto call = read_system_call(thread_id, kSleepTimeout);
  auto offset = call && is_read(*call) ? find_start_offset(thread_id, *call) : std::nullopt;
  if (!offset) return {};
  std::vector<MemoryBuffer> buffers;
  for (const iovec& buffer : list_call_buffers(thread_id, *call)) {
    if (const ByteRange part = intersect_ranges({*offset, buffer.iov_len}, source_range); part.length > 0) {
      buffers.push_back({part.offset, {std::bit_cast<uint64_t>(buffer.iov_base) + part.offset - *offset, part.length}});
    }
    *offset += buffer.iov_len;
  }
  return buffers;
}

}  // namespace

std::optional<ByteRange> find_read_call_range(ThreadId thread_id) {
  // The kernel also reads ahead for a thread that does not wait.
  constexpr std::chrono::microseconds kSleepTimeout{200};
  const auto call = read_system_call(thread_id, kSleepTimeout);
  if (!call && read_file(std::format("/proc/{}/syscall", thread_id))) return ByteRange{};  // It is running.
  // A write faults if its buffer is a mapping.
  if (!call || call->number == SystemCall::kNone || call->number == SYS_write || call->number == SYS_pwrite64) {
    return std::nullopt;
  }
  const auto offset = is_read(*call) ? find_start_offset(thread_id, *call) : std::nullopt;
  if (!offset) return ByteRange{};
  // Reading the vector needs the process's mmap lock, whose holder may wait for the page that the request fills.
  return ByteRange{*offset, is_vector_read(*call) ? 0 : call->arguments[2]};
}

std::vector<MappedBuffer> list_mapped_buffers(ThreadId thread_id, ByteRange source_range) {
  const std::vector<MemoryBuffer> buffers = list_memory_buffers(thread_id, source_range);
  if (buffers.empty()) return {};
  uint64_t end_address = 0;
  for (const MemoryBuffer& buffer : buffers) end_address = std::max(end_address, buffer.addresses.end());

  // Each line is "BEGIN-END PERMISSIONS OFFSET MAJOR:MINOR INODE PATH", in address order.
  std::vector<MappedBuffer> mapped_buffers;
  std::ifstream maps(std::format("/proc/{}/maps", thread_id));
  uint64_t end = 0;
  for (std::string line; end < end_address && std::getline(maps, line);) {
    uint64_t begin = 0;
    uint64_t file_offset = 0;
    unsigned major_number = 0;
    unsigned minor_number = 0;
    ino_t inode_number = 0;
    char separator = 0;
    std::string permissions;
    std::istringstream fields(line);
    fields >> std::hex >> begin >> separator >> end >> permissions >> file_offset >> major_number >> separator >>
        minor_number >> std::dec >> inode_number;
    if (!fields || !permissions.contains('w') || !permissions.contains('s')) continue;
    for (const MemoryBuffer& buffer : buffers) {
      const ByteRange part = intersect_ranges(buffer.addresses, {begin, end - begin});
      if (part.length == 0) continue;
      mapped_buffers.push_back({.source_offset = buffer.source_offset + part.offset - buffer.addresses.offset,
                                .device = makedev(major_number, minor_number),
                                .inode_number = inode_number,
                                .target_range = {file_offset + part.offset - begin, part.length}});
    }
  }
  return mapped_buffers;
}

}  // namespace sparsefs::vfs
