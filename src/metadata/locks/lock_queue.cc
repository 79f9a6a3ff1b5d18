#include "metadata/locks/lock_queue.h"

#include "base/stop_token_union.h"

namespace sparsefs::metadata {
namespace {

// A request that may have predecessors reads no more keys of the table than this.
constexpr uint64_t kSpeculativeKeyCount = 16;

}  // namespace

std::string format_queue_key(InodeId id, etcd::Sequence ticket, std::string_view holder_id, uint64_t number) {
  return std::format("{}{:016x}/{}/{}", format_queue_prefix(id), ~ticket, holder_id, number);
}

Result<QueuePosition> read_queue_position(etcd::KeyValueStore& etcd, InodeId id, const std::string& queue_key,
                                          const CallContext& context) {
  etcd::Get queue_get = etcd::make_prefix_get(format_queue_prefix(id));
  if (!queue_key.empty()) queue_get.key = queue_key;
  queue_get.limit = QueuePosition::kMaxPredecessorCount + 1;
  etcd::Get table_get = LockTable::make_get(id, LockMode::kExclusive);
  table_get.limit = kSpeculativeKeyCount;
  etcd::TransactionResult result = TRY(etcd.execute({.on_success = {queue_get, table_get}}, context));

  QueuePosition position{.sequence = result.revision, .predecessors = std::move(result.results.at(0))};
  position.has_entry = std::erase_if(position.predecessors, [&](const auto& key) { return key.key == queue_key; }) > 0;
  if (!position.predecessors.empty()) return position;
  position.table = TRY(result.results.at(1).size() < kSpeculativeKeyCount
                           ? LockTable::decode(id, result.results.at(1), result.revision)
                           : LockTable::read_conflicting_kinds(etcd, id, LockMode::kExclusive, context));
  return position;
}

Status wait_for_key_change(etcd::KeyValueStore& etcd, const std::string& key, etcd::Sequence sequence,
                           Duration keepalive_interval, const CallContext& context) {
  const std::stop_source change_source;
  const StopTokenUnion stop_tokens(context.stop_token, change_source.get_token());
  const Error error =
      etcd.watch_keys({.key = key,
                       .after_sequence = sequence,
                       .receive_changes = [&](std::span<const etcd::KeyChange>) { change_source.request_stop(); },
                       .keepalive_interval = keepalive_interval},
                      {context.deadline, context.priority, stop_tokens.get_token()});
  if (change_source.stop_requested() || context.is_expired()) return {};
  return std::unexpected(error);
}

}  // namespace sparsefs::metadata
