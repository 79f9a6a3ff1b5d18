#include "fuse/dropped_kill_monitor.h"

#include <fcntl.h>
#include <linux/perf_event.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstring>

#include "base/word_reader.h"

namespace sparsefs::fuse {
namespace {

constexpr size_t kDataPageCount = 4;
constexpr int kIgnoredResult = 1;  // TRACE_SIGNAL_IGNORED.

// The glibc headers that the build targets predate these (Linux 5.2).
constexpr long kFsopen = 430;
constexpr long kFsconfig = 431;
constexpr long kFsmount = 432;
constexpr unsigned kCloseOnExecFlag = 1;  // FSOPEN_CLOEXEC and FSMOUNT_CLOEXEC.
constexpr unsigned kCreateCommand = 6;    // FSCONFIG_CMD_CREATE.

size_t get_ring_size() { return (1 + kDataPageCount) * getpagesize(); }

// If the host has not mounted tracefs, this makes a mount that is attached nowhere and ends with the descriptor.
Result<File> open_tracefs() {
  if (access("/sys/kernel/tracing/events", F_OK) == 0) return File::open("/sys/kernel/tracing", O_PATH);
  const File context(static_cast<int>(syscall(kFsopen, "tracefs", kCloseOnExecFlag)));
  if (context.descriptor() >= 0 && syscall(kFsconfig, context.descriptor(), kCreateCommand, nullptr, nullptr, 0) == 0) {
    File root(static_cast<int>(syscall(kFsmount, context.descriptor(), kCloseOnExecFlag, 0)));
    if (root.descriptor() >= 0) return root;
  }
  return make_system_error("cannot open tracefs");
}

Result<std::string> read_tracepoint_format() {
  const File root = TRY(open_tracefs());
  const File file(openat(root.descriptor(), "events/signal/signal_generate/format", O_RDONLY | O_CLOEXEC));
  std::string text(4 * kKiB, '\0');
  const ssize_t length = file.descriptor() < 0 ? -1 : read(file.descriptor(), text.data(), text.size());
  if (length < 0) return make_system_error("cannot read the format of the signal_generate tracepoint");
  text.resize(length);
  return text;
}

Result<uint64_t> find_number_after(std::string_view text, std::string_view prefix) {
  const size_t position = text.find(prefix);
  text.remove_prefix(position == std::string_view::npos ? text.size() : position + prefix.size());
  if (const auto number = parse_integer(text.substr(0, text.find_first_of(";\n")))) return *number;
  return make_error(ErrorCode::kUnsupported, "the signal_generate tracepoint has an unknown format");
}

// Each field is aligned to its size, so none wraps around the end of the ring.
template <typename T>
T read_ring_field(const perf_event_mmap_page& ring, uint64_t position) {
  T value{};
  std::memcpy(&value, reinterpret_cast<const char*>(&ring) + ring.data_offset + position % ring.data_size,
              sizeof value);
  return value;
}

}  // namespace

void DroppedKillMonitor::RingUnmapper::operator()(void* address) const { munmap(address, get_ring_size()); }

Result<DroppedKillMonitor> DroppedKillMonitor::open() {
  if (!procfs::is_in_initial_pid_namespace()) {
    return make_error(ErrorCode::kUnsupported, "the mount is not in the host's PID namespace");
  }
  const std::string format = TRY(read_tracepoint_format());
  DroppedKillMonitor monitor;
  monitor.target_id_offset_ = TRY(find_number_after(format, " pid;\toffset:"));
  perf_event_attr attributes{.type = PERF_TYPE_TRACEPOINT, .size = sizeof attributes};
  attributes.config = TRY(find_number_after(format, "\nID: "));
  attributes.sample_period = 1;
  attributes.sample_type = PERF_SAMPLE_RAW;
  attributes.disabled = 1;
  const std::string filter = std::format("sig == {} && result == {}", SIGKILL, kIgnoredResult);
  for (long cpu = 0, cpu_count = sysconf(_SC_NPROCESSORS_CONF); cpu < cpu_count; ++cpu) {
    const File event(static_cast<int>(syscall(SYS_perf_event_open, &attributes, -1, cpu, -1, PERF_FLAG_FD_CLOEXEC)));
    if (event.descriptor() < 0 && errno == ENODEV) continue;  // The CPU is offline.
    if (event.descriptor() < 0) return make_system_error("cannot open the signal_generate tracepoint");
    void* ring = mmap(nullptr, get_ring_size(), PROT_READ | PROT_WRITE, MAP_SHARED, event.descriptor(), 0);
    if (ring == MAP_FAILED) return make_system_error("cannot map the buffer of the signal_generate tracepoint");
    monitor.rings_.emplace_back(ring);
    if (ioctl(event.descriptor(), PERF_EVENT_IOC_SET_FILTER, filter.c_str()) != 0 ||
        ioctl(event.descriptor(), PERF_EVENT_IOC_ENABLE, 0) != 0) {
      return make_system_error("cannot enable the signal_generate tracepoint");
    }
  }
  return monitor;
}

std::vector<procfs::TaskId> DroppedKillMonitor::take_target_ids() {
  // A sample is a header, the size of the tracepoint's record, and that record.
  constexpr size_t kRecordOffset = sizeof(perf_event_header) + sizeof(uint32_t);
  std::vector<procfs::TaskId> target_ids;
  for (const auto& mapping : rings_) {
    auto& ring = *static_cast<perf_event_mmap_page*>(mapping.get());
    const uint64_t head = std::atomic_ref(ring.data_head).load(std::memory_order_acquire);
    for (uint64_t position = ring.data_tail; position < head;) {
      const auto header = read_ring_field<perf_event_header>(ring, position);
      if (header.type == PERF_RECORD_SAMPLE) {
        target_ids.push_back(read_ring_field<procfs::TaskId>(ring, position + kRecordOffset + target_id_offset_));
      }
      position += header.size;
    }
    std::atomic_ref(ring.data_tail).store(head, std::memory_order_release);
  }
  return target_ids;
}

}  // namespace sparsefs::fuse
