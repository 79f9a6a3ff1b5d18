#include "store_server/data_directory.h"

#include <fcntl.h>

#include <algorithm>

namespace sparsefs::store_server {
namespace {

constexpr std::string_view kIdentityPrefix = "sparsefs store format 1\n";

// Replaces the selected bytes by octal escapes.
template <typename Predicate>
std::string escape_bytes(std::string_view text, Predicate is_selected) {
  std::string escaped;
  for (const unsigned char byte : text)
    escaped += is_selected(byte) ? std::format("\\{:03o}", byte) : std::string(1, byte);
  return escaped;
}

// JSON must be valid UTF-8.
std::string escape_for_json(std::string_view text) {
  return escape_bytes(text, [](unsigned char byte) { return byte >= 0x80; });
}

std::string add_slash(const std::string& path) { return path.ends_with('/') ? path : path + '/'; }

// Escapes as /proc/PID/mountinfo does, and adds a trailing slash.
std::string escape_directory(std::string_view directory) {
  return add_slash(escape_bytes(directory, [](char byte) { return std::string_view(" \t\n\\").contains(byte); }));
}

// `path` is a result of escape_directory().
const procfs::Mount* find_mount(const std::vector<procfs::Mount>& mounts, std::string_view path) {
  const procfs::Mount* found = nullptr;
  for (const procfs::Mount& mount : mounts) {
    // Of two mounts at one point, the later hides the earlier.
    const bool is_as_deep = found == nullptr || mount.mount_point.size() >= found->mount_point.size();
    if (is_as_deep && path.starts_with(add_slash(mount.mount_point))) found = &mount;
  }
  return found;
}

}  // namespace

Result<DataDirectory> DataDirectory::open(const std::filesystem::path& path) {
  TRY(create_private_directory(path));
  TRY(TRY(File::open(path / "..", O_RDONLY | O_DIRECTORY)).sync());
  DataDirectory directory;
  directory.path_ = path;
  directory.lock_ = TRY(File::open(path / "lock", O_RDWR | O_CREAT));
  if (!directory.lock_.lock(Deadline())) {
    return make_error(ErrorCode::kConflict, "another store node is using {}", path.string());
  }
  const Result<std::string> text = read_file(path / "identity");
  if (!has_error_code(text, ErrorCode::kNotFound)) {
    if (!TRY(text).starts_with(kIdentityPrefix)) {
      return make_error(ErrorCode::kUnsupported, "{} is damaged or has a newer format", (path / "identity").string());
    }
    directory.identity_ = text->substr(kIdentityPrefix.size());
  }
  std::error_code error;
  const std::string canonical_path = canonical(path, error).string();
  const std::vector<procfs::Mount> mounts = procfs::list_mounts(procfs::kSelf);
  directory.path_in_filesystem_ = find_path_in_filesystem(mounts, canonical_path);
  directory.escaped_path_ = escape_for_json(escape_directory(canonical_path));
  if (const procfs::Mount* mount = find_mount(mounts, escape_directory(canonical_path))) {
    directory.mount_point_ = escape_for_json(add_slash(mount->mount_point));
  }
  return directory;
}

Status DataDirectory::write_identity(const std::string& identity) {
  TRY(write_file(path_ / "identity", std::string(kIdentityPrefix) + identity));
  identity_ = identity;
  return {};
}

bool DataDirectory::is_below_unused_mount_point(std::string_view mount_point) const {
  return !mount_point_.empty() && mount_point_.size() < mount_point.size() && escaped_path_.starts_with(mount_point);
}

std::string find_path_in_filesystem(const std::vector<procfs::Mount>& mounts, std::string_view directory) {
  const std::string path = escape_directory(directory);
  const procfs::Mount* mount = find_mount(mounts, path);
  if (mount == nullptr) return "";
  std::string result = add_slash(mount->root) + path.substr(add_slash(mount->mount_point).size());
  if (result.size() > 1) result.pop_back();
  return escape_for_json(result);
}

bool is_under_missing_mount(std::string_view registered_path, std::string_view current_path) {
  return !registered_path.empty() && current_path.size() > registered_path.size() &&
         (registered_path == "/" || current_path.ends_with(registered_path));
}

}  // namespace sparsefs::store_server
