#include "metadata_server/member_directory.h"

#include <fcntl.h>
#include <unistd.h>

#include "metadata/keys.h"

namespace sparsefs::metadata_server {
namespace {

constexpr Duration kLockTimeout = std::chrono::seconds(10);
constexpr const char* kJoinMarker = "joining";
constexpr const char* kEtcdData = "etcd";
constexpr const char* kPreviousData = "etcd.previous";
constexpr const char* kDivergedData = "etcd.diverged";
constexpr const char* kOriginalData = "etcd.original";
constexpr const char* kIncompleteData = "etcd.incomplete";
constexpr const char* kNoMajorityMarker = "no-majority";
constexpr const char* kRecoveryMarker = "recovery";
constexpr const char* kRecoveryBackup = "recovery.backup";
constexpr const char* kPeerAddress = "peer-address";
constexpr const char* kTrustDisk = "trust-disk";
constexpr const char* kNewCluster = "new-cluster";

bool is_present(const std::filesystem::path& path) { return access(path.c_str(), F_OK) == 0; }

bool has_unfinished_recovery(const std::filesystem::path& path) {
  return is_present(path / kOriginalData) || is_present(path / kRecoveryBackup);
}

Result<bool> contains_text(const std::filesystem::path& path, uint64_t size, std::string_view text) {
  const File file = TRY(File::open(path, O_RDONLY));
  std::string buffer;
  for (uint64_t offset = 0; offset < size; offset += kMiB) {
    buffer.resize(std::min(kMiB + text.size(), size - offset));
    TRY(file.read_at(offset, {reinterpret_cast<uint8_t*>(buffer.data()), buffer.size()}));
    if (buffer.contains(text)) return true;
  }
  return false;
}

// etcd stores keys verbatim, so this needs no intact structure of its log or database.
Result<bool> contains_filesystem_keys(const std::filesystem::path& directory) {
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator
           entry(directory, std::filesystem::directory_options::follow_directory_symlink, error),
       end;
       !error && entry != end; entry.increment(error)) {
    // A running etcd may remove a file meanwhile.
    std::error_code size_error;
    const uint64_t size = entry->file_size(size_error);
    if (!size_error && TRY(contains_text(entry->path(), size, metadata::keys::kAll))) return true;
  }
  if (!error || error == std::errc::no_such_file_or_directory) return false;
  return make_error(ErrorCode::kIo, "cannot list {}: {}", directory.string(), error.message());
}

Result<DiskState> read_disk_state(const std::filesystem::path& path) {
  const LogSummary log = TRY(read_log_summary(path / kEtcdData));
  // The marker outlives the promotion by a moment, in which the member may acknowledge writes.
  const bool is_joining = is_present(path / kJoinMarker) && !log.was_promoted;
  if (is_joining) return DiskState{{.term = log.term}, true};
  return DiskState{.log = log,
                   .has_unreadable_data = !log.position.has_data() && TRY(contains_filesystem_keys(path / kEtcdData)),
                   .peer_address = read_file(path / kEtcdData / kPeerAddress).value_or("")};
}

}  // namespace

Result<MemberDirectory> MemberDirectory::open(const std::filesystem::path& path) {
  TRY(create_private_directory(path));
  File lock = TRY(File::open(path / "lock", O_RDWR | O_CREAT));
  if (const Status status = lock.lock(make_deadline(kLockTimeout)); !status) {
    return make_error(status.error().code, "meta_node.data_directory {} is in use by another process: {}",
                      path.string(), status.error().message);
  }
  return MemberDirectory(path, std::move(lock));
}

std::filesystem::path MemberDirectory::get_etcd_path() const { return path_ / kEtcdData; }

std::filesystem::path MemberDirectory::get_recovery_backup_path() const { return path_ / kRecoveryBackup; }

Result<DiskState> MemberDirectory::read_state() const { return read_disk_state(path_); }

Status MemberDirectory::discard_data() const {
  if (TRY(read_log_summary(get_etcd_path())).position.has_data() || TRY(contains_filesystem_keys(get_etcd_path())))
    return move_data(get_etcd_path(), path_ / kPreviousData);
  return remove_durably(get_etcd_path());
}

Status MemberDirectory::discard_diverged_data() const { return move_data(get_etcd_path(), path_ / kDivergedData); }

bool MemberDirectory::has_diverged_data() const { return is_present(path_ / kDivergedData); }

Status MemberDirectory::block_start() const { return write_file(path_ / kNoMajorityMarker, ""); }

Status MemberDirectory::check_start_allowed() const {
  if (!is_present(path_ / kNoMajorityMarker) || find_recovery_request()) return {};
  return make_error(ErrorCode::kCorrupt,
                    "no majority of the members has the same data, so etcd does not start from {}; see \"When members "
                    "diverge\" in docs/etcd.md",
                    path_.string());
}

