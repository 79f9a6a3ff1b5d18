#include "metadata_server/leader_monitor.h"

#include <spdlog/spdlog.h>

#include <future>

#include "base/metrics.h"
#include "etcd/grpc_call.h"
#include "etcd/member_probe.h"
#include "metadata_server/load_detector.h"
#include "metadata_server/pause_detector.h"
#include "metadata_server/peer_state.h"

namespace sparsefs::metadata_server {
namespace {

constexpr Duration kPingInterval{100};
constexpr int kPingsPerSample = 2;
// Waits are counted in ticks, so a pause of this process or its machine counts as one.
constexpr Duration kTick{20};
constexpr int kSlowTickCount = 5;
// How long the followers must answer, and not hear from the leader, after a ping that was slow and one that failed.
constexpr int kSilentTickCount = 15;
constexpr int kRefusedTickCount = 4;
constexpr int kElectionRoundCount = 4;
constexpr Duration kRequestTimeout = std::chrono::seconds(2);
constexpr Duration kResignationTimeout{500};
constexpr Duration kMetricsTimeout = std::chrono::seconds(10);
constexpr Duration kMinTransferInterval = std::chrono::minutes(1);

// The fields of raftpb.Message, and the type MsgTimeoutNow.
constexpr uint64_t kTypeField = 1, kRecipientField = 2, kSenderField = 3, kTermField = 4;
constexpr uint64_t kTimeoutNowType = 14;

using Reply = std::shared_future<Result<net::HttpResponse>>;

Reply start_request(net::HttpClient& http, const std::string& address, net::HttpRequest request,
                    const CallContext& context) {
  std::promise<Result<net::HttpResponse>> promise;
  Reply reply = promise.get_future().share();
  http.send_async(address, std::move(request), context,
                  [promise = std::move(promise)](Result<net::HttpResponse> response) mutable {
                    promise.set_value(std::move(response));
                  });
  return reply;
}

std::vector<Reply> start_requests(net::HttpClient& http, std::span<const etcd::EtcdMember> members,
                                  const net::HttpRequest& request, const CallContext& context) {
  std::vector<Reply> replies;
  replies.reserve(members.size());
  for (const etcd::EtcdMember& member : members) {
    replies.push_back(start_request(http, member.client_address, request, context));
  }
  return replies;
}

bool wait_for_reply(const Reply& reply, int tick_count) {
  for (int tick = 0; tick < tick_count; ++tick) {
    if (reply.wait_for(kTick) == std::future_status::ready) return true;
  }
  return false;
}

bool is_ready(const Reply& reply) { return reply.wait_for(Duration::zero()) == std::future_status::ready; }

// A supervisor that waits for its etcd answers with another status.
bool has_answered_ping(const Reply& reply) { return is_ready(reply) && reply.get() && reply.get()->status == 200; }

bool has_answered_read(const Reply& reply) {
  return is_ready(reply) && reply.get() && etcd::decode_grpc_response("", *reply.get());
}

// What a leader sends to its successor, which then starts an election at once. A member ignores it in a later term.
net::HttpRequest make_timeout_now_request(const etcd::MemberProbe& candidate, uint64_t term) {
  etcd::ProtobufWriter message;
  message.add_integer(kTypeField, kTimeoutNowType).add_integer(kRecipientField, candidate.member_id);
  message.add_integer(kSenderField, candidate.leader_id).add_integer(kTermField, term);
  return {"POST",
          "/raft",
          {{"x-etcd-cluster-id", std::format("{:x}", candidate.cluster_id)},
           {"x-server-version", candidate.version},
           {"x-min-cluster-version", "3.0.0"}},
          {Buffer::copy_from(as_byte_span(message.take_message()))}};
}

// In the same order on every member.
std::vector<etcd::EtcdMember> select_followers(std::vector<etcd::EtcdMember> members, uint64_t leader_id) {
  std::erase_if(members, [&](const etcd::EtcdMember& member) { return member.is_learner || member.id == leader_id; });
  std::ranges::sort(members, {}, &etcd::EtcdMember::id);
  return members;
}

class LeaderMonitor {
 public:
  LeaderMonitor(net::HttpClient& http, const MetadataServerOptions& options, std::stop_token stop_token)
      : http_(http), options_(options), stop_token_(std::move(stop_token)) {}

  void check_leader() {
    if (ping_count_++ % kPingsPerSample == 0) {
      follow_leader();
      if (leader_) sample_latency();
    }
    if (!leader_) return;
    const Reply ping = start_ping(*leader_);
    const bool has_reply = wait_for_leader_reply(ping);
    has_slow_ping_ |= !has_reply;
    has_prompt_ping_ |= has_answered_ping(ping);
    sample_load();
    // A loaded leader that has frozen is left to etcd's election timeout.
    if (has_answered_ping(ping) || (!has_reply && load_detector_.is_loaded(SteadyClock::now()))) return;
    replace_silent_leader(ping, has_reply ? kRefusedTickCount : kSilentTickCount);
  }

