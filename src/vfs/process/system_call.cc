#include "vfs/process/system_call.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <utility>

namespace sparsefs::vfs {
namespace {

constexpr long kUnknownNumber = SystemCall::kKernelWorker;

#ifdef __x86_64__
constexpr bool kHasI386Abi = true;
#else
constexpr bool kHasI386Abi = false;
#endif

// Numbers of the i386 ABI.
constexpr std::array kI386RenameNumbers{38L, 302L, 353L};  // rename, renameat, renameat2.
constexpr std::array kI386TruncateNumbers{92L, 193L};      // truncate, truncate64.
constexpr std::array kI386ExecNumbers{11L, 358L};          // execve, execveat.
constexpr long kI386Open = 5;
constexpr long kI386Openat = 295;

struct TransferNumbers {
  long plain;
  long positioned;
  long vector;
  long positioned_vector;
  long flagged_vector;
};

constexpr TransferNumbers kReadNumbers{SYS_read, SYS_pread64, SYS_readv, SYS_preadv, SYS_preadv2};
constexpr TransferNumbers kWriteNumbers{SYS_write, SYS_pwrite64, SYS_writev, SYS_pwritev, SYS_pwritev2};
constexpr TransferNumbers kI386ReadNumbers{3, 180, 145, 333, 378};
constexpr TransferNumbers kI386WriteNumbers{4, 181, 146, 334, 379};

// Returns kUnknownNumber for an ABI that this file has no numbers for.
long get_number(const SystemCall& call) {
  constexpr long kFirstX32Number = 0x40000000;
  const bool is_other_abi = kHasI386Abi ? call.number >= kFirstX32Number : call.stack_pointer <= UINT32_MAX;
  return is_other_abi ? kUnknownNumber : call.number;
}

// Word is the type of the ABI's registers.
template <typename Word>
std::optional<TransferCall> decode_transfer(const SystemCall& call, const TransferNumbers& numbers) {
  const long number = get_number(call);
  const bool is_positioned_vector = number == numbers.positioned_vector || number == numbers.flagged_vector;
  const bool is_vector = is_positioned_vector || number == numbers.vector;
  const bool is_positioned = is_positioned_vector || number == numbers.positioned;
  if (!is_vector && !is_positioned && number != numbers.plain) return std::nullopt;
  uint64_t offset = static_cast<Word>(call.arguments[3]);
  if constexpr (sizeof(Word) < sizeof offset) offset |= call.arguments[4] << 32;
  constexpr uint64_t kUseFilePosition = UINT64_MAX;
  constexpr uint64_t kNoAppendFlag = 0x20;  // RWF_NOAPPEND of Linux 6.9, which the headers lack.
  const uint64_t flags = number == numbers.flagged_vector ? call.arguments[5] : 0;
  return TransferCall{.descriptor = static_cast<int>(call.arguments[0]),
                      .address = static_cast<Word>(call.arguments[1]),
                      .count = static_cast<Word>(call.arguments[2]),
                      .offset = is_positioned && offset != kUseFilePosition ? std::optional(offset) : std::nullopt,
                      .vector_word_size = is_vector ? sizeof(Word) : 0,
                      .has_append_flag = (flags & RWF_APPEND) != 0,
                      .has_no_append_flag = (flags & kNoAppendFlag) != 0};
}

std::optional<TransferCall> decode_transfer(const SystemCall& call, const TransferNumbers& native_numbers,
                                            const TransferNumbers& i386_numbers) {
  const auto transfer = decode_transfer<uint64_t>(call, native_numbers);
  return transfer || !kHasI386Abi ? transfer : decode_transfer<uint32_t>(call, i386_numbers);
}

template <typename Word>
std::vector<ByteRange> read_vector(procfs::TaskId thread_id, const TransferCall& call) {
  std::vector<std::array<Word, 2>> elements(std::min<size_t>(static_cast<uint32_t>(call.count), UIO_MAXIOV));
  const MutableByteSpan bytes(reinterpret_cast<MutableByteSpan::pointer>(elements.data()),
                              std::span(elements).size_bytes());
  if (!procfs::read_memory(thread_id, call.address, bytes)) return {};
  std::vector<ByteRange> buffers;
  buffers.reserve(elements.size());
  for (const auto& [address, length] : elements) buffers.push_back({address, length});
  return buffers;
}

bool is_read_only_open(const SystemCall& call) {
  const std::optional<int> flags = find_open_flags(call);
  return flags && (*flags & (O_ACCMODE | O_CREAT | O_TRUNC | O_PATH | O_DIRECTORY)) == 0;
}

}  // namespace

PathCall classify_path_call(const SystemCall& call) {
  if (kHasI386Abi && std::ranges::contains(kI386RenameNumbers, call.number)) return PathCall::kRename;
  switch (get_number(call)) {
    case kUnknownNumber:
      return PathCall::kUnknown;
#ifdef SYS_stat       // Architectures newer than x86-64 have only the calls that take a directory descriptor.
    case SYS_access:  // On i386 this number is mount(2), whose second argument is an address.
      return static_cast<uint32_t>(call.arguments[1]) <= (R_OK | W_OK | X_OK) ? PathCall::kAttributeRead
                                                                              : PathCall::kOther;
    case SYS_stat:
    case SYS_lstat:
    case SYS_readlink:
#endif
    case SYS_newfstatat:
    case SYS_statx:
    case SYS_faccessat:
    case SYS_faccessat2:
    case SYS_readlinkat:
    case SYS_getxattr:
    case SYS_lgetxattr:
    case SYS_listxattr:
    case SYS_llistxattr:
      return PathCall::kAttributeRead;
#ifdef SYS_rename
    case SYS_rename:
#endif
    case SYS_renameat:
    case SYS_renameat2:
      return PathCall::kRename;
    default:
      return PathCall::kOther;
  }
}

std::optional<uint64_t> find_path_address(const SystemCall& call) {
  switch (get_number(call)) {
#ifdef SYS_open
    case SYS_open:
    case SYS_mkdir:
    case SYS_rmdir:
    case SYS_unlink:
    case SYS_chmod:
    case SYS_lchown:
    case SYS_rename:
      return call.arguments[0];
#endif
    case SYS_openat:
    case SYS_mkdirat:
    case SYS_unlinkat:
    case SYS_fchmodat:
    case SYS_fchownat:
    case SYS_utimensat:
    case SYS_renameat:
    case SYS_renameat2:
      return call.arguments[1];
    default:
      return std::nullopt;
  }
}

std::optional<PathArgument> read_path_argument(procfs::TaskId thread_id, const SystemCall& call) {
  constexpr size_t kReadAlignment = 1024;  // No read crosses into the next page, which may be unmapped.
  const std::optional<uint64_t> address = find_path_address(call);
  if (!address) return std::nullopt;
  std::string path;
  while (!path.contains('\0')) {
    std::array<uint8_t, kReadAlignment> buffer{};
    const uint64_t read_address = *address + path.size();
    const MutableByteSpan bytes = std::span(buffer).subspan(read_address % kReadAlignment);
    if (path.size() >= PATH_MAX || !procfs::read_memory(thread_id, read_address, bytes)) return std::nullopt;
    path += as_string_view(bytes);
  }
  path.resize(path.find('\0'));
  return PathArgument{std::move(path), is_read_only_open(call)};
}

bool can_prefetch_next_request(const SystemCall& call, uint32_t mode) {
  if (!find_path_address(call)) return false;
  // A program that walks a tree opens each directory relative to its parent.
  return S_ISDIR(mode) ? (find_open_flags(call).value_or(0) & O_DIRECTORY) == 0 : is_read_only_open(call);
}

bool is_truncation_by_path(const SystemCall& call) {
  return get_number(call) == SYS_truncate || (kHasI386Abi && std::ranges::contains(kI386TruncateNumbers, call.number));
}

std::optional<int> find_open_flags(const SystemCall& call) {
#ifdef __x86_64__
  if (call.number == SYS_open || call.number == kI386Open) return static_cast<int>(call.arguments[1]);
#endif
  if (get_number(call) == SYS_openat || (kHasI386Abi && call.number == kI386Openat)) {
    return static_cast<int>(call.arguments[2]);
  }
  return std::nullopt;
}

std::optional<uint32_t> find_access_mode(const SystemCall& call) {
  if (classify_path_call(call) != PathCall::kAttributeRead) return std::nullopt;
#ifdef SYS_access
  if (call.number == SYS_access) return static_cast<uint32_t>(call.arguments[1]);
#endif
  if (call.number == SYS_faccessat || call.number == SYS_faccessat2) return static_cast<uint32_t>(call.arguments[2]);
  return std::nullopt;
}

bool is_exec_call(const SystemCall& call) {
  return get_number(call) == SYS_execve || get_number(call) == SYS_execveat ||
         (kHasI386Abi && std::ranges::contains(kI386ExecNumbers, call.number));
}

std::optional<TransferCall> decode_read_call(const SystemCall& call) {
  return decode_transfer(call, kReadNumbers, kI386ReadNumbers);
}

std::optional<TransferCall> decode_write_call(const SystemCall& call) {
  return decode_transfer(call, kWriteNumbers, kI386WriteNumbers);
}

std::optional<SendfileCall> decode_sendfile_call(const SystemCall& call) {
  if (get_number(call) != SYS_sendfile) return std::nullopt;
  return SendfileCall{.target_descriptor = static_cast<int>(call.arguments[0]),
                      .source_descriptor = static_cast<int>(call.arguments[1]),
                      .offset_address = call.arguments[2],
                      .count = call.arguments[3]};
}

// The kernel stores the new offsets only when the call returns.
std::optional<ByteRange> find_sendfile_range(procfs::TaskId thread_id, const SendfileCall& call) {
  const auto target = procfs::read_descriptor_state(thread_id, call.target_descriptor);
  const auto source = procfs::read_descriptor_state(thread_id, call.source_descriptor);
  const uint64_t source_size = procfs::read_open_file_size(thread_id, call.source_descriptor).value_or(0);
  // With O_DSYNC, the kernel syncs each request. A file of sysfs has fewer bytes than its size of one page.
  if (!target || !source || (target->open_flags & O_DSYNC) != 0 || std::cmp_less_equal(source_size, getpagesize())) {
    return std::nullopt;
  }
  uint64_t source_offset = source->position;
  const MutableByteSpan offset_bytes(reinterpret_cast<MutableByteSpan::pointer>(&source_offset), sizeof source_offset);
  if (call.offset_address != 0 && !procfs::read_memory(thread_id, call.offset_address, offset_bytes)) {
    return std::nullopt;
  }
  if (source_offset >= source_size) return std::nullopt;
  return ByteRange{target->position, std::min({call.count, source_size - source_offset, kMaxCallLength})};
}

std::optional<uint64_t> find_start_offset(procfs::TaskId thread_id, const TransferCall& call) {
  if (call.offset) return call.offset;
  // The kernel stores the new position only when the call returns.
  const auto state = procfs::read_descriptor_state(thread_id, call.descriptor);
  return state ? std::optional(state->position) : std::nullopt;
}

std::vector<ByteRange> list_call_buffers(procfs::TaskId thread_id, const TransferCall& call) {
  if (!call.is_vector()) return {{call.address, call.count}};
  return call.vector_word_size == sizeof(uint32_t) ? read_vector<uint32_t>(thread_id, call)
                                                   : read_vector<uint64_t>(thread_id, call);
}

}  // namespace sparsefs::vfs
