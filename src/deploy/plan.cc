#include "deploy/plan.h"

#include <spdlog/spdlog.h>

#include <ranges>
#include <set>

#include "config/config.h"
#include "deploy/host_list.h"
#include "net/socket.h"

namespace sparsefs::deploy {
namespace {

constexpr size_t kMaxInstanceCount = 100;  // Instances of one role on one machine; each takes two ports.
// Offsets from deploy.base_port.
constexpr uint64_t kMetaClientPort = 0;
constexpr uint64_t kMetaPeerPort = 1;
constexpr uint64_t kMetaMetricsPort = 2;
constexpr uint64_t kMaintenanceMetricsPort = 3;
constexpr uint64_t kLogServicePort = 4;
constexpr uint64_t kFirstStorePort = 100;
constexpr uint64_t kFirstMountPort = 300;
constexpr uint64_t kPortCount = 500;

struct DeployOptions {
  std::map<Role, std::vector<HostEntry>> hosts_by_role;
  std::map<Role, std::string> data_directories;  // By role: the parent of each node's own directory.
  std::string mountpoint = "/mnt/sparsefs";
  std::string listen_host;
  uint64_t base_port = 7400;
  bool allows_machine_dependence = false;
};

// A mark takes many cores and gigabytes, which would delay etcd's heartbeats or a training job.
std::vector<std::string> select_default_maintenance_hosts(const DeployOptions& options) {
  const std::vector<HostEntry>& meta_hosts = options.hosts_by_role.at(Role::kMeta);
  for (const HostEntry& entry : options.hosts_by_role.at(Role::kStore)) {
    if (!std::ranges::contains(meta_hosts, entry.host, &HostEntry::host)) return {entry.host};
  }
  if (meta_hosts.empty()) return {};
  return {meta_hosts.front().host};
}

// Refuses lists whose entries are valid, but together describe other machines or racks than they seem to.
void check_host_lists(const DeployOptions& options, ConfigReader& reader) {
  std::vector<std::string> hosts;
  for (const auto& [role, entries] : options.hosts_by_role) {
    std::vector<std::string> racks;
    for (const HostEntry& entry : entries) {
      hosts.push_back(entry.host);
      if (!options.allows_machine_dependence) racks.push_back(entry.rack);
    }
    Status status = check_unique_spellings(hosts).and_then([&] { return check_unique_spellings(racks); });
    // A second mount moves the first to MOUNTPOINT/0, and jobs would then save to the local disk under MOUNTPOINT.
    if (status && role == Role::kMount) status = check_disjoint_patterns(entries);
    if (!status) return reader.reject(std::format("deploy.{}_hosts", role), status.error().message);
  }
  // A cluster that grows or shrinks passes through an even count.
  if (const size_t count = options.hosts_by_role.at(Role::kMeta).size(); count > 0 && count % 2 == 0) {
    spdlog::warn("deploy.meta_hosts has {} machines, which survive no more failures than {}: list three or five", count,
                 count - 1);
  }
}

DeployOptions parse_deploy_options(ConfigReader& reader) {
  DeployOptions options;
  std::string data_directory = "/var/lib/sparsefs";
  reader.read_string("deploy.data_directory", data_directory);
  for (const Role role : kRoles) {
    const std::string key = std::format("deploy.{}_hosts", role);
    std::vector<std::string> patterns;
    if (role == Role::kMaintenance) patterns = select_default_maintenance_hosts(options);
    reader.read_string_list(key, patterns);
    const auto entries =
        parse_host_entries(patterns, role == Role::kStore || role == Role::kMount ? kMaxInstanceCount : 1);
    if (!entries) reader.reject(key, entries.error().message);
    if (role == Role::kMeta && patterns.empty()) reader.reject(key, "expected at least one host");
    options.hosts_by_role[role] = entries.value_or(std::vector<HostEntry>());
    options.data_directories[role] = data_directory;
  }
  reader.read_string("meta_node.data_directory", options.data_directories[Role::kMeta]);
  reader.read_string("store_node.data_directory", options.data_directories[Role::kStore]);
  reader.read_string("mount.data_directory", options.data_directories[Role::kMount]);
  reader.read_string("mount.mountpoint", options.mountpoint);
  reader.read_string("deploy.listen_host", options.listen_host);
  reader.read_integer("deploy.base_port", options.base_port, 1, UINT16_MAX - kPortCount);
  reader.read_boolean("deploy.allow_machine_dependence", options.allows_machine_dependence);
  check_host_lists(options, reader);
  return options;
}

std::string format_address(const DeployOptions& options, const std::string& host, uint64_t port_offset) {
  return std::format("{}:{}", host.contains(':') ? "[" + host + "]" : host, options.base_port + port_offset);
}

PlannedProcess plan_node(const DeployOptions& options, Role role, const HostEntry& entry) {
  PlannedProcess node{.name = std::format("{}-{}", role, entry.instance), .role = role};
  std::string listen_host = options.listen_host;
  if (listen_host.empty()) listen_host = net::is_ip_address(entry.host) ? entry.host : "0.0.0.0";
  const std::string unique_name = entry.instance == 0 ? entry.host : std::format("{}_{}", entry.host, entry.instance);
  const std::string data_directory = options.data_directories.at(role) + "/" + node.name;
  const uint64_t port = (role == Role::kStore ? kFirstStorePort : kFirstMountPort) + 2 * entry.instance;
  uint64_t metrics_port = port + 1;
  if (role == Role::kMeta) {
    metrics_port = kMetaMetricsPort;
    node.settings = {"meta_node.name=" + unique_name,
                     "meta_node.data_directory=" + data_directory,
                     "meta_node.client_address=" + format_address(options, entry.host, kMetaClientPort),
                     "meta_node.peer_address=" + format_address(options, entry.host, kMetaPeerPort),
                     std::format("meta_node.log_port={}", options.base_port + kLogServicePort),
                     "meta_node.listen_host=" + listen_host};
  } else if (role == Role::kStore) {
    node.settings = {"store_node.name=" + unique_name, "store_node.data_directory=" + data_directory,
                     "store_node.listen_address=" + format_address(options, listen_host, port),
                     "store_node.advertise_address=" + format_address(options, entry.host, port),
                     "store_node.rack=" + entry.get_failure_domain()};
  } else if (role == Role::kMount) {
    const std::string suffix = entry.instance_count == 1 ? "" : std::format("/{}", entry.instance);
    node.settings = {"mount.host_name=" + unique_name, "mount.data_directory=" + data_directory,
                     "mount.mountpoint=" + options.mountpoint + suffix,
                     "cache.peer_listen_address=" + format_address(options, listen_host, port),
                     "cache.peer_advertise_address=" + format_address(options, entry.host, port)};
  } else {
    metrics_port = kMaintenanceMetricsPort;
  }
  node.metrics_address = format_address(options, entry.host, metrics_port);
  node.settings.push_back("metrics.listen_address=" + format_address(options, listen_host, metrics_port));
  return node;
}

// The nodes of a single machine count as machines, so that its data survives the loss of a disk.
std::vector<size_t> count_machines_by_rack(const DeployOptions& options) {
  const std::vector<HostEntry>& entries = options.hosts_by_role.at(Role::kStore);
  if (!entries.empty() && entries.front().instance_count == entries.size()) return {entries.size()};
  std::map<std::string, std::set<std::string>> hosts_by_rack;
  for (const HostEntry& entry : entries) {
    hosts_by_rack[entry.get_failure_domain()].insert(entry.host);
  }
  std::vector<size_t> counts;
  counts.reserve(hosts_by_rack.size());
  for (const auto& [rack, hosts] : hosts_by_rack) counts.push_back(hosts.size());
  return counts;
}

template <typename Projection>
bool survives_loss_of_one(const std::vector<HostEntry>& entries, Projection get_domain, store::ErasureScheme code) {
  std::map<std::string, size_t> node_counts;
  for (const HostEntry& entry : entries) ++node_counts[std::invoke(get_domain, entry)];
  return store::survives_rack_loss(node_counts | std::views::values | std::ranges::to<std::vector>(), code);
}

// The placement spreads a chunk over racks, and knows no machines within them. Fails if rack names thus let one machine
// hold more fragments of a chunk than it can lose, while it would hold no more without them.
Status check_machine_independence(const std::vector<HostEntry>& entries, store::ErasureScheme code) {
  if (!survives_loss_of_one(entries, &HostEntry::host, code)) return {};
  const bool has_enough_racks = survives_loss_of_one(entries, &HostEntry::get_failure_domain, code);
  std::map<std::string, std::string> domains_by_host;
  for (const HostEntry& entry : entries) {
    const std::string& first_domain = domains_by_host.try_emplace(entry.host, entry.get_failure_domain()).first->second;
    if (entry.instance_count <= code.parity_fragments ||
        (has_enough_racks && first_domain == entry.get_failure_domain()))
      continue;
    return make_error(
        ErrorCode::kInvalidArgument,
        "deploy.store_hosts: the loss of {} would destroy data, because it has {} store nodes, and {} for "
        "{}+{}. Omit the rack names, or list each machine in one of at least {} racks. For a cluster that "
        "already runs with these racks, see deploy.allow_machine_dependence",
        entry.host, entry.instance_count, has_enough_racks ? "is in too many racks" : "the racks are too few",
        code.data_fragments, code.parity_fragments,
        1 + (code.data_fragments + code.parity_fragments - 1) / code.parity_fragments);
  }
  return {};
}

// Returns the settings that every node shares, without those that the input sets itself.
std::vector<std::string> plan_shared_settings(const DeployOptions& options, ConfigReader& reader,
                                              std::optional<store::ErasureScheme> current_code) {
  std::vector<std::string> endpoints;
  std::vector<std::string> members;
  for (const HostEntry& entry : options.hosts_by_role.at(Role::kMeta)) {
    endpoints.push_back(format_address(options, entry.host, kMetaClientPort));
    members.push_back(entry.host + "=" + format_address(options, entry.host, kMetaPeerPort));
  }
  std::vector<std::string> settings = local_cluster::make_cluster_settings(endpoints, members);
  std::string fragment_count;
  reader.read_string("store.data_fragments", fragment_count);
  reader.read_string("store.parity_fragments", fragment_count);
  if (fragment_count.empty()) {
    const store::ErasureScheme code = store::choose_default_scheme(count_machines_by_rack(options), current_code);
    std::ranges::copy(local_cluster::make_code_settings(code, current_code), std::back_inserter(settings));
  }
  return settings;
}

}  // namespace

Result<DeploymentPlan> plan_deployment(ConfigReader& reader, std::optional<store::ErasureScheme> current_code) {
  const DeployOptions options = parse_deploy_options(reader);
  if (!TRY(config::parse_config(reader)).store.s3 && options.hosts_by_role.at(Role::kStore).empty()) {
    reader.reject("deploy.store_hosts", "expected at least one host, unless store.backend is s3");
    TRY(reader.finish());
  }
  std::string connect_timeout = "5m";  // The machines start in any order.
  reader.read_string("meta.connect_timeout", connect_timeout);
  reader.erase_section("deploy");

  DeploymentPlan plan;
  plan.store_node_count = options.hosts_by_role.at(Role::kStore).size();
  plan.shared_config = TRY(local_cluster::merge_config(reader.format_toml(), local_cluster::kClusterConfigName,
                                                       plan_shared_settings(options, reader, current_code)));
  if (!options.allows_machine_dependence) {
    TRY(check_machine_independence(options.hosts_by_role.at(Role::kStore),
                                   TRY(local_cluster::parse_code(plan.shared_config))));
  }
  for (const auto& [role, entries] : options.hosts_by_role) {
    for (const HostEntry& entry : entries) {
      PlannedProcess& node = plan.nodes_by_host[entry.host].emplace_back(plan_node(options, role, entry));
      node.settings.push_back("meta.connect_timeout=" + connect_timeout);
    }
  }
  return plan;
}

}  // namespace sparsefs::deploy
