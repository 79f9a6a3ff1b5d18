#include "metadata/watch/change_feed.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "metadata/keys.h"
#include "net/retry.h"

namespace sparsefs::metadata {
namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(10);
constexpr size_t kMaxPathChangeCount = 1024;

// One range gives one order. That from the change markers to the entries has no heartbeat, pin or commit record.
static_assert(keys::kChanges < keys::kEntries && keys::kEntries < keys::kHistories);

std::optional<MetadataChange> decode_change(const etcd::KeyChange& change) {
  const bool is_entry = change.key.starts_with(keys::kEntries);
  if (!is_entry && (change.is_deletion || !change.key.starts_with(keys::kChanges))) return std::nullopt;
  const Result<uint64_t> id = keys::parse_number(change.key, is_entry ? keys::kEntries : keys::kChanges);
  if (!id) return std::nullopt;
  if (!is_entry) return MetadataChange{change.sequence, *id};
  const size_t prefix_length = std::min(keys::format_prefix(keys::kEntries, *id).size(), change.key.size());
  return MetadataChange{change.sequence, *id, change.key.substr(prefix_length)};
}

}  // namespace

ChangeFeed::~ChangeFeed() {
  const MutexLock lock(state_->mutex);
  state_->stop_source.request_stop();
}

ChangeFeed::Subscription ChangeFeed::subscribe(etcd::Sequence sequence, const std::vector<std::string>& keys) {
  const MutexLock lock(state_->mutex);
  if (state_->subscription_count++ == 0) {
    state_->stop_source = std::stop_source();
    state_->start_sequence = sequence;
    state_->keys = keys;
    pool_.submit([this, sequence, keys, stop_token = state_->stop_source.get_token()] {
      run_watch(sequence, keys, stop_token);
    });
  }
  return {state_.get(), [state = state_](void*) {
            const MutexLock release_lock(state->mutex);
            if (--state->subscription_count > 0) return;
            state->stop_source.request_stop();
            state->changes = {};
            state->keys = {};
          }};
}

std::vector<std::string> ChangeFeed::get_running_keys() {
  const MutexLock lock(state_->mutex);
  return state_->keys;
}

std::optional<std::vector<MetadataChange>> ChangeFeed::wait_for_changes(etcd::Sequence sequence,
                                                                        const CallContext& context) {
  const std::stop_callback on_stop(context.stop_token, [this] {
    const MutexLock lock(state_->mutex);
    state_->changed.notify_all();
  });
  const MutexLock lock(state_->mutex);
  while (sequence >= state_->start_sequence) {
    const auto first = std::ranges::upper_bound(state_->changes, sequence, {}, &MetadataChange::sequence);
    if (first != state_->changes.end() || context.is_expired()) return std::vector(first, state_->changes.end());
    state_->changed.wait_until(state_->mutex, context.deadline);
  }
  return std::nullopt;
}

void ChangeFeed::run_watch(etcd::Sequence sequence, const std::vector<std::string>& watched_keys,
                           const std::stop_token& stop_token) {
  static auto& start_count = get_counter("etcd_watch_starts", "Starts of the etcd watch behind `sparsefs watch`");
  const CallContext context{Deadline::max(), Priority::kDemandRead, stop_token};
  const auto receive_changes = [&](std::span<const etcd::KeyChange> changes) {
    sequence = std::max(sequence, changes.back().sequence);
    add_changes(changes, stop_token);
  };
  etcd::WatchRequest request{std::string(keys::kChanges), etcd::get_prefix_end(keys::kEntries), 0, receive_changes};
  if (!watched_keys.empty()) {
    request = {watched_keys.front(), "", 0, receive_changes, {std::next(watched_keys.begin()), watched_keys.end()}};
  }
  for (net::Backoff backoff; !stop_token.stop_requested(); backoff.wait(context)) {
    start_count.Increment();
    const Deadline reset_time = make_deadline(kRequestTimeout);
    request.after_sequence = sequence;
    const Error error = etcd_.watch_keys(request, context);
    spdlog::debug("the etcd watch ended after sequence {}: {}", sequence, error.message);
    if (SteadyClock::now() > reset_time) backoff = {};
    if (error.code != ErrorCode::kConflict) continue;
    const auto result =
        etcd_.execute({.on_success = {etcd::Get{keys::kFormat}}}, context.with_timeout(kRequestTimeout));
    if (result) restart_at(sequence = result->revision, stop_token);
  }
}

void ChangeFeed::add_changes(std::span<const etcd::KeyChange> changes, const std::stop_token& stop_token) {
  const MutexLock lock(state_->mutex);
  if (stop_token.stop_requested()) return;
  for (const etcd::KeyChange& change : changes) {
    std::optional<MetadataChange> decoded = decode_change(change);
    if (decoded && !decoded->name.empty() && !state_->keys.empty()) {
      state_->start_sequence = std::max(state_->start_sequence, change.sequence);
    } else if (decoded) {
      state_->changes.push_back(*std::move(decoded));
    }
  }
  const size_t max_count = state_->keys.empty() ? kMaxChangeCount : kMaxPathChangeCount;
  for (; state_->changes.size() > max_count; state_->changes.pop_front()) {
    state_->start_sequence = std::max(state_->start_sequence, state_->changes.front().sequence);
  }
  state_->changed.notify_all();
}

void ChangeFeed::restart_at(etcd::Sequence sequence, const std::stop_token& stop_token) {
  const MutexLock lock(state_->mutex);
  if (stop_token.stop_requested()) return;
  state_->changes.clear();
  state_->start_sequence = sequence;
  state_->changed.notify_all();
}

}  // namespace sparsefs::metadata
