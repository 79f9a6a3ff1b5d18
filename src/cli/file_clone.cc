#include "cli/file_clone.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <iostream>

#include "cli/output.h"
#include "cli/resolved_path.h"
#include "fuse/control_client.h"
#include "vfs/control/control_names.h"

namespace sparsefs::cli {
namespace {

// A busy file's head may be trimmed before it is opened.
constexpr int kMaxHeadAttemptCount = 5;

// Each write on this host changes it, and an open file does not follow other hosts.
struct FileVersion {
  off_t size = 0;
  int64_t mtime_seconds = 0;
  int64_t mtime_nanoseconds = 0;

  bool operator==(const FileVersion&) const = default;
};

Result<FileVersion> read_version(const File& file) {
  struct stat attributes{};
  if (fstat(file.descriptor(), &attributes) != 0) return make_system_error("fstat");
  return FileVersion{attributes.st_size, attributes.st_mtim.tv_sec, attributes.st_mtim.tv_nsec};
}

// Returns false once `source` has changed. Skips holes, so the time follows the data and not the size.
Result<bool> copy_unless_changed(const File& source, const File& target, const std::stop_token& stop_token) {
  const FileVersion version = TRY(read_version(source));
  // Only a read tells an unpublished first save from an empty file.
  if (char byte = 0; version.size == 0 && pread(source.descriptor(), &byte, 1, 0) < 0)
    return make_system_error("pread");
  for (off_t offset = 0; (offset = lseek(source.descriptor(), offset, SEEK_DATA)) >= 0;) {
    if (stop_token.stop_requested()) return make_error(ErrorCode::kCancelled, "interrupted");
    off_t target_offset = offset;
    if (copy_file_range(source.descriptor(), &offset, target.descriptor(), &target_offset, kGiB, 0) < 0) {
      return make_system_error("copy_file_range");
    }
    if (TRY(read_version(source)) != version) return false;
  }
  if (errno != ENXIO) return make_system_error("lseek");
  if (ftruncate(target.descriptor(), version.size) != 0) return make_system_error("ftruncate");
  return TRY(read_version(source)) == version;
}

// Returns nothing for a file that has had no commit.
Result<std::optional<File>> open_head(const File& source, const std::filesystem::path& source_path) {
  const std::filesystem::path path = TRY(resolve_path(source_path)).path;
  const auto directory = path.parent_path() / vfs::kControlDirectoryName / vfs::kRevisionsDirectoryName;
  for (int attempt = 0; attempt < kMaxHeadAttemptCount; ++attempt) {
    const auto identity = TRY(fuse::query_open_file(source, path, {{"command", "snapshot"}, {"action", "identify"}}));
    Result<File> head = File::open(directory / path.filename() / identity["sequence"].dump(), O_RDONLY);
    if (!has_error_code(head, ErrorCode::kNotFound)) return TRY(std::move(head));
    const auto was_head = [](const nlohmann::json& entry) { return entry["was_head"] == true; };
    if (std::ranges::none_of(TRY(fuse::query_open_file(source, path, {{"command", "log"}})), was_head))
      return std::nullopt;
  }
  return make_error(ErrorCode::kConflict, "the head of {} keeps changing", source_path.string());
}

}  // namespace

Status clone_contents(const File& source, const std::filesystem::path& source_path, const File& target,
                      const std::stop_token& stop_token) {
  if (!TRY(copy_unless_changed(source, target, stop_token))) {
    if (ftruncate(target.descriptor(), 0) != 0) return make_system_error("ftruncate");
    std::cerr << format_table({{source_path.string() + " is being written, so its clone has only what is committed"}});
    const std::optional<File> head = TRY(open_head(source, source_path));
    if (head && !TRY(copy_unless_changed(*head, target, stop_token))) {
      return make_error(ErrorCode::kConflict, "a revision of {} changed during the clone", source_path.string());
    }
  }
  return target.sync();  // Unlike a close, it makes the revision a synced one.
}

}  // namespace sparsefs::cli
