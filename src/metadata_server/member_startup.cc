#include "metadata_server/member_startup.h"

#include <spdlog/spdlog.h>

#include "metadata_server/etcd_arguments.h"

namespace sparsefs::metadata_server {
namespace {

constexpr Duration kLogInterval = std::chrono::seconds(10);
// The first failure of an old disk is cured by a new leader.
constexpr int kMaxFailedStartCountPerDisk = 3;

using Mode = StartupPlan::Mode;
using Phase = StartupState::Phase;

// One wait of a member, from the stop of its etcd to the next start.
class MemberStartup {
 public:
  MemberStartup(const MemberEnvironment& environment, DiskState disk, int failed_start_count, bool has_diverged)
      : environment_(environment),
        disk_(disk),
        failed_start_count_(failed_start_count),
        has_diverged_(has_diverged && disk.log.position.has_data()) {}

  Result<StartupPlan> wait_for_plan() {
    server_ = TRY(PeerStateServer::start(get_listen_address(options_, options_.peer_address), environment_.tls));
    Deadline next_log_time = environment_.clock.now() + 3 * options_.election_timeout;
    do {
      server_->publish_state(state_);
      const ClusterView view = query_view();
      const auto voter_address = find_member_with_leader(view);
      // Others who count this member as waiting may start an old disk, and invalidate a barrier that is in flight.
      if (voter_address) server_->publish_state({});
      auto plan = TRY(voter_address ? try_start_beside_quorum(*voter_address) : try_start_without_quorum(view));
      if (plan) return *std::move(plan);
      if (!voter_address && environment_.clock.now() >= next_log_time) {
        spdlog::warn("etcd has no quorum; {}. Start every member, or see `sparsefs metadata recover --help`",
                     format_cluster_view(options_, view));
        next_log_time = environment_.clock.now() + kLogInterval;
      }
    } while (environment_.clock.sleep_for(kPollInterval, environment_.stop_token));
    return make_error(ErrorCode::kCancelled, "stop requested");
  }

 private:
  CallContext make_context(Duration timeout = kProbeTimeout) const { return environment_.make_context(timeout); }

  ClusterView query_view() const { return query_cluster_view(environment_.http, options_, state_, make_context()); }

  // The status is local, so it fails fast where a barrier would wait for its timeout.
  std::optional<std::string> find_member_with_leader(const ClusterView& view) const {
    for (const std::string& address : view.client_addresses) {
      const auto status = etcd::EtcdAdmin(environment_.http, address).get_status(make_context(kProbeTimeout / 4));
      if (status && status->leader_id != 0 && !status->is_learner) return address;
    }
    return std::nullopt;
  }

  Result<std::optional<StartupPlan>> try_start_beside_quorum(const std::string& voter_address) {
    const etcd::EtcdAdmin voter(environment_.http, voter_address);
    // etcd may report the term of the entry before, so only the second reply is sure to have the first one's.
    auto barrier = voter.commit_barrier(make_context());
    if (barrier) barrier = voter.commit_barrier(make_context());
    if (!barrier || (disk_.log.position.has_data() && barrier->cluster_id != state_.cluster_id)) return std::nullopt;
    const auto members = voter.list_members(make_context());
    if (!members) return std::nullopt;
    const auto self = std::ranges::find(*members, options_.peer_address, &etcd::EtcdMember::peer_address);
    if (self == members->end() || self->is_learner) return TRY(add_learner(voter_address, *members, *barrier));

    if (!first_barrier_term_) first_barrier_term_ = barrier->term;
    if (is_new_leader_needed(disk_.log.position, {*first_barrier_term_, barrier->term},
                             failed_start_count_ > 0 || has_diverged_)) {
      if (const Status status = transfer_leadership(*members); !status) {
        spdlog::warn("{} waits for a new leader: {}", options_.name, status.error().message);
      }
      return std::nullopt;
    }
    TRY(check_disk_unchanged());
    if (has_diverged_) {
      spdlog::error("{} has diverged: its data moves to etcd.diverged, and it copies the leader's", options_.name);
      TRY(directory_.discard_diverged_data());
    } else if (failed_start_count_ >= kMaxFailedStartCountPerDisk) {
      spdlog::warn("etcd rejects the data of {}, which moves to etcd.previous", options_.name);
      TRY(directory_.discard_data());
    }
    spdlog::info("{} starts from its disk beside a quorum", options_.name);
    TRY(directory_.prepare_voter({barrier->cluster_id, self->id}, barrier->term));
    return StartupPlan();
  }

  // Moves the leadership to another voter that has just applied a new entry.
  Status transfer_leadership(const std::vector<etcd::EtcdMember>& members) const {
    std::optional<etcd::EtcdAdmin> leader;
    std::optional<uint64_t> successor_id;
    for (const etcd::EtcdMember& member : members) {
      if (member.peer_address == options_.peer_address || member.is_learner) continue;
      const etcd::EtcdAdmin admin(environment_.http, member.client_address);
      const auto status = admin.get_status(make_context());
      if (status && status->is_leader()) {
        leader.emplace(admin);
      } else if (status && !successor_id && admin.commit_barrier(make_context())) {
        successor_id = member.id;
      }
      if (leader && successor_id) return leader->transfer_leadership(*successor_id, make_context(kMembershipTimeout));
    }
    return make_error(ErrorCode::kUnavailable, "the leader or its followers do not answer");
  }

