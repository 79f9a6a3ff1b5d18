#include "cli/tree_entry.h"

#include <dirent.h>
#include <fcntl.h>
#include <unistd.h>

#include <optional>
#include <ranges>

#include "cli/user_attributes.h"
#include "fuse/control_client.h"

namespace sparsefs::cli {
namespace {

// The inode ID and the sequence. The files of a working copy share the latter.
using CommitIdentity = std::pair<uint64_t, uint64_t>;

// Returns nothing if another host has replaced the file. While such a file is open on this host, `attributes` describe
// it, and queries describe its replacement.
Result<std::optional<CommitIdentity>> identify_commit(const File& file, const std::filesystem::path& path,
                                                      const struct stat& attributes) {
  const nlohmann::json identity =
      TRY(fuse::query_open_file(file, path, {{"command", "snapshot"}, {"action", "identify"}}));
  if (identity["snapshot"] == 0 && identity["inode"] != attributes.st_ino) return std::nullopt;
  return CommitIdentity{identity["inode"].get<uint64_t>(), identity["sequence"].get<uint64_t>()};
}

// Compares the contents and the extended attributes. Compaction changes the extents of a commit, and a clone has the
// same extents under another sequence.
Result<EntryDifference> compare_files(const std::string& name, const OpenDirectory& left,
                                      const struct stat& left_attributes, const OpenDirectory& right,
                                      const struct stat& right_attributes) {
  const File left_file = TRY(left.open_file(name, O_RDONLY));
  const File right_file = TRY(right.open_file(name, O_RDONLY));
  const auto left_commit = TRY(identify_commit(left_file, left.path / name, left_attributes));
  const auto right_commit = TRY(identify_commit(right_file, right.path / name, right_attributes));
  if (!left_commit || !right_commit) return EntryDifference::kContents;
  if (left_commit != right_commit) {
    const nlohmann::json query = {{"command", "snapshot"}, {"action", "hash_extents"}};
    const nlohmann::json left_hash = TRY(fuse::query_open_file(left_file, left.path / name, query));
    const nlohmann::json right_hash = TRY(fuse::query_open_file(right_file, right.path / name, query));
    if (left_hash != right_hash) return EntryDifference::kContents;
  }
  const auto left_user_attributes = TRY(read_user_attributes(left_file, left.path / name));
  const auto right_user_attributes = TRY(read_user_attributes(right_file, right.path / name));
  return left_user_attributes == right_user_attributes ? EntryDifference::kNone : EntryDifference::kAttributes;
}

}  // namespace

Result<OpenDirectory> OpenDirectory::open(const std::filesystem::path& path) {
  return OpenDirectory{TRY(File::open(path, O_RDONLY | O_DIRECTORY)), path};
}

Status OpenDirectory::check_call(int64_t return_value, std::string_view verb, const std::string& name) const {
  if (return_value >= 0) return {};
  return make_system_error(std::format("cannot {} {}", verb, (path / name).string()));
}

Result<File> OpenDirectory::open_file(const std::string& name, int flags) const {
  const int descriptor = ::openat(file.descriptor(), name.c_str(), flags | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, 0600);
  TRY(check_call(descriptor, "open", name));
  return File(descriptor);
}

Result<OpenDirectory> OpenDirectory::open_subdirectory(const std::string& name) const {
  // These bound the stack and the memory of each recursion. Any path within PATH_MAX is within both.
  constexpr size_t kMaxDepth = 2048;
  constexpr size_t kMaxPathLength = 65535;
  if (depth == kMaxDepth || path.native().size() + name.size() >= kMaxPathLength) {
    return make_error(ErrorCode::kNameTooLong, "the path {:.256}... exceeds the limit of {} bytes or {} levels",
                      path.string(), kMaxPathLength, kMaxDepth);
  }
  return OpenDirectory{TRY(open_file(name, O_RDONLY | O_DIRECTORY)), path / name, depth + 1};
}

Result<struct stat> OpenDirectory::read_attributes() const {
  struct stat attributes{};
  TRY(check_call(::fstat(file.descriptor(), &attributes), "stat", ""));
  return attributes;
}

Result<struct stat> OpenDirectory::read_entry_attributes(const std::string& name) const {
  struct stat attributes{};
  TRY(check_call(::fstatat(file.descriptor(), name.c_str(), &attributes, AT_SYMLINK_NOFOLLOW), "stat", name));
  return attributes;
}

Result<bool> OpenDirectory::is_mount_point(const std::string& name) const {
  constexpr uint64_t kMountRootAttribute = 0x2000;  // STATX_ATTR_MOUNT_ROOT, which the build's kernel headers lack.
  struct statx attributes{};
  TRY(check_call(::statx(file.descriptor(), name.c_str(), AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH, 0, &attributes), "stat",
                 name));
  return (attributes.stx_attributes & kMountRootAttribute) != 0;
}

Result<std::string> OpenDirectory::read_symlink(const std::string& name) const {
  std::string target(PATH_MAX, '\0');
  const ssize_t length = ::readlinkat(file.descriptor(), name.c_str(), target.data(), target.size());
  TRY(check_call(length, "read", name));
  target.resize(length);
  return target;
}

Result<std::map<std::string, mode_t>> OpenDirectory::list_types() const {
  const auto is_listed = [](const dirent* entry) -> int {
    return std::string_view(entry->d_name) != "." && std::string_view(entry->d_name) != "..";
  };
  dirent** entries = nullptr;
  const int entry_count = ::scandirat(file.descriptor(), ".", &entries, is_listed, nullptr);
  TRY(check_call(entry_count, "list", ""));
  std::map<std::string, mode_t> types;
  for (dirent* entry : std::span(entries, entry_count)) {
    types.emplace(entry->d_name, DTTOIF(entry->d_type));
    std::free(entry);
  }
  std::free(static_cast<void*>(entries));
  return types;
}

Result<std::set<std::string>> OpenDirectory::list_names() const {
  const std::map<std::string, mode_t> types = TRY(list_types());
  return std::views::keys(types) | std::ranges::to<std::set>();
}

Result<std::map<std::string, struct stat>> OpenDirectory::list_entries() const {
  std::map<std::string, struct stat> entries;
  for (const std::string& name : TRY(list_names())) entries[name] = TRY(read_entry_attributes(name));
  return entries;
}

mode_t get_current_type(const std::map<std::string, mode_t>& listed_types, const std::string& name,
                        const struct stat& attributes) {
  const auto listed = listed_types.find(name);
  const bool may_be_hidden = S_ISREG(attributes.st_mode) && listed != listed_types.end() && listed->second != 0;
  return may_be_hidden ? listed->second : attributes.st_mode & S_IFMT;
}

EntryDifference compare_attributes(const struct stat& left, const struct stat& right) {
  const bool is_equal = left.st_mode == right.st_mode && left.st_uid == right.st_uid && left.st_gid == right.st_gid;
  return is_equal ? EntryDifference::kNone : EntryDifference::kAttributes;
}

Result<EntryDifference> compare_entries(const std::string& name, const OpenDirectory& left,
                                        const struct stat& left_attributes, const OpenDirectory& right,
                                        const struct stat& right_attributes) {
  const mode_t type = left_attributes.st_mode & S_IFMT;
  bool is_equal = type == (right_attributes.st_mode & S_IFMT) && left_attributes.st_rdev == right_attributes.st_rdev &&
                  left_attributes.st_size == right_attributes.st_size;
  if (is_equal && type == S_IFREG) {
    const EntryDifference difference = TRY(compare_files(name, left, left_attributes, right, right_attributes));
    if (difference != EntryDifference::kNone) return difference;
  }
  if (is_equal && type == S_IFLNK) {
    const std::string left_target = TRY(left.read_symlink(name));
    is_equal = left_target == TRY(right.read_symlink(name));
  }
  return is_equal ? compare_attributes(left_attributes, right_attributes) : EntryDifference::kContents;
}

}  // namespace sparsefs::cli
