#include "store_server/store_node.h"

#include <spdlog/spdlog.h>

#include <set>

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
constexpr Duration kCompleteMapTimeout = 30s;
// The recovery agent reports a change within a second, unless a stalled disk blocks it.
constexpr Duration kPlacementPollInterval = 10s;
constexpr Duration kStateRefreshInterval = 200ms;
constexpr Duration kPromptReplyTimeout = 1s;
constexpr Duration kOfferDelay = 5s;  // RecoveryAgent may spend two timeouts and a pause on one round.
constexpr Duration kPingTimeout = 3s;
constexpr Duration kCatchUpWaitTimeout = 250ms;
constexpr Duration kDiskIdleTime = 1s;
constexpr Duration kDiskProbeInterval = 5s;
constexpr uint64_t kMinDurableMarkFormatVersion = 3;
constexpr uint64_t kMinMountPointFormatVersion = 4;
constexpr size_t kMaxLabelSize = 255;
constexpr const char* kDefaultRack = "(machine)";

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
  TRY(validate_label("rack", options.rack.value_or(""), false));
  if (options.data_directory.empty())
    return make_error(ErrorCode::kInvalidArgument, "store_node.data_directory is required");
  const std::string& address = options.advertise_address.empty() ? options.listen_address : options.advertise_address;
  TRY(net::parse_address(address));
  if (address.starts_with("0.0.0.0:") || address.starts_with("[::]:")) {
    return make_error(ErrorCode::kInvalidArgument, "store_node.advertise_address must name a host, not {}", address);
  }
  return {};
}

