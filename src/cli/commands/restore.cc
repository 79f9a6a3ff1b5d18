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

Result<bool> is_in_snapshot(const std::filesystem::path& path) {
  return TRY(fuse::query_mount(path, {{"command", "snapshot"}, {"action", "identify"}}))["snapshot"] != 0;
}

Result<bool> is_symlink_in_snapshot(const std::filesystem::path& path) {
  if (std::error_code error; !is_symlink(path, error)) return false;
  const Result<bool> result = is_in_snapshot(path.parent_path());
  return has_error_code(result, ErrorCode::kInvalidArgument) ? false : result;  // It is on another filesystem.
}

// A symlink that has taken the name of a subdirectory points to other data, unless `source` is a snapshot of that data.
Status check_directory_target(const std::filesystem::path& target, const std::filesystem::path& source) {
  std::error_code error;
  if (!is_symlink(target, error)) return {};
  if (equivalent(canonical(source, error).parent_path().parent_path().parent_path(), target, error)) return {};
  return make_error(ErrorCode::kExists,
                    "{} is a symlink: remove it, or append a slash to overwrite the directory that it points to",
                    target.string());
}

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
    std::filesystem::path source = TRY(directory.resolve_snapshot_argument(revision_));
    if (!source.has_filename() && source.parent_path().has_parent_path()) source = source.parent_path();
    const bool restores_symlink = TRY(is_symlink_in_snapshot(source));
    if (!restores_symlink && !TRY(is_in_snapshot(source))) {
      return make_error(ErrorCode::kInvalidArgument, "{} is not in a snapshot", source.string());
    }
    TableRows lines;
    std::string summary = std::format("restored {} from snapshot {}", path_.string(), revision_);
    if (restores_symlink) {
      // Shell completion appends a slash to a symlink that points to a directory.
      TRY(restore_symlink(source, path_.has_filename() ? path_ : path_.parent_path(), deletes_extra_entries_));
    } else if (std::error_code error; is_regular_file(source, error)) {
      TRY(restore_file(source, path_, stop_token));
    } else if (directory.is_removed()) {
      const std::filesystem::path target = (path_ / "").lexically_normal().parent_path();
      const bool has_new_parent = create_directories(target.parent_path(), error);
      TRY(clone_tree(source, target, stop_token));  // It reports a missing parent.
      if (has_new_parent) TRY(copy_effective_policy(source, target));
    } else {
      TRY(check_directory_target(path_, source));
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
