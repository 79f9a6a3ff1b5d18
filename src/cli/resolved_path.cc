#include "cli/resolved_path.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <climits>

#include "fuse/control_client.h"

namespace sparsefs::cli {
namespace {

constexpr int kMaxSymlinkCount = 40;
constexpr int kMaxLocationCount = 3;

Result<struct stat> read_attributes(const File& file) {
  struct stat attributes{};
  if (::fstat(file.descriptor(), &attributes) != 0) return make_system_error("fstat");
  return attributes;
}

Result<std::filesystem::path> read_link(int directory, const std::string& name) {
  std::string target(PATH_MAX, '\0');
  const ssize_t length = ::readlinkat(directory, name.c_str(), target.data(), target.size());
  if (length < 0) return make_system_error("cannot read the symlink " + name);
  target.resize(length);
  return target;
}

// After another host's rename, the kernel has the old path of an open directory until the mount locates it.
Result<std::filesystem::path> read_directory_path(const File& directory, const std::filesystem::path& opened_path) {
  const struct stat expected = TRY(read_attributes(directory));
  const auto is_expected = [&](const Result<struct stat>& found) {
    return found && found->st_dev == expected.st_dev && found->st_ino == expected.st_ino;
  };
  std::error_code error;
  std::filesystem::path path = canonical(opened_path, error);
  if (!error && is_expected(File::open(path, O_PATH).and_then(read_attributes))) return path;
  for (int count = 0;; ++count) {
    path = TRY(read_link(AT_FDCWD, std::format("/proc/self/fd/{}", directory.descriptor())));
    const auto found = File::open(path, O_PATH).and_then(read_attributes);
    if (is_expected(found)) return path;
    if (count == kMaxLocationCount) {
      TRY(found);
      return make_error(ErrorCode::kConflict, "another directory now has the path {}", path.string());
    }
    TRY(fuse::query_open_file(TRY(open_relative(directory, ".", O_RDONLY)), path,
                              {{"command", "edit"}, {"action", "locate"}}));
  }
}

}  // namespace

Result<File> open_relative(const File& directory, const std::filesystem::path& path, int flags) {
  const int base = directory.descriptor() < 0 ? AT_FDCWD : directory.descriptor();
  const int descriptor = ::openat(base, path.c_str(), flags | O_NONBLOCK | O_CLOEXEC);
  if (descriptor < 0) return make_system_error("cannot open " + path.string());
  return File(descriptor);
}

Result<ResolvedPath> resolve_path(std::filesystem::path path) {
  File parent;
  std::filesystem::path parent_path = ".";
  for (int count = 0; count < kMaxSymlinkCount; ++count) {
    if (!path.has_filename()) path = path.parent_path();
    if (path.filename() == "." || path.filename() == "..") {
      path = TRY(read_directory_path(TRY(open_relative(parent, path, O_PATH)), parent_path / path));
    }
    if (!path.has_filename()) return make_error(ErrorCode::kInvalidArgument, "'{}' names no entry", path.string());
    parent = TRY(open_relative(parent, path.has_parent_path() ? path.parent_path() : ".", O_PATH | O_DIRECTORY));
    parent_path /= path.parent_path();
    Result<File> found = open_relative(parent, path.filename(), O_PATH | O_NOFOLLOW);
    File entry = has_error_code(found, ErrorCode::kNotFound) ? File() : TRY(std::move(found));
    if (entry.descriptor() < 0 || !S_ISLNK(TRY(read_attributes(entry)).st_mode)) {
      path = TRY(read_directory_path(parent, parent_path)) / path.filename();
      return ResolvedPath{std::move(parent), std::move(entry), path};
    }
    path = TRY(read_link(entry.descriptor(), ""));
  }
  return make_error(ErrorCode::kIo, "cannot resolve {}: too many symlinks", path.string());
}

}  // namespace sparsefs::cli
