#pragma once

#include <optional>
#include <vector>

#include "base/procfs.h"
#include "vfs/process/process_inspector.h"

// Interprets the system call of a thread that waits for a request. /proc does not say whether an x86-64 kernel was
// entered through its own ABI or that of i386, but the request does: each function names the requests that it is for,
// and accepts a number from the ABI in which that call can send them.

namespace sparsefs::vfs {

using procfs::SystemCall;

// How long to wait for the call of a thread that cannot go on before the reply, and so only has to get a CPU to sleep.
inline constexpr Duration kBlockedCallerTimeout{10000};
inline constexpr uint64_t kMaxCallLength = 0x7ffff000;  // MAX_RW_COUNT.

// read(2), write(2) or a variant.
struct TransferCall {
  int descriptor = -1;
  uint64_t address = 0;             // Of the buffer, or of the vector of buffers.
  uint64_t count = 0;               // Of bytes, or of the vector's elements.
  std::optional<uint64_t> offset;   // Absent if the call uses the file position.
  size_t vector_word_size = 0;      // The size of each of the two fields of an element, or 0 without a vector.
  bool has_append_flag = false;     // RWF_APPEND.
  bool has_no_append_flag = false;  // RWF_NOAPPEND.

  bool is_vector() const { return vector_word_size > 0; }
  bool operator==(const TransferCall&) const = default;
};

struct SendfileCall {
  int target_descriptor = -1;
  int source_descriptor = -1;
  uint64_t offset_address = 0;  // Of the source's offset, or 0 if the call uses the file position.
  uint64_t count = 0;
};

// For LOOKUP.
PathCall classify_path_call(const SystemCall& call);
// For LOOKUP and OPEN. The address of the first path of a common call. Nothing for other calls.
std::optional<uint64_t> find_path_address(const SystemCall& call);
// For a LOOKUP that has found an inode with `mode`. Whether a prefetch can probably answer the call's next request: the
// lookup of another component, or a read-only open.
bool can_prefetch_next_request(const SystemCall& call, uint32_t mode);
// Waits for the process's mmap lock.
std::optional<PathArgument> read_path_argument(procfs::TaskId thread_id, const SystemCall& call);
// For SETATTR.
bool is_truncation_by_path(const SystemCall& call);
// For OPEN. Nothing if the flags are not in a register.
std::optional<int> find_open_flags(const SystemCall& call);
// For GETATTR. The mode of access(2) or a variant. Nothing for other calls.
std::optional<uint32_t> find_access_mode(const SystemCall& call);
// For FLUSH.
bool is_exec_call(const SystemCall& call);
// For READ.
std::optional<TransferCall> decode_read_call(const SystemCall& call);
// For WRITE, and for the READ of a page of the call's buffer.
std::optional<TransferCall> decode_write_call(const SystemCall& call);
// For WRITE.
std::optional<SendfileCall> decode_sendfile_call(const SystemCall& call);

// The range of the target that the call transfers. Nothing if unknown. Waits for the process's mmap lock.
std::optional<ByteRange> find_sendfile_range(procfs::TaskId thread_id, const SendfileCall& call);
std::optional<uint64_t> find_start_offset(procfs::TaskId thread_id, const TransferCall& call);
// The address ranges of the call's buffers. Empty if unknown. Reading a vector waits for the process's mmap lock.
std::vector<ByteRange> list_call_buffers(procfs::TaskId thread_id, const TransferCall& call);

}  // namespace sparsefs::vfs
