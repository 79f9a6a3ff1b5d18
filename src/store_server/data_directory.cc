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
  directory.path_in_filesystem_ =
      find_path_in_filesystem(procfs::list_mounts(procfs::kSelf), canonical(path, error).string());
  return directory;
}

Status DataDirectory::write_identity(const std::string& identity) {
  TRY(write_file(path_ / "identity", std::string(kIdentityPrefix) + identity));
  identity_ = identity;
  return {};
}

std::string find_path_in_filesystem(const std::vector<procfs::Mount>& mounts, std::string_view directory) {
  const std::string path =
      escape_bytes(directory, [](char byte) { return std::string_view(" \t\n\\").contains(byte); }) + "/";
  std::string result;
  size_t longest_size = 0;
  for (const procfs::Mount& mount : mounts) {
    const std::string mount_point = mount.mount_point.ends_with('/') ? mount.mount_point : mount.mount_point + '/';
    // Of two mounts at one point, the later hides the earlier.
    if (!path.starts_with(mount_point) || mount_point.size() < longest_size) continue;
    longest_size = mount_point.size();
    result = (mount.root.ends_with('/') ? mount.root : mount.root + '/') + path.substr(mount_point.size());
  }
  if (result.size() > 1) result.pop_back();
  // The result goes into JSON, which must be valid UTF-8.
  return escape_bytes(result, [](unsigned char byte) { return byte >= 0x80; });
}

bool is_under_missing_mount(std::string_view registered_path, std::string_view current_path) {
  return !registered_path.empty() && current_path.size() > registered_path.size() &&
         (registered_path == "/" || current_path.ends_with(registered_path));
}

}  // namespace sparsefs::store_server
