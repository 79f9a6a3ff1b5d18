#include "cli/tree_copy.h"

#include <fcntl.h>
#include <unistd.h>

#include <functional>
#include <optional>

#include "base/hash.h"
#include "cli/file_clone.h"
#include "cli/tree_entry.h"
#include "cli/user_attributes.h"
#include "fuse/control_client.h"
#include "metadata/policy.h"

namespace sparsefs::cli {
namespace {

// What a restore does with one entry of the source.
struct PlannedEntry {
  std::string name;
  struct stat attributes{};
  bool removes_old_entry = false;  // One of the two is a directory, and the other is not.
  std::string staged_name;         // Empty for a directory, and for an old file that stays.
  bool needs_recommit = false;     // The old file stays.
  // The rest is for a directory.
  bool is_new = false;
  std::vector<PlannedEntry> children;
  std::vector<std::string> extra_names;
  metadata::ExtendedAttributes user_attributes;
  metadata::PolicyValues own_policy;  // Empty unless `is_new`.
};

// Lets the owner change the entries of a read-only directory. If this fails, so does that change.
void make_writable(const OpenDirectory& directory) {
  const auto attributes = directory.read_attributes();
  if (attributes && (attributes->st_mode & S_IRWXU) != S_IRWXU) {
    ::fchmod(directory.file.descriptor(), (attributes->st_mode & ALLPERMS) | S_IRWXU);
  }
}

std::unexpected<Error> make_mount_point_error(const std::filesystem::path& path) {
  return make_error(ErrorCode::kConflict, "{} is a mount point, which a restore cannot change: unmount it",
                    path.string());
}

// A rename keeps the history of a regular file only if another regular file replaces it.
Status check_type_change(const std::filesystem::path& path, mode_t old_mode, mode_t new_mode, bool may_delete) {
  if (may_delete || (S_ISDIR(old_mode) == S_ISDIR(new_mode) && (!S_ISREG(old_mode) || S_ISREG(new_mode)))) return {};
  return make_error(ErrorCode::kExists, "{} has another file type in the snapshot; --delete replaces it",
                    path.string());
}

Status check_no_mount_point(const OpenDirectory& parent, const std::string& name, const struct stat& attributes) {
  if (TRY(parent.is_mount_point(name))) return make_mount_point_error(parent.path / name);
  if (!S_ISDIR(attributes.st_mode)) return {};
  const Status status = [&]() -> Status {
    const OpenDirectory directory = TRY(parent.open_subdirectory(name));
    for (const auto& [child_name, child] : TRY(directory.list_entries())) {
      TRY(check_no_mount_point(directory, child_name, child));
    }
    return {};
  }();
  // remove_tree() gives the owner access, and checks again.
  return has_error_code(status, ErrorCode::kPermissionDenied) ? Status() : status;
}

// While a file is open on this host, its name does not lead to a directory that another host has put in its place.
Status check_no_hidden_directory(const OpenDirectory& directory, const std::string& name, const struct stat& attributes,
                                 const std::map<std::string, mode_t>& listed_types) {
  if (S_ISDIR(attributes.st_mode) || !S_ISDIR(get_current_type(listed_types, name, attributes))) return {};
  return make_error(ErrorCode::kConflict, "another host has replaced {} by a directory: close that file on this host",
                    (directory.path / name).string());
}

Result<bool> is_empty_entry(const OpenDirectory& parent, const std::string& name, const struct stat& attributes) {
  if (!S_ISDIR(attributes.st_mode)) return S_ISREG(attributes.st_mode) && attributes.st_size == 0;
  return TRY(TRY(parent.open_subdirectory(name)).list_names()).empty();
}

Status remove_tree(const OpenDirectory& parent, const std::string& name) {
  const int return_value = ::unlinkat(parent.file.descriptor(), name.c_str(), 0);
  if (return_value == 0 || errno != EISDIR) return parent.check_call(return_value, "remove", name);
  if (TRY(parent.is_mount_point(name))) return make_mount_point_error(parent.path / name);
  const OpenDirectory directory = TRY(parent.open_subdirectory(name));
  make_writable(directory);
  for (const auto& [child_name, attributes] : TRY(directory.list_entries())) TRY(remove_tree(directory, child_name));
  return parent.check_call(::unlinkat(parent.file.descriptor(), name.c_str(), AT_REMOVEDIR), "remove", name);
}

// `name` is "." or in a private directory. As with `cp -p`, what the caller may not set is left as it is.
Status copy_attributes(const OpenDirectory& directory, const std::string& name, const struct stat& attributes) {
  const int descriptor = directory.file.descriptor();
  const auto check_unless_denied = [&](int return_value) {
    return return_value < 0 && errno == EPERM ? Status() : directory.check_call(return_value, "change", name);
  };
  mode_t permissions = attributes.st_mode & ALLPERMS;
  if (::fchownat(descriptor, name.c_str(), attributes.st_uid, attributes.st_gid, AT_SYMLINK_NOFOLLOW) != 0) {
    if (errno != EINVAL) TRY(check_unless_denied(-1));  // EINVAL: the user namespace has no such ID.
    std::ignore = ::fchownat(descriptor, name.c_str(), -1, attributes.st_gid, AT_SYMLINK_NOFOLLOW);
    if (!S_ISDIR(attributes.st_mode)) permissions &= ~(S_ISUID | S_ISGID);
  }
  const std::array times{attributes.st_atim, attributes.st_mtim};
  TRY(check_unless_denied(::utimensat(descriptor, name.c_str(), times.data(), AT_SYMLINK_NOFOLLOW)));
  if (S_ISLNK(attributes.st_mode)) return {};
  return check_unless_denied(::fchmodat(descriptor, name.c_str(), permissions, 0));
}

Result<OpenDirectory> open_parent_directory(const std::filesystem::path& path) {
  return OpenDirectory::open(path.has_parent_path() ? path.parent_path() : ".");
}

Result<OpenDirectory> create_private_subdirectory(const OpenDirectory& parent, const std::string& name) {
  TRY(parent.check_call(::mkdirat(parent.file.descriptor(), name.c_str(), S_IRWXU), "create", name));
  OpenDirectory directory = TRY(parent.open_subdirectory(name));
  if (TRY(directory.read_attributes()).st_uid == ::geteuid()) return directory;
  return make_error(ErrorCode::kConflict, "another user has replaced {}", directory.path.string());
}

Status check_same_mount(const std::filesystem::path& source_path, const struct stat& source,
                        const struct stat& target) {
  if (source.st_dev == target.st_dev) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} is not on the mount of the target", source_path.string());
}

// Creates `name` in `staging` with the contents and the extended attributes of `source`.
Status stage_file(const File& source, const std::filesystem::path& source_path, const OpenDirectory& staging,
                  const std::string& name, const std::stop_token& stop_token) {
  const File clone = TRY(staging.open_file(name, O_WRONLY | O_CREAT | O_EXCL));
  TRY(clone_contents(source, source_path, clone, stop_token));
  const auto user_attributes = TRY(read_user_attributes(source, source_path));
  return replace_user_attributes(clone, staging.path / name, user_attributes);
}

// `field` is "policy" or "own_policy".
Result<metadata::PolicyValues> read_policy(const OpenDirectory& directory, const std::string& field) {
  return TRY(fuse::query_open_file(directory.file, directory.path, {{"command", "snapshot"}, {"action", "identify"}}))
      .value(field, metadata::PolicyValues());
}

Status set_policy(const OpenDirectory& directory, const metadata::PolicyValues& values) {
  if (values.empty()) return {};
  TRY(fuse::query_open_file(directory.file, directory.path, {{"command", "set_policy"}, {"values", values}}));
  return {};
}

// The name appears only with the policy, because a second run keeps the policy of an existing directory.
Result<OpenDirectory> create_subdirectory_with_policy(const OpenDirectory& parent, const std::string& name,
                                                      const metadata::PolicyValues& policy) {
  if (policy.empty()) return create_private_subdirectory(parent, name);
  const std::string temporary_name = ".restore-" + generate_random_id();
  OpenDirectory directory = TRY(create_private_subdirectory(parent, temporary_name));
  directory.path = parent.path / name;
  const int descriptor = parent.file.descriptor();
  const Status status = set_policy(directory, policy).and_then([&] {
    return parent.check_call(
        ::renameat2(descriptor, temporary_name.c_str(), descriptor, name.c_str(), RENAME_NOREPLACE), "create", name);
  });
  if (status) return directory;
  std::ignore = remove_tree(parent, temporary_name);
  return std::unexpected(status.error());
}

// What can still undo the restore of a file that looks unchanged, or fail a later rename or fsync: a background commit
// or an unsynced write applies as long as its base is the head.
enum class PendingWrites {
  kNone,
  kPossible,  // Another host has the file open. If it has lost etcd, it cannot announce a background commit.
  kPresent,
};

PendingWrites find_pending_writes(const OpenDirectory& directory, const struct stat& attributes) {
  if (!S_ISREG(attributes.st_mode)) return PendingWrites::kNone;
  const auto holders =
      fuse::query_open_file(directory.file, directory.path,
                            {{"command", "holders"}, {"inode", attributes.st_ino}, {"includes_unsynced_writes", true}});
  const auto has_writes = [](const nlohmann::json& holder) {
    return holder.contains("has_background_commit") || holder.contains("has_unsynced_writes");
  };
  if (!holders || std::ranges::any_of(*holders, has_writes)) return PendingWrites::kPresent;
  const auto is_remote = [](const nlohmann::json& holder) { return !holder.contains("is_local"); };
  return std::ranges::any_of(*holders, is_remote) ? PendingWrites::kPossible : PendingWrites::kNone;
}

// Commits the head of the file `name` again, so that it is the base of no pending write.
Status recommit_file(const OpenDirectory& directory, const std::string& name) {
  const struct stat attributes = TRY(directory.read_entry_attributes(name));
  const std::filesystem::path path = directory.path / name;
  // The head of a new file is in no history.
  if (attributes.st_size == 0) {
    TRY(TRY(directory.open_file(name, O_RDWR | O_TRUNC)).sync());
  } else {
    const File file = TRY(directory.open_file(name, O_RDWR));
    const auto identity = TRY(fuse::query_open_file(file, path, {{"command", "snapshot"}, {"action", "identify"}}));
    TRY(fuse::query_open_file(file, path, {{"command", "restore"}, {"sequence", identity["sequence"]}}));
  }
  const std::array times{attributes.st_atim, attributes.st_mtim};
  std::ignore = ::utimensat(directory.file.descriptor(), name.c_str(), times.data(), AT_SYMLINK_NOFOLLOW);
  return {};
}

// The first phase of a restore: clones entries into a staging directory, and changes nothing else.
class RestorePlanner {
 public:
  RestorePlanner(const OpenDirectory& staging, const struct stat& target_attributes, bool deletes_extra_entries,
                 const std::stop_token& stop_token)
      : staging_(staging),
        target_attributes_(target_attributes),
        deletes_extra_entries_(deletes_extra_entries),
        stop_token_(stop_token) {}

