#include "metadata_server/supervisor.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>

#include "etcd/space_manager.h"
#include "etcd/space_policy.h"
#include "metadata/backup/backup.h"
#include "metadata/keys.h"
#include "metadata_server/consistency_monitor.h"
#include "metadata_server/database_scan.h"
#include "metadata_server/defragmentation_schedule.h"
#include "metadata_server/etcd_arguments.h"
#include "metadata_server/etcd_process.h"
#include "metadata_server/etcd_version.h"
#include "metadata_server/leader_monitor.h"
#include "metadata_server/member_startup.h"
#include "net/retry.h"
#include "net/socket.h"

namespace sparsefs::metadata_server {
namespace {

constexpr Duration kSupervisionInterval{250};
// A status request costs etcd milliseconds of CPU, so a member that knows a leader gets fewer.
constexpr Duration kHealthyStatusInterval = std::chrono::seconds(1);
constexpr Duration kRecoveryTimeout = std::chrono::minutes(30);
constexpr Duration kVersionTimeout = std::chrono::minutes(1);
constexpr Duration kAnnouncementInterval = std::chrono::minutes(1);
constexpr int kMaxFailedStartCount = 8;
// At its start, etcd preallocates a log file of 64 MB, and may need a second one.
constexpr uint64_t kMinStartSpace = 128 * kMiB;
constexpr Duration kFullDiskRetryDelay = std::chrono::seconds(2);

Status validate_options(const MetadataServerOptions& options) {
  if (options.name.empty() || options.data_directory.empty() || options.client_address.empty() ||
      options.peer_address.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "[meta_node] needs name, data_directory, client_address, peer_address and members");
  }
  TRY(net::parse_address(options.client_address));
  if (std::ranges::none_of(options.members, [&](const MemberAddress& member) {
        return member.name == options.name && member.peer_address == options.peer_address;
      })) {
    return make_error(ErrorCode::kInvalidArgument, "meta_node.members lacks \"{}={}\"", options.name,
                      options.peer_address);
  }
  return {};
}

// Keeps the newest revision, which etcd before 3.5.14 must not compact.
Status drop_old_revisions(const etcd::EtcdAdmin& admin, const CallContext& context) {
  const uint64_t revision = TRY(admin.get_status(context)).revision;
  TRY(admin.refresh_used_size(context));
  return admin.compact_revisions(revision, context);
}

// Starts etcd when that is safe, and again whenever it exits.
class Supervisor {
 public:
  Supervisor(const MemberEnvironment& environment, const std::filesystem::path& program_directory,
             std::function<void()> on_ready, const LogRecoveryCallback& recover_from_log)
      : environment_(environment),
        etcd_program_(options_.etcd_program.empty() ? program_directory / "etcd" : options_.etcd_program),
        etcdutl_program_(program_directory / "etcdutl"),
        on_ready_(std::move(on_ready)),
        recover_from_log_(recover_from_log) {}

  Status supervise_until_stopped() {
    for (net::Backoff backoff;;) {
      has_served_ = false;
      Status status = run_etcd();
      if (has_served_) {
        if (environment_.stop_token.stop_requested()) resign_leadership(environment_.http, options_);
        backoff = {};
        failed_start_count_ = 0;
      } else if (process_ && process_->get_exit_status()) {
        // Such an exit is no evidence against the data, and setting that aside frees no space.
        if (is_disk_full()) {
          spdlog::warn("meta_node.data_directory of {} has less than {} bytes free", options_.name, kMinStartSpace);
          environment_.clock.sleep_for(kFullDiskRetryDelay, environment_.stop_token);
        } else {
          ++failed_start_count_;
        }
      }
      process_.reset();
      if (environment_.stop_token.stop_requested()) return {};
      if (!has_error_code(status, ErrorCode::kUnavailable)) return status;
      if (failed_start_count_ == kMaxFailedStartCount) {
        return make_error(ErrorCode::kIo, "{}, {} times in a row; its messages are above", status.error().message,
                          failed_start_count_);
      }
      spdlog::warn("{} starts again: {}", options_.name, status.error().message);
      backoff.wait({Deadline::max(), Priority::kCommit, environment_.stop_token});
    }
  }

 private:
  bool is_disk_full() const {
    std::error_code error;  // The result is then the highest number.
    return std::filesystem::space(options_.data_directory, error).available < kMinStartSpace;
  }

