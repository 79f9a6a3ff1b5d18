#include "cli/anchor_health.h"

#include <spdlog/fmt/ranges.h>

#include "etcd/log_record.h"
#include "store/anchor/member_selection.h"

namespace sparsefs::cli {
namespace {

constexpr Duration kCheckTimeout = std::chrono::seconds(10);
// Maintenance needs about a second to react to a new or a drained node.
constexpr Duration kMoveTimeout = std::chrono::seconds(3);
constexpr Duration kPollInterval{200};

Result<store::AnchorHealth> read_health(const config::Config& config, const Connection& connection, bool waits_for_move,
                                        const CallContext& context) {
  const auto anchor = TRY(store::open_anchor(config.store, *connection.http, *connection.etcd, context));
  for (const CallContext wait_context = context.with_timeout(kMoveTimeout);;) {
    store::AnchorHealth health = TRY(anchor->check_health(context));
    if (health.problems.empty() || !waits_for_move || wait_context.is_expired()) return health;
    sleep_unless_stopped(kPollInterval, context.stop_token);
  }
}

}  // namespace

void check_anchor(const config::Config& config, const Connection& connection, const std::stop_token& stop_token,
                  HealthReport& report) {
  if (config.store.s3 || connection.etcd->get_format_version() < etcd::kMinLogFormatVersion) return;
  const auto health = read_health(config, connection, /*waits_for_move=*/report.problems.empty(),
                                  {make_deadline(kCheckTimeout), Priority::kDemandRead, stop_token});
  if (has_error_code(health, ErrorCode::kNotFound)) return;
  if (!health) {
    // Only the replies of all nodes prove a loss. A node that is silent may be busy.
    report.problems.push_back(
        has_error_code(health, ErrorCode::kCorrupt)
            ? std::format(
                  "Commits are blocked, because {}. If this lasts, run `sparsefs metadata recover --new-anchor`.",
                  health.error().message)
            : std::format("Commits may be blocked, because {}. Check those nodes and their load.",
                          health.error().message));
    return;
  }
  const size_t tolerated_count = store::count_tolerated_failures(health->member_names.size());
  report.details["anchor"] = {{"members", health->member_names},
                              {"tolerated_failure_count", tolerated_count},
                              {"is_fully_redundant", health->problems.empty()}};
  report.summary.push_back(fmt::format("Anchor: on {}. Commits continue while at most {} of these are down.",
                                       fmt::join(health->member_names, ", "), tolerated_count));
  report.problems.insert(report.problems.end(), health->problems.begin(), health->problems.end());
  if (health->can_survive_rack_loss || !report.details.value("has_enough_racks", false)) return;
  report.details["has_enough_racks"] = false;
  if (tolerated_count > 0) {
    report.summary.emplace_back("Racks: one holds most of the anchor. Take down nodes, not racks or machines.");
  }
}

}  // namespace sparsefs::cli
