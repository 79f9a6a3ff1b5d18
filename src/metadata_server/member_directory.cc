#include "metadata_server/member_directory.h"

#include <fcntl.h>
#include <unistd.h>

namespace sparsefs::metadata_server {
namespace {

constexpr Duration kLockTimeout = std::chrono::seconds(10);
constexpr const char* kJoinMarker = "joining";
constexpr const char* kEtcdData = "etcd";
constexpr const char* kPreviousData = "etcd.previous";
constexpr const char* kDivergedData = "etcd.diverged";
constexpr const char* kNoMajorityMarker = "no-majority";
constexpr const char* kRecoveryMarker = "recovery";
constexpr const char* kTrustDisk = "trust-disk";
constexpr const char* kNewCluster = "new-cluster";

bool is_present(const std::filesystem::path& path) { return access(path.c_str(), F_OK) == 0; }

Result<DiskState> read_disk_state(const std::filesystem::path& path) {
  const LogSummary log = TRY(read_log_summary(path / kEtcdData));
  // The marker outlives the promotion by a moment, in which the member may acknowledge writes.
  const bool is_joining = is_present(path / kJoinMarker) && !log.was_promoted;
  return is_joining ? DiskState{{.term = log.term}, true} : DiskState{log};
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

Result<DiskState> MemberDirectory::read_state() const { return read_disk_state(path_); }

Status MemberDirectory::discard_data() const {
  if (TRY(read_log_summary(get_etcd_path())).position.has_data()) return move_data(path_ / kPreviousData);
  return remove_durably(get_etcd_path());
}

Status MemberDirectory::discard_diverged_data() const { return move_data(path_ / kDivergedData); }

bool MemberDirectory::has_diverged_data() const { return is_present(path_ / kDivergedData); }

Status MemberDirectory::block_start() const { return write_file(path_ / kNoMajorityMarker, ""); }

Status MemberDirectory::check_start_allowed() const {
  if (!is_present(path_ / kNoMajorityMarker) || find_recovery_request()) return {};
  return make_error(ErrorCode::kCorrupt,
                    "no majority of the members has the same data, so etcd does not start from {}; see \"When members "
                    "diverge\" in docs/etcd.md",
                    path_.string());
}

Status MemberDirectory::move_data(const std::filesystem::path& destination) const {
  TRY(remove_durably(destination));
  if (rename(get_etcd_path().c_str(), destination.c_str()) != 0) {
    return make_system_error("rename to " + destination.string());
  }
  return TRY(File::open(path_, O_RDONLY | O_DIRECTORY)).sync();
}

Status MemberDirectory::prepare_voter(const MemberIdentity& identity, uint64_t term) const {
  if (TRY(read_log_summary(get_etcd_path())).identity != identity) {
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

Status MemberDirectory::clear_recovery_request() const {
  TRY(remove_durably(path_ / kNoMajorityMarker));
  TRY(remove_durably(path_ / kRecoveryMarker));
  return remove_durably(get_recovery_backup_path());
}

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
  return write_file(path / kRecoveryMarker, mode == RecoveryMode::kTrustDisk ? kTrustDisk : kNewCluster);
}

}  // namespace sparsefs::metadata_server
