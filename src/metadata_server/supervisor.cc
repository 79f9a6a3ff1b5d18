#include "metadata_server/supervisor.h"

#include <spdlog/spdlog.h>

#include <set>

#include "metadata/backup.h"
#include "metadata_server/etcd_admin.h"
#include "metadata_server/etcd_process.h"
#include "metadata_server/member_directory.h"
#include "metadata_server/member_startup.h"
#include "net/retry.h"
#include "net/socket.h"

namespace sparsefs::metadata_server {
namespace {

constexpr Duration kPollInterval{50};
constexpr Duration kProbeTimeout{2000};
constexpr Duration kMembershipTimeout = std::chrono::seconds(10);
constexpr Duration kRecoveryTimeout = std::chrono::minutes(30);
constexpr Duration kLogInterval = std::chrono::seconds(10);
constexpr int kMaxFailedStartCount = 8;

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

// etcd binds only IP addresses, so a host name in `address` means every interface.
std::string get_listen_address(const MetadataServerOptions& options, const std::string& address) {
  const std::string port = address.substr(address.rfind(':'));
  if (options.listen_host.contains(':')) return std::format("[{}]{}", options.listen_host, port);
  if (!options.listen_host.empty()) return options.listen_host + port;
  return net::is_ip_address(net::parse_address(address).value_or(net::HostPort()).host) ? address : "0.0.0.0" + port;
}

std::string format_initial_cluster(const std::vector<MemberAddress>& members) {
  std::string text;
  for (const MemberAddress& member : members) {
    text += std::format("{}{}=https://{}", text.empty() ? "--initial-cluster=" : ",", member.name, member.peer_address);
  }
  return text;
}

std::vector<std::string> make_etcd_arguments(const MetadataServerOptions& options, const net::TlsOptions& tls,
                                             const std::filesystem::path& etcd_directory) {
  std::vector<std::string> arguments = {
      "--name=" + options.name,
      "--data-dir=" + etcd_directory.string(),
      "--listen-client-urls=https://" + get_listen_address(options, options.client_address),
      "--advertise-client-urls=https://" + options.client_address,
      "--listen-peer-urls=https://" + get_listen_address(options, options.peer_address),
      "--initial-advertise-peer-urls=https://" + options.peer_address,
      "--pre-vote=true",
      std::format("--election-timeout={}", options.election_timeout.count()),
      "--auto-compaction-mode=periodic",
      std::format("--auto-compaction-retention={}ms", options.compaction_retention.count()),
      std::format("--quota-backend-bytes={}", options.quota),
      std::format("--snapshot-count={}", options.snapshot_count),
      // etcd's check refuses changes for 5 s after any member connects; the supervisor checks the quorum itself.
      "--strict-reconfig-check=false",
      // A connection's source address need not be one that the certificate names.
      "--experimental-peer-skip-client-san-verification=true",
      "--logger=zap",
      "--log-level=error",
  };
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.insert(
        arguments.end(),
        {prefix + "client-cert-auth=true", prefix + "trusted-ca-file=" + tls.ca_file.string(),
         prefix + "cert-file=" + tls.certificate_file.string(), prefix + "key-file=" + tls.key_file.string()});
  }
  return arguments;
}

// Starts etcd in the way that is safe at the time, and again whenever it exits.
class Supervisor {
 public:
  Supervisor(const MetadataServerOptions& options, const net::TlsOptions& tls, net::HttpClient& http,
             const std::filesystem::path& etcd_program, const MemberDirectory& directory,
             const std::stop_token& stop_token)
      : options_(options),
        tls_(tls),
        http_(http),
        etcd_program_(etcd_program),
        directory_(directory),
        stop_token_(stop_token) {
    std::ranges::sort(members_, {}, &MemberAddress::name);
  }