  // Fills the rest of `plan`, which has the attributes of `source`. `target` is null if it does not exist yet.
  Status plan_directory(const OpenDirectory& source, const OpenDirectory* target, PlannedEntry& plan) {
    TRY(check_same_mount(source.path, plan.attributes, target_attributes_));
    if (plan.attributes.st_ino == target_attributes_.st_ino) {
      return make_error(ErrorCode::kInvalidArgument, "cannot copy a directory into itself");
    }
    plan.is_new = target == nullptr;
    if (plan.is_new) plan.own_policy = TRY(read_policy(source, "own_policy"));
    plan.user_attributes = TRY(read_user_attributes(source.file, source.path));
    std::map<std::string, struct stat> old_entries;
    std::map<std::string, mode_t> listed_types;
    if (target != nullptr) {
      old_entries = TRY(target->list_entries());
      listed_types = TRY(target->list_types());
    }
    for (const auto& [name, attributes] : TRY(source.list_entries())) {
      if (stop_token_.stop_requested()) return make_error(ErrorCode::kCancelled, "interrupted");
      const auto old_entry = old_entries.extract(name);
      PlannedEntry entry{name, attributes};
      entry.removes_old_entry = old_entry && S_ISDIR(old_entry.mapped().st_mode) != S_ISDIR(attributes.st_mode);
      if (old_entry && TRY(target->is_mount_point(name))) {
        // A snapshot has what is below a mount point, which is normally nothing.
        if (TRY(is_empty_entry(source, name, attributes))) continue;
        return make_mount_point_error(target->path / name);
      }
      if (old_entry) {
        TRY(check_no_hidden_directory(*target, name, old_entry.mapped(), listed_types));
        TRY(check_type_change(target->path / name, old_entry.mapped().st_mode, attributes.st_mode,
                              deletes_extra_entries_));
      }
      if (entry.removes_old_entry) TRY(check_no_mount_point(*target, name, old_entry.mapped()));
      const bool has_counterpart = old_entry && !entry.removes_old_entry;
      if (S_ISDIR(attributes.st_mode)) {
        std::optional<OpenDirectory> subdirectory;
        if (has_counterpart) subdirectory = TRY(target->open_subdirectory(name));
        const OpenDirectory source_subdirectory = TRY(source.open_subdirectory(name));
        TRY(plan_directory(source_subdirectory, subdirectory ? &*subdirectory : nullptr, entry));
      } else {
        TRY(plan_file(source, has_counterpart ? target : nullptr, has_counterpart ? old_entry.mapped() : attributes,
                      entry));
      }
      plan.children.push_back(std::move(entry));
    }
    for (const auto& [name, attributes] : old_entries) {
      if (name == staging_.path.filename()) continue;
      if (deletes_extra_entries_) {
        TRY(check_no_hidden_directory(*target, name, attributes, listed_types));
        TRY(check_no_mount_point(*target, name, attributes));
      }
      plan.extra_names.push_back(name);
    }
    return {};
  }