// With `defers_mount_point`, a mount point that is the only difference causes no new version of `map`.
Status register_node(store::PlacementMap& map, store::StoreMember member, const StoreNodeOptions& options,
                     const DataDirectory& directory, bool defers_mount_point) {
  const std::string& identity = directory.identity();
  // Another cluster's collector would sweep every fragment on this disk.
  const std::string expected_identity = store::format_node_identity(map.cluster_id(), member.name);
  if (!identity.empty() && identity != expected_identity) {
    return make_error(ErrorCode::kConflict, "{} belongs to store node {}, not to {}", options.data_directory.string(),
                      identity, expected_identity);
  }
  if (const std::optional<store::NodeIndex> node = map.find_member(member.name)) {
    const store::StoreMember& registered = map.members()[*node];
    if (!options.rack) member.rack = registered.rack;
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
    if (registered.address == member.address && registered.path_in_filesystem == member.path_in_filesystem &&
        (defers_mount_point || registered.mount_point == member.mount_point))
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

// Until a pending import ends, a store node may replace the recovered placement map with its own, later copy.
Result<bool> is_map_provisional(etcd::KeyValueStore& etcd, const CallContext& context) {
  return TRY(etcd.get(metadata::keys::kBackupImport, context)).has_value();
}

// A new member of a provisional map would take the index of one that the recovery has dropped. Each node puts back its
// copy of the map before it reports.
Status wait_for_complete_map(etcd::KeyValueStore& etcd, const std::string& name, const CallContext& context) {
  const CallContext wait_context = context.with_timeout(kCompleteMapTimeout);
  while (TRY(is_map_provisional(etcd, context))) {
    std::set<std::string> reporting_names;
    const auto add_name = [&](const etcd::KeyValue& key) {
      reporting_names.insert(key.key.substr(std::string_view(metadata::keys::kBackupReports).size()));
      return Status();
    };
    TRY(etcd.scan(metadata::keys::kBackupReports, 0, add_name, context));
    const store::PlacementMap map = TRY(store::read_placement_map(etcd, context));
    const auto unreported = std::ranges::find_if(map.members(), [&](const store::StoreMember& member) {
      return member.state != store::ServerState::kRemoved && !reporting_names.contains(member.name);
    });
    if (unreported == map.members().end() || map.find_member(name)) return {};
    if (!sleep_unless_stopped(kStateRefreshInterval, context.stop_token) || wait_context.is_expired()) {
      return make_error(ErrorCode::kUnavailable,
                        "the new store node {} cannot join, because {} has not reported its placement map since the "
                        "metadata was recovered: start the other store nodes and maintenance, or remove the lost nodes",
                        name, unreported->name);
    }
  }
  return {};
}

// The nodes that have data notice an emptied etcd only with their next poll. So a node that has waited for etcd, and
// would be its first member, gives them time for their offers.
Status wait_for_offers(etcd::KeyValueStore& etcd, const CallContext& context) {
  const Deadline prompt_reply_time = make_deadline(kPromptReplyTimeout);
  if (TRY(etcd.get(metadata::keys::kStorePlacement, context)) || SteadyClock::now() < prompt_reply_time) return {};
  sleep_unless_stopped(kOfferDelay, context.stop_token);
  return {};
}

struct Registration {
  store::PlacementMap map;
  // False if the node's entry may be replaced by a recovery, or lose its mount point in an update by release 0.3.0.
  bool is_final = false;
};

Result<Registration> join_cluster(net::HttpClient& http, etcd::KeyValueStore& etcd, RecoveryAgent& recovery_agent,
                                  const store::StoreMember& member, const StoreNodeOptions& options,
                                  const DataDirectory& directory, const CallContext& context) {
  if (auto saved_map = TRY(recovery_agent.offer_record_if_etcd_is_empty(context))) {
    store::PlacementMap checked_map = *saved_map;  // Only etcd may give the map a new version.
    TRY(register_node(checked_map, member, options, directory, true));
    return Registration{*std::move(saved_map)};
  }
  // A node with an empty disk would found a new cluster.
  TRY(wait_for_offers(etcd, context));
  TRY(metadata::check_filesystem_not_lost(etcd, context));
  TRY(wait_for_complete_map(etcd, member.name, context));
  TRY(check_name_unused(http, etcd, member, context));
  TRY(metadata::announce_store_version(etcd, options.name, context));
  const bool is_final =
      etcd.get_format_version() >= kMinMountPointFormatVersion && !TRY(is_map_provisional(etcd, context));
  const auto update = [&](store::PlacementMap& map) {
    return register_node(map, member, options, directory, !is_final);
  };
  return Registration{TRY(store::update_placement_map(etcd, update, context)), is_final};
}

// Registers the node again once its entry can be final, unless another node has taken its name.
void finish_registration(net::HttpClient& http, etcd::KeyValueStore& etcd, const store::StoreMember& member,
                         const StoreNodeOptions& options, const DataDirectory& directory,
                         const std::stop_token& stop_token) {
  const auto update_entry = [&](const CallContext& context) -> Status {
    const auto update = [&](store::PlacementMap& map) -> Status {
      // A new version could keep the other nodes from putting back their later map.
      if (TRY(is_map_provisional(etcd, context)))
        return make_error(ErrorCode::kUnavailable, "the placement map may be from before a recovery");
      return register_node(map, member, options, directory, false);
    };
    TRY(check_name_unused(http, etcd, member, context));
    TRY(store::update_placement_map(etcd, update, context));
    return {};
  };
  while (sleep_unless_stopped(1s, stop_token)) {
    if (etcd.get_format_version() < kMinMountPointFormatVersion) continue;
    const Status status = update_entry({make_deadline(kRegistrationTimeout), Priority::kMaintenance, stop_token});
    if (status || has_error_code(status, ErrorCode::kConflict)) return;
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
  std::string rack = kDefaultRack;
  reader.read_string("store_node.rack", rack);
  if (rack != kDefaultRack) options.rack = rack;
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

  Scrubber scrubber(*disk, options.data_directory, options.scrub_interval);
  // The port is bound before the node registers, and requests are refused until the service exists.
  std::optional<store::PlacementCache> placement;
  std::optional<StoreService> service;
  std::atomic<bool> is_serving = false;
  const net::HttpServerOptions server_options{
      .listen_address = options.listen_address, .tls = tls, .max_thread_count = options.io_thread_count};
  const auto server = TRY(net::HttpServer::start(server_options, [&](std::unique_ptr<net::PendingRequest> request) {
    if (is_serving) service->dispatch_request(std::move(request));
  }));
  store::StoreMember member{options.name,
                            options.advertise_address,
                            {},
                            store::ServerState::kActive,
                            directory.path_in_filesystem(),
                            directory.mount_point()};
  if (member.address.empty()) {
    member.address = options.listen_address.substr(0, options.listen_address.rfind(':') + 1);
    member.address += std::to_string(server->get_port());
  }
  member.rack = options.rack.value_or(store::get_machine_name(member));
  const CallContext context{make_deadline(kRegistrationTimeout), Priority::kCommit, stop_token};
  RecoveryAgent recovery_agent(options.name, options.data_directory, identity, http, etcd, options.meta_endpoints);
  const Result<Registration> registration =
      join_cluster(http, etcd, recovery_agent, member, options, directory, context);
  if (stop_token.stop_requested()) return {};
  const store::PlacementMap map = TRY(registration).map;
  if (const auto node = map.find_member(options.name);
      node && map.members()[*node].state != store::ServerState::kActive) {
    spdlog::warn("{0} is {1}; `sparsefs nodes activate {0}` returns it to service", options.name,
                 store::get_member_state_name(map.members()[*node].state));
  }
  placement.emplace(etcd, map, kPlacementPollInterval);
  service.emplace(options, *disk, scrubber, http, etcd, *placement);
  if (identity.empty()) {
    TRY(directory.write_identity(store::format_node_identity(placement->get_map()->cluster_id(), options.name)));
  }
  is_serving = true;
  const std::jthread disk_monitor([&](const std::stop_token& token) { run_disk_monitor(*disk, etcd, token); });
  const std::jthread scrub_thread([&](const std::stop_token& token) { scrubber.run_until_stopped(token); });
  const std::jthread registrar([&](const std::stop_token& token) {
    if (!registration->is_final) finish_registration(http, etcd, member, options, directory, token);
  });
  const std::jthread recovery_thread(
      [&](const std::stop_token& token) { recovery_agent.run_until_stopped(*placement, token); });
  spdlog::info("store node {} serves {} fragments at {}", options.name, disk->get_usage().fragment_count,
               member.address);
  // Whoever waits for this node may take the next one down, which the catch-up needs.
  service->get_acceptor().wait_for_catch_up(kCatchUpWaitTimeout);
  on_ready();
  while (sleep_unless_stopped(kStateRefreshInterval, stop_token)) service->refresh_state();
  return {};
}

}  // namespace sparsefs::store_server
