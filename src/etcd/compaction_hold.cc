#include "etcd/compaction_hold.h"

#include "base/hash.h"

namespace sparsefs::etcd {
namespace {

constexpr Duration kRefreshInterval = kCompactionHoldTimeout / 5;
constexpr Duration kRequestTimeout = std::chrono::seconds(5);
constexpr Duration kMaxHoldDuration = std::chrono::hours(1);

}  // namespace

CompactionHold::CompactionHold(KeyValueStore& etcd) : etcd_(etcd), key_(kCompactionHolds + generate_random_id()) {
  execute_operation(Put{key_});
  refresher_ = std::jthread([this, deadline = make_deadline(kMaxHoldDuration)](const std::stop_token& stop_token) {
    while (sleep_unless_stopped(kRefreshInterval, stop_token) && SteadyClock::now() < deadline) {
      execute_operation(Put{key_});
    }
  });
}

CompactionHold::~CompactionHold() {
  refresher_ = {};
  execute_operation(Delete{key_});
}

void CompactionHold::execute_operation(const Operation& operation) const {
  std::ignore = etcd_.execute({.on_success = {operation}}, {make_deadline(kRequestTimeout), Priority::kMaintenance});
}

}  // namespace sparsefs::etcd
