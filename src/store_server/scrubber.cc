#include "store_server/scrubber.h"

#include <spdlog/fmt/ranges.h>

#include <sstream>

#include "base/metrics.h"
#include "store_server/preallocated_file.h"

namespace sparsefs::store_server {
namespace {

constexpr double kMinBytesPerSecond = 2 * kMiB;  // A small store need not wait for the whole interval.
// Added to each fragment, so that tiny ones do not mean many reads a second.
constexpr uint64_t kReadCostBytes = 64 * kKiB;
constexpr Duration kMaxFirstPause = std::chrono::minutes(1);
constexpr Duration kSaveInterval = std::chrono::minutes(1);
// With a short interval, the pauses of a restart and of a busy disk exceed that interval.
constexpr Duration kOverdueMargin = std::chrono::minutes(2);
// From an age of 1.5 intervals, as after a long stop, the scrub reads this many times as fast.
constexpr double kCatchUpFactor = 8;

int64_t get_wall_seconds() {
  return std::chrono::floor<std::chrono::seconds>(get_wall_time()).time_since_epoch().count();
}

}  // namespace

Scrubber::Scrubber(FragmentDisk& disk, const std::filesystem::path& directory, Duration interval)
    : disk_(disk), path_(directory / "scrub"), interval_(interval) {
  // Before format version 5 the file has only the group. A time in the future is from a clock that was wrong.
  std::istringstream text(read_file(path_).value_or(""));
  const auto read_time = [&, now = get_wall_seconds()] {
    int64_t time = 0;
    return text >> time ? std::clamp<int64_t>(time, 0, now) : now;
  };
  text >> next_group_;
  next_group_ %= store::kGroupCount;
  segment_start_time_ = read_time();
  std::ranges::generate(read_times_, read_time);
  update_oldest_time();
}

void Scrubber::run_until_stopped(const std::stop_token& stop_token) {
  for (Deadline start = make_deadline(std::min(interval_ / 2, kMaxFirstPause));
       sleep_unless_stopped(start - SteadyClock::now(), stop_token);) {
    start = make_deadline(interval_);
    // A pass ends at the start of a segment, so that the pause before the next one does not count as part of its read.
    const uint32_t group_count = store::kGroupCount + (store::kGroupCount - next_group_) % kGroupsPerSegment;
    for (uint32_t step = 0; step < group_count; ++step) {
      if (next_group_ % kGroupsPerSegment == 0) segment_start_time_ = get_wall_seconds();
      if (!scrub_group(stop_token)) return save_progress();
      advance_group();
    }
    save_progress();
  }
}

Duration Scrubber::get_age() const {
  return std::chrono::seconds(std::max<int64_t>(0, get_wall_seconds() - oldest_read_time_));
}

bool Scrubber::is_overdue() const { return get_age() > 2 * interval_ + kOverdueMargin; }

bool Scrubber::scrub_group(const std::stop_token& stop_token) {
  static auto& scrubbed_bytes = get_counter("node_scrubbed_bytes", "Fragment bytes read to detect bit rot");
  const std::vector<store::StoredFragment> fragments = disk_.list({next_group_, next_group_ + 1});
  if (fragments.empty()) return true;
  if (SteadyClock::now() >= next_save_time_) save_progress();
  const DiskUsage usage = disk_.get_usage();
  const double pass_bytes = usage.used_bytes + usage.fragment_count * kReadCostBytes;
  const double rate = std::max(kMinBytesPerSecond, pass_bytes * 1000 / interval_.count()) *
                      (get_age() > interval_ * 3 / 2 + kOverdueMargin ? kCatchUpFactor : 1);
  return std::ranges::all_of(fragments, [&](const store::StoredFragment& fragment) {
    const uint32_t size = fragment.id.get_payload_size();
    if (!sleep_unless_stopped(rate_limiter_.reserve(size + kReadCostBytes, rate) - SteadyClock::now(), stop_token))
      return false;
    std::ignore = disk_.repair_index_entry(fragment.id);  // A failure marks the fragment.
    if (disk_.read(fragment.id, {0, size})) scrubbed_bytes.Increment(size);
    return true;
  });
}

void Scrubber::advance_group() {
  const size_t segment = next_group_ / kGroupsPerSegment;
  next_group_ = (next_group_ + 1) % store::kGroupCount;
  if (next_group_ % kGroupsPerSegment != 0) return;
  read_times_[segment] = segment_start_time_;
  update_oldest_time();
}

void Scrubber::update_oldest_time() { oldest_read_time_ = std::ranges::min(read_times_); }

// A failure only makes a restart read some fragments again.
void Scrubber::save_progress() {
  next_save_time_ = make_deadline(kSaveInterval);
  if (!disk_.check_files()) return;
  std::ignore = write_preallocated_json(
      path_, fmt::format("{} {} {}\n", next_group_, segment_start_time_, fmt::join(read_times_, " ")));
}

}  // namespace sparsefs::store_server
