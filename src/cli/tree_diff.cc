#include "cli/tree_diff.h"

#include <algorithm>

#include "cli/tree_entry.h"
#include "cli/user_attributes.h"

namespace sparsefs::cli {
namespace {

Status append_changes(const OpenDirectory& from, const OpenDirectory& to, const std::filesystem::path& prefix,
                      std::vector<TreeChange>& changes, const std::stop_token& stop_token) {
  const struct stat old_attributes = TRY(from.read_attributes());
  const struct stat new_attributes = TRY(to.read_attributes());
  const auto old_user_attributes = TRY(read_user_attributes(from.file, from.path));
  const auto new_user_attributes = TRY(read_user_attributes(to.file, to.path));
  if (compare_attributes(old_attributes, new_attributes) != EntryDifference::kNone ||
      old_user_attributes != new_user_attributes) {
    changes.push_back({prefix.empty() ? "." : prefix, "attributes"});
  }
  auto old_entries = TRY(from.list_entries());
  const auto old_types = TRY(from.list_types());
  const auto new_types = TRY(to.list_types());
  for (const auto& [name, attributes] : TRY(to.list_entries())) {
    if (stop_token.stop_requested()) return make_error(ErrorCode::kCancelled, "interrupted");
    const auto old_entry = old_entries.extract(name);
    if (!old_entry) {
      changes.push_back({prefix / name, "added"});
      continue;
    }
    EntryDifference difference = EntryDifference::kContents;
    if (get_current_type(old_types, name, old_entry.mapped()) == get_current_type(new_types, name, attributes)) {
      difference = TRY(compare_entries(name, from, old_entry.mapped(), to, attributes));
    }
    if (difference == EntryDifference::kContents) {
      changes.push_back({prefix / name, "modified"});
    } else if (S_ISDIR(attributes.st_mode)) {
      const OpenDirectory old_directory = TRY(from.open_subdirectory(name));
      const OpenDirectory new_directory = TRY(to.open_subdirectory(name));
      TRY(append_changes(old_directory, new_directory, prefix / name, changes, stop_token));
    } else if (difference == EntryDifference::kAttributes) {
      changes.push_back({prefix / name, "attributes"});
    }
  }
  for (const auto& [name, attributes] : old_entries) changes.push_back({prefix / name, "removed"});
  return {};
}

}  // namespace

Result<std::vector<TreeChange>> compare_trees(const std::filesystem::path& from, const std::filesystem::path& to,
                                              bool may_be_removed, const std::stop_token& stop_token) {
  const OpenDirectory old_directory = TRY(OpenDirectory::open(from));
  const Result<OpenDirectory> new_directory = OpenDirectory::open(to);
  std::vector<TreeChange> changes;
  if (may_be_removed && has_error_code(new_directory, ErrorCode::kNotFound)) {
    changes.push_back({".", "removed"});
    for (const std::string& name : TRY(old_directory.list_names())) changes.push_back({name, "removed"});
  } else if (new_directory) {
    TRY(append_changes(old_directory, *new_directory, "", changes, stop_token));
  } else {
    return std::unexpected(new_directory.error());
  }
  std::ranges::sort(changes, {}, &TreeChange::path);
  return changes;
}

}  // namespace sparsefs::cli
