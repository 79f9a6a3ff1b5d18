#include "vfs/control/watch_queries.h"

#include <sys/stat.h>

#include <nlohmann/json.hpp>
#include <ranges>

#include "base/hash.h"
#include "etcd/etcd_gateway.h"
#include "metadata/namespace/namespace_transaction.h"
#include "vfs/data/changed_ranges.h"
#include "vfs/names/permission_checker.h"

namespace sparsefs::vfs {
namespace {

using nlohmann::json;

// The caller handles no signal meanwhile.
constexpr Duration kWaitTimeout{500};
constexpr Duration kDifferenceTimeout{5000};
// A reply ends at the next position after this many events or ranges, and within a position after kMaxEventCount.
constexpr size_t kTargetEventCount = 256;
constexpr size_t kTargetRangeCount = 4096;
constexpr size_t kMaxEventCount = 4096;
// Of one reply. Once its events have used them up, each further one gets the minimum.
constexpr size_t kMaxRangeCount = 65536;
constexpr size_t kMinRangeCount = 16;
constexpr uint64_t kMaxTotalWatchBytes = 256 * kMiB;
constexpr uint64_t kUncheckedGrowthBytes = 64 * kKiB;

std::atomic<uint64_t> total_watch_bytes = 0;

Result<std::string> decode_target(const json& names) {
  const auto decoded_names = etcd::decode_json(names.dump(), "'names'", [](const json& encoded_names) {
    return encoded_names.get<std::vector<std::string>>() | std::views::transform(etcd::decode_base64) |
           std::ranges::to<std::vector>();
  });
  if (!decoded_names) return make_error(ErrorCode::kInvalidArgument, "'names' must be an array of base64 strings");
  std::string target;
  for (const std::string& name : *decoded_names) {
    TRY(metadata::validate_name(name));
    target += "/" + name;
  }
  return target;
}

Result<std::optional<metadata::ReaderPosition>> decode_position(const json& position) {
  if (position.is_object() && position.empty()) return std::nullopt;
  if (position.is_object()) {
    const json cursor = position.value("since", json());
    const json head_sequence = position.value("head_sequence", cursor);
    const json head_inode_id = position.value("head_inode", json(0U));
    if (cursor.is_number_unsigned() && head_sequence.is_number_unsigned() && head_inode_id.is_number_unsigned()) {
      return metadata::ReaderPosition{cursor, head_sequence, head_inode_id};
    }
  }
  return make_error(ErrorCode::kInvalidArgument, "'position' must be empty, or have a sequence in 'since'");
}

}  // namespace

struct Watch {
  TimedMutex mutex;
  std::optional<metadata::PathWatcher> watcher GUARDED_BY(mutex);
  json names GUARDED_BY(mutex);
  json position GUARDED_BY(mutex);  // From which the next reply continues.
  std::deque<metadata::WatchEvent> events GUARDED_BY(mutex);
  MemoryReservation memory{total_watch_bytes, kMaxTotalWatchBytes};  // Only the holder of `mutex` uses it.

  uint64_t admitted_bytes = 0;  // Likewise. The last reservation that was within the limit.