  Status run(const std::function<void()>& on_ready) {
    bool was_ready = false;
    net::Backoff backoff;
    while (!stop_token_.stop_requested()) {
      Status status = start_member();
      if (status) {
        spdlog::info("{} serves as a voter", options_.name);
        if (!std::exchange(was_ready, true)) on_ready();
        backoff = {};
        failed_start_count_ = 0;
        status = supervise_voter();
      }
      if (process_ && !process_->check_running()) ++failed_start_count_;
      process_.reset();
      if (stop_token_.stop_requested()) break;
      if (!has_error_code(status, ErrorCode::kUnavailable)) return status;
      if (failed_start_count_ == kMaxFailedStartCount) {
        return make_error(ErrorCode::kIo, "{}, {} times in a row; its messages are above", status.error().message,
                          failed_start_count_);
      }
      spdlog::warn("{} starts again: {}", options_.name, status.error().message);
      backoff.wait({Deadline::max(), Priority::kCommit, stop_token_});
    }
    return {};
  }

 private:
  struct Startup {
    StartupStep step = StartupStep::kWait;
    std::optional<std::string> voter_address;  // Of a cluster that has a quorum without this member.
    std::optional<RecoveryMode> recovery;
    uint64_t bootstrap_token = 0;
  };

  CallContext make_context(Duration timeout) const { return {make_deadline(timeout), Priority::kCommit, stop_token_}; }

  Status start_member() {
    const Startup startup = TRY(wait_for_turn());
    if (startup.recovery == RecoveryMode::kNewCluster) TRY(force_new_cluster());
    TRY(directory_.clear_recovery_request());
    if (startup.voter_address) return join_cluster(*startup.voter_address);
    if (startup.step == StartupStep::kBootstrap) {
      spdlog::info("no member has data; {} starts a new cluster", options_.name);
      TRY(directory_.reset_for_bootstrap());
      TRY(start_etcd(options_, {format_initial_cluster(members_),
                                std::format("--initial-cluster-token={}", startup.bootstrap_token)}));
      // If the others die before they start, only a new agreement lets them.
      return wait_for_quorum(options_.client_address, make_deadline(20 * options_.election_timeout));
    }
    spdlog::info("{} starts from its disk", options_.name);
    // With a log, etcd ignores the initial cluster; if the log has vanished, it must fail and not start a new cluster.
    TRY(start_etcd(options_, {format_initial_cluster(members_), "--initial-cluster-state=existing"}));
    return wait_for_quorum(options_.client_address, Deadline::max());
  }

  Result<Startup> wait_for_turn() {
    const LogSummary log = TRY(directory_.read_log_summary());
    std::atomic<uint64_t> bootstrap_token = 0;
    const auto server =
        TRY(serve_member_state(get_listen_address(options_, options_.peer_address), tls_, log, bootstrap_token));
    const size_t own_index = std::ranges::find(members_, options_.name, &MemberAddress::name) - members_.begin();
    Deadline next_log_time = make_deadline(3 * options_.election_timeout);
    do {
      std::vector<StartupState> states = query_other_members();
      states[own_index] = {StartupState::Phase::kWaiting, log.position, bootstrap_token, log.cluster_id};
      exclude_foreign_members(states, own_index);
      const StartupStep step = choose_startup_step(states, own_index);
      if (step == StartupStep::kAgreeToBootstrap) bootstrap_token = choose_bootstrap_token(states, own_index);
      if (auto address = find_voter(states)) return Startup{.voter_address = std::move(address)};
      if (const auto recovery = directory_.find_recovery_request()) return Startup{.recovery = recovery};
      if (step == StartupStep::kBootstrap || step == StartupStep::kStartFromDisk)
        return Startup{.step = step, .bootstrap_token = bootstrap_token};
      if (SteadyClock::now() >= next_log_time) {
        log_member_states(states);
        next_log_time = make_deadline(kLogInterval);
      }
    } while (sleep_unless_stopped(kPollInterval, stop_token_));
    return make_error(ErrorCode::kCancelled, "stop requested");
  }

  std::vector<StartupState> query_other_members() const {
    std::vector<StartupState> states;
    states.reserve(members_.size());
    for (const MemberAddress& member : members_) {
      states.push_back(member.name == options_.name
                           ? StartupState()
                           : query_member_state(http_, member.peer_address, make_context(kProbeTimeout)));
    }
    return states;
  }