  // Returns why etcd has stopped or has to.
  Status run_etcd() {
    const std::string version = TRY(check_etcd_version(etcd_program_, environment_.make_context(kVersionTimeout)));
    TRY(directory_.check_start_allowed());
    for (const MemberAddress& member : environment_.member_list.get_members()) {
      TRY(check_peer_version(version, environment_.http, member.peer_address,
                             environment_.make_context(kVersionTimeout)));
    }
    StartupPlan plan = TRY(
        prepare_startup(environment_, failed_start_count_, consistency_.has_diverged(), TRY(has_corrupt_database())));
    consistency_.clear_divergence();
    if (plan.mode == StartupPlan::Mode::kNewCluster) TRY(force_new_cluster());
    TRY(directory_.clear_recovery_request());
    plan.claim_server.reset();
    TRY(start_etcd(make_arguments(options_, plan.bootstrap_token)));
    if (plan.mode == StartupPlan::Mode::kLearner) TRY(promote_learner(plan));
    for (;;) {
      // The members of a new cluster still show as waiting for a moment.
      const Deadline full_stop_time = environment_.clock.now() + options_.election_timeout;
      Result<etcd::Barrier> barrier;
      while (!(barrier = self_.commit_barrier(environment_.make_context(kProbeTimeout)))) {
        TRY(wait_while_running(kPollInterval));
        TRY(check_recovery_request());
        if (environment_.clock.now() >= full_stop_time) TRY(check_full_stop());
      }
      has_served_ = true;
      next_announcement_time_ = {};
      const std::jthread leader_monitor(run_leader_monitor, std::ref(environment_.http), std::cref(options_));
      TRY(follow_membership(barrier->member_id));
      std::ignore = announce_version();
      consistency_.record_start();
      TRY(consistency_.check_if_due());
      spdlog::info("{} serves as a voter", options_.name);
      if (on_ready_) std::exchange(on_ready_, nullptr)();
      TRY(defragment_database(TRY(serve_until_defragmentation())));
    }
  }

  // Fails instead of returning true if no other member has a copy, unless an operator has requested a recovery.
  Result<bool> has_corrupt_database() const {
    const std::optional<std::string> key = find_corrupt_record(directory_.get_etcd_path());
    if (!key) return false;
    const std::string problem =
        fmt::format("the record {:?} in {} does not match its checksum", *key, directory_.get_etcd_path().string());
    if (environment_.member_list.get_members().size() == 1 && !directory_.find_recovery_request()) {
      return make_error(ErrorCode::kCorrupt,
                        "{}, so a file could seem to be missing; see \"When members diverge\" in docs/etcd.md",
                        problem);
    }
    spdlog::error("{}", problem);
    return true;
  }

  Result<etcd::EtcdMemberStatus> serve_until_defragmentation() {
    for (Deadline next_status_time = Deadline::min();;) {
      TRY(wait_while_running(kSupervisionInterval));
      TRY(check_recovery_request());
      if (environment_.clock.now() < next_status_time) continue;
      auto status = self_.get_status(environment_.make_context(kProbeTimeout));
      TRY(consistency_.check_liveness(status.has_value()));
      publish_fullness(status);
      // Maintenance and operators defragment too.
      TRY(sync_replaced_database());
      if (!status || status->leader_id == 0) {
        TRY(check_full_stop());
      } else if (defragmentation_schedule_.claim_turn(*status)) {
        return status;
      } else {
        TRY(follow_membership(status->member_id));
        std::ignore = announce_version();
        TRY(consistency_.check_if_due());
        next_status_time = environment_.clock.now() + kHealthyStatusInterval;
      }
    }
  }

  // Call it only while etcd serves. Fails if etcd runs on the log of another member.
  Status follow_membership(uint64_t own_id) const {
    const CallContext context = environment_.make_context(kProbeTimeout);
    std::vector<etcd::EtcdMember> members = query_listed_members(environment_.http, options_.peer_address, context);
    const auto self = std::ranges::find(members, own_id, &etcd::EtcdMember::id);
    if (self == members.end()) return {};
    // A single member, as after a recovery, may have a new address, at which the others must find it.
    if (members.size() == 1 && self->peer_address != options_.peer_address) {
      if (!self_.update_peer_address(own_id, options_.peer_address, context)) return {};
      self->peer_address = options_.peer_address;
    }
    // A full disk must not stop the member. The next call tries again.
    std::ignore = directory_.record_peer_address(self->peer_address);
    if (self->peer_address != options_.peer_address) {
      return make_error(ErrorCode::kUnavailable, "etcd runs as the member at {}", self->peer_address);
    }
    environment_.member_list.confirm_voters(members);
    return {};
  }

