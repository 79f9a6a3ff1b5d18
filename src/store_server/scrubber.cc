#include "store_server/scrubber.h"

#include <random>

#include "base/metrics.h"
#include "store_server/rate_limiter.h"

namespace sparsefs::store_server {
namespace {

constexpr uint32_t kGroupsPerStep = 64;
constexpr double kMinBytesPerSecond = 2 * kMiB;  // A small store need not wait for the whole interval.
constexpr uint64_t kReadCostBytes =
    64 * kKiB;  // Added to each fragment, so that tiny ones do not mean many reads a second.
constexpr Duration kMaxFirstPause = std::chrono::minutes(1);

}  // namespace

void run_scrubber(FragmentDisk& disk, Duration interval, const std::stop_token& stop_token) {
  auto& scrubbed_bytes = get_counter("node_scrubbed_bytes", "Fragment bytes read to detect bit rot");
  RateLimiter rate_limiter;
  // A random start covers every group even if the node never stays up for a whole interval.
  const uint32_t first_group = std::random_device{}() % (store::kGroupCount / kGroupsPerStep) * kGroupsPerStep;
  for (Deadline start = make_deadline(std::min(interval / 2, kMaxFirstPause));
       sleep_unless_stopped(start - SteadyClock::now(), stop_token);) {
    start = make_deadline(interval);
    for (uint32_t step = 0; step < store::kGroupCount; step += kGroupsPerStep) {
      const uint32_t group = (first_group + step) % store::kGroupCount;
      const DiskUsage usage = disk.get_usage();
      const double rate = std::max(
          kMinBytesPerSecond, (usage.used_bytes + usage.fragment_count * kReadCostBytes) * 1000.0 / interval.count());
      for (const store::StoredFragment& fragment : disk.list({group, group + kGroupsPerStep})) {
        const uint32_t size = fragment.id.get_payload_size();
        if (!sleep_unless_stopped(rate_limiter.reserve(size + kReadCostBytes, rate) - SteadyClock::now(), stop_token))
          return;
        if (disk.read(fragment.id, {0, size})) scrubbed_bytes.Increment(size);
      }
    }
  }
}

}  // namespace sparsefs::store_server
