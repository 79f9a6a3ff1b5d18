#include "vfs/data/read_buffers.h"

#include "vfs/data/pages.h"
#include "vfs/process/system_call.h"

namespace sparsefs::vfs {
namespace {

struct MemoryBuffer {
  uint64_t source_offset = 0;
  ByteRange addresses;
};

std::vector<MemoryBuffer> list_memory_buffers(ThreadId thread_id, const TransferCall& call, ByteRange source_range) {
  std::optional<uint64_t> offset = find_start_offset(thread_id, call);
  if (!offset) return {};
  std::vector<MemoryBuffer> buffers;
  for (const ByteRange addresses : list_call_buffers(thread_id, call)) {
    if (const ByteRange part = intersect_ranges({*offset, addresses.length}, source_range); part.length > 0) {
      buffers.push_back({part.offset, {addresses.offset + part.offset - *offset, part.length}});
    }
    *offset += addresses.length;
  }
  return buffers;
}

// Empty if the thread is not in a call that reads `source_range` of the file whose st_ino is `source_inode_number`.
std::vector<MemoryBuffer> find_read_buffers(ThreadId thread_id, ino_t source_inode_number, ByteRange source_range) {
  const Result<SystemCall> call = procfs::read_system_call(thread_id, kBlockedCallerTimeout);
  const std::optional<TransferCall> transfer = call ? decode_read_call(*call) : std::nullopt;
  if (!transfer) return {};
  // A thread runs the deferred reads of its io_uring when it returns from any call, such as a read of another file.
  const auto state = procfs::read_descriptor_state(thread_id, transfer->descriptor);
  if (state && state->inode_number.value_or(source_inode_number) != source_inode_number) return {};
  return list_memory_buffers(thread_id, *transfer, source_range);
}

std::vector<MappedBuffer> intersect_buffers(const std::vector<MemoryBuffer>& buffers,
                                            const std::vector<procfs::Mapping>& mappings) {
  std::vector<MappedBuffer> mapped_buffers;
  for (const procfs::Mapping& mapping : mappings) {
    for (const MemoryBuffer& buffer : buffers) {
      const ByteRange part = intersect_ranges(buffer.addresses, mapping.addresses);
      if (part.length == 0) continue;
      mapped_buffers.push_back(
          {.source_offset = buffer.source_offset + part.offset - buffer.addresses.offset,
           .device = mapping.file.device,
           .inode_number = mapping.file.inode_number,
           .target_range = {mapping.file_offset + part.offset - mapping.addresses.offset, part.length},
           .address = part.offset});
    }
  }
  return mapped_buffers;
}

}  // namespace

std::optional<ByteRange> find_read_call_range(ThreadId thread_id) {
  // The kernel also reads ahead for a thread that does not wait.
  constexpr std::chrono::microseconds kSleepTimeout{200};
  const Result<SystemCall> call = procfs::read_system_call(thread_id, kSleepTimeout);
  if (has_error_code(call, ErrorCode::kUnavailable)) return ByteRange{};
  // A write faults if its buffer is a mapping.
  if (!call || call->number == SystemCall::kNone || decode_write_call(*call)) return std::nullopt;
  const std::optional<TransferCall> transfer = decode_read_call(*call);
  const auto offset = transfer ? find_start_offset(thread_id, *transfer) : std::nullopt;
  if (!offset) return ByteRange{};
  // Reading the vector needs the process's mmap lock, whose holder may wait for the page that the request fills.
  return ByteRange{*offset, transfer->is_vector() ? 0 : transfer->count};
}

std::vector<MappedBuffer> list_mapped_buffers(ThreadId thread_id, ino_t source_inode_number, ByteRange source_range) {
  const auto mappings = procfs::list_shared_writable_mappings(thread_id);
  if (!mappings || mappings->empty()) return {};
  return intersect_buffers(find_read_buffers(thread_id, source_inode_number, source_range), *mappings);
}

}  // namespace sparsefs::vfs
