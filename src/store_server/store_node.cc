#include "store_server/store_node.h"

#include <spdlog/spdlog.h>

#include "metadata/filesystem_binding.h"
#include "metadata/format_version.h"
#include "metadata/keys.h"
#include "net/socket.h"
#include "store/cluster/request_group.h"
#include "store_server/data_directory.h"
#include "store_server/recovery_agent.h"
#include "store_server/scrubber.h"
#include "store_server/store_service.h"

namespace sparsefs::store_server {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRegistrationTimeout = 60s;
// The recovery agent reports a change within a second, unless a stalled disk blocks it.
constexpr Duration kPlacementPollInterval = 10s;
constexpr Duration kStateRefreshInterval = 200ms;
constexpr Duration kPingTimeout = 3s;
constexpr Duration kDiskIdleTime = 1s;
constexpr Duration kDiskProbeInterval = 5s;
constexpr uint64_t kMinDurableMarkFormatVersion = 3;
constexpr uint64_t kMinMountPointFormatVersion = 4;
constexpr size_t kMaxLabelSize = 255;

// These values go into HTTP headers and JSON unescaped.
Status validate_label(std::string_view key, std::string_view value, bool is_required) {
  if (value.empty() && is_required) return make_error(ErrorCode::kInvalidArgument, "store_node.{} is required", key);
  if (value.size() > kMaxLabelSize || !std::ranges::all_of(value, [](char code) { return code > ' ' && code < 127; })) {
    return make_error(ErrorCode::kInvalidArgument,
                      "store_node.{} must be at most {} printable ASCII characters, without spaces", key,
                      kMaxLabelSize);
  }
  return {};
}

Status validate_options(const StoreNodeOptions& options) {
  TRY(validate_label("name", options.name, true));
  TRY(validate_label("listen_address", options.listen_address, true));
  TRY(validate_label("advertise_address", options.advertise_address, false));
  TRY(validate_label("rack", options.rack, false));
  if (options.data_directory.empty())
    return make_error(ErrorCode::kInvalidArgument, "store_node.data_directory is required");
  const std::string& address = options.advertise_address.empty() ? options.listen_address : options.advertise_address;
  TRY(net::parse_address(address));
  if (address.starts_with("0.0.0.0:") || address.starts_with("[::]:")) {
    return make_error(ErrorCode::kInvalidArgument, "store_node.advertise_address must name a host, not {}", address);
  }
  return {};
}

Status register_node(store::PlacementMap& map, store::StoreMember member, const StoreNodeOptions& options,
                     const DataDirectory& directory, uint64_t format_version) {
  const std::string& identity = directory.identity();
  if (format_version >= kMinMountPointFormatVersion) member.mount_point = directory.mount_point();
  // Another cluster's collector would sweep every fragment on this disk.
  const std::string expected_identity = store::format_node_identity(map.cluster_id(), member.name);
  if (!identity.empty() && identity != expected_identity) {
    return make_error(ErrorCode::kConflict, "{} belongs to store node {}, not to {}", options.data_directory.string(),
                      identity, expected_identity);
  }
  if (const std::optional<store::NodeIndex> node = map.find_member(member.name)) {
    const store::StoreMember& registered = map.members()[*node];
    if (registered.rack != member.rack) {
      return make_error(ErrorCode::kConflict, "store node {} is registered in rack \"{}\": drain it and use a new name",
                        member.name, registered.rack);
    }
    if (identity.empty() && registered.state != store::ServerState::kRemoved &&
        (is_under_missing_mount(registered.path_in_filesystem, member.path_in_filesystem) ||
         directory.is_below_unused_mount_point(registered.mount_point))) {
      return make_error(
          ErrorCode::kConflict,
          "{0} is empty, and the disk that store node {1} had there is not mounted. Mount that disk or a new one. "
          "To use the underlying filesystem instead, run `sparsefs nodes remove {1} --force` first",
          options.data_directory.string(), member.name);
    }
    if (registered.state != store::ServerState::kActive) {
      spdlog::warn("{0} is {1}; `sparsefs nodes activate {0}` returns it to service", member.name,
                   store::get_member_state_name(registered.state));
    }
    if (registered.address == member.address && registered.path_in_filesystem == member.path_in_filesystem &&
        registered.mount_point == member.mount_point)
      return {};
    member.state = registered.state;
  }
  map.update_member(member);
  return {};
}

// A node that moves takes its name to the new address. That would hide the fragments of a node that still runs.
Status check_name_unused(net::HttpClient& http, etcd::KeyValueStore& etcd, const store::StoreMember& member,
                         const CallContext& context) {
  const store::PlacementMap map = TRY(store::read_placement_map(etcd, context));
  const std::optional<store::NodeIndex> node = map.find_member(member.name);
  if (!node || map.members()[*node].address == member.address) return {};
  store::PlacementCache placement(etcd, map, kPlacementPollInterval);
  store::NodeClient client(http, placement);
  if (!store::call_node(client, placement.get_map(), {*node, store::Operation::kPing},
                        context.with_timeout(kPingTimeout)))
    return {};
  return make_error(ErrorCode::kConflict,
                    "store_node.name: a store node {} runs at {}. Stop it, or choose another name", member.name,
                    map.members()[*node].address);
}

Result<store::PlacementMap> join_cluster(net::HttpClient& http, etcd::KeyValueStore& etcd,
                                         RecoveryAgent& recovery_agent, const store::StoreMember& member,
                                         const StoreNodeOptions& options, const DataDirectory& directory,
                                         const CallContext& context) {
  if (auto saved_map = TRY(recovery_agent.offer_record_if_etcd_is_empty(context))) {
    store::PlacementMap checked_map = *saved_map;  // Only etcd may give the map a new version.
    TRY(register_node(checked_map, member, options, directory, etcd.get_format_version()));
    return *std::move(saved_map);
  }
  // A node with an empty disk would found a new cluster.
  TRY(metadata::check_filesystem_not_lost(etcd, context));
  TRY(check_name_unused(http, etcd, member, context));
  TRY(metadata::announce_store_version(etcd, options.name, context));
  return store::update_placement_map(
      etcd,
      [&](store::PlacementMap& current) {
        return register_node(current, member, options, directory, etcd.get_format_version());
      },
      context);
}

// For a node that started before the cluster had the format version for it.
void register_mount_point(etcd::KeyValueStore& etcd, const store::PlacementCache& placement, const std::string& name,
                          const std::string& mount_point, const std::stop_token& stop_token) {
  const std::string cluster_id = placement.get_map()->cluster_id();
  const auto find_incomplete_member = [&](const store::PlacementMap& map) -> std::optional<store::StoreMember> {
    const std::optional<store::NodeIndex> node = map.find_member(name);
    if (!node || map.cluster_id() != cluster_id || !map.members()[*node].mount_point.empty()) return std::nullopt;
    return map.members()[*node];
  };
  const auto make_context = [&] {
    return CallContext{make_deadline(kRegistrationTimeout), Priority::kMaintenance, stop_token};
  };
  const auto update = [&](store::PlacementMap& map) -> Status {
    if (std::optional<store::StoreMember> member = find_incomplete_member(map)) {
      // A new version would keep the other nodes from putting back the members that a recovery has dropped.
      if (TRY(etcd.get(metadata::keys::kBackupImport, make_context())))
        return make_error(ErrorCode::kConflict, "the placement map may be from before a recovery");
      member->mount_point = mount_point;
      map.update_member(*member);
    }
    return {};
  };
  if (mount_point.empty() || !find_incomplete_member(*placement.get_map())) return;
  while (sleep_unless_stopped(1s, stop_token)) {
    if (etcd.get_format_version() >= kMinMountPointFormatVersion &&
        store::update_placement_map(etcd, update, make_context()))
      return;
  }
}

// Needs a thread of its own, which a hung disk blocks. The disk's health keeps the errors.
void run_disk_monitor(FragmentDisk& disk, etcd::KeyValueStore& etcd, const std::stop_token& stop_token) {
  Deadline next_probe_time = make_deadline(kDiskProbeInterval);
  do {
    if (etcd.get_format_version() >= kMinDurableMarkFormatVersion) disk.enable_durable_marks();
    disk.trim_if_idle(kDiskIdleTime);
    const bool is_probe_due = SteadyClock::now() >= next_probe_time;
    std::ignore = is_probe_due ? disk.probe_disk() : disk.check_files();
    if (is_probe_due) next_probe_time = make_deadline(kDiskProbeInterval);
  } while (sleep_unless_stopped(kStateRefreshInterval, stop_token));
}

}  // namespace

