#include "store_server/node_operations.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "etcd/log_record.h"
#include "etcd/restore_generation.h"
#include "store/cluster/sweep_filter.h"

namespace sparsefs::store_server {
namespace {

constexpr Duration kEtcdTimeout = std::chrono::seconds(5);
constexpr Duration kSweepDuration = std::chrono::seconds(5);
constexpr uint32_t kGroupsPerListing = 16;
// Fragments that were written together are adjacent on disk, so a larger batch punches fewer, larger holes.
constexpr size_t kSweepBatchSize = 8192;
constexpr double kMaxDeletionLoad = 0.5;

struct NodeMetrics {
  prometheus::Counter& written_bytes = get_counter("node_written_bytes", "Fragment bytes made durable");
  prometheus::Counter& read_bytes = get_counter("node_read_bytes", "Fragment bytes read for gets");
  prometheus::Counter& swept_bytes = get_counter("node_swept_bytes", "Fragment bytes deleted as garbage");
  prometheus::Gauge& deletion_load = get_gauge(
      "node_deletion_load", "Share of the time that the disk needs to delete as many fragments as are written");
  prometheus::Histogram& write_seconds = get_latency_histogram("node_write_seconds", "Durable write of a fragment");
};

NodeMetrics& get_node_metrics() {
  static NodeMetrics metrics;
  return metrics;
}

void report_deletion_load(double load) {
  get_node_metrics().deletion_load.Set(load);
  if (load <= kMaxDeletionLoad) return;
  spdlog::warn(
      "the disk needs {:.0f}% of the time to delete as many fragments as are written, and above 100% garbage grows "
      "without bound: mount it with nodiscard and run fstrim periodically, or add store nodes",
      100 * load);
}

Result<store::FragmentId> verify_whole_record(const Buffer& record) {
  const store::FragmentId id = TRY(store::read_record_id(record.span()));
  TRY(store::verify_record(id, {0, id.get_payload_size()}, TRY(store::split_record(id, record))));
  return id;
}

// A backup that is restored into a second etcd cluster names this node too, and its collector knows no later commit.
Status check_sweep_generation(etcd::KeyValueStore& etcd, const store::SweepFilter& filter, bool has_seen_anchor,
                              const CallContext& context) {
  constexpr uint64_t kMinGenerationTagFormatVersion = 4;
  const uint32_t tag = TRY(etcd::read_generation_tag(etcd, context));
  TRY(etcd.check_sequence(filter.max_upload_id(), context));
  if (filter.get_generation_tag() == store::get_logged_sweep_tag(tag)) return {};
  if (has_seen_anchor || etcd.get_format_version() >= etcd::kMinLogFormatVersion) {
    return make_error(ErrorCode::kConflict,
                      "the sweep is from another etcd cluster, or from before the metadata log began");
  }
  const bool may_lack_tag = etcd.get_format_version() < kMinGenerationTagFormatVersion;
  if (filter.get_generation_tag() == tag || (filter.get_generation_tag() == 0 && may_lack_tag)) return {};
  return make_error(ErrorCode::kConflict, "the sweep is from another etcd cluster than this store node uses");
}

}  // namespace

NodeOperations::NodeOperations(std::string name, FragmentDisk& disk, net::HttpClient& http, etcd::KeyValueStore& etcd,
                               store::PlacementCache& placement)
    : name_(std::move(name)),
      disk_(disk),
      etcd_(etcd),
      placement_(placement),
      repair_(http, placement),
      verifier_(http, etcd) {
  get_node_metrics();
}

Result<store::FragmentId> NodeOperations::verify_put(const Buffer& record) {
  const Result<store::FragmentId> id = verify_whole_record(record);
  // The record was probably damaged in transit, so the client should send it again.
  if (!id) return make_error(ErrorCode::kUnavailable, "{}", id.error().message);
  return *id;
}

void NodeOperations::start_put(const store::FragmentId& id, const Buffer& record, FragmentDisk::WriteCallback callback,
                               uint64_t max_used_bytes) {
  deletion_monitor_.record_put();
  disk_.start_write(
      id, record,
      [start_time = SteadyClock::now(), size = record.size(), callback = std::move(callback)](Status status) mutable {
        NodeMetrics& metrics = get_node_metrics();
        metrics.write_seconds.Observe(std::chrono::duration<double>(SteadyClock::now() - start_time).count());
        if (status) metrics.written_bytes.Increment(size);
        callback(std::move(status));
      },
      max_used_bytes);
}

Result<store::FragmentRecord> NodeOperations::read_fragment(const store::FragmentId& id, ByteRange range,
                                                            uint64_t read_size) {
  if (range.length == 0 || range.length > read_size) {
    return make_error(ErrorCode::kInvalidArgument, "the range length {} is not between 1 and {} ({})", range.length,
                      read_size, store::kReadSizeHeader);
  }
  return disk_.read(id, range);
}

Result<net::HttpBody> NodeOperations::get_fragment(const Buffer& body, uint64_t read_size) {
  const store::FragmentRequest request = TRY(store::decode_fragment_request(body));
  const store::FragmentRecord record = TRY(read_fragment(request.id, request.range, read_size));
  get_node_metrics().read_bytes.Increment(record.payload.size() + record.trailer.size());
  return net::HttpBody{record.payload, record.trailer};
}

Result<net::HttpBody> NodeOperations::check_fragment(const Buffer& body, uint64_t read_size) {
  const store::FragmentRequest request = TRY(store::decode_fragment_request(body));
  if (request.placement_version > 0) {
    MutexLock lock(fence_mutex_);
    fence_version_ = std::max(fence_version_, request.placement_version);
  }
  TRY(read_fragment(request.id, {0, request.id.get_payload_size()}, read_size));
  TRY(disk_.repair_index_entry(request.id));
  TRY(disk_.check_files());
  return net::HttpBody();
}

Result<net::HttpBody> NodeOperations::delete_fragment(const Buffer& body) {
  const store::FragmentRequest request = TRY(store::decode_fragment_request(body));
  return remove_fragment(request, [&](const store::PlacementMap& map) -> Status {
    // Only the map of another etcd cluster, which was restored from a backup, can lead to such a request.
    const store::ChunkLayout& layout = request.id.layout;
    const store::Placement placement = map.place_chunk(layout.chunk.key.id, layout.count_fragments());
    const auto [primary, alternate] = placement.get_candidates(request.id.index);
    const std::optional<store::NodeIndex> self = map.find_member(name_);
    if (self != primary && (self != alternate || request.keeper == primary)) return {};
    return make_error(ErrorCode::kConflict, "the fragment belongs on {} in placement version {}", name_, map.version());
  });
}

Result<net::HttpBody> NodeOperations::supersede_fragment(const Buffer& body) {
  const store::FragmentRequest request = TRY(store::decode_fragment_request(body));
  return remove_fragment(request, [&](const store::PlacementMap&) -> Status {
    if (request.replacement > request.id.layout.scheme) return {};
    return make_error(ErrorCode::kInvalidArgument, "scheme {}+{} does not supersede the fragment's scheme",
                      request.replacement.data_fragments, request.replacement.parity_fragments);
  });
}

Status NodeOperations::require_placement_version(uint64_t version) {
  if (placement_.get_map()->version() >= version) return {};
  return placement_.refresh(Duration::zero(), {make_deadline(kEtcdTimeout), Priority::kMaintenance});
}

Result<net::HttpBody> NodeOperations::remove_fragment(
    const store::FragmentRequest& request, const std::function<Status(const store::PlacementMap&)>& check_request) {
  TRY(require_placement_version(request.placement_version));
  MutexLock lock(fence_mutex_);
  const auto map = placement_.get_map();
  TRY(check_request(*map));
  fence_version_ = std::max(fence_version_, map->version());
  if (request.placement_version < fence_version_) {
    return make_error(ErrorCode::kConflict, "placement version {} is older than {}", request.placement_version,
                      fence_version_);
  }
  TRY(disk_.remove({&request.id, 1}));
  return net::HttpBody();
}

Result<net::HttpBody> NodeOperations::locate_fragments(const Buffer& body) const {
  return net::HttpBody{
      store::encode_fragment_list(disk_.locate(TRY(store::decode_fragment_request(body)).id.layout.chunk.key))};
}

Result<net::HttpBody> NodeOperations::list_fragments(const Buffer& body) const {
  return net::HttpBody{
      store::encode_fragment_list(disk_.list(TRY(store::decode_json_message<store::GroupRange>(body))))};
}

Result<net::HttpBody> NodeOperations::digest_groups(const Buffer& body) const {
  std::vector<uint64_t> digests;
  for (const uint32_t group : TRY(store::decode_integer_list<uint16_t>(body)))
    digests.push_back(disk_.summarize_group(group, false, {}).front().digests.front());
  return net::HttpBody{store::encode_integer_list<uint64_t>(digests)};
}

Result<net::HttpBody> NodeOperations::summarize_index(const Buffer& body) {
  const auto request = TRY(store::decode_json_message<store::SummaryRequest>(body));
  TRY(require_placement_version(request.placement_version));
  const std::vector<store::Summary> rows = TRY(summarizer_.summarize_index(request, *placement_.get_map()));
  return net::HttpBody{store::encode_summaries(rows, request.count_digests())};
}

Result<net::HttpBody> NodeOperations::list_cells(const Buffer& body) const {
  const auto request = TRY(store::decode_json_message<store::CellListRequest>(body));
  if (std::ranges::adjacent_find(request.cells, std::greater_equal(), &store::GroupCells::group) != request.cells.end())
    return make_error(ErrorCode::kInvalidArgument, "the groups of a listing must be in ascending order");
  return net::HttpBody{store::encode_cell_listing(disk_.list_cells(request))};
}

Result<net::HttpBody> NodeOperations::verify_chunks(const Buffer& body, const std::stop_token& stop_token) {
  const store::VerifyRequest request = TRY(store::decode_verify_request(body));
  TRY(require_placement_version(request.placement_version));
  return net::HttpBody{
      store::encode_integer_list<uint8_t>(verifier_.verify_chunks(request, *placement_.get_map(), stop_token))};
}

Result<net::HttpBody> NodeOperations::find_chunks(const Buffer& body) const {
  std::vector<uint8_t> flags;
  for (const format::ChunkKey& key : TRY(store::decode_key_list(body))) flags.push_back(!disk_.locate(key).empty());
  return net::HttpBody{store::encode_integer_list<uint8_t>(flags)};
}

Result<net::HttpBody> NodeOperations::sweep_groups(const Buffer& body, bool has_seen_anchor,
                                                   const std::stop_token& stop_token) {
  const store::SweepFilter filter = TRY(store::SweepFilter::decode(body));
  const auto check_generation = [&] {
    return check_sweep_generation(etcd_, filter, has_seen_anchor,
                                  {make_deadline(kEtcdTimeout), Priority::kMaintenance, stop_token});
  };
  TRY(check_generation());
  const Deadline deadline = make_deadline(kSweepDuration);
  const uint32_t end_group = filter.groups().end;
  store::SweepReply reply{filter.groups().begin};
  while (reply.next_group < end_group && SteadyClock::now() < deadline && !stop_token.stop_requested()) {
    std::vector<store::FragmentId> garbage;
    while (reply.next_group < end_group && garbage.size() < kSweepBatchSize) {
      const store::GroupRange groups{reply.next_group, std::min(end_group, reply.next_group + kGroupsPerListing)};
      for (const store::StoredFragment& fragment : disk_.list(groups)) {
        if (filter.is_garbage(fragment.id.layout.chunk.key)) garbage.push_back(fragment.id);
      }
      reply.next_group = groups.end;
    }
    if (reply.deleted_fragment_count > 0 && !garbage.empty()) TRY(check_generation());
    const SteadyClock::time_point start = SteadyClock::now();
    reply.deleted_bytes += TRY(disk_.remove(garbage, filter.max_upload_id()));
    if (const auto load = deletion_monitor_.record_batch(garbage.size(), start, SteadyClock::now())) {
      report_deletion_load(*load);
    }
    reply.deleted_fragment_count += garbage.size();
  }
  get_node_metrics().swept_bytes.Increment(reply.deleted_bytes);
  return net::HttpBody{store::encode_json_message(reply)};
}

Result<net::HttpBody> NodeOperations::repair_groups(const Buffer& body, const std::stop_token& stop_token) {
  const auto request = TRY(store::decode_json_message<store::RepairRequest>(body));
  return net::HttpBody{store::encode_json_message(TRY(repair_.repair_groups(request, stop_token)))};
}

}  // namespace sparsefs::store_server
