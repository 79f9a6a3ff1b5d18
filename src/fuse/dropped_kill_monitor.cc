#include "fuse/dropped_kill_monitor.h"

#include <linux/perf_event.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstring>

#include "base/tracepoint.h"

namespace sparsefs::fuse {
namespace {

constexpr size_t kDataPageCount = 4;
constexpr int kIgnoredResult = 1;  // TRACE_SIGNAL_IGNORED.

size_t get_ring_size() { return (1 + kDataPageCount) * getpagesize(); }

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
  const TracepointFormat format = TRY(TracepointFormat::load("signal/signal_generate"));
  DroppedKillMonitor monitor;
  monitor.target_id_offset_ = TRY(format.get_field_offset("pid"));
  perf_event_attr attributes{.type = PERF_TYPE_TRACEPOINT, .size = sizeof attributes};
  attributes.config = TRY(format.get_id());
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
