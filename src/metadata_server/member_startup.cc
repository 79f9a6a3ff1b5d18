#include "metadata_server/member_startup.h"

#include <spdlog/spdlog.h>

#include "metadata_server/consistency_check.h"
#include "metadata_server/etcd_arguments.h"
#include "net/retry.h"

namespace sparsefs::metadata_server {
namespace {

constexpr Duration kLogInterval = std::chrono::seconds(10);
// The first failure of an old disk is cured by a new leader.
constexpr int kMaxFailedStartCountPerDisk = 3;
// The prefix of one empty key for each member ID that was the only voter when another member joined.
constexpr const char* kSingleVoters = "sparsefs-single-voter/";

using Mode = StartupPlan::Mode;
using Phase = StartupState::Phase;

std::string format_single_voter_key(uint64_t member_id) { return std::format("{}{:016x}", kSingleVoters, member_id); }

std::set<uint64_t> collect_voter_ids(const std::vector<etcd::EtcdMember>& members) {
  std::set<uint64_t> ids;
  for (const etcd::EtcdMember& member : members) {
    if (!member.is_learner) ids.insert(member.id);
  }
  return ids;
}

std::set<uint64_t> collect_listed_ids(const ClusterView& view) {
  std::set<uint64_t> ids;
  for (const StartupState& state : view.states) ids.insert(state.voter.member_id);
  ids.erase(0);
  return ids;
}

// Returns why the disk has data with which this member must not vote, or an empty string. Such a disk counts as lost,
// but never as proof that there is no cluster.
std::string explain_unusable_data(const MemberEnvironment& environment, const DiskState& disk) {
  const std::string path = environment.directory.get_etcd_path().string();
  if (disk.has_unreadable_data) return std::format("{} has metadata, but its log is corrupt or missing", path);
  // A single member may change its address.
  if (disk.peer_address.empty() || disk.peer_address == environment.options.peer_address ||
      environment.member_list.get_members().size() == 1) {
    return "";
  }
  return std::format("{} belongs to the member at {}, and meta_node.peer_address is {}", path, disk.peer_address,
                     environment.options.peer_address);
}

// One wait of a member, from the stop of its etcd to the next start.
class MemberStartup {
 public:
  MemberStartup(const MemberEnvironment& environment, DiskState disk, int failed_start_count, bool has_diverged,
                bool has_corrupt_record)
      : environment_(environment),
        disk_(std::move(disk)),
        failed_start_count_(failed_start_count),
        has_diverged_(has_diverged && disk_.log.position.has_data()),
        has_corrupt_record_(has_corrupt_record && disk_.log.position.has_data()) {}

  Result<StartupPlan> wait_for_plan() {
    server_ = TRY(PeerStateServer::start(get_listen_address(options_, options_.peer_address), environment_.tls));
    if (!unusable_data_reason_.empty())
      spdlog::warn("{} counts as without data: {}", options_.name, unusable_data_reason_);
    Deadline next_log_time = environment_.clock.now() + 3 * options_.election_timeout;
    do {
      state_.claims_new_cluster = directory_.find_recovery_request() == RecoveryMode::kNewCluster;
      state_.is_recovering = directory_.is_recovering();
      server_->publish_state(state_);
      const ClusterView view = query_view();
      const auto voter_address = find_member_with_leader(view);
      // Others who count this member as waiting may start an old disk, and invalidate a barrier that is in flight.
      if (voter_address) server_->publish_state({});
      if (voter_address || !state_.claims_new_cluster) claim_time_.reset();
      auto plan = TRY(voter_address ? try_start_beside_quorum(*voter_address) : try_start_without_quorum(view));
      if (plan) return *std::move(plan);
      if (environment_.clock.now() >= next_log_time) {
        log_wait(view, voter_address.has_value());
        next_log_time = environment_.clock.now() + kLogInterval;
      }
    } while (environment_.clock.sleep_for(kPollInterval, environment_.stop_token));
    return make_error(ErrorCode::kCancelled, "stop requested");
  }

 private:
  CallContext make_context(Duration timeout = kProbeTimeout) const { return environment_.make_context(timeout); }

  ClusterView query_view() const {
    return query_cluster_view(environment_.http, options_, environment_.member_list, state_, make_context());
  }

  void log_wait(const ClusterView& view, bool has_quorum) const {
    if (!has_quorum) {
      spdlog::warn("etcd has no quorum; {}. Start every member, or see `sparsefs metadata recover --help`",
                   format_cluster_view(view));
    }
    const size_t reachable_count =
        view.states.size() - std::ranges::count(view.states, Phase::kUnreachable, &StartupState::phase);
    if (reachable_count > 1 && !server_->is_reached_by_peers()) {
      spdlog::warn(
          "{} waits, because no member reaches it at {}. If another machine has taken over that address, stop this one "
          "for good; otherwise check meta_node.listen_host and the network",
          options_.name, options_.peer_address);
    }
  }

