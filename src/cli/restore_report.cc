#include "cli/restore_report.h"

#include <spdlog/fmt/ranges.h>

#include <print>

#include "metadata/namespace/inode_paths.h"
#include "metadata/records.h"

namespace sparsefs::cli {

Status print_restore_report(const maintenance::RestoreOutcome& outcome, const config::Config& config,
                            etcd::KeyValueStore& etcd, const CallContext& context) {
  using Kind = maintenance::RestoreOutcome::Kind;
  const maintenance::RecoverySummary& summary = outcome.summary;
  std::println("Restored {} keys{}. {}", summary.key_count,
               summary.sequence == 0 ? "" : std::format(", as of sequence {}", summary.sequence),
               outcome.kind == Kind::kRecovery ? "They include every confirmed commit and rename."
                                               : "Check the files with `sparsefs fsck`.");
  if (!summary.newer_backup_ids.empty()) {
    std::println("These newer backups retain their data until `sparsefs metadata delete-backup`: {}.",
                 fmt::format("{}", fmt::join(summary.newer_backup_ids, ", ")));
  }
  if (outcome.kind == Kind::kCopy) {
    std::println(
        "This etcd cluster is a copy for reading: it confirms no commit, and collects nothing. To roll the "
        "cluster back to it instead, {}.",
        config.store.s3 ? "run `sparsefs metadata claim-bucket`"
                        : "start the store nodes against it, and repeat this command with --overwrite");
  } else if (outcome.kind == Kind::kWithoutLog && config.store.s3) {
    std::println(
        "If this etcd cluster replaces a lost one, run `sparsefs metadata claim-bucket`: until then it neither "
        "collects nor takes backups.");
  }
  if (summary.damaged_files.empty()) return {};
  std::println("Nothing retained this backup, and collection has deleted data of {} files or snapshots:",
               summary.damaged_files.size());
  const auto paths = TRY(metadata::find_inode_paths(etcd, summary.damaged_files, context));
  for (const metadata::InodeId id : summary.damaged_files) {
    std::println("  {}", paths.contains(id) ? metadata::quote_name(paths.at(id)) : std::format("inode {}", id));
  }
  return {};
}

}  // namespace sparsefs::cli
