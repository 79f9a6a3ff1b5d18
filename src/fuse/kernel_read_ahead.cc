#include "fuse/kernel_read_ahead.h"

#include <fcntl.h>
#include <sys/sysmacros.h>

namespace sparsefs::fuse {
namespace {

// The kernel's default limits the speed of a scan. But a fault reads this much around its page, and a run of faults up
// to twice as much beyond its end, which an edit through a mapping does not repay (journal/read-patterns.md).
constexpr std::string_view kReaderKiB = "1024";
constexpr std::string_view kEditorKiB = "128";

}  // namespace

void KernelReadAhead::set_device(dev_t device) {
  setting_ = File::open(std::format("/sys/class/bdi/0:{}/read_ahead_kb", minor(device)), O_WRONLY).value_or(File());
  const MutexLock lock(mutex_);
  value_ = {};
}

void KernelReadAhead::prepare_open(int open_flags) {
  if (setting_.descriptor() < 0 || (open_flags & O_ACCMODE) == O_WRONLY) return;
  const std::string_view value = (open_flags & O_ACCMODE) == O_RDWR ? kEditorKiB : kReaderKiB;
  const MutexLock lock(mutex_);
  if (std::exchange(value_, value) != value) std::ignore = setting_.write_at(0, as_byte_span(value));
}

}  // namespace sparsefs::fuse
