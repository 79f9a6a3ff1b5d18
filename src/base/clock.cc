#include "base/clock.h"

#include "base/call_context.h"

namespace sparsefs {
namespace {

class SystemClock final : public Clock {
 public:
  SteadyClock::time_point now() const override { return SteadyClock::now(); }
  bool sleep_for(SteadyClock::duration duration, const std::stop_token& stop_token) override {
    return sleep_unless_stopped(duration, stop_token);
  }
};

}  // namespace

Clock& get_system_clock() {
  static SystemClock clock;
  return clock;
}

}  // namespace sparsefs
