#include "store_server/probe_file.h"

#include <fcntl.h>

#include <algorithm>

namespace sparsefs::store_server {

ProbeFile::ProbeFile(std::filesystem::path path, DiskHealth& health) : path_(std::move(path)), health_(health) {
  const MutexLock lock(mutex_);
  std::ignore = open_file();
}

Status ProbeFile::open_file() {
  if (file_.descriptor() >= 0) return {};
  file_ = TRY(File::open(path_, O_RDWR | O_CREAT | O_DSYNC));
  std::ignore = ::fcntl(file_.descriptor(), F_SETFL, O_DIRECT);  // Old tmpfs refuses it, and has no disk to reach.
  return {};
}

Status ProbeFile::write_and_read_page() {
  const MutexLock lock(mutex_);
  const DiskHealth::Operation operation = health_.begin_operation();
  TRY(open_file());
  const Buffer expected = Buffer::allocate(kPageSize);
  const Buffer actual = Buffer::allocate(kPageSize);
  std::ranges::fill(expected.span(), ++fill_byte_);
  TRY(file_.write_at(0, expected.span()));
  TRY(file_.read_at(0, actual.span()));
  if (std::ranges::equal(actual.span(), expected.span())) return {};
  return make_error(ErrorCode::kIo, "the probe file does not return the page that was written");
}

Status ProbeFile::probe_disk() {
  for (size_t attempt = 0; attempt < DiskHealth::kMaxErrorCount && health_.check_usable(); ++attempt) {
    const Status status = write_and_read_page();
    if (status || status.error().code == ErrorCode::kNoSpace) break;
    health_.record_error(status.error());
  }
  return health_.check_usable();
}

}  // namespace sparsefs::store_server
