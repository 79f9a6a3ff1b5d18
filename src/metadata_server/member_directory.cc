#include "metadata_server/member_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include "net/retry.h"

namespace sparsefs::metadata_server {
namespace {

constexpr Duration kLockTimeout = std::chrono::seconds(10);
constexpr const char* kJoinMarker = "joining";
constexpr const char* kRecoveryMarker = "recovery";
constexpr const char* kTrustDisk = "trust-disk";
constexpr const char* kNewCluster = "new-cluster";

bool is_present(const std::filesystem::path& path) { return access(path.c_str(), F_OK) == 0; }

}  // namespace

Result<MemberDirectory> MemberDirectory::open(const std::filesystem::path& path, const std::stop_token& stop_token) {
  TRY(create_private_directory(path));
  File lock = TRY(File::open(path / "lock", O_RDWR | O_CREAT));
  TRY(net::retry_while_unavailable({make_deadline(kLockTimeout), Priority::kCommit, stop_token}, [&]() -> Status {
    if (flock(lock.descriptor(), LOCK_EX | LOCK_NB) == 0) return {};
    return make_error(ErrorCode::kUnavailable, "meta_node.data_directory {} is in use by another process",
                      path.string());
  }));
  return MemberDirectory(path, std::move(lock));
}

Result<LogSummary> MemberDirectory::read_log_summary() const {
  return is_present(path_ / kJoinMarker) ? LogSummary() : metadata_server::read_log_summary(get_etcd_path());
}

Status MemberDirectory::begin_join() const {
  if (!is_present(path_ / kJoinMarker) && is_present(get_etcd_path())) {
    const std::filesystem::path previous = path_ / "etcd.previous";
    TRY(remove_durably(previous));
    if (rename(get_etcd_path().c_str(), previous.c_str()) != 0)
      return make_system_error("rename to " + previous.string());
  }
  TRY(remove_durably(get_etcd_path()));
  return write_file(path_ / kJoinMarker, "");
}

Status MemberDirectory::finish_join() const { return remove_durably(path_ / kJoinMarker); }

Status MemberDirectory::reset_for_bootstrap() const {
  TRY(begin_join());
  return finish_join();
}

std::optional<RecoveryMode> MemberDirectory::find_recovery_request() const {
  const std::string request = read_file(path_ / kRecoveryMarker).value_or("");
  if (request == kTrustDisk) return RecoveryMode::kTrustDisk;
  if (request == kNewCluster) return RecoveryMode::kNewCluster;
  return std::nullopt;
}

Status MemberDirectory::clear_recovery_request() const {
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
  if (is_present(path / kJoinMarker) || TRY(read_log_summary(path / "etcd")).position == LogPosition()) {
    return make_error(ErrorCode::kNotFound, "{} has no complete etcd data to recover from", path.string());
  }
  return write_file(path / kRecoveryMarker, mode == RecoveryMode::kTrustDisk ? kTrustDisk : kNewCluster);
}

}  // namespace sparsefs::metadata_server