StoreNodeOptions StoreNodeOptions::parse(ConfigReader& reader) {
  StoreNodeOptions options;
  reader.read_string_list("meta.endpoints", options.meta_endpoints);
  reader.read_string("store_node.name", options.name);
  net::read_address(reader, "store_node.listen_address", options.listen_address);
  net::read_address(reader, "store_node.advertise_address", options.advertise_address);
  reader.read_path("store_node.data_directory", options.data_directory);
  reader.read_string("store_node.rack", options.rack);
  reader.read_boolean("store_node.allow_fault_injection", options.allow_fault_injection);
  reader.read_byte_size("store_node.capacity", options.capacity, 0, uint64_t{1} << 60);
  reader.read_byte_size("store_node.request_memory", options.request_memory, 16 * kMiB, 64 * kGiB);
  reader.read_integer("store_node.io_thread_count", options.io_thread_count, 1, 16);
  reader.read_duration("store_node.scrub_interval", options.scrub_interval, std::chrono::seconds(1),
                       std::chrono::days(365));
  reader.read_duration("store_node.disk_timeout", options.disk_timeout, 1s, 1h);
  return options;
}

Status run_store_node(const StoreNodeOptions& options, const net::TlsOptions& tls, net::HttpClient& http,
                      etcd::KeyValueStore& etcd, const std::function<void()>& on_ready,
                      const std::stop_token& stop_token) {
  TRY(validate_options(options));
  DataDirectory directory = TRY(DataDirectory::open(options.data_directory));
  const std::string identity = directory.identity();
  const auto disk = TRY(FragmentDisk::open(options.data_directory, options.capacity, options.disk_timeout));

  // The port is bound before the node registers, and requests are refused until the service exists.
  std::optional<store::PlacementCache> placement;
  std::optional<StoreService> service;
  std::atomic<bool> is_serving = false;
  const net::HttpServerOptions server_options{
      .listen_address = options.listen_address, .tls = tls, .max_thread_count = options.io_thread_count};
  const auto server = TRY(net::HttpServer::start(server_options, [&](std::unique_ptr<net::PendingRequest> request) {
    if (is_serving) service->dispatch_request(std::move(request));
  }));
  store::StoreMember member{options.name, options.advertise_address, options.rack, store::ServerState::kActive,
                            directory.path_in_filesystem()};
  if (member.address.empty()) {
    member.address = options.listen_address.substr(0, options.listen_address.rfind(':') + 1);
    member.address += std::to_string(server->get_port());
  }
  const CallContext context{make_deadline(kRegistrationTimeout), Priority::kCommit, stop_token};
  RecoveryAgent recovery_agent(options.name, options.data_directory, http, etcd, options.meta_endpoints);
  auto map = join_cluster(http, etcd, recovery_agent, member, options, directory, context);
  if (stop_token.stop_requested()) return {};
  placement.emplace(etcd, TRY(std::move(map)), kPlacementPollInterval);
  service.emplace(options, *disk, http, etcd, *placement);
  if (identity.empty()) {
    TRY(directory.write_identity(store::format_node_identity(placement->get_map()->cluster_id(), options.name)));
  }
  is_serving = true;
  const std::jthread disk_monitor([&](const std::stop_token& token) { run_disk_monitor(*disk, etcd, token); });
  const std::jthread scrubber([&](const std::stop_token& token) {
    run_scrubber(*disk, options.data_directory, options.scrub_interval, token);
  });
  const std::jthread registrar([&](const std::stop_token& token) {
    register_mount_point(etcd, *placement, options.name, directory.mount_point(), token);
  });
  const std::jthread recovery_thread(
      [&](const std::stop_token& token) { recovery_agent.run_until_stopped(*placement, token); });
  spdlog::info("store node {} serves {} fragments at {}", options.name, disk->get_usage().fragment_count,
               member.address);
  on_ready();
  while (sleep_unless_stopped(kStateRefreshInterval, stop_token)) service->refresh_state();
  return {};
}

}  // namespace sparsefs::store_server
