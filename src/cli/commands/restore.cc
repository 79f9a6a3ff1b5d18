#include <fcntl.h>

#include <print>

#include "base/file.h"
#include "cli/output.h"
#include "cli/revision_argument.h"
#include "cli/snapshot_argument.h"
#include "cli/tree_copy.h"
#include "fuse/control_client.h"

namespace sparsefs::cli {
namespace {

class RestoreCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    arguments.add_required("PATH", &path_, "A file, or a directory that may have been removed");
    arguments.add_required(
        "REVISION", &revision_,
        std::format("Of a file: {}. Of a directory: a snapshot's name. Of either: a path in a snapshot",
                    kRevisionArgumentHelp));
    arguments.add_optional("--delete", &deletes_extra_entries_, "Remove the entries that the snapshot does not have");
  }

  Status run(const std::stop_token& stop_token) override {
    if (revision_.contains('/') || is_directory_argument(path_)) return restore_from_snapshot(stop_token);
    const etcd::Sequence sequence = TRY(resolve_revision_argument(path_, revision_));
    const etcd::Sequence new_sequence =
        TRY(fuse::query_mount(path_, {{"command", "restore"}, {"sequence", sequence}}, O_RDWR));
    // An open replaces the attributes that this host has cached.
    std::ignore = File::open(path_, O_RDONLY);
    std::println("restored sequence {} of {} as sequence {}", sequence, path_.string(), new_sequence);
    return {};
  }

 private:
  Status restore_from_snapshot(const std::stop_token& stop_token) const {
    const SnapshotDirectory directory(path_);
    const std::filesystem::path source = TRY(directory.resolve_snapshot_argument(revision_));
    if (TRY(fuse::query_mount(source, {{"command", "snapshot"}, {"action", "identify"}}))["snapshot"] == 0) {
      return make_error(ErrorCode::kInvalidArgument, "{} is not in a snapshot", source.string());
    }
    TableRows lines;
    std::string summary = std::format("restored {} from snapshot {}", path_.string(), revision_);
    if (std::error_code error; is_regular_file(source, error)) {
      TRY(restore_file(source, path_, stop_token));
    } else if (directory.is_removed()) {
      const std::filesystem::path target = (path_ / "").lexically_normal().parent_path();
      const bool has_new_parent = create_directories(target.parent_path(), error);
      TRY(clone_tree(source, target, stop_token));  // It reports a missing parent.
      if (has_new_parent) TRY(copy_effective_policy(source, target));
    } else {
      const RestoreReport report = TRY(restore_tree(source, path_, deletes_extra_entries_, stop_token));
      for (const std::filesystem::path& path : report.extra_paths) {
        lines.push_back({std::format("{} {}, which is not in the snapshot", deletes_extra_entries_ ? "removed" : "kept",
                                     path.string())});
      }
      summary += std::format(": {} file(s) changed", report.replaced_count);
    }
    lines.push_back({summary});
    std::print("{}", format_table(lines));
    return {};
  }

  std::filesystem::path path_;
  std::string revision_;
  bool deletes_extra_entries_ = false;
};

const CommandRegistration<RestoreCommand> registration("restore",
                                                       "Bring back a revision of a file, or a snapshot of a directory");

}  // namespace
}  // namespace sparsefs::cli