  // Reads the key each time, because an earlier leader may have changed it at any time.
  void publish_fullness(const Result<etcd::EtcdMemberStatus>& status) const {
    if (!status || !status->is_leader()) return;
    const CallContext context = environment_.make_context(kProbeTimeout);
    const bool is_full = status->database_size >= options_.quota;
    const auto keys = self_.list_keys(etcd::kFullDatabaseKey, context);
    if (!keys || keys->empty() != is_full) return;
    // After a failure, the next call tries again.
    std::ignore = is_full ? self_.put_empty_key(etcd::kFullDatabaseKey, context)
                          : self_.delete_key(etcd::kFullDatabaseKey, context);
  }

  // A key that names the etcd process cannot vouch for a later one, which an earlier release may have started.
  Status announce_version() {
    if (environment_.clock.now() < next_announcement_time_) return {};
    const CallContext context = environment_.make_context(kProbeTimeout);
    const std::string prefix = etcd::format_member_version_prefix(etcd::kSupportedFormatVersion) + options_.name + "/";
    const std::string key = prefix + std::to_string(TRY(self_.get_start_time(context)));
    const std::vector<etcd::KeyRevisions> stored_keys = TRY(self_.list_keys(prefix, context));
    if (!std::ranges::contains(stored_keys, key, &etcd::KeyRevisions::key)) TRY(self_.put_empty_key(key, context));
    for (const etcd::KeyRevisions& stored : stored_keys) {
      if (stored.key != key) TRY(self_.delete_key(stored.key, context));
    }
    next_announcement_time_ = environment_.clock.now() + kAnnouncementInterval;
    return {};
  }

  Status promote_learner(const StartupPlan& plan) {
    const etcd::EtcdAdmin voter(environment_.http, plan.voter_address);
    while (!self_.commit_barrier(environment_.make_context(kProbeTimeout))) {
      TRY(wait_while_running(kPollInterval));
      // Without a quorum the learner must stop, or the others would count it as a running voter.
      TRY(voter.commit_barrier(environment_.make_context(2 * kProbeTimeout)));
      // A learner serves its status only once it has applied its own announcement, and so every entry from before it
      // started. etcd itself would promote it at 90% of the log.
      if (self_.get_status(environment_.make_context(kProbeTimeout))) {
        std::ignore = voter.promote_learner(plan.learner_id, environment_.make_context(kProbeTimeout));
      }
    }
    TRY(directory_.finish_join());
    // After a failure, clients find this member within a minute.
    std::ignore = take_leadership(environment_.http, options_, environment_.make_context(kProbeTimeout));
    return {};
  }

  Status defragment_database(const etcd::EtcdMemberStatus& status) {
    spdlog::info("defragmenting {}: it uses {} of its {} bytes", options_.name, status.used_database_size,
                 status.database_size);
    // A member that is configured may join meanwhile.
    const size_t member_count = std::max(options_.members.size(), environment_.member_list.get_members().size());
    const Status result = etcd::is_online_defragmentation_safe(status.version, member_count)
                              ? self_.defragment_database(environment_.make_context(kRecoveryTimeout))
                              : defragment_offline();
    if (!result) spdlog::warn("defragmentation failed: {}", result.error().message);
    TRY(sync_replaced_database());
    // The disk has been locked all along, so this start needs no barrier.
    return process_ ? Status() : start_etcd(make_arguments(options_));
  }

  // Before 3.5.37, a defragmentation does not sync its rename, and etcd then writes to a file that a power loss can
  // drop.
  Status sync_replaced_database() {
    struct stat attributes{};
    const std::filesystem::path path = get_database_path(directory_.get_etcd_path());
    if (::stat(path.c_str(), &attributes) != 0 || attributes.st_ino == synced_database_inode_) return {};
    TRY(TRY(File::open(path.parent_path(), O_RDONLY | O_DIRECTORY)).sync());
    synced_database_inode_ = attributes.st_ino;
    return {};
  }

  Status defragment_offline() {
    process_.reset();
    Status status = run_etcdutl({"defrag", "--data-dir=" + directory_.get_etcd_path().string()});
    if (!status) TRY(directory_.remove_defragmentation_files());
    return status;
  }