  // Returns the client address of another member that has just committed an entry.
  std::optional<std::string> find_voter(const std::vector<StartupState>& states) const {
    std::set<std::string> addresses;
    for (const StartupState& state : states)
      addresses.insert(state.client_addresses.begin(), state.client_addresses.end());
    addresses.erase(options_.client_address);
    for (const std::string& address : addresses) {
      // The status is local, so it fails fast where a proposal would wait for its timeout.
      const EtcdAdmin admin(http_, address);
      const auto status = admin.get_status(make_context(kProbeTimeout / 4));
      if (status && status->leader_id != 0 && admin.check_quorum(make_context(kProbeTimeout))) return address;
    }
    return std::nullopt;
  }

  void log_member_states(const std::vector<StartupState>& states) const {
    std::string text;
    for (size_t index = 0; index < states.size(); ++index) {
      const StartupState& state = states[index];
      text += std::format("; {} ", members_[index].name);
      if (state.phase == StartupState::Phase::kWaiting) {
        text += std::format("waits with term {}, index {}", state.log.term, state.log.index);
      } else {
        text += state.phase == StartupState::Phase::kRunning ? "runs etcd"
                                                             : std::format("is unreachable ({})", state.error);
      }
    }
    spdlog::warn("etcd has no quorum{}. Start every member, or see `sparsefs metadata recover --help`", text);
  }

  // The quorum at `voter_address` has every committed entry, so this member's data and identity can go.
  Status join_cluster(const std::string& voter_address) {
    spdlog::info("{} joins the cluster as a learner", options_.name);
    TRY(directory_.begin_join());
    const EtcdAdmin voter(http_, voter_address);
    for (const EtcdMember& member : TRY(voter.list_members(make_context(kMembershipTimeout)))) {
      // etcd allows one learner, so one that died during its join would block every other join.
      if (member.peer_address == options_.peer_address || (member.is_learner && is_stopped(member))) {
        TRY(voter.remove_member(member.id, make_context(kMembershipTimeout)));
      }
    }
    uint64_t own_id = 0;
    std::vector<MemberAddress> members;
    for (const EtcdMember& member : TRY(voter.add_learner(options_.peer_address, make_context(kMembershipTimeout)))) {
      const bool is_self = member.peer_address == options_.peer_address;
      if (is_self) own_id = member.id;
      members.push_back({is_self ? options_.name : std::format("{:x}", member.id), member.peer_address});
    }
    TRY(start_etcd(options_, {format_initial_cluster(members), "--initial-cluster-state=existing"}));

    // A learner serves its status only once it has applied its own announcement, and so every entry from before it
    // started. etcd itself would promote it at 90% of the log.
    const EtcdAdmin self(http_, options_.client_address);
    while (!self.check_quorum(make_context(kProbeTimeout))) {
      TRY(process_->check_running());
      // Without a quorum the learner must stop, or the others would count it as a running voter.
      TRY(voter.check_quorum(make_context(2 * kProbeTimeout)));
      if (self.get_status(make_context(kProbeTimeout)) && voter.promote_learner(own_id, make_context(kProbeTimeout)))
        continue;
      sleep_unless_stopped(kPollInterval, stop_token_);
    }
    return directory_.finish_join();
  }

  bool is_stopped(const EtcdMember& member) const {
    const CallContext context = make_context(kMembershipTimeout);
    while (query_member_state(http_, member.peer_address, context).phase != StartupState::Phase::kRunning) {
      if (context.is_expired() || !sleep_unless_stopped(kPollInterval, stop_token_)) return true;
    }
    return false;
  }