  // Must follow the last plan_directory(). A file with several names in the source stays if each of them is unchanged
  // and they all are one old file. If the source has separate files for the names of an old one, only the first stays.
  void keep_unchanged_links(PlannedEntry& plan) {
    for (PlannedEntry& entry : plan.children) {
      keep_unchanged_links(entry);
      const auto link = unchanged_links_.find(entry.attributes.st_ino);
      if (link != unchanged_links_.end() && link->second && try_keep_file(*link->second, entry)) {
        entry.staged_name.clear();
      } else if (!entry.staged_name.empty()) {
        entry.needs_recommit = false;
      }
    }
  }

 private:
  // For any type but a directory. `target` is null if it has no such entry. One that cannot be compared is replaced.
  Status plan_file(const OpenDirectory& source, const OpenDirectory* target, const struct stat& old_attributes,
                   PlannedEntry& entry) {
    const PendingWrites writes = target ? find_pending_writes(*target, old_attributes) : PendingWrites::kNone;
    const bool is_writable = writes != PendingWrites::kNone &&
                             ::faccessat(target->file.descriptor(), entry.name.c_str(), R_OK | W_OK, AT_EACCESS) == 0;
    // A replacement also ends the error that the writer's host has recorded, but separates the file's other names.
    const bool is_unchanged =
        target != nullptr && (writes != PendingWrites::kPresent || (old_attributes.st_nlink > 1 && is_writable)) &&
        compare_entries(entry.name, source, entry.attributes, *target, old_attributes) == EntryDifference::kNone;
    entry.needs_recommit = is_writable;
    if (entry.attributes.st_nlink > 1) {
      const auto [link, is_first] = unchanged_links_.emplace(entry.attributes.st_ino, old_attributes.st_ino);
      if (!is_unchanged || link->second != old_attributes.st_ino) link->second.reset();
    } else if (is_unchanged && try_keep_file(old_attributes.st_ino, entry)) {
      return {};
    }
    entry.staged_name = std::to_string(staged_count_++);
    return stage_entry(source, entry);
  }