  Status run_etcdutl(std::vector<std::string> arguments) const {
    const std::string command = arguments.front();
    const auto tool = TRY(EtcdProcess::start(etcdutl_program_, std::move(arguments), directory_.get_lock()));
    while (tool->check_running() && environment_.clock.sleep_for(kPollInterval, environment_.stop_token)) {
    }
    if (tool->get_exit_status() == 0) return {};
    return make_error(ErrorCode::kIo, "`{} {}` did not succeed", etcdutl_program_.string(), command);
  }

  // etcd may store applied entries before they are in its log, and --force-new-cluster panics on such a database. It
  // then has everything that the log has, so a new log loses nothing. Any other database needs its log replayed.
  Status replace_log_behind_database() const {
    const std::filesystem::path path = directory_.get_etcd_path();
    if (read_applied_index(path).value_or(0) <= TRY(read_log_summary(path)).position.index) return {};
    spdlog::warn("the database of {} is ahead of its log, so the new cluster starts from the database", options_.name);
    return directory_.replace_data([&](const std::filesystem::path& destination) {
      const std::string peer_url = "https://" + options_.peer_address;
      return run_etcdutl({"snapshot", "restore", get_database_path(path).string(), "--skip-hash-check",
                          "--data-dir=" + destination.string(), "--name=" + options_.name,
                          std::format("--initial-cluster={}={}", options_.name, peer_url),
                          "--initial-advertise-peer-urls=" + peer_url,
                          std::format("--initial-cluster-token={}", get_wall_time().time_since_epoch().count())});
    });
  }

  // This member may lack the last commits, so a restore starts a new generation before any client sees it.
  Status force_new_cluster() {
    spdlog::warn("{} starts a new cluster from its own data, as requested", options_.name);
    TRY(directory_.preserve_original_data());
    const uint64_t term = TRY(directory_.read_state()).log.term;
    TRY(replace_log_behind_database());
    const auto now = std::chrono::duration_cast<std::chrono::seconds>(get_wall_time().time_since_epoch());
    TRY(commit_whole_log(directory_.get_etcd_path(), choose_recovery_term(term, now)));
    // The log may come from another address, which follow_membership() replaces in etcd.
    TRY(directory_.record_peer_address(options_.peer_address));
    // On other ports, which neither clients nor members know.
    MetadataServerOptions private_options = options_;
    private_options.client_address = TRY(choose_free_port(options_.client_address));
    private_options.peer_address = TRY(choose_free_port(options_.peer_address));
    std::vector<std::string> arguments = make_arguments(private_options);
    arguments.emplace_back("--force-new-cluster=true");
    TRY(start_etcd(std::move(arguments)));
    const CallContext context = environment_.make_context(kRecoveryTimeout);
    const etcd::EtcdAdmin admin(environment_.http, private_options.client_address);
    while (!admin.commit_barrier(context.with_timeout(kProbeTimeout))) {
      if (context.is_expired()) return make_error(ErrorCode::kUnavailable, "etcd did not start a new cluster");
      TRY(wait_while_running(kPollInterval));
    }

    TRY(admin.disarm_space_alarms(context));
    TRY(admin.delete_key(etcd::kFullDatabaseKey, context));
    TRY(drop_old_revisions(admin, context));
    TRY(start_restore_generation(private_options.client_address, context));
    TRY(drop_old_revisions(admin, context));
    if (TRY(admin.get_status(context)).database_size > options_.quota / 2) {
      // After a failure, the member defragments once it serves.
      std::ignore = admin.defragment_database(context);
    }
    process_.reset();
    return {};
  }

  // Without the metadata log, the member's own data is all there is. If the log is only unreachable, it confirms
  // nothing for that data, and `metadata restore --from-store` completes the recovery.
  Status start_restore_generation(const std::string& client_address, const CallContext& context) const {
    const etcd::EtcdOptions etcd_options{{client_address}, true};
    const std::filesystem::path backup_path = directory_.get_recovery_backup_path();
    // After an interrupted restore, only the backup is complete.
    if (!read_file(backup_path)) {
      etcd::EtcdClient etcd(environment_.http, etcd_options);
      TRY(metadata::write_backup(etcd, backup_path, context));
    }
    const Result<bool> has_log = recover_from_log_ ? recover_from_log_(client_address) : false;
    if (has_log.value_or(false)) return {};
    if (!has_log) {
      spdlog::error("{} needs `sparsefs metadata restore --from-store`: {}", options_.name, has_log.error().message);
    }
    TRY(metadata::restore_backup(environment_.http, etcd_options, backup_path, true, context));
    // The cluster that this disk comes from may still run, so only an operator can give this one its bucket.
    return etcd::EtcdAdmin(environment_.http, client_address).delete_key(metadata::keys::kEtcdId, context);
  }

