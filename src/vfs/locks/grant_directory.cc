#include "vfs/locks/grant_directory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/file.h"
#include "base/struct_codec.h"
#include "etcd/etcd_gateway.h"

namespace sparsefs::vfs {
namespace {

// One write and no truncation, so that a crash leaves the previous contents or `contents`.
Status overwrite_file(const std::filesystem::path& path, std::string_view contents) {
  return TRY(File::open(path, O_WRONLY | O_CREAT)).write_at(0, as_byte_span(contents));
}

Result<GrantDirectory::Record> decode_line(std::string_view line) {
  try {
    return decode_struct<GrantDirectory::Record>(etcd::decode_base64(line));
  } catch (const std::invalid_argument& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}", error.what());
  }
}

}  // namespace

std::vector<GrantDirectory::Record> GrantDirectory::read_records() {
  std::vector<Record> records;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path_, error); !error && entry != std::default_sentinel;
       entry.increment(error)) {
    if (auto record = read_file(entry->path()).and_then(decode_struct<Record>)) records.push_back(*std::move(record));
  }
  MutexLock lock(mutex_);
  for (const std::string& line : reserve_.load_lines()) {
    auto record = decode_line(line);
    if (!record) continue;
    std::erase_if(records, [&](const Record& older) { return older.lock == record->lock; });
    records.push_back(*std::move(record));
  }
  return records;
}

void GrantDirectory::write_record(const Record& record) {
  if (path_.empty()) return;
  const Status status = encode_struct(record).and_then([&](const std::string& contents) -> Status {
    const auto write_file = [&] { return overwrite_file(make_file_path(record.lock), contents); };
    const bool is_written = write_file() || create_private_directory(path_).and_then(write_file);
    MutexLock lock(mutex_);
    if (!is_written) return get_reserve().put_line(record.lock.grant_sequence, etcd::encode_base64(contents));
    get_reserve().erase_line(record.lock.grant_sequence);
    return {};
  });
  if (!has_failed_.exchange(!status) && !status) {
    spdlog::error("a restart of this mount may forget which processes held locks: {}", status.error().message);
  }
}

void GrantDirectory::remove_record(const metadata::GuardLock& lock) {
  if (path_.empty()) return;
  unlink(make_file_path(lock).c_str());
  MutexLock reserve_lock(mutex_);
  get_reserve().erase_line(lock.grant_sequence);
}

// The previous process of a handover may have changed the file since read_records().
ReserveFile& GrantDirectory::get_reserve() {
  if (!std::exchange(is_reserve_current_, true)) reserve_.load_lines();
  return reserve_;
}

std::filesystem::path GrantDirectory::make_file_path(const metadata::GuardLock& lock) const {
  return path_ / std::format("{}-{}", lock.inode_id, lock.grant_sequence);
}

}  // namespace sparsefs::vfs