  bool try_keep_file(ino_t old_inode_number, const PlannedEntry& entry) {
    return kept_files_.emplace(old_inode_number, entry.attributes.st_ino).first->second == entry.attributes.st_ino;
  }

  Status stage_entry(const OpenDirectory& source, const PlannedEntry& entry) {
    const int descriptor = staging_.file.descriptor();
    const std::string& name = entry.staged_name;
    const struct stat& attributes = entry.attributes;
    const auto check_creation = [&](int return_value) { return source.check_call(return_value, "copy", entry.name); };
    if (attributes.st_nlink > 1) {
      const auto [link, is_first] = staged_links_.emplace(attributes.st_ino, name);
      if (!is_first) return check_creation(::linkat(descriptor, link->second.c_str(), descriptor, name.c_str(), 0));
    }
    if (S_ISREG(attributes.st_mode)) {
      const File file = TRY(source.open_file(entry.name, O_RDONLY));
      TRY(stage_file(file, source.path / entry.name, staging_, name, stop_token_));
    } else if (S_ISLNK(attributes.st_mode)) {
      const std::string symlink_target = TRY(source.read_symlink(entry.name));
      TRY(check_creation(::symlinkat(symlink_target.c_str(), descriptor, name.c_str())));
    } else {
      TRY(check_creation(::mknodat(descriptor, name.c_str(), attributes.st_mode, attributes.st_rdev)));
    }
    return copy_attributes(staging_, name, attributes);
  }

