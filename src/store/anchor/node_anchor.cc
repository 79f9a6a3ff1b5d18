#include "store/anchor/node_anchor.h"

#include <spdlog/spdlog.h>

#include "base/timed_mutex.h"
#include "store/anchor/anchor_membership.h"
#include "store/cluster/membership.h"

namespace sparsefs::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaintenanceInterval = 500ms;
constexpr Duration kMaintenanceTimeout = 15s;
constexpr Duration kSurvivorTimeout = 5s;

class NodeAnchor final : public Anchor {
 public:
  NodeAnchor(net::HttpClient& http, PlacementMap map, PlacementSource source, size_t parity_count)
      : client_(http, std::move(map), std::move(source)), membership_(client_, parity_count) {}

  Status prepare_store(const CallContext& context) override {
    auto ownership = TRY(mutex_.lock(context));
    const TimedMutexLock lock(mutex_, std::move(ownership));
    return membership_.found_anchor(context);
  }

  Result<AnchorVersion> create(std::string_view content, const CallContext& context) override {
    TRY(check_anchor_size(content));
    TRY(prepare_store(context));
    return compare_and_swap({}, content, context);
  }

  Result<AnchorValue> read(const CallContext& context) override {
    auto ownership = TRY(mutex_.lock(context));
    const TimedMutexLock lock(mutex_, std::move(ownership));
    return TRY(client_.run_operation(ReadOperation(), context))->record.get_value();
  }

  Result<AnchorVersion> compare_and_swap(const AnchorVersion& expected, std::string_view content,
                                         const CallContext& context) override {
    const ScopedTimer timer(get_swap_histogram());
    TRY(check_anchor_size(content));
    auto ownership = TRY(mutex_.lock(context));
    const TimedMutexLock lock(mutex_, std::move(ownership));
    const WriteId write_id = generate_nonzero_id();
    const auto vote = client_.run_operation(SwapOperation{expected, write_id, std::string(content)}, context);
    // A surviving value may have this update, whatever the error.
    if (has_error_code(vote, ErrorCode::kCorrupt))
      return make_error(ErrorCode::kUnavailable, "{}", vote.error().message);
    TRY(vote);
    return make_swap_result(client_.get_swap_outcome(), expected, write_id);
  }

  Result<AnchorValue> read_surviving_value(const CallContext& context) override {
    auto ownership = TRY(mutex_.lock(context));
    const TimedMutexLock lock(mutex_, std::move(ownership));
    client_.refresh_map(context);
    // The second survey adds the members that the map lacks.
    for (int count = 0; count < 2; ++count) client_.survey_nodes(context.with_timeout(kSurvivorTimeout / 2));
    if (context.is_expired()) return make_error(ErrorCode::kUnavailable, "the search for the anchor timed out");
    return (client_.get_newest_vote() ? client_.get_newest_vote()->record : AnchorRecord()).get_value();
  }

  Result<AnchorVersion> force_create(const AnchorVersion& survivor, std::string_view content,
                                     const CallContext& context) override {
    TRY(check_anchor_size(content));
    auto ownership = TRY(mutex_.lock(context));
    const TimedMutexLock lock(mutex_, std::move(ownership));
    return membership_.replace_anchor(survivor, content, context);
  }

  Result<AnchorHealth> check_health(const CallContext& context) override {
    auto ownership = TRY(mutex_.lock(context));
    const TimedMutexLock lock(mutex_, std::move(ownership));
    const VotePointer vote = TRY(client_.run_operation(ReadOperation(), context));
    TRY(vote->record.get_value());
    return membership_.check_members(vote->members, context);
  }

 private:
  TimedMutex mutex_;  // Held across requests.
  PaxosClient client_ GUARDED_BY(mutex_);
  AnchorMembership membership_ GUARDED_BY(mutex_);
};

}  // namespace

std::unique_ptr<Anchor> open_node_anchor(net::HttpClient& http, PlacementMap map, PlacementSource source,
                                         size_t parity_count) {
  return std::make_unique<NodeAnchor>(http, std::move(map), std::move(source), parity_count);
}

void run_anchor_maintenance(const std::stop_token& stop_token, net::HttpClient& http, etcd::KeyValueStore& etcd,
                            size_t parity_count, Duration dead_node_timeout) {
  PaxosClient client(http, PlacementMap(), make_placement_source(etcd));
  TieBreaker tie_breaker(etcd);
  AnchorMembership membership(client, parity_count, &tie_breaker);
  bool was_successful = true;
  do {
    const Status status = membership.update_members(
        dead_node_timeout, {make_deadline(kMaintenanceTimeout), Priority::kMaintenance, stop_token});
    const bool is_successful = status || status.error().code == ErrorCode::kNotFound || stop_token.stop_requested();
    if (!is_successful && was_successful) spdlog::warn("cannot move the anchor: {}", status.error().message);
    was_successful = is_successful;
  } while (sleep_unless_stopped(kMaintenanceInterval, stop_token));
}

Status move_anchor_off_node(net::HttpClient& http, etcd::KeyValueStore& etcd, const std::string& name, bool is_lost,
                            const CallContext& context) {
  PaxosClient client(http, TRY(read_placement_map(etcd, context)), make_placement_source(etcd));
  TieBreaker tie_breaker(etcd);
  // Any parity count keeps the number of members.
  AnchorMembership membership(client, 0, &tie_breaker);
  const Status status = net::retry_while_unavailable(
      context, [&] { return membership.update_members(Duration::max(), context, is_lost ? name : ""); });
  if (has_error_code(status, ErrorCode::kNotFound)) return {};
  TRY(status);
  const VotePointer vote = TRY(client.run_operation(ReadOperation(), context));
  if (!std::ranges::contains(vote->members, name, &AnchorMember::name)) return {};
  return make_error(ErrorCode::kNotEmpty, "store node {} holds the anchor, and too few other nodes work", name);
}

}  // namespace sparsefs::store
