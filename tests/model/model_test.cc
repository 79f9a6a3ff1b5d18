// Runs src/vfs, src/overlay and the commit protocol against a byte-array model; see docs/verification.md.
//
//   SPARSEFS_MODEL_SEED          the first seed (default 1)
//   SPARSEFS_MODEL_SEED_COUNT    how many seeds to run
//   SPARSEFS_MODEL_REPEAT_COUNT  how often to run each, since thread schedules differ between runs (default 1)
//   SPARSEFS_MODEL_THREAD_COUNT  how many to run at once
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include "base/metrics.h"
#include "base/mutex.h"
#include "base/thread_pool.h"
#include "model/scenario.h"

namespace sparsefs::model {
namespace {

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr uint64_t kDefaultSeedCount = 60;
#else
constexpr uint64_t kDefaultSeedCount = 400;
#endif
constexpr uint64_t kDefaultThreadCount = 16;  // A scenario mostly waits for timeouts.

uint64_t read_setting(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

// Each host keeps its staging files open.
void raise_descriptor_limit() {
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  limit.rlim_cur = limit.rlim_max;
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
}

TEST(ModelTest, EveryScenarioKeepsThePromises) {
  spdlog::set_level(spdlog::level::critical);
  raise_descriptor_limit();
  const uint64_t first_seed = read_setting("SPARSEFS_MODEL_SEED", 1);
  const uint64_t repeat_count = read_setting("SPARSEFS_MODEL_REPEAT_COUNT", 1);
  const uint64_t run_count = read_setting("SPARSEFS_MODEL_SEED_COUNT", kDefaultSeedCount) * repeat_count;
  const uint64_t thread_count = read_setting("SPARSEFS_MODEL_THREAD_COUNT", kDefaultThreadCount);

  Mutex mutex;
  ScenarioResult total;
  const auto run_seed = [&](size_t index) -> Status {
    const ScenarioResult result = run_scenario(first_seed + index / repeat_count);
    if (result.failure) return make_error(ErrorCode::kCorrupt, "{}", *result.failure);
    const MutexLock lock(mutex);
    total.step_count += result.step_count;
    total.commit_count += result.commit_count;
    total.draft_count += result.draft_count;
    return {};
  };
  const Status status = ThreadPool("model", thread_count).run_parallel(run_count, thread_count, run_seed);
  ASSERT_TRUE(status) << status.error().message;
  std::cout << std::format("{} scenarios, {} steps, {} commits, {} drafts, {} bytes saved by compression\n", run_count,
                           total.step_count, total.commit_count, total.draft_count,
                           collect_metric_totals()["compression_saved_bytes"]);
}

}  // namespace
}  // namespace sparsefs::model