  // A watch that has started does not fail because the read of another is about to.
  Status reserve_memory(uint64_t byte_count) {
    if (memory.try_reserve(byte_count) && total_watch_bytes <= kMaxTotalWatchBytes) admitted_bytes = byte_count;
    if (admitted_bytes > 0 && byte_count <= admitted_bytes + kUncheckedGrowthBytes) return {};
    return make_error(ErrorCode::kTooLarge, "this watch and the others need more than the mount's limit of 256 MiB");
  }
};

WatchQueries::WatchQueries(const Environment& environment, InodeTable& inodes)
    : environment_(environment), inodes_(inodes), feeds_(environment.services.directory_tree.get_etcd()) {}

Status WatchQueries::wait_for_event(Handle& handle, const std::stop_token& stop_token) {
  const CallContext context{make_deadline(kWaitTimeout), Priority::kDemandRead, stop_token};
  Watch& watch = *handle.get_watch();
  if (auto ownership = watch.mutex.lock(context)) {
    const TimedMutexLock lock(watch.mutex, *std::move(ownership));
    if (watch.watcher && watch.events.empty()) watch.watcher->wait_for_change(context);
  }
  return stop_token.stop_requested() ? metadata::check_context(context, "waiting for a commit") : Status();
}

Result<json> WatchQueries::run_query(Handle& handle, const Inode& directory, const json& query, const Caller& caller) {
  if (handle.get_node()->is_virtual() || !S_ISDIR(directory.mode)) {
    return make_error(ErrorCode::kInvalidArgument, "a watch must be sent on a directory outside .sparsefs");
  }
  const json names = query.value("names", json());
  const json position = query.value("position", json());
  const std::optional<metadata::ReaderPosition> start = TRY(decode_position(position));
  if (handle.get_watch() == nullptr) handle.set_watch_once(std::make_shared<Watch>());
  Watch& watch = *handle.get_watch();
  auto ownership = TRY(watch.mutex.lock(environment_.contexts.make_caller_context(caller.stop_token)));
  const TimedMutexLock lock(watch.mutex, std::move(ownership));
  if (!watch.watcher || watch.names != names || watch.position != position) {
    watch.events.clear();
    watch.watcher.emplace(environment_.services.directory_tree.get_etcd(), feeds_, directory.id,
                          TRY(decode_target(names)), start, std::bind_front(&Watch::reserve_memory, &watch));
    watch.names = names;
    watch.position = position;
  }
  Status status = watch.events.empty() ? read_events(watch, caller) : Status();
  if (status && !position.contains("reply_id") && !watch.watcher->has_target()) {
    status = make_error(ErrorCode::kNotFound, "no such file or directory");
  }
  uint64_t byte_count = watch.watcher->get_estimated_size();
  for (const metadata::WatchEvent& event : watch.events) byte_count += metadata::estimate_event_size(event.path);
  std::ignore = watch.reserve_memory(byte_count);  // The read has reserved at least as much.
  if (status) return take_events(watch, caller);
  if (status.error().code == ErrorCode::kNotFound || status.error().code == ErrorCode::kTooLarge) {
    watch.watcher.reset();
    watch.events = {};
    watch.memory.release();
    watch.admitted_bytes = 0;
  }
  return std::unexpected(status.error());
}

// A stat that follows an event must not be answered from before it.
Status WatchQueries::read_events(Watch& watch, const Caller& caller) REQUIRES(watch.mutex) {
  const PermissionChecker checker(environment_.services.processes, caller);
  std::vector<metadata::WatchEvent> events =
      TRY(watch.watcher->read_events(std::bind_front(&PermissionChecker::has_access, &checker),
                                     environment_.contexts.make_caller_context(caller.stop_token)));
  if (!events.empty()) inodes_.expire_cached_names();
  std::ranges::move(events, std::back_inserter(watch.events));
  return {};
}

json WatchQueries::take_events(Watch& watch, const Caller& caller) REQUIRES(watch.mutex) {
  json events = json::array();
  metadata::ReaderPosition position = watch.watcher->get_position();
  for (size_t range_count = 0; !watch.events.empty();) {
    const metadata::WatchEvent event = std::move(watch.events.front());
    watch.events.pop_front();
    const bool ends_position = watch.events.empty() || watch.events.front().position != event.position;
    const etcd::Sequence cursor = ends_position ? event.position : event.position - 1;
    events.push_back(describe_event(event, std::max(kMaxRangeCount - range_count, kMinRangeCount), caller));
    events.back()["cursor"] = event.path.empty() ? event.head.sequence : cursor;
    range_count = std::min(range_count + events.back()["ranges"].size(), kMaxRangeCount);
    const bool is_full = events.size() >= kTargetEventCount || range_count >= kTargetRangeCount;
    if (watch.events.empty() || (!(is_full && ends_position) && events.size() < kMaxEventCount)) continue;
    position = event.path.empty() ? metadata::ReaderPosition{cursor, event.head.sequence, event.inode_id}
                                  : metadata::ReaderPosition{cursor};
    break;
  }
  watch.position = {{"since", position.cursor},
                    {"head_sequence", position.head_sequence},
                    {"head_inode", position.head_inode_id},
                    {"reply_id", generate_random_id()}};
  return {{"events", std::move(events)}, {"position", watch.position}};
}

json WatchQueries::describe_event(const metadata::WatchEvent& event, size_t max_range_count, const Caller& caller) {
  const uint64_t size = event.head.revision.size;
  std::optional<std::vector<ByteRange>> changed_ranges;
  if (event.previous) {
    const CallContext context = environment_.contexts.make_caller_context(caller.stop_token);
    auto result = list_changed_ranges(environment_.services.trees, *event.previous, event.head, max_range_count,
                                      context.with_timeout(kDifferenceTimeout));
    if (result) changed_ranges = *std::move(result);
  }
  json ranges = json::array();
  for (const ByteRange range : changed_ranges.value_or(std::vector<ByteRange>{{0, size}})) {
    if (range.offset < size)
      ranges.push_back({{"offset", range.offset}, {"length", std::min(range.end(), size) - range.offset}});
  }
  return {{"path", etcd::encode_base64(event.path)},
          {"sequence", event.head.sequence},
          {"previous_sequence", changed_ranges ? json(event.previous->sequence) : json()},
          {"needs_full_read", !changed_ranges},
          {"size", size},
          {"ranges", std::move(ranges)}};
}

}  // namespace sparsefs::vfs
