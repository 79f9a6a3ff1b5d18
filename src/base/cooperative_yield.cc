#include "base/cooperative_yield.h"

#include <atomic>
#include <thread>
#include <utility>

#include "base/units.h"

namespace sparsefs {
namespace {

constexpr std::chrono::microseconds kMinRequestInterval{40};
constexpr std::chrono::microseconds kRequestLifetime{200};
constexpr std::chrono::microseconds kMinSlowYieldTime{500};
constexpr int kBackoffFactor = 20;

std::atomic<SteadyClock::time_point> request_time;

}  // namespace

void request_yields() {
  if (const auto now = SteadyClock::now(); now >= request_time.load() + kMinRequestInterval) request_time = now;
}

void yield_if_requested() {
  thread_local SteadyClock::time_point seen_request_time;
  thread_local SteadyClock::time_point backoff_end;
  const SteadyClock::time_point last_request_time = request_time;
  if (std::exchange(seen_request_time, last_request_time) == last_request_time) return;
  const auto start_time = SteadyClock::now();
  if (start_time < backoff_end || start_time > last_request_time + kRequestLifetime) return;
  std::this_thread::yield();
  const auto yield_time = SteadyClock::now() - start_time;
  if (yield_time >= kMinSlowYieldTime) backoff_end = start_time + kBackoffFactor * yield_time;
}

}  // namespace sparsefs
