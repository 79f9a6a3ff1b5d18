#include "store_server/scrubber.h"

#include <random>

#include "base/metrics.h"
#include "store_server/rate_limiter.h"

namespace sparsefs::store_server {
namespace {

constexpr uint32_t kGroupsPerStep = 64;
constexpr double kMinBytesPerSecond = 2 * kMiB;  // A small store need not wait for the whole interval.
constexpr Duration kMaxPause = std::chrono::minutes(1);

}  // namespace

void run_scrubber(FragmentDisk& disk, Duration interval, const std::stop_token& stop_token) {
  auto& scrubbed_bytes = get_counter("node_scrubbed_bytes", "Fragment bytes read to detect bit rot");
  RateLimiter rate_limiter;
  // A random start covers every group even if the node never stays up for a whole interval.
  const uint32_t first_group = std::random_device{}() % (store::kGroupCount / kGroupsPerStep) * kGroupsPerStep;
  while (sleep_unless_stopped(std::min(interval / 2, kMaxPause), stop_token)) {
    for (uint32_t step = 0; step < store::kGroupCount; step += kGroupsPerStep) {
      const uint32_t group = (first_group + step) % store::kGroupCount;
      const double rate = std::max(kMinBytesPerSecond, disk.get_usage().used_bytes * 1000.0 / interval.count());
      for (const store::StoredFragment& fragment : disk.list({group, group + kGroupsPerStep})) {
        const uint32_t size = fragment.id.get_payload_size();
        if (!sleep_unless_stopped(rate_limiter.reserve(size, rate) - SteadyClock::now(), stop_token)) return;
        if (disk.read(fragment.id, {0, size})) scrubbed_bytes.Increment(size);
      }
    }
  }
}

}  // namespace sparsefs::store_server