  // For a member that is no voter, as after `metadata recover --new-cluster`.
  Result<StartupPlan> add_learner(const std::string& voter_address, const std::vector<etcd::EtcdMember>& members,
                                  const etcd::Barrier& barrier) const {
    spdlog::info("{} joins the cluster as a learner", options_.name);
    TRY(directory_.begin_join());
    const etcd::EtcdAdmin voter(environment_.http, voter_address);
    for (const etcd::EtcdMember& member : members) {
      // etcd allows one learner, so one that died during its join would block every other join.
      if (member.is_learner && (member.peer_address == options_.peer_address || is_stopped(member))) {
        TRY(voter.remove_member(member.id, make_context(kMembershipTimeout)));
      }
    }
    const uint64_t learner_id = TRY(voter.add_learner(options_.peer_address, make_context(kMembershipTimeout)));
    TRY(create_empty_log(directory_.get_etcd_path(), {barrier.cluster_id, learner_id}));
    return StartupPlan{.mode = Mode::kLearner, .learner_id = learner_id, .voter_address = voter_address};
  }

  bool is_stopped(const etcd::EtcdMember& member) const {
    const CallContext context = make_context(kMembershipTimeout);
    while (query_member_state(environment_.http, member.peer_address, context).phase != Phase::kRunning) {
      if (context.is_expired() || !environment_.clock.sleep_for(kPollInterval, environment_.stop_token)) return true;
    }
    return false;
  }

  Result<std::optional<StartupPlan>> try_start_without_quorum(const ClusterView& view) {
    if (const auto recovery = directory_.find_recovery_request()) {
      spdlog::warn("{} starts from its disk, as requested", options_.name);
      TRY(directory_.finish_join());
      return StartupPlan{recovery == RecoveryMode::kNewCluster ? Mode::kNewCluster : Mode::kVoter};
    }
    if (const MemberIdentity& voter = view.states[view.own_index].voter; voter != listed_voter_) {
      listed_voter_ = voter;
      listing_time_ = environment_.clock.now();
    }
    switch (choose_startup_step(view.states, view.own_index)) {
      case StartupStep::kWait:
        return std::nullopt;
      case StartupStep::kAgreeToBootstrap:
        state_.bootstrap_token = choose_bootstrap_token(view.states, view.own_index);
        return std::nullopt;
      case StartupStep::kRecordFullStop:
        state_.has_seen_full_stop = true;
        full_stop_term_ = get_highest_term(view.states);
        return std::nullopt;
      case StartupStep::kBootstrap:
        TRY(check_disk_unchanged());
        spdlog::info("no member has data; {} starts a new cluster", options_.name);
        TRY(directory_.discard_data());
        TRY(directory_.finish_join());
        return StartupPlan{Mode::kBootstrap, state_.bootstrap_token};
      case StartupStep::kStartFromDisk:
        return try_start_after_full_stop();
    }
    std::unreachable();
  }

  // Two members can each be next in a view of their own. Each hides before it looks again, so at most one goes on.
  Result<std::optional<StartupPlan>> try_start_after_full_stop() const {
    // While a member replays its log, it lists the voters of earlier times.
    const bool has_data = disk_.log.position.has_data();
    if (!has_data && environment_.clock.now() < listing_time_ + 2 * options_.election_timeout) return std::nullopt;
    server_->publish_state({});
    const ClusterView view = query_view();
    if (choose_startup_step(view.states, view.own_index) != StartupStep::kStartFromDisk) return std::nullopt;
    TRY(check_disk_unchanged());
    spdlog::info("{} starts from its disk after a full stop", options_.name);
    if (options_.members.size() > 1) {
      TRY(directory_.prepare_voter(has_data ? disk_.log.identity : listed_voter_, full_stop_term_));
    }
    return StartupPlan();
  }

  Status check_disk_unchanged() const {
    if (TRY(directory_.read_state()) == disk_) return {};
    return make_error(ErrorCode::kUnavailable, "meta_node.data_directory changed while etcd was stopped");
  }

  const MemberEnvironment& environment_;
  const MetadataServerOptions& options_ = environment_.options;
  const MemberDirectory& directory_ = environment_.directory;
  const DiskState disk_;
  const int failed_start_count_;
  const bool has_diverged_;
  StartupState state_{.phase = Phase::kWaiting,
                      .log = disk_.log.position,
                      .term = disk_.log.term,
                      .is_joining = disk_.is_joining,
                      .cluster_id = disk_.log.identity.cluster_id,
                      .member_id = disk_.log.identity.member_id};
  std::unique_ptr<PeerStateServer> server_;
  uint64_t full_stop_term_ = 0;
  std::optional<uint64_t> first_barrier_term_;
  MemberIdentity listed_voter_;           // At this member's address, by the running members.
  SteadyClock::time_point listing_time_;  // The last change of `listed_voter_`.
};

}  // namespace

Result<StartupPlan> prepare_startup(const MemberEnvironment& environment, int failed_start_count, bool has_diverged) {
  return MemberStartup(environment, TRY(environment.directory.read_state()), failed_start_count, has_diverged)
      .wait_for_plan();
}

}  // namespace sparsefs::metadata_server
