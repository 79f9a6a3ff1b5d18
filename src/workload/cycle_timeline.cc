#include "workload/cycle_timeline.h"

#include <condition_variable>
#include <ctime>
#include <ranges>
#include <sstream>

#include "base/file.h"

namespace sparsefs::workload {
namespace {

constexpr Duration kFirstSampleInterval{10};
// At this count, every second sample is dropped and the interval doubles.
constexpr size_t kMaxSampleCount = 257;
constexpr size_t kSentBytesColumn = 8;  // Of /proc/PID/net/dev, after the colon.
constexpr size_t kBusyTimeColumn = 9;   // Of /sys/block/DEVICE/stat, in milliseconds.

int64_t parse_column(std::string_view line, size_t column_index) {
  std::istringstream stream{std::string(line)};
  int64_t value = 0;
  for (size_t index = 0; index <= column_index; ++index) stream >> value;
  return stream ? value : 0;
}

Result<int64_t> read_cpu_microseconds(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (::clock_getcpuclockid(pid, &clock) != 0 || ::clock_gettime(clock, &time) != 0) {
    return make_error(ErrorCode::kNotFound, "cannot read the CPU time of process {}", pid);
  }
  return time.tv_sec * 1'000'000 + time.tv_nsec / 1000;
}

Result<int64_t> read_sent_bytes(pid_t pid) {
  const std::string text = TRY(read_file(std::format("/proc/{}/net/dev", pid)));
  int64_t sent_bytes = 0;
  for (const auto range : std::views::split(text, '\n')) {
    const std::string_view line(range);
    if (line.contains(':')) sent_bytes += parse_column(line.substr(line.find(':') + 1), kSentBytesColumn);
  }
  return sent_bytes;
}

// A virtual device, such as a loop device, has no `device` link, and its time is that of the disk below it.
std::vector<std::filesystem::path> list_disk_stat_paths() {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/sys/block", error)) {
    if (std::filesystem::exists(entry.path() / "device", error)) paths.push_back(entry.path() / "stat");
  }
  return paths;
}

}  // namespace

CycleTimeline::CycleTimeline(pid_t mount_pid) : mount_pid_(mount_pid) {
  if (mount_pid == 0) return;
  disk_stat_paths_ = list_disk_stat_paths();
  status_ = add_sample();
  if (!status_) return;
  sampler_ = std::jthread([this](const std::stop_token& stop_token) { status_ = sample_until_stopped(stop_token); });
}

Status CycleTimeline::add_sample() {
  Sample sample{.time = stopwatch_.get_microseconds(),
                .mount_cpu_time = TRY(read_cpu_microseconds(mount_pid_)),
                .generator_cpu_time = TRY(read_cpu_microseconds(0)),
                .sent_bytes = TRY(read_sent_bytes(mount_pid_))};
  for (const auto& path : disk_stat_paths_) {
    sample.disk_busy_time += 1000 * parse_column(TRY(read_file(path)), kBusyTimeColumn);
  }
  samples_.push_back(sample);
  return {};
}

Status CycleTimeline::sample_until_stopped(const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stop_signal;
  for (Duration interval = kFirstSampleInterval;;) {
    const bool is_stopped =
        stop_signal.wait_for(lock, stop_token, interval, [&] { return stop_token.stop_requested(); });
    TRY(add_sample());
    if (is_stopped) return {};
    if (samples_.size() < kMaxSampleCount) continue;
    samples_ = samples_ | std::views::stride(2) | std::ranges::to<std::vector>();
    interval *= 2;
  }
}

Result<Json> CycleTimeline::finish() {
  sampler_ = {};
  TRY(status_);
  Json timeline = {{"phase_ends", phase_ends_}};
  const auto add_increases = [&](const char* name, int64_t Sample::* counter) {
    Json& increases = timeline["samples"][name];
    for (size_t index = 1; index < samples_.size(); ++index) {
      increases.push_back(samples_[index].*counter - samples_[index - 1].*counter);
    }
  };
  add_increases("duration", &Sample::time);
  add_increases("mount_cpu_time", &Sample::mount_cpu_time);
  add_increases("generator_cpu_time", &Sample::generator_cpu_time);
  add_increases("disk_busy_time", &Sample::disk_busy_time);
  add_increases("sent_bytes", &Sample::sent_bytes);
  return timeline;
}

}  // namespace sparsefs::workload