  const OpenDirectory& staging_;
  const struct stat target_attributes_;
  const bool deletes_extra_entries_;
  const std::stop_token& stop_token_;
  uint64_t staged_count_ = 0;
  std::map<ino_t, std::string> staged_links_;
  // For each file with several names in the source: the old file that has them all unchanged, if any.
  std::map<ino_t, std::optional<ino_t>> unchanged_links_;
  std::map<ino_t, ino_t> kept_files_;  // The source of each old file that stays.
};

// The second phase. A stop request does not interrupt it, since that would leave a mixture of two trees.
Status apply_plan(const PlannedEntry& plan, const OpenDirectory& staging, const OpenDirectory& target,
                  bool deletes_extra_entries, RestoreReport& report) {
  make_writable(target);
  for (const PlannedEntry& entry : plan.children) {
    if (entry.removes_old_entry) TRY(remove_tree(target, entry.name));
    if (!entry.staged_name.empty()) {
      TRY(target.check_call(::renameat(staging.file.descriptor(), entry.staged_name.c_str(), target.file.descriptor(),
                                       entry.name.c_str()),
                            "replace", entry.name));
      ++report.replaced_count;
      continue;
    }
    if (entry.needs_recommit) TRY(recommit_file(target, entry.name));
    if (!S_ISDIR(entry.attributes.st_mode)) continue;
    const OpenDirectory subdirectory =
        TRY(entry.is_new ? create_subdirectory_with_policy(target, entry.name, entry.own_policy)
                         : target.open_subdirectory(entry.name));
    TRY(apply_plan(entry, staging, subdirectory, deletes_extra_entries, report));
    TRY(copy_attributes(subdirectory, ".", entry.attributes));
  }
  for (const std::string& name : plan.extra_names) {
    if (deletes_extra_entries) TRY(remove_tree(target, name));
    report.extra_paths.push_back(target.path / name);
  }
  return replace_user_attributes(target.file, target.path, plan.user_attributes);
}

Result<RestoreReport> restore_directory(const OpenDirectory& source, const OpenDirectory& target,
                                        bool deletes_extra_entries, const std::stop_token& stop_token) {
  PlannedEntry plan{.attributes = TRY(source.read_attributes())};
  const struct stat old_attributes = TRY(target.read_attributes());
  const std::string staging_name = ".restore-" + generate_random_id();
  make_writable(target);
  const OpenDirectory staging = TRY(create_private_subdirectory(target, staging_name));
  RestoreReport report;
  RestorePlanner planner(staging, old_attributes, deletes_extra_entries, stop_token);
  Status status = planner.plan_directory(source, &target, plan);
  if (status) {
    planner.keep_unchanged_links(plan);
    status = apply_plan(plan, staging, target, deletes_extra_entries, report);
    if (!status) status.error().message += "; the copy is incomplete, so run the command again";
  }
  const Status removal = remove_tree(target, staging_name);
  if (!status) ::fchmod(target.file.descriptor(), old_attributes.st_mode & ALLPERMS);
  TRY(status);
  TRY(removal);
  TRY(copy_attributes(target, ".", plan.attributes));
  return report;
}

using StageFunction = std::function<Status(const OpenDirectory& staging, const std::string& name)>;

// Renames the entry that `stage_entry` creates, with the `attributes` of `source`, to `target`.
Status replace_entry(const std::filesystem::path& source, const struct stat& attributes,
                     const std::filesystem::path& target, const StageFunction& stage_entry) {
  const OpenDirectory parent = TRY(open_parent_directory(target));
  TRY(check_same_mount(source, attributes, TRY(parent.read_attributes())));
  const OpenDirectory staging = TRY(create_private_subdirectory(parent, ".restore-" + generate_random_id()));
  const std::string name = target.filename();
  const Status status = [&]() -> Status {
    TRY(stage_entry(staging, name));
    TRY(copy_attributes(staging, name, attributes));
    return parent.check_call(
        ::renameat(staging.file.descriptor(), name.c_str(), parent.file.descriptor(), name.c_str()), "replace", name);
  }();
  const Status removal = remove_tree(parent, staging.path.filename());
  return status ? removal : status;
}

}  // namespace

