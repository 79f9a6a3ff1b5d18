#include "vfs/locks/grant_directory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/file.h"
#include "base/state_archive.h"

namespace sparsefs::vfs {
namespace {

// One write and no truncation, so that a crash leaves the previous contents or `contents`.
Status overwrite_file(const std::filesystem::path& path, std::string_view contents) {
  return TRY(File::open(path, O_WRONLY | O_CREAT)).write_at(0, as_byte_span(contents));
}

}  // namespace

std::vector<GrantDirectory::Record> GrantDirectory::read_records() const {
  std::vector<Record> records;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path_, error); !error && entry != std::default_sentinel;
       entry.increment(error)) {
    if (auto record = read_file(entry->path()).and_then(load_state<Record>)) records.push_back(*std::move(record));
  }
  return records;
}

void GrantDirectory::write_record(const Record& record) {
  if (path_.empty()) return;
  const Status status = save_state(record).and_then([&](const std::string& contents) -> Status {
    if (overwrite_file(make_file_path(record.lock), contents)) return {};
    TRY(create_private_directory(path_));
    return overwrite_file(make_file_path(record.lock), contents);
  });
  if (!has_failed_.exchange(!status) && !status) {
    spdlog::error("a restart of this mount may forget which processes held locks: {}", status.error().message);
  }
}

void GrantDirectory::remove_record(const metadata::GuardLock& lock) {
  if (!path_.empty()) unlink(make_file_path(lock).c_str());
}

std::filesystem::path GrantDirectory::make_file_path(const metadata::GuardLock& lock) const {
  return path_ / std::format("{}-{}", lock.inode_id, lock.grant_sequence);
}

}  // namespace sparsefs::vfs