  // Returns `address` with another port.
  Result<std::string> choose_free_port(const std::string& address) const {
    const std::string host = address.substr(0, address.rfind(':'));
    return std::format("{}:{}", host,
                       TRY(net::get_local_port(TRY(net::open_listener(get_listen_address(options_, host + ":0"))))));
  }

  std::vector<std::string> make_arguments(const MetadataServerOptions& options, uint64_t bootstrap_token = 0) const {
    return make_etcd_arguments(options, environment_.tls, directory_.get_etcd_path(), bootstrap_token);
  }

  Status start_etcd(std::vector<std::string> arguments) {
    process_ = TRY(EtcdProcess::start(etcd_program_, std::move(arguments), directory_.get_lock()));
    return {};
  }

  Status wait_while_running(Duration duration) {
    if (!environment_.clock.sleep_for(duration, environment_.stop_token)) {
      return make_error(ErrorCode::kCancelled, "stop requested");
    }
    return process_->check_running();
  }

  // Fails if etcd has to stop so that the other members can start.
  Status check_full_stop() const {
    const ClusterView view = query_cluster_view(environment_.http, options_, environment_.member_list, std::nullopt,
                                                environment_.make_context(kProbeTimeout));
    if (view.states[view.own_index].phase != StartupState::Phase::kRunning || !is_full_stop_needed(view.states))
      return {};
    // A single voter, as after a recovery, is a minority of `members` and yet has a quorum.
    if (self_.commit_barrier(environment_.make_context(kProbeTimeout / 4))) return {};
    return make_error(ErrorCode::kUnavailable, "etcd has no quorum, and stops so that all members can compare logs");
  }

  // Fails if etcd has to stop for a recovery. A request that is not needed is dropped, so that it cannot apply later.
  Status check_recovery_request() const {
    const auto request = directory_.find_recovery_request();
    if (!request) return {};
    if (request == RecoveryMode::kNewCluster && !self_.commit_barrier(environment_.make_context(kMembershipTimeout))) {
      return make_error(ErrorCode::kUnavailable, "a new cluster was requested");
    }
    spdlog::warn("{} ignores the recovery request: its etcd is running", options_.name);
    return directory_.clear_recovery_request();
  }

  const MemberEnvironment& environment_;
  const MetadataServerOptions& options_ = environment_.options;
  const MemberDirectory& directory_ = environment_.directory;
  const std::filesystem::path etcd_program_;
  const std::filesystem::path etcdutl_program_;
  const etcd::EtcdAdmin self_{environment_.http, options_.client_address};
  std::function<void()> on_ready_;  // Null once called.
  const LogRecoveryCallback& recover_from_log_;
  DefragmentationSchedule defragmentation_schedule_{environment_};
  ConsistencyMonitor consistency_{environment_};
  std::unique_ptr<EtcdProcess> process_;
  bool has_served_ = false;  // Since the last wait for a start.
  Deadline next_announcement_time_;
  int failed_start_count_ = 0;
  ino_t synced_database_inode_ = 0;
};

}  // namespace

Status run_metadata_server(const MetadataServerOptions& options, const net::TlsOptions& tls, net::HttpClient& http,
                           const std::filesystem::path& program_directory, const std::function<void()>& on_ready,
                           const std::stop_token& stop_token, const LogRecoveryCallback& recover_from_log) {
  TRY(validate_options(options));
  const MemberDirectory directory = TRY(MemberDirectory::open(options.data_directory));
  const etcd::SpaceManagerOptions space_options{
      .endpoints = {options.client_address}, .retention = options.compaction_retention, .is_supervisor = true};
  const std::jthread space_manager(etcd::run_space_manager, std::ref(http), std::cref(space_options));
  MemberList member_list(options, get_system_clock());
  const MemberEnvironment environment{options, tls, http, directory, member_list, stop_token};
  return Supervisor(environment, program_directory, on_ready, recover_from_log).supervise_until_stopped();
}

}  // namespace sparsefs::metadata_server