Status clone_tree(const std::filesystem::path& source, const std::filesystem::path& target,
                  const std::stop_token& stop_token) {
  const OpenDirectory source_directory = TRY(OpenDirectory::open(source));
  const OpenDirectory parent = TRY(open_parent_directory(target));
  const std::string temporary_name = ".clone-" + generate_random_id();
  const OpenDirectory temporary = TRY(create_private_subdirectory(parent, temporary_name));
  Status status = [&]() -> Status {
    TRY(set_policy(temporary, TRY(read_policy(source_directory, "own_policy"))));
    TRY(restore_directory(source_directory, temporary, false, stop_token));
    const int descriptor = parent.file.descriptor();
    const std::string name = target.filename();
    return parent.check_call(
        ::renameat2(descriptor, temporary_name.c_str(), descriptor, name.c_str(), RENAME_NOREPLACE), "create", name);
  }();
  if (!status) std::ignore = remove_tree(parent, temporary_name);
  return status;
}

Status restore_file(const std::filesystem::path& source, const std::filesystem::path& target,
                    const std::stop_token& stop_token) {
  const File file = TRY(File::open(source, O_RDONLY));
  struct stat attributes{};
  if (::fstat(file.descriptor(), &attributes) != 0) return make_system_error("fstat");
  return replace_entry(source, attributes, target, [&](const OpenDirectory& staging, const std::string& name) {
    return stage_file(file, source, staging, name, stop_token);
  });
}

