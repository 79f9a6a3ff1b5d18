#include "cli/tree_query.h"

#include <iostream>
#include <set>

#include "cli/output.h"
#include "fuse/control_client.h"

namespace sparsefs::cli {
namespace {

// It opens each file, so the kernel checks the caller's permissions.
class TreeWalker {
 public:
  TreeWalker(dev_t device, const nlohmann::json& query, const FileReplyVisitor& visitor,
             const std::stop_token& stop_token)
      : device_(device), query_(query), visitor_(visitor), stop_token_(stop_token) {}

  Status visit_directory(const OpenDirectory& directory) {
    for (const std::string& name : TRY(directory.list_names())) {
      if (stop_token_.stop_requested()) return make_error(ErrorCode::kCancelled, "interrupted");
      Status status = visit_entry(directory, name);
      if (status || has_error_code(directory.read_entry_attributes(name), ErrorCode::kNotFound)) continue;
      if (status.error().code != ErrorCode::kPermissionDenied && status.error().code != ErrorCode::kNameTooLong)
        return status;
      std::cerr << format_table({{status.error().message}});
      ++denied_count_;
    }
    return {};
  }

  uint64_t get_denied_count() const { return denied_count_; }

 private:
  Status visit_entry(const OpenDirectory& directory, const std::string& name) {
    const struct stat attributes = TRY(directory.read_entry_attributes(name));
    if (attributes.st_dev != device_) return {};
    if (S_ISDIR(attributes.st_mode)) return visit_directory(TRY(directory.open_subdirectory(name)));
    if (!S_ISREG(attributes.st_mode)) return {};
    if (attributes.st_nlink > 1 && !linked_inode_numbers_.insert(attributes.st_ino).second) return {};
    const File file = TRY(directory.open_file(name, O_RDONLY));
    const nlohmann::json reply = TRY(fuse::query_open_file(file, directory.path / name, query_));
    visitor_(directory.path / name, attributes, reply);
    return {};
  }

  const dev_t device_;
  const nlohmann::json& query_;
  const FileReplyVisitor& visitor_;
  const std::stop_token& stop_token_;
  std::set<ino_t> linked_inode_numbers_;
  uint64_t denied_count_ = 0;
};

}  // namespace

Result<uint64_t> query_tree(const std::filesystem::path& directory, const nlohmann::json& query,
                            const FileReplyVisitor& visitor, const std::stop_token& stop_token) {
  const OpenDirectory root = TRY(OpenDirectory::open(directory));
  TRY(fuse::query_open_file(root.file, directory, {{"command", "stats"}}));  // Refuses any other filesystem.
  TreeWalker walker(TRY(root.read_attributes()).st_dev, query, visitor, stop_token);
  TRY(walker.visit_directory(root));
  return walker.get_denied_count();
}

Status check_denied_count(uint64_t denied_count) {
  if (denied_count == 0) return {};
  return make_error(ErrorCode::kPermissionDenied, "the result leaves out {} unreadable path(s)", denied_count);
}

}  // namespace sparsefs::cli
