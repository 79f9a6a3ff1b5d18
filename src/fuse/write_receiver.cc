#include "fuse/write_receiver.h"

#include <linux/fuse.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <cstring>

#include "fuse/write_poller.h"
#include "fuse/writeback_tracker.h"

namespace sparsefs::fuse {
namespace {

constexpr size_t kHeaderSize = sizeof(fuse_in_header) + sizeof(fuse_write_in);
constexpr int kRequestsAfterLargeWrite = 1024;

// Only this many further requests are read with a pooled buffer, so a mount without large writes does not pay for one.
std::atomic<int> remaining_pooled_reads = 0;
thread_local Buffer payload;

// Returns 0 for any other request than a write.
size_t get_write_size(const void* buffer, ssize_t length) {
  const bool is_write =
      std::cmp_greater(length, kHeaderSize) && static_cast<const fuse_in_header*>(buffer)->opcode == FUSE_WRITE;
  return is_write ? length - kHeaderSize : 0;
}

bool is_large_write(const void* buffer, ssize_t length) { return get_write_size(buffer, length) > kMaxSmallWriteSize; }

RequestKind classify_request(const void* buffer, ssize_t length) {
  if (length > 0 && static_cast<const fuse_in_header*>(buffer)->opcode == FUSE_LOOKUP) return RequestKind::kLookup;
  return get_write_size(buffer, length) > 0 ? RequestKind::kWrite : RequestKind::kOther;
}

// As readv(2). The first of `parts` receives the headers.
template <size_t kPartCount>
ssize_t read_request(int descriptor, const std::array<iovec, kPartCount>& parts, fuse_in_header& header) {
  std::array<iovec, kPartCount + 1> split_parts{{{&header, sizeof header}}};
  std::ranges::copy(parts, &split_parts[1]);
  split_parts[1] = {static_cast<uint8_t*>(parts[0].iov_base) + sizeof header, parts[0].iov_len - sizeof header};
  wait_before_request(descriptor);
  begin_device_read();
  const ssize_t length = readv(descriptor, split_parts.data(), split_parts.size());
  const int error_number = errno;
  std::memcpy(parts.front().iov_base, &header, sizeof header);
  end_device_read({static_cast<const uint8_t*>(parts.front().iov_base),
                   static_cast<size_t>(std::clamp<ssize_t>(length, 0, kHeaderSize))});
  errno = error_number;
  if (length < 0) return length;
  record_request(descriptor, classify_request(parts.front().iov_base, length));
  return length;
}

// Frees the memory of the whole pages in `bytes`.
void release_pages(MutableByteSpan bytes) {
  const auto page_size = static_cast<size_t>(getpagesize());
  void* start = bytes.data();
  size_t size = bytes.size();
  if (std::align(page_size, page_size, start, size)) madvise(start, size - size % page_size, MADV_DONTNEED);
}

ssize_t read_unpooled_request(int descriptor, void* buffer, size_t capacity, fuse_in_header& header) {
  const ssize_t length = read_request(descriptor, std::array{iovec{buffer, capacity}}, header);
  if (!is_large_write(buffer, length)) return length;
  remaining_pooled_reads = kRequestsAfterLargeWrite;
  // The pages of libfuse's buffer would stay resident as long as their thread, outside every memory limit.
  const MutableByteSpan body(static_cast<uint8_t*>(buffer) + kHeaderSize, length - kHeaderSize);
  payload = Buffer::allocate(kMaxWriteSize).slice(0, body.size());
  std::ranges::copy(body, payload.data());
  release_pages(body);
  return length;
}

}  // namespace

ssize_t receive_request(int descriptor, void* buffer, size_t capacity, fuse_in_header& header) {
  payload = {};
  if (remaining_pooled_reads <= 0 || capacity < kHeaderSize + kMaxWriteSize) {
    return read_unpooled_request(descriptor, buffer, capacity, header);
  }
  payload = Buffer::allocate(kMaxWriteSize);
  // The kernel would fault a new huge page in under the mmap lock, and every thread start and every growth of the heap
  // would wait for that (journal/first-cycle.md). The block lies in at most two huge pages.
  payload.span().front() = payload.span().back() = 0;
  uint8_t* body = static_cast<uint8_t*>(buffer) + kHeaderSize;
  const std::array<iovec, 3> parts{{{buffer, kHeaderSize},
                                    {payload.data(), kMaxWriteSize},
                                    {body + kMaxWriteSize, capacity - kHeaderSize - kMaxWriteSize}}};
  const ssize_t length = read_request(descriptor, parts, header);
  if (is_large_write(buffer, length)) {
    remaining_pooled_reads = kRequestsAfterLargeWrite;
    payload = payload.slice(0, length - kHeaderSize);
    return length;
  }
  const int error_number = errno;
  --remaining_pooled_reads;
  if (length > static_cast<ssize_t>(kHeaderSize)) {
    std::copy_n(payload.data(), std::min(length - kHeaderSize, kMaxWriteSize), body);
  }
  payload = {};
  errno = error_number;
  return length;
}

Buffer take_write_payload() { return std::exchange(payload, {}); }

ByteSpan peek_write_payload() { return payload.span(); }

}  // namespace sparsefs::fuse