 private:
  struct Follower {
    etcd::EtcdMember member;
    etcd::MemberProbe probe;
  };

  CallContext make_context() const { return {make_deadline(kRequestTimeout), Priority::kCommit, stop_token_}; }
  Reply start_probe(const std::string& client_address) const {
    return start_request(http_, client_address, etcd::make_probe_request(), make_context());
  }

  // etcd answers this without its disk or its Raft loop.
  Reply start_ping(const etcd::EtcdMember& member) const {
    return start_request(http_, member.peer_address, {"GET", "/raft/probing"}, make_context());
  }

  // Returns whether `reply` is prompt. While the leader is suspected, a concurrent ping of another follower tests this
  // machine's link. With no other follower, the link counts as slow.
  bool wait_for_leader_reply(const Reply& reply) {
    const bool is_suspected = pause_detector_.has_slow_leader_sample();
    Reply ping;
    if (is_suspected && !other_followers_.empty())
      ping = start_ping(other_followers_[follower_ping_count_++ % other_followers_.size()]);
    const bool has_reply = wait_for_reply(reply, kSlowTickCount);
    if (!has_reply) load_detector_.record_slow_reply(SteadyClock::now());
    if (!is_suspected) return has_reply;
    has_slow_follower_ |= !ping.valid() || !(has_reply ? wait_for_reply(ping, kSlowTickCount) : is_ready(ping));
    return has_reply;
  }

  void sample_load() {
    if (metrics_.valid()) {
      if (!is_ready(metrics_)) return;
      const Reply reply = std::exchange(metrics_, {});
      if (has_answered_ping(reply) && !reply.get()->body.empty()) {
        load_detector_.add_sample(as_string_view(reply.get()->body.front().span()), SteadyClock::now());
      }
    }
    if (!leader_ || !load_detector_.needs_sample(SteadyClock::now())) return;
    metrics_ = start_request(http_, leader_->client_address, {"GET", "/metrics"},
                             {make_deadline(kMetricsTimeout), Priority::kCommit, stop_token_});
  }

  // Sets `leader_` if this member is a voter and another one leads.
  void follow_leader() {
    const Reply reply = start_probe(options_.client_address);
    is_own_member_prompt_ = wait_for_reply(reply, kSlowTickCount / 2);
    const Result<etcd::MemberProbe> own = etcd::decode_probe_response(options_.client_address, reply.get());
    if (leader_ && own && own->leader_id == leader_->id) return;
    leader_.reset();
    if (!own || own->is_learner || own->leader_id == 0 || own->leader_id == own->member_id) return;
    const auto members = query_listed_members(http_, options_.peer_address, make_context());
    const auto leader = std::ranges::find(members, own->leader_id, &etcd::EtcdMember::id);
    if (leader == members.end()) return;
    leader_ = *leader;
    other_followers_ = select_followers(select_followers(members, leader->id), own->member_id);
    pause_detector_ = {};
    has_prompt_ping_ = false;
    load_detector_.record_leader_change();
    metrics_ = {};
  }

  // A status also waits while etcd syncs its database, so this finds a failing disk too.
  void sample_latency() {
    const bool has_reply = wait_for_leader_reply(start_probe(leader_->client_address));
    // A slow ping ends with its pause, so the status that follows it is usually fast.
    const bool is_slow = std::exchange(has_slow_ping_, false) || !has_reply;
    // A leader that is only far away never answers promptly.
    const PauseDetector::Sample sample{is_slow && is_own_member_prompt_ && has_prompt_ping_,
                                       std::exchange(has_slow_follower_, false)};
    if (!pause_detector_.add_sample(sample) || SteadyClock::now() < next_transfer_time_) return;
    if (load_detector_.is_loaded(SteadyClock::now())) return;
    spdlog::warn("{} takes the leadership from {}, which keeps pausing", options_.name, leader_->name);
    pause_detector_ = {};
    if (!take_leadership(http_, options_, make_context())) return;
    replacement_count_.Increment();
    next_transfer_time_ = make_deadline(kMinTransferInterval);
  }

  // Returns those of `members` that answer promptly.
  std::vector<Follower> probe_followers(std::span<const etcd::EtcdMember> members) const {
    const std::vector<Reply> replies = start_requests(http_, members, etcd::make_probe_request(), make_context());
    std::vector<Follower> followers;
    for (size_t index = 0; index < members.size(); ++index) {
      if (!wait_for_reply(replies[index], kSlowTickCount)) continue;
      auto probe = etcd::decode_probe_response(members[index].client_address, replies[index].get());
      if (probe && probe->member_id == members[index].id) followers.emplace_back(members[index], *std::move(probe));
    }
    return followers;
  }