Status restore_symlink(const std::filesystem::path& source, const std::filesystem::path& target, bool may_delete) {
  const OpenDirectory source_directory = TRY(open_parent_directory(source));
  const struct stat attributes = TRY(source_directory.read_entry_attributes(source.filename()));
  const std::string contents = TRY(source_directory.read_symlink(source.filename()));
  if (struct stat old_attributes{}; ::lstat(target.c_str(), &old_attributes) == 0) {
    if (S_ISDIR(old_attributes.st_mode)) {
      return make_error(ErrorCode::kIsDirectory, "{} is a directory, and a symlink in the snapshot", target.string());
    }
    TRY(check_type_change(target, old_attributes.st_mode, attributes.st_mode, may_delete));
  }
  return replace_entry(source, attributes, target, [&](const OpenDirectory& staging, const std::string& name) {
    return staging.check_call(::symlinkat(contents.c_str(), staging.file.descriptor(), name.c_str()), "create", name);
  });
}

Status copy_effective_policy(const std::filesystem::path& source, const std::filesystem::path& target) {
  const metadata::PolicyValues values = TRY(read_policy(TRY(OpenDirectory::open(source)), "policy"));
  return set_policy(TRY(OpenDirectory::open(target)), values);
}

Result<std::vector<std::filesystem::path>> create_parents(const std::filesystem::path& source,
                                                          const std::filesystem::path& target) {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (auto path = target.parent_path(); path.has_relative_path() && !exists(path, error); path = path.parent_path()) {
    paths.insert(paths.begin(), path);
  }
  if (paths.empty()) return paths;
  const OpenDirectory source_directory = TRY(OpenDirectory::open(source));
  struct stat attributes = TRY(source_directory.read_attributes());
  attributes.st_mode = S_IFDIR | S_IRWXU;
  metadata::PolicyValues inherited = TRY(read_policy(source_directory, "policy"));
  for (const auto& [key, value] : TRY(read_policy(source_directory, "own_policy"))) inherited.erase(key);
  for (const std::filesystem::path& path : paths) {
    const OpenDirectory parent =
        TRY(create_subdirectory_with_policy(TRY(open_parent_directory(path)), path.filename(),
                                            path == paths.back() ? inherited : metadata::PolicyValues()));
    TRY(copy_attributes(parent, ".", attributes));
  }
  return paths;
}

Result<std::vector<std::filesystem::path>> restore_parents(const std::filesystem::path& source,
                                                           const std::filesystem::path& target) {
  const std::filesystem::path parent_path = target.parent_path();
  if (std::error_code error; parent_path.empty() || exists(parent_path, error))
    return std::vector<std::filesystem::path>();
  const std::filesystem::path source_path = source.parent_path();
  const OpenDirectory source_directory = TRY(OpenDirectory::open(source_path));
  const auto identity = fuse::query_mount(source_path / "..", {{"command", "snapshot"}, {"action", "identify"}});
  const bool is_top = TRY(identity)["snapshot"] == 0;
  std::vector<std::filesystem::path> paths =
      TRY(is_top ? create_parents(source_path, parent_path) : restore_parents(source_path, parent_path));
  const OpenDirectory parent =
      TRY(create_subdirectory_with_policy(TRY(open_parent_directory(parent_path)), parent_path.filename(),
                                          TRY(read_policy(source_directory, "own_policy"))));
  struct stat attributes = TRY(source_directory.read_attributes());
  attributes.st_mode |= S_IRWXU;
  TRY(copy_attributes(parent, ".", attributes));
  return paths;
}

Result<RestoreReport> restore_tree(const std::filesystem::path& source, const std::filesystem::path& target,
                                   bool deletes_extra_entries, const std::stop_token& stop_token) {
  const OpenDirectory source_directory = TRY(OpenDirectory::open(source));
  const OpenDirectory target_directory = TRY(OpenDirectory::open(target));
  return restore_directory(source_directory, target_directory, deletes_extra_entries, stop_token);
}

}  // namespace sparsefs::cli
