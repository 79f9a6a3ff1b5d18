#include <fcntl.h>

#include <print>

#include "base/file.h"
#include "cli/edit_client.h"
#include "cli/output.h"
#include "cli/revision_argument.h"
#include "cli/snapshot_argument.h"
#include "cli/tree_copy.h"
#include "fuse/control_client.h"
#include "metadata/edit/edit_names.h"
#include "vfs/control/control_names.h"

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

std::filesystem::path remove_trailing_slash(const std::filesystem::path& path) {
  return path.has_filename() || !path.parent_path().has_relative_path() ? path : path.parent_path();
}

// Compares the components that the two paths have in common at their ends. A symlink that has appeared or changed there
// since the snapshot leads to other data than the snapshot is of.
Status check_followed_symlinks(std::filesystem::path target, std::filesystem::path source, bool follows_last) {
  for (; target.has_filename() && target.filename() == source.filename(); follows_last = true) {
    std::error_code error;
    if (!is_in_snapshot(source.parent_path()).value_or(false)) break;
    if (follows_last && read_symlink(target, error) != read_symlink(source, error) && is_symlink(target, error)) {
      return make_error(ErrorCode::kExists,
                        "the symlink {} is not as in the snapshot: restore or remove it, or name the directory that it "
                        "points to",
                        target.string());
    }
    target = target.parent_path();
    source = source.parent_path();
  }
  return {};
}

class RestoreCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    arguments.add_required("PATH", &path_, "A file, or a directory that may have been removed");
    arguments.add_required("REVISION", &revision_,
                           std::format("Of a file: {}. Of a directory: a snapshot's name, or head~1 to undo its last "
                                       "edit. Of either: a path in a snapshot",
                                       kRevisionArgumentHelp));
    arguments.add_optional("--delete", &deletes_extra_entries_, "Remove the entries that the snapshot does not have");
  }

  Status run(const std::stop_token& stop_token) override {
    if (std::error_code error; revision_ == "head~1" && is_directory(path_, error)) return restore_previous_state();
    if (revision_.contains('/') || is_directory_argument(path_)) return restore_from_snapshot(stop_token);
    const etcd::Sequence sequence = TRY(resolve_revision_argument(path_, revision_));
    const etcd::Sequence new_sequence =
        TRY(fuse::query_mount(path_, {{"command", "restore"}, {"sequence", sequence}}, O_RDWR));
    // An open replaces the attributes that this host has cached.
    std::ignore = File::open(path_, O_RDONLY);
    std::println("restored sequence {} of {} as sequence {}", sequence, replace_control_characters(path_.string()),
                 new_sequence);
    return {};
  }

 private:
  // The restore is an edit itself, so a second one undoes it.
  Status restore_previous_state() const {
    const std::filesystem::path source = path_ / vfs::kControlDirectoryName / metadata::kPreviousName;
    if (std::error_code error; !exists(source, error)) {
      return make_error(ErrorCode::kNotFound, "{} has no state from before an edit, or belongs to another user",
                        path_.string());
    }
    const auto edit = TRY(EditClient::create(path_, /*replaces_head=*/false));
    TRY(edit->start_from(source));
    TRY(edit->publish());
    std::println("restored the state of {} before its last edit", replace_control_characters(path_.string()));
    return {};
  }

  Status restore_from_snapshot(const std::stop_token& stop_token) const {
    const SnapshotDirectory directory(path_);
    const std::filesystem::path source_argument = TRY(directory.resolve_snapshot_argument(revision_));
    const std::filesystem::path source = remove_trailing_slash(source_argument);
    // As with cp, a trailing slash follows a symlink. So does a restore under another name.
    const bool restores_symlink =
        path_.has_filename() && path_.filename() == source_argument.filename() && TRY(is_symlink_in_snapshot(source));
    if (!restores_symlink && !TRY(is_in_snapshot(source))) {
      return make_error(ErrorCode::kInvalidArgument, "{} is not in a snapshot", source.string());
    }
    TableRows lines;
    std::string summary = std::format("restored {} from snapshot {}", path_.string(), revision_);
    std::error_code error;
    const bool restores_file = !restores_symlink && is_regular_file(source, error);
    TRY(check_followed_symlinks(remove_trailing_slash(path_), source, !restores_symlink && !restores_file));
    const auto report_parents = [&](const std::vector<std::filesystem::path>& parents) {
      for (const std::filesystem::path& parent : parents)
        lines.push_back({std::format("created {} with mode 0700, since the snapshot lacks its mode", parent.string())});
    };
    if (restores_symlink || restores_file) report_parents(TRY(restore_parents(source, path_.lexically_normal())));
    if (restores_symlink) {
      TRY(restore_symlink(source, path_, deletes_extra_entries_));
      summary += ": only the symlink, and not what it points to";
    } else if (restores_file) {
      TRY(restore_file(source, path_, stop_token));
    } else if (directory.is_removed()) {
      const std::filesystem::path target = (path_ / "").lexically_normal().parent_path();
      report_parents(TRY(create_parents(source, target)));
      TRY(clone_tree(source, target, stop_token));
      if (!lines.empty()) TRY(copy_effective_policy(source, target));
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
