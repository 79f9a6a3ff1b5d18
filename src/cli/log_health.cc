#include "cli/log_health.h"

#include "etcd/restore_generation.h"
#include "maintenance/log/log_comparison.h"
#include "metadata/log_keys.h"

namespace sparsefs::cli {
namespace {

constexpr Duration kAnchorTimeout = std::chrono::seconds(5);
constexpr Duration kProbeTimeout = std::chrono::seconds(10);

Status describe_comparison(etcd::KeyValueStore& etcd, const CallContext& context, HealthReport& report) {
  const std::optional<maintenance::LogComparison> comparison = TRY(maintenance::read_log_comparison(etcd, context));
  if (!comparison) {
    report.summary.back() += " No collection has compared it with etcd yet.";
    return {};
  }
  const auto age = std::max(std::chrono::floor<std::chrono::seconds>(get_wall_time() - comparison->time), {});
  report.details["log"]["comparison_age_seconds"] = age.count();
  report.summary.back() += std::format(" It was last compared with etcd {} s ago.", age.count());
  if (!comparison->mismatch.empty()) report.problems.push_back("Nothing is collected: " + comparison->mismatch);
  return {};
}

}  // namespace

Result<maintenance::LogState> read_log(const Connection& connection, const CallContext& context) {
  if (connection.etcd->get_format_version() < etcd::kMinLogFormatVersion) {
    return make_error(ErrorCode::kNotFound, "the format version has no metadata log");
  }
  const CallContext anchor_context = context.with_timeout(kAnchorTimeout);
  return TRY(connection.log->open_writer(anchor_context))->reload_state(anchor_context);
}

Status check_metadata_log(const Connection& connection, const CallContext& context, HealthReport& report) {
  TRY(metadata::check_no_log_refusal(*connection.etcd, context));
  const Result<maintenance::LogState> state = read_log(connection, context);
  const bool has_checkpoint = state && state->checkpoint;
  report.details["log"] = {{"has_checkpoint", has_checkpoint}, {"comparison_age_seconds", nullptr}};
  if (!state && state.error().code != ErrorCode::kNotFound) {
    report.problems.push_back("Updates wait, because the metadata log is unreachable: " + state.error().message);
    return {};
  }
  if (state && !state->generation_id.empty() &&
      state->generation_id != TRY(etcd::read_restore_generation(*connection.etcd, context)).random_id) {
    report.problems.emplace_back(
        "Updates fail, because the metadata log in the chunk store belongs to another etcd cluster.");
    return {};
  }
  // Another problem may well be the cause, and would delay the report by the whole timeout.
  if (state && report.problems.empty()) {
    const Status probe =
        maintenance::probe_log_services(*connection.http, *connection.etcd, context.with_timeout(kProbeTimeout));
    if (!probe) {
      report.problems.push_back(
          std::format("Updates are slow or fail, because no log service works: {}. The logs of the metadata nodes, or "
                      "of maintenance beside an external etcd, have the cause.",
                      probe.error().message));
    }
  }
  if (!has_checkpoint) {
    report.summary.emplace_back(
        "Metadata log: no checkpoint yet. Until then, the loss of etcd loses all that followed the last backup.");
    return {};
  }
  report.details["log"]["sequence"] = state->last_record.sequence;
  report.details["log"]["upload_ids"] = state->list_upload_ids();
  report.summary.push_back(std::format("Metadata log: complete up to sequence {}.", state->last_record.sequence));
  return describe_comparison(*connection.etcd, context, report);
}

}  // namespace sparsefs::cli
