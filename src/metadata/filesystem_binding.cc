#include "metadata/filesystem_binding.h"

#include <spdlog/spdlog.h>

#include "base/context_factory.h"
#include "metadata/keys.h"
#include "metadata/log_keys.h"

namespace sparsefs::metadata {
namespace {

constexpr Duration kPollInterval{200};
constexpr Duration kMonitorInterval = std::chrono::seconds(5);

struct BindingState {
  bool has_filesystem = false;
  bool has_placement_map = false;
  bool has_bucket = false;
  uint64_t joined_node_count = 0;
  uint64_t offer_count = 0;
  std::string first_offering_node;
};

Result<BindingState> read_binding_state(etcd::KeyValueStore& etcd, const CallContext& context) {
  etcd::Get first_offer = etcd::make_prefix_get(keys::kRecoveryOffers);
  first_offer.limit = 1;
  etcd::Get announcements = etcd::make_prefix_get(std::string(keys::kStoreVersions));
  announcements.count_only = true;
  etcd::Transaction read;
  const auto format = read.add_get({.key = keys::kFormat, .count_only = true});
  const auto placement = read.add_get({.key = keys::kStorePlacement, .count_only = true});
  const auto s3_binding = read.add_get({.key = keys::kS3Binding, .count_only = true});
  const auto joined_nodes = read.add_get(announcements);
  const auto offers = read.add_get(first_offer);
  const auto result = TRY(etcd.execute(read, context));
  BindingState state{.has_filesystem = result.get_count(format) > 0,
                     .has_placement_map = result.get_count(placement) > 0,
                     .has_bucket = result.get_count(s3_binding) > 0,
                     .joined_node_count = result.get_count(joined_nodes),
                     .offer_count = result.get_count(offers)};
  // A filesystem in a bucket is bound by the bucket's marker. An offer is from a node with the wrong meta.endpoints.
  if (state.has_filesystem && state.has_bucket) state.offer_count = 0;
  if (const etcd::KeyValue* offer = result.find_key(offers)) {
    state.first_offering_node = offer->key.substr(std::string_view(keys::kRecoveryOffers).size());
  }
  return state;
}

Status check_no_offers(const BindingState& state) {
  if (state.offer_count == 0) return {};
  if (state.has_filesystem) {
    return make_error(ErrorCode::kConflict,
                      "{} store nodes, among them {}, hold the data of another filesystem than that in etcd. {}",
                      state.offer_count, state.first_offering_node, kReplacedFilesystemRemedy);
  }
  return make_error(ErrorCode::kConflict,
                    "the etcd cluster has lost the filesystem that {} store nodes hold data for: run `sparsefs "
                    "metadata restore --from-store`",
                    state.offer_count);
}

// Returns the last state, once `is_ready` holds for it or `context` has expired.
Result<BindingState> poll_binding_state(etcd::KeyValueStore& etcd, std::string_view description,
                                        const std::function<bool(const BindingState&)>& is_ready,
                                        const CallContext& context) {
  const ContextFactory contexts(context);
  for (bool is_first_poll = true;; is_first_poll = false) {
    BindingState state = TRY(read_binding_state(etcd, contexts.make_context()));
    TRY(check_no_offers(state));
    if (is_ready(state)) return state;
    if (is_first_poll) spdlog::info("waiting for {}", description);
    if (!sleep_unless_stopped(kPollInterval, context.stop_token))
      return make_error(ErrorCode::kCancelled, "interrupted");
    if (context.is_expired()) return state;
  }
}

}  // namespace

Status check_filesystem_not_lost(etcd::KeyValueStore& etcd, const CallContext& context) {
  const BindingState state = TRY(read_binding_state(etcd, context));
  return state.has_filesystem ? Status() : check_no_offers(state);
}

Status check_filesystem_not_replaced(etcd::KeyValueStore& etcd, const CallContext& context) {
  return check_no_offers(TRY(read_binding_state(etcd, context)));
}

Status wait_for_filesystem(etcd::KeyValueStore& etcd, const CallContext& context) {
  if (TRY(poll_binding_state(etcd, "a filesystem", &BindingState::has_filesystem, context)).has_filesystem) return {};
  return make_error(
      ErrorCode::kUnavailable,
      "etcd holds no filesystem after meta.connect_timeout. If it has lost its data, run `sparsefs metadata "
      "restore --from-store`. If the cluster is new, run `sparsefs format`");
}

Status wait_for_store_nodes(etcd::KeyValueStore& etcd, uint64_t node_count, const CallContext& context) {
  const auto have_joined = [&](const BindingState& state) {
    return state.has_filesystem || (state.has_placement_map && state.joined_node_count >= node_count);
  };
  const BindingState state = TRY(poll_binding_state(etcd, "the store nodes", have_joined, context));
  if (have_joined(state)) return {};
  return make_error(ErrorCode::kUnavailable,
                    "no filesystem was created, because only {} of {} store nodes have joined within "
                    "meta.connect_timeout. Start the others, which may hold the data of a lost filesystem. If the "
                    "cluster is new, `sparsefs format --stores N` does without them",
                    state.joined_node_count, node_count);
}

Status check_filesystem_servable(etcd::KeyValueStore& etcd, const CallContext& context) {
  TRY(check_no_log_refusal(etcd, context));
  const BindingState state = TRY(read_binding_state(etcd, context));
  return state.offer_count < state.joined_node_count ? Status() : check_no_offers(state);
}

void monitor_filesystem_binding(etcd::KeyValueStore& etcd, const std::function<void(Status)>& on_change,
                                const std::stop_token& stop_token) {
  bool is_servable = true;
  // The first check is immediate, because it binds `etcd` to the filesystem that it finds.
  do {
    const Status status =
        check_filesystem_servable(etcd, {make_deadline(kMonitorInterval), Priority::kCommit, stop_token});
    if (is_servable ? !has_error_code(status, ErrorCode::kConflict) : !status) continue;
    is_servable = status.has_value();
    is_servable ? spdlog::info("the mount serves again")
                : spdlog::error("the mount is suspended: {}", status.error().message);
    on_change(status);
  } while (sleep_unless_stopped(is_servable ? kMonitorInterval : kPollInterval, stop_token));
}

}  // namespace sparsefs::metadata
