#include "fuse/spill_file.h"

#include <fcntl.h>
#include <unistd.h>

#include "fuse/local_socket.h"

namespace sparsefs::fuse {

Result<ByteRange> SpillFile::append_bytes(std::initializer_list<ByteSpan> parts) {
  if (file_.descriptor() < 0) file_ = TRY(create_memory_file("sparsefs-queued-writes"));
  ByteRange range{size_, 0};
  for (const ByteSpan part : parts) {
    TRY(file_.write_at(range.end(), part));
    range.length += part.size();
  }
  size_ = range.end();
  ++range_count_;
  return range;
}

void SpillFile::read_bytes(ByteRange range, void* output) const {
  const ssize_t length = pread(file_.descriptor(), output, range.length, static_cast<off_t>(range.offset));
  CHECK(std::cmp_equal(length, range.length));
}

void SpillFile::release_range(ByteRange range) {
  if (--range_count_ == 0) {
    *this = {};
  } else {
    // A failure only delays the release until the file is closed.
    std::ignore =
        fallocate(file_.descriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(range.end()));
  }
}

}  // namespace sparsefs::fuse
