#include "overlay/staging_segment.h"

#include <isa-l/crc64.h>
#include <sys/uio.h>

#include <algorithm>

namespace sparsefs::overlay {
namespace {

// Extends the checksums of the pages that `bytes`, which are at `offset`, fall into. Returns the end of `bytes`.
uint32_t extend_checksums(std::span<uint64_t> checksums, uint32_t page_size, uint32_t offset, ByteSpan bytes) {
  while (!bytes.empty()) {
    const size_t length = std::min<size_t>(bytes.size(), page_size - offset % page_size);
    uint64_t& checksum = checksums[offset / page_size];
    checksum = crc64_ecma_refl(checksum, bytes.data(), length);
    offset += length;
    bytes = bytes.subspan(length);
  }
  return offset;
}

}  // namespace

Result<uint32_t> MemorySegment::append(ByteSpan bytes) {
  std::ranges::copy(bytes, memory_.slice(size_, bytes.size()).data());
  return size_.fetch_add(bytes.size());
}

Status MemorySegment::read(uint32_t offset, MutableByteSpan output) const {
  CHECK(offset + output.size() <= size_);
  std::copy_n(memory_.data() + offset, output.size(), output.data());
  return {};
}

Result<Buffer> MemorySegment::load(uint32_t offset, uint32_t length) const {
  CHECK(offset + length <= size_);
  return memory_.slice(offset, length);
}

Result<uint32_t> FileSegment::append(ByteSpan bytes) {
  const uint32_t offset = get_size();
  CHECK(bytes.size() <= kCapacity - offset);
  if (const Status status = file_.write_at(file_offset_ + offset, bytes); !status) {
    return make_error(status.error().code, "cannot write to the staging disk: {}", status.error().message);
  }
  const MutexLock lock(mutex_);
  size_ = extend_checksums(checksums_, kChecksumPageSize, offset, bytes);
  return offset;
}

Status FileSegment::read(uint32_t offset, MutableByteSpan output) const {
  const uint32_t output_end = offset + output.size();
  const uint32_t first_page = offset / kChecksumPageSize;
  const uint32_t page_count = (output_end + kChecksumPageSize - 1) / kChecksumPageSize - first_page;
  const uint32_t begin = first_page * kChecksumPageSize;
  uint32_t end = begin + page_count * kChecksumPageSize;
  Checksums expected;
  {
    const MutexLock lock(mutex_);
    CHECK(output_end <= size_);
    end = std::min(end, size_);
    std::copy_n(checksums_.begin() + first_page, page_count, expected.begin());
  }

  // A checksum covers a whole page, so the rest of the first and the last page is read too.
  std::array<uint8_t, kChecksumPageSize> head;
  std::array<uint8_t, kChecksumPageSize> tail;
  const std::array<iovec, 3> parts{
      {{head.data(), offset - begin}, {output.data(), output.size()}, {tail.data(), end - output_end}}};
  const ssize_t length = preadv(file_.descriptor(), parts.data(), parts.size(), file_offset_ + begin);
  if (length < 0) {
    return make_error(ErrorCode::kIo, "cannot read the staging disk: {}", make_system_error("preadv").error().message);
  }
  if (length != end - begin) {
    return make_error(ErrorCode::kIo, "the staging disk returned {} of {} bytes", length, end - begin);
  }

  Checksums actual;
  std::fill_n(actual.begin(), page_count, 0);
  uint32_t position = 0;
  for (const iovec& part : parts) {
    position =
        extend_checksums(actual, kChecksumPageSize, position, {static_cast<uint8_t*>(part.iov_base), part.iov_len});
  }
  if (std::equal(actual.begin(), actual.begin() + page_count, expected.begin())) return {};
  return make_error(ErrorCode::kIo, "the staging disk returned wrong bytes: checksum mismatch in {} bytes at offset {}",
                    end - begin, file_offset_ + begin);
}

Result<Buffer> FileSegment::load(uint32_t offset, uint32_t length) const {
  Buffer bytes = Buffer::allocate(length);
  TRY(read(offset, bytes.span()));
  return bytes;
}

uint32_t FileSegment::get_size() const {
  const MutexLock lock(mutex_);
  return size_;
}

}  // namespace sparsefs::overlay