Status MemberDirectory::move_data(const std::filesystem::path& source, const std::filesystem::path& destination) const {
  TRY(remove_durably(destination));
  if (rename(source.c_str(), destination.c_str()) != 0) {
    return make_system_error("rename to " + destination.string());
  }
  return TRY(File::open(path_, O_RDONLY | O_DIRECTORY)).sync();
}

Status MemberDirectory::prepare_voter(const MemberIdentity& identity, uint64_t term) const {
  const LogSummary log = TRY(read_log_summary(get_etcd_path()));
  if (log.identity != identity || (!log.position.has_data() && TRY(contains_filesystem_keys(get_etcd_path())))) {
    TRY(discard_data());
    TRY(create_empty_log(get_etcd_path(), identity));
  }
  TRY(raise_log_term(get_etcd_path(), term));
  return finish_join();
}

Status MemberDirectory::begin_join() const {
  TRY(discard_data());
  return write_file(path_ / kJoinMarker, "");
}

Status MemberDirectory::finish_join() const { return remove_durably(path_ / kJoinMarker); }

Status MemberDirectory::record_peer_address(const std::string& peer_address) const {
  const std::filesystem::path path = get_etcd_path() / kPeerAddress;
  return read_file(path).value_or("") == peer_address ? Status() : write_file(path, peer_address);
}

Status MemberDirectory::remove_defragmentation_files() const {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(get_etcd_path() / "member" / "snap", error), end;
       !error && entry != end; entry.increment(error)) {
    if (entry->path().filename().string().starts_with("db.tmp")) TRY(remove_durably(entry->path()));
  }
  return {};
}

std::optional<RecoveryMode> MemberDirectory::find_recovery_request() const {
  const std::string request = read_file(path_ / kRecoveryMarker).value_or("");
  if (request == kTrustDisk) return RecoveryMode::kTrustDisk;
  if (request == kNewCluster) return RecoveryMode::kNewCluster;
  return std::nullopt;
}

Result<std::filesystem::path> MemberDirectory::create_synced_directory(const DirectoryCreator& create) const {
  std::filesystem::path path = path_ / kIncompleteData;
  TRY(remove_durably(path));
  TRY(create(path));
  if (syncfs(lock_.descriptor()) != 0) return make_system_error("syncfs " + path_.string());
  return path;
}

Status MemberDirectory::preserve_original_data() const {
  if (is_present(path_ / kOriginalData)) return {};
  const auto copy_data = [&](const std::filesystem::path& destination) -> Status {
    std::error_code error;
    copy(get_etcd_path(), destination, std::filesystem::copy_options::recursive, error);
    if (error) return make_error(ErrorCode::kIo, "cannot copy {}: {}", get_etcd_path().string(), error.message());
    return {};
  };
  return move_data(TRY(create_synced_directory(copy_data)), path_ / kOriginalData);
}

Status MemberDirectory::replace_data(const DirectoryCreator& create) const {
  const std::filesystem::path path = TRY(create_synced_directory(create));
  if (renameat2(AT_FDCWD, path.c_str(), AT_FDCWD, get_etcd_path().c_str(), RENAME_EXCHANGE) != 0) {
    return make_system_error("rename to " + get_etcd_path().string());
  }
  return remove_durably(path);
}

bool MemberDirectory::is_recovering() const { return has_unfinished_recovery(path_); }

Status MemberDirectory::clear_recovery_request() const {
  if (is_present(path_ / kOriginalData)) TRY(move_data(path_ / kOriginalData, path_ / kPreviousData));
  TRY(remove_durably(path_ / kNoMajorityMarker));
  // A backup that outlived its request would be restored by the next one.
  TRY(remove_durably(get_recovery_backup_path()));
  return drop_recovery_request();
}

Status MemberDirectory::drop_recovery_request() const { return remove_durably(path_ / kRecoveryMarker); }

Status MemberDirectory::remove_durably(const std::filesystem::path& path) const {
  std::error_code error;
  std::filesystem::remove_all(path, error);
  if (error) return make_error(ErrorCode::kIo, "cannot remove {}: {}", path.string(), error.message());
  return TRY(File::open(path_, O_RDONLY | O_DIRECTORY)).sync();
}

Status request_recovery(const MetadataServerOptions& options, RecoveryMode mode) {
  const std::filesystem::path& path = options.data_directory;
  if (path.empty()) return make_error(ErrorCode::kInvalidArgument, "meta_node.data_directory is not set");
  if (!TRY(read_disk_state(path)).log.position.has_data()) {
    return make_error(ErrorCode::kNotFound, "{} has no complete etcd data to recover from", path.string());
  }
  if (mode == RecoveryMode::kTrustDisk && has_unfinished_recovery(path)) {
    return make_error(ErrorCode::kConflict,
                      "--trust-disk: a recovery with --new-cluster is unfinished in {}. Start this member to finish it",
                      path.string());
  }
  return write_file(path / kRecoveryMarker, mode == RecoveryMode::kTrustDisk ? kTrustDisk : kNewCluster);
}

}  // namespace sparsefs::metadata_server
