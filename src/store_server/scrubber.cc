#include "store_server/scrubber.h"

#include <charconv>
#include <random>

#include "base/metrics.h"
#include "store_server/preallocated_file.h"
#include "store_server/rate_limiter.h"

namespace sparsefs::store_server {
namespace {

constexpr double kMinBytesPerSecond = 2 * kMiB;  // A small store need not wait for the whole interval.
constexpr uint64_t kReadCostBytes =
    64 * kKiB;  // Added to each fragment, so that tiny ones do not mean many reads a second.
constexpr Duration kMaxFirstPause = std::chrono::minutes(1);
constexpr Duration kSaveInterval = std::chrono::minutes(1);

// Without a usable file, a random start covers every group in the long run.
uint32_t read_position(const std::filesystem::path& path) {
  const std::string text = read_file(path).value_or("");
  uint32_t group = std::random_device{}();
  std::from_chars(text.data(), text.data() + text.size(), group);
  return group % store::kGroupCount;
}

// A failure only makes a restart read some fragments again.
void save_position(FragmentDisk& disk, const std::filesystem::path& path, uint32_t group) {
  if (disk.check_files()) std::ignore = write_preallocated_json(path, std::format("{}\n", group));
}

}  // namespace

void run_scrubber(FragmentDisk& disk, const std::filesystem::path& directory, Duration interval,
                  const std::stop_token& stop_token) {
  auto& scrubbed_bytes = get_counter("node_scrubbed_bytes", "Fragment bytes read to detect bit rot");
  RateLimiter rate_limiter;
  const std::filesystem::path position_path = directory / "scrub";
  const uint32_t first_group = read_position(position_path);
  for (Deadline start = make_deadline(std::min(interval / 2, kMaxFirstPause));
       sleep_unless_stopped(start - SteadyClock::now(), stop_token);) {
    start = make_deadline(interval);
    Deadline next_save_time = make_deadline(kSaveInterval);
    for (uint32_t step = 0; step < store::kGroupCount; ++step) {
      const uint32_t group = (first_group + step) % store::kGroupCount;
      const std::vector<store::StoredFragment> fragments = disk.list({group, group + 1});
      if (fragments.empty()) continue;
      if (SteadyClock::now() >= next_save_time) {
        save_position(disk, position_path, group);
        next_save_time = make_deadline(kSaveInterval);
      }
      const DiskUsage usage = disk.get_usage();
      const double rate = std::max(
          kMinBytesPerSecond, (usage.used_bytes + usage.fragment_count * kReadCostBytes) * 1000.0 / interval.count());
      for (const store::StoredFragment& fragment : fragments) {
        const uint32_t size = fragment.id.get_payload_size();
        if (!sleep_unless_stopped(rate_limiter.reserve(size + kReadCostBytes, rate) - SteadyClock::now(), stop_token)) {
          save_position(disk, position_path, group);
          return;
        }
        if (disk.read(fragment.id, {0, size})) scrubbed_bytes.Increment(size);
      }
    }
  }
}

}  // namespace sparsefs::store_server