  bool has_data_of_other_cluster(uint64_t cluster_id) const {
    return (disk_.log.position.has_data() || disk_.has_unreadable_data) && state_.cluster_id != 0 &&
           state_.cluster_id != cluster_id;
  }

  // The status is local, so it fails fast where a barrier would wait for its timeout. A member that applies
  // nothing has a status too, so the choice varies.
  std::optional<std::string> find_member_with_leader(const ClusterView& view) const {
    std::vector<std::string> addresses(view.client_addresses.begin(), view.client_addresses.end());
    std::ranges::shuffle(addresses, net::get_jitter_generator());
    for (const std::string& address : addresses) {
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
    if (!barrier || has_data_of_other_cluster(barrier->cluster_id)) return std::nullopt;
    const auto members = voter.list_members(make_context());
    if (!members) return std::nullopt;
    // A copy of another corrupt member would give that one a majority.
    if (std::exchange(has_corrupt_record_, false) && !has_diverged_)
      has_diverged_ = has_majority_among_others(environment_, *members);
    if (!has_diverged_ && must_wait_for_leader_data(voter, *members)) return std::nullopt;
    const auto self = std::ranges::find(*members, options_.peer_address, &etcd::EtcdMember::peer_address);
    if (self == members->end() || self->is_learner) return TRY(add_learner(voter_address, *members, *barrier));
    // Otherwise a machine that was replaced would run under the ID of its replacement.
    if (!server_->is_reached_by_peers()) return std::nullopt;
    // The machine with the lost disk may only be suspended. Its etcd would resume without asking its supervisor.
    if (!disk_.log.position.has_data() && !disk_.has_unreadable_data && !self->client_address.empty()) {
      spdlog::info("{} takes a new ID, because it has no data", options_.name);
      TRY(check_disk_unchanged());
      return TRY(add_learner(voter_address, *members, *barrier));
    }
    if (TRY(needs_new_identity(voter, *members, self->id))) {
      spdlog::warn("{} takes a new ID, because its log has or would pass through other voters", options_.name);
      TRY(check_disk_unchanged());
      return TRY(add_learner(voter_address, *members, *barrier));
    }

    if (!first_barrier_term_) first_barrier_term_ = barrier->term;
    if (is_new_leader_needed(state_.log, {*first_barrier_term_, barrier->term},
                             failed_start_count_ > 0 || has_diverged_)) {
      if (const Status status = transfer_leadership(*members); !status) {
        spdlog::warn("{} waits for a new leader: {}", options_.name, status.error().message);
      }
      return std::nullopt;
    }
    TRY(check_disk_unchanged());
    if (has_diverged_) {
      TRY(discard_diverged_data());
    } else if (failed_start_count_ >= kMaxFailedStartCountPerDisk) {
      spdlog::warn("etcd rejects the data of {}, which moves to etcd.previous", options_.name);
      TRY(directory_.discard_data());
    }
    spdlog::info("{} starts from its disk beside a quorum", options_.name);
    TRY(directory_.prepare_voter({barrier->cluster_id, self->id}, barrier->term));
    return StartupPlan();
  }

  // A member that copies a corrupt leader gives that one a majority, and the intact member would be discarded.
  bool must_wait_for_leader_data(const etcd::EtcdAdmin& voter, const std::vector<etcd::EtcdMember>& members) {
    const bool keeps_data = state_.log.has_data() && failed_start_count_ < kMaxFailedStartCountPerDisk;
    if (keeps_data || is_leader_checked_) return false;
    if (environment_.clock.now() < next_leader_check_time_) return true;
    const auto status = voter.get_status(make_context());
    if (!status) return true;
    is_leader_checked_ = !is_leader_disputed(environment_, members, status->leader_id);
    if (is_leader_checked_) return false;
    spdlog::error(
        "{} does not copy the leader's data, which differs from another member's; see \"When members diverge\" in "
        "docs/etcd.md",
        options_.name);
    next_leader_check_time_ = environment_.clock.now() + kLogInterval;
    return true;
  }

  // Under its ID, the member could elect a leader of earlier voters if it were cut off before it has caught up.
  Result<bool> needs_new_identity(const etcd::EtcdAdmin& voter, const std::vector<etcd::EtcdMember>& members,
                                  uint64_t own_id) const {
    if (disk_.log.position.has_data() && disk_.log.identity.member_id == own_id) {
      if (has_outdated_voters(disk_.log.voter_ids, collect_voter_ids(members))) return true;
      if (!has_diverged_ && failed_start_count_ < kMaxFailedStartCountPerDisk) return false;
    }
    // Without data, it may receive the log from its start.
    return !TRY(voter.list_keys(format_single_voter_key(own_id), make_context())).empty();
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

  // For a member that is no voter, as after `metadata recover --new-cluster`, or that gives up its ID after a barrier.
  Result<StartupPlan> add_learner(const std::string& voter_address, const std::vector<etcd::EtcdMember>& members,
                                  const etcd::Barrier& barrier) const {
    // A member that only changes its ID replaces no other, and its supervisor may predate the present members.
    const bool is_rejoining =
        disk_.is_joining || std::ranges::contains(members, options_.peer_address, &etcd::EtcdMember::peer_address);
    for (const etcd::EtcdMember& member : members) {
      if (is_rejoining || member.is_learner ||
          std::ranges::contains(options_.members, member.peer_address, &MemberAddress::peer_address))
        continue;
      return make_error(ErrorCode::kConflict,
                        "{0} does not join etcd, which has the voter {1}={2} that meta_node.members lacks. List it, or "
                        "if it is gone for good, run `sparsefs metadata remove-member {2}`",
                        options_.name, member.name, member.peer_address);
    }
    spdlog::info("{} joins the cluster as a learner", options_.name);
    if (has_diverged_) TRY(discard_diverged_data());
    TRY(directory_.begin_join());
    const etcd::EtcdAdmin voter(environment_.http, voter_address);
    for (const etcd::EtcdMember& member : members) {
      // etcd allows one learner, so one that died during its join would block every other join.
      if (member.peer_address == options_.peer_address || (member.is_learner && is_stopped(member))) {
        TRY(voter.remove_member(member.id, make_context(kMembershipTimeout)));
      }
    }
    if (const std::set<uint64_t> ids = collect_voter_ids(members); ids.size() == 1) {
      TRY(voter.put_empty_key(format_single_voter_key(*ids.begin()), make_context(kMembershipTimeout)));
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

  // Of two claims, one whose recovery has begun goes on, or else the newer log. A claim must be the only one for three
  // election timeouts, in which a member that has just finished its recovery, and so shows no claim, elects itself.
  Result<std::optional<StartupPlan>> try_start_new_cluster(const ClusterView& view) {
    if (!claim_time_) claim_time_ = environment_.clock.now();
    for (size_t index = 0; index < view.states.size(); ++index) {
      const StartupState& other = view.states[index];
      if (index == view.own_index || !other.claims_new_cluster) continue;
      claim_time_.reset();
      const bool has_priority = state_.log == other.log ? view.own_index < index : state_.log > other.log;
      // Only an interrupted recovery's backup has the complete data, so such a request is never dropped.
      if (state_.is_recovering || (has_priority && !other.is_recovering)) continue;
      spdlog::error("{} drops its request for a new cluster, because {} starts one", options_.name,
                    view.members[index].name);
      TRY(directory_.drop_recovery_request());
    }
    if (!claim_time_ ||
        (view.members.size() > 1 && environment_.clock.now() < *claim_time_ + 3 * options_.election_timeout))
      return std::nullopt;
    TRY(directory_.finish_join());
    state_.is_recovering = true;
    server_->publish_state(state_);
    return StartupPlan{.mode = Mode::kNewCluster, .claim_server = std::move(server_)};
  }

  Result<std::optional<StartupPlan>> try_start_without_quorum(const ClusterView& view) {
    if (state_.claims_new_cluster) return try_start_new_cluster(view);
    if (directory_.find_recovery_request() == RecoveryMode::kTrustDisk) {
      spdlog::warn("{} starts from its disk, as requested", options_.name);
      TRY(directory_.finish_join());
      return StartupPlan();
    }
    if (const MemberIdentity& voter = view.states[view.own_index].voter; voter != listed_voter_) {
      listed_voter_ = voter;
      listing_time_ = environment_.clock.now();
    }
    // The view still has the previous state.
    const bool is_joining =
        disk_.is_joining ||
        (unusable_data_reason_.empty() && view.is_settled &&
         has_missed_one_replacement(disk_.log.identity.member_id, disk_.log.voter_ids, collect_listed_ids(view)));
    if (std::exchange(state_.is_joining, is_joining) != is_joining) return std::nullopt;
    if (const LogPosition log = get_usable_position(view); std::exchange(state_.log, log) != log) return std::nullopt;
    // A full stop says nothing about a voter that was unknown then.
    if (!std::ranges::includes(full_stop_members_, view.members) && std::exchange(state_.has_seen_full_stop, false))
      return std::nullopt;
    switch (choose_startup_step(view.states, view.own_index)) {
      case StartupStep::kWait:
        return std::nullopt;
      case StartupStep::kAgreeToBootstrap:
        if (!unusable_data_reason_.empty()) {
          return make_error(ErrorCode::kCorrupt,
                            "{}, and no other member has usable data. It is left as it is: see \"When members are "
                            "missing\" in docs/etcd.md",
                            unusable_data_reason_);
        }
        state_.bootstrap_token = choose_bootstrap_token(view.states, view.own_index);
        return std::nullopt;
      case StartupStep::kRecordFullStop:
        state_.has_seen_full_stop = true;
        full_stop_members_ = view.members;
        full_stop_term_ = get_highest_term(view.states);
        return std::nullopt;
      case StartupStep::kBootstrap:
        TRY(check_disk_unchanged());
        spdlog::info("no member has data; {} starts a new cluster", options_.name);
        TRY(directory_.discard_data());
        TRY(directory_.finish_join());
        return StartupPlan{Mode::kBootstrap, state_.bootstrap_token};
      case StartupStep::kStartFromDisk:
        return can_start_after_full_stop(view) ? try_start_after_full_stop() : std::nullopt;
    }
    std::unreachable();
  }

  // A log with outdated voters may start first, if it is the newest. Once another has, it counts as a lost disk.
  LogPosition get_usable_position(const ClusterView& view) const {
    const bool is_outdated = view.is_settled && has_outdated_voters(disk_.log.voter_ids, collect_listed_ids(view));
    return is_outdated || !unusable_data_reason_.empty() ? LogPosition() : disk_.log.position;
  }

  bool can_start_after_full_stop(const ClusterView& view) const {
    if (!view.is_settled || get_usable_position(view) != state_.log ||
        !std::ranges::includes(full_stop_members_, view.members))
      return false;
    if (view.members.size() > 1 && !server_->is_reached_by_peers()) return false;
    // While a member replays its log, it lists the voters of earlier times.
    return state_.log.has_data() || (environment_.clock.now() >= listing_time_ + 2 * options_.election_timeout &&
                                     !has_data_of_other_cluster(listed_voter_.cluster_id));
  }

  // Two members can each be next in a view of their own. Each hides before it looks again, so at most one goes on.
  Result<std::optional<StartupPlan>> try_start_after_full_stop() const {
    server_->publish_state({});
    const ClusterView view = query_view();
    if (choose_startup_step(view.states, view.own_index) != StartupStep::kStartFromDisk ||
        !can_start_after_full_stop(view))
      return std::nullopt;
    TRY(check_disk_unchanged());
    spdlog::info("{} starts from its disk after a full stop", options_.name);
    if (!state_.log.has_data() && disk_.log.position.has_data()) TRY(directory_.discard_data());
    if (view.members.size() > 1) {
      TRY(directory_.prepare_voter(state_.log.has_data() ? disk_.log.identity : listed_voter_, full_stop_term_));
    }
    return StartupPlan();
  }

  Status discard_diverged_data() const {
    spdlog::error("{} has diverged: its data moves to etcd.diverged, and it copies the leader's", options_.name);
    return directory_.discard_diverged_data();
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
  bool has_diverged_;
  bool has_corrupt_record_;  // Until the other members have been compared.
  const std::string unusable_data_reason_ = explain_unusable_data(environment_, disk_);
  StartupState state_{.phase = Phase::kWaiting,
                      .log = unusable_data_reason_.empty() ? disk_.log.position : LogPosition(),
                      .term = disk_.log.term,
                      .is_joining = disk_.is_joining,
                      .cluster_id = disk_.log.identity.cluster_id,
                      .member_id = disk_.log.identity.member_id};
  std::unique_ptr<PeerStateServer> server_;
  std::vector<MemberAddress> full_stop_members_;
  uint64_t full_stop_term_ = 0;
  std::optional<uint64_t> first_barrier_term_;
  bool is_leader_checked_ = false;
  Deadline next_leader_check_time_;  // A comparison stops the updates of two members.
  // Since when this member has been the only one that claims a new cluster.
  std::optional<SteadyClock::time_point> claim_time_;
  MemberIdentity listed_voter_;           // At this member's address, by the running members.
  SteadyClock::time_point listing_time_;  // The last change of `listed_voter_`.
};

}  // namespace

Result<StartupPlan> prepare_startup(const MemberEnvironment& environment, int failed_start_count, bool has_diverged,
                                    bool has_corrupt_record) {
  return MemberStartup(environment, TRY(environment.directory.read_state()), failed_start_count, has_diverged,
                       has_corrupt_record)
      .wait_for_plan();
}

}  // namespace sparsefs::metadata_server