  // Does nothing if any follower hears from the leader, since only the link to this machine may be down.
  void replace_silent_leader(const Reply& ping, int tick_count) {
    const auto members =
        select_followers(query_listed_members(http_, options_.peer_address, make_context()), leader_->id);
    const std::vector<Reply> reads = start_requests(http_, members, etcd::make_quorum_read_request(), make_context());
    const auto is_leader_alive = [&] {
      return has_answered_ping(ping) || std::ranges::any_of(reads, has_answered_read);
    };
    const size_t quorum_size = ((members.size() + 1) / 2) + 1;
    if (probe_followers(members).size() < quorum_size) return;
    for (int tick = 0; tick < tick_count; ++tick) {
      if (is_leader_alive() || !sleep_unless_stopped(kTick, stop_token_)) return;
    }
    const std::vector<Follower> followers = probe_followers(members);
    const auto follows_leader = [&](const Follower& follower) { return follower.probe.leader_id == leader_->id; };
    if (followers.size() < quorum_size || !std::ranges::all_of(followers, follows_leader) || is_leader_alive()) return;
    spdlog::warn("{} starts an election, because the leader {} does not answer", options_.name, leader_->name);
    replacement_count_.Increment();
    run_election(followers);
    ping_count_ = 0;
  }

  // A candidate with an outdated log loses, and the next one follows. Every supervisor sends the same messages, so
  // they do not split the vote.
  void run_election(std::span<const Follower> followers) const {
    for (int round = 0; round < kElectionRoundCount; ++round) {
      const Follower& candidate = followers[round % followers.size()];
      start_request(http_, candidate.member.peer_address,
                    make_timeout_now_request(candidate.probe, candidate.probe.term + round), make_context());
      for (int tick = 0; tick < kSlowTickCount << round; ++tick) {
        if (!sleep_unless_stopped(kTick, stop_token_)) return;
        for (const Follower& current : probe_followers({&candidate.member, 1})) {
          const bool is_elected = current.probe.leader_id != leader_->id || current.probe.term > candidate.probe.term;
          if (current.probe.leader_id != 0 && is_elected) return;
        }
      }
    }
  }

  net::HttpClient& http_;
  const MetadataServerOptions& options_;
  const std::stop_token stop_token_;
  prometheus::Counter& replacement_count_ =
      get_counter("meta_leader_replacements", "Times that this node has acted against a silent or pausing etcd leader");
  std::optional<etcd::EtcdMember> leader_;
  std::vector<etcd::EtcdMember> other_followers_;
  uint64_t ping_count_ = 0;
  uint64_t follower_ping_count_ = 0;
  bool is_own_member_prompt_ = false;
  bool has_prompt_ping_ = false;    // Of `leader_`.
  bool has_slow_ping_ = false;      // Since the last sample.
  bool has_slow_follower_ = false;  // Likewise.
  PauseDetector pause_detector_;
  LoadDetector load_detector_;
  Reply metrics_;  // Of `leader_`, while that request runs.
  Deadline next_transfer_time_;
};

}  // namespace

void run_leader_monitor(const std::stop_token& stop_token, net::HttpClient& http,
                        const MetadataServerOptions& options) {
  LeaderMonitor monitor(http, options, stop_token);
  for (Deadline next_time; sleep_unless_stopped(std::max(next_time - SteadyClock::now(), {}), stop_token);) {
    next_time = make_deadline(kPingInterval);
    monitor.check_leader();
  }
}

Status take_leadership(net::HttpClient& http, const MetadataServerOptions& options, const CallContext& context) {
  const etcd::EtcdMemberStatus own = TRY(etcd::EtcdAdmin(http, options.client_address).get_status(context));
  if (own.is_leader()) return {};
  const auto members = query_listed_members(http, options.peer_address, context);
  const auto leader = std::ranges::find(members, own.leader_id, &etcd::EtcdMember::id);
  if (leader == members.end()) return make_error(ErrorCode::kUnavailable, "{} knows no leader", options.name);
  return etcd::EtcdAdmin(http, leader->client_address).transfer_leadership(own.member_id, context);
}

void resign_leadership(net::HttpClient& http, const MetadataServerOptions& options) {
  const CallContext context{make_deadline(kResignationTimeout)};
  const auto own = etcd::decode_probe_response(options.client_address,
                                               http.send(options.client_address, etcd::make_probe_request(), context));
  if (!own || own->leader_id != own->member_id) return;
  // The leader drops proposals until its successor has the whole log, so that must be the first to answer a read.
  const auto followers = select_followers(query_listed_members(http, options.peer_address, context), own->member_id);
  const std::vector<Reply> reads = start_requests(http, followers, etcd::make_quorum_read_request(), context);
  for (bool is_last_check = false; !is_last_check; std::this_thread::sleep_for(Duration(1))) {
    is_last_check = std::ranges::all_of(reads, is_ready);
    const auto first = std::ranges::find_if(reads, has_answered_read);
    if (first == reads.end()) continue;
    const etcd::EtcdMember& successor = followers[first - reads.begin()];
    spdlog::info("{} passes the leadership to {}", options.name, successor.name);
    std::ignore = etcd::EtcdAdmin(http, options.client_address)
                      .transfer_leadership(successor.id, {make_deadline(kResignationTimeout)});
    return;
  }
}

}  // namespace sparsefs::metadata_server