  // This member may lack the last commits, so a restore of its own data starts a new epoch before any client sees it.
  Status force_new_cluster() {
    spdlog::warn("{} starts a new cluster from its own data, as requested", options_.name);
    // On other ports, which neither clients nor members know.
    MetadataServerOptions private_options = options_;
    private_options.client_address = TRY(choose_free_port(options_.client_address));
    private_options.peer_address = TRY(choose_free_port(options_.peer_address));
    TRY(start_etcd(private_options, {"--force-new-cluster=true"}));
    const CallContext context = make_context(kRecoveryTimeout);
    TRY(wait_for_quorum(private_options.client_address, context.deadline));

    const etcd::EtcdOptions etcd_options{{private_options.client_address}, true};
    const std::filesystem::path backup_path = directory_.get_recovery_backup_path();
    // After an interrupted restore, only the backup is complete.
    if (!read_file(backup_path)) {
      etcd::EtcdClient etcd(http_, etcd_options);
      TRY(metadata::write_backup(etcd, backup_path, context));
    }
    TRY(metadata::restore_backup(http_, etcd_options, backup_path, true, context));
    process_.reset();
    return {};
  }

  // Returns `address` with another port.
  Result<std::string> choose_free_port(const std::string& address) const {
    const std::string host = address.substr(0, address.rfind(':'));
    return std::format("{}:{}", host,
                       TRY(net::get_local_port(TRY(net::open_listener(get_listen_address(options_, host + ":0"))))));
  }

  Status start_etcd(const MetadataServerOptions& options, const std::vector<std::string>& extra_arguments) {
    std::vector<std::string> arguments = make_etcd_arguments(options, tls_, directory_.get_etcd_path());
    std::ranges::copy(extra_arguments, std::back_inserter(arguments));
    process_ = TRY(EtcdProcess::start(etcd_program_, std::move(arguments), directory_.get_lock()));
    return {};
  }

  Status wait_for_quorum(const std::string& client_address, Deadline deadline) {
    for (;;) {
      Status status = EtcdAdmin(http_, client_address).check_quorum(make_context(kProbeTimeout));
      TRY(process_->check_running());
      if (!status && client_address == options_.client_address) TRY(check_recovery_request());
      if (status || SteadyClock::now() >= deadline || !sleep_unless_stopped(kPollInterval, stop_token_)) return status;
    }
  }

  // Fails if etcd has to stop for a recovery. A request that is not needed is dropped, so that it cannot apply later.
  Status check_recovery_request() const {
    const auto request = directory_.find_recovery_request();
    if (!request) return {};
    if (request == RecoveryMode::kNewCluster &&
        !EtcdAdmin(http_, options_.client_address).check_quorum(make_context(kMembershipTimeout))) {
      return make_error(ErrorCode::kUnavailable, "a new cluster was requested");
    }
    spdlog::warn("{} ignores the recovery request: its etcd is running", options_.name);
    return directory_.clear_recovery_request();
  }

  Status supervise_voter() {
    Deadline next_defragmentation = make_deadline(options_.defragmentation_interval);
    while (sleep_unless_stopped(4 * kPollInterval, stop_token_)) {
      TRY(process_->check_running());
      TRY(check_recovery_request());
      if (SteadyClock::now() < next_defragmentation) continue;
      if (const Status status = defragment_cluster(http_, options_, stop_token_); !status) {
        spdlog::warn("defragmentation failed: {}", status.error().message);
      }
      next_defragmentation = make_deadline(options_.defragmentation_interval);
    }
    return {};
  }

  const MetadataServerOptions& options_;
  const net::TlsOptions& tls_;
  net::HttpClient& http_;
  const std::filesystem::path& etcd_program_;
  const MemberDirectory& directory_;
  const std::stop_token& stop_token_;
  std::vector<MemberAddress> members_ = options_.members;
  std::unique_ptr<EtcdProcess> process_;
  int failed_start_count_ = 0;
};

}  // namespace

Status run_metadata_server(const MetadataServerOptions& options, const net::TlsOptions& tls, net::HttpClient& http,
                           const std::filesystem::path& etcd_program, const std::function<void()>& on_ready,
                           const std::stop_token& stop_token) {
  TRY(validate_options(options));
  const MemberDirectory directory = TRY(MemberDirectory::open(options.data_directory, stop_token));
  return Supervisor(options, tls, http, etcd_program, directory, stop_token).run(on_ready);
}

}  // namespace sparsefs::metadata_server
