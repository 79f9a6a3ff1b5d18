#include "local_cluster/layout.h"

#include <arpa/inet.h>
#include <sys/socket.h>

#include <random>

#include "local_cluster/code_settings.h"
#include "local_cluster/credentials.h"
#include "net/event_loop.h"
#include "store/store_factory.h"

namespace sparsefs::local_cluster {
namespace {

constexpr uint64_t kMaxMetaCount = 7;
constexpr uint64_t kMaxNodeCountPerRole = 1000;

// Each cluster listens on a loopback address of its own, on ports below the ephemeral range. Neither another cluster
// nor an outgoing connection can therefore take the port of a node that is down.
std::string choose_loopback_host() {
  std::random_device random;
  std::uniform_int_distribution octet(1, 254);
  return std::format("127.{}.{}.{}", octet(random), octet(random), octet(random));
}

Result<std::string> allocate_address(ClusterState& state) {
  constexpr uint16_t kFirstEphemeralPort = 32768;
  while (state.next_port < kFirstEphemeralPort) {
    const uint16_t port = state.next_port++;
    sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(port)};
    ::inet_pton(AF_INET, state.host.c_str(), &address.sin_addr);
    const File socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    if (::bind(socket.descriptor(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0) {
      return std::format("{}:{}", state.host, port);
    }
    if (errno != EADDRINUSE) return make_system_error(std::format("cannot bind {}:{}", state.host, port));
  }
  return make_error(ErrorCode::kNoSpace, "no port below {} is left on {}", kFirstEphemeralPort, state.host);
}

Result<std::vector<std::string>> make_node_overrides(ClusterState& state, Role role, size_t index) {
  const std::string name = std::format("{}-{}", role, index);
  const std::string metrics = "metrics.listen_address=" + TRY(allocate_address(state));
  if (role == Role::kMaintenance) return std::vector{metrics};
  const std::string address = TRY(allocate_address(state));
  if (role == Role::kStore) {
    return std::vector{metrics, "store_node.name=" + name, "store_node.listen_address=" + address,
                       "store_node.advertise_address=" + address, "store_node.data_directory=data/" + name};
  }
  if (role == Role::kMount) {
    return std::vector{metrics,
                       "mount.host_name=" + name,
                       std::format("mount.mountpoint=mnt/{}", index),
                       "mount.data_directory=data/" + name,
                       "cache.peer_listen_address=" + address,
                       "cache.peer_advertise_address=" + address};
  }
  const std::string peer_address = TRY(allocate_address(state));
  return std::vector{metrics, "meta_node.name=" + name, "meta_node.client_address=" + address,
                     "meta_node.peer_address=" + peer_address, "meta_node.data_directory=data/" + name};
}

Status grow_role(ClusterState& state, Role role, std::optional<uint64_t> count, const char* option) {
  if (!count) return {};
  if (*count > kMaxNodeCountPerRole) {
    return make_error(ErrorCode::kInvalidArgument, "{} {}: the limit is {}", option, *count, kMaxNodeCountPerRole);
  }
  if (*count < state.count_nodes(role)) {
    return make_error(ErrorCode::kInvalidArgument, "{} {}: the cluster already has {}, and `up` removes no node",
                      option, *count, state.count_nodes(role));
  }
  while (state.count_nodes(role) < *count) TRY(add_local_node(state, role));
  return {};
}

// Adds the metadata nodes to a new cluster, and returns the settings of its config file.
Result<std::vector<std::string>> plan_new_cluster(ClusterState& state, uint64_t meta_count) {
  if (meta_count < 1 || meta_count > kMaxMetaCount) {
    return make_error(ErrorCode::kInvalidArgument, "--meta {}: expected 1 to {}", meta_count, kMaxMetaCount);
  }
  state.host = choose_loopback_host();
  std::vector<std::string> endpoints;
  std::vector<std::string> members;
  while (endpoints.size() < meta_count) {
    const ClusterProcess& node = *TRY(add_local_node(state, Role::kMeta));
    ConfigReader reader = TRY(ConfigReader::parse("", kClusterConfigName, node.overrides));
    std::string peer_address;
    reader.read_string("meta_node.client_address", endpoints.emplace_back());
    reader.read_string("meta_node.peer_address", peer_address);
    members.push_back(node.name + "=" + peer_address);
  }
  std::vector<std::string> settings = make_cluster_settings(endpoints, members);
  settings.insert(settings.end(),
                  {"meta_node.listen_host=" + state.host, "store_node.allow_fault_injection=true",
                   "mount.data_directory=data/mount", std::format("cache.peer_listen_address={}:0", state.host)});
  settings.emplace_back("store_node.rack=");  // Each node stands for a machine.
  // The nodes share this machine's memory and cores.
  settings.emplace_back("mount.reserved_memory_size=0");
  settings.push_back(
      std::format("store_node.io_thread_count={}", std::clamp<size_t>(net::count_usable_cores() / 8, 2, 16)));
  return settings;
}

// Returns no settings if the user has chosen the code of an existing cluster, in its config file or in `overrides`.
Result<std::vector<std::string>> plan_code(const std::string& config_text, const std::vector<std::string>& overrides,
                                           size_t old_store_count, size_t store_count) {
  std::optional<store::ErasureScheme> current;
  if (old_store_count > 0) {
    current = TRY(parse_code(config_text));
    const auto sets_code = [](std::string_view setting) { return setting.starts_with("store.data_fragments"); };
    if (current != store::choose_default_scheme(std::vector<size_t>(old_store_count, 1)) ||
        std::ranges::any_of(overrides, sets_code)) {
      return std::vector<std::string>();
    }
  }
  return make_code_settings(store::choose_default_scheme(std::vector<size_t>(store_count, 1), current), current);
}

}  // namespace

Status prepare_local_cluster(const std::filesystem::path& directory, const ClusterShape& shape,
                             const std::vector<std::string>& overrides) {
  const File lock = TRY(lock_cluster_directory(directory));
  const std::filesystem::path config_path = directory / kClusterConfigName;
  std::error_code error;
  const bool is_new = !exists(directory / kClusterStateName, error);
  ClusterState state;
  ClusterShape counts = shape;
  std::string config_text;
  std::vector<std::string> settings;
  if (is_new) {
    if (exists(config_path, error)) {
      return make_error(ErrorCode::kExists, "{} exists without {}; choose another --dir", config_path.string(),
                        kClusterStateName);
    }
    settings = TRY(plan_new_cluster(state, shape.meta_count.value_or(3)));
    ConfigReader reader = TRY(ConfigReader::parse("", kClusterConfigName, overrides));
    const bool uses_s3 = store::StoreOptions::parse(reader).s3.has_value();
    const uint64_t store_count = shape.store_count.value_or(uses_s3 ? 0 : 3);
    if (uses_s3 != (store_count == 0)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--stores {}: expected 0 if store.backend is s3, and otherwise at least 1", store_count);
    }
    counts = {{}, store_count, shape.mount_count.value_or(2), shape.maintenance_count.value_or(1)};
  } else {
    state = TRY(load_cluster_state(directory));
    config_text = TRY(read_file(config_path));
    // Its nodes have config files of their own.
    if (state.host.empty() && !overrides.empty()) {
      return make_error(ErrorCode::kUnsupported,
                        "--set {}: `sparsefs deploy` wrote this directory; set the key in its config, or for single "
                        "nodes with `sparsefs cluster restart --set`",
                        overrides.front());
    }
  }
  if (counts.meta_count && *counts.meta_count != state.count_nodes(Role::kMeta)) {
    return make_error(ErrorCode::kInvalidArgument, "--meta {}: the cluster has {} metadata nodes, which cannot change",
                      *counts.meta_count, state.count_nodes(Role::kMeta));
  }

  const size_t old_store_count = state.count_nodes(Role::kStore);
  TRY(grow_role(state, Role::kStore, counts.store_count, "--stores"));
  TRY(grow_role(state, Role::kMaintenance, counts.maintenance_count, "--maintenance"));
  TRY(grow_role(state, Role::kMount, counts.mount_count, "--mounts"));
  const size_t store_count = state.count_nodes(Role::kStore);
  if (is_new || store_count != old_store_count) {
    std::ranges::copy(TRY(plan_code(config_text, overrides, old_store_count, store_count)),
                      std::back_inserter(settings));
  }
  std::ranges::copy(overrides, std::back_inserter(settings));
  config_text = TRY(merge_config(config_text, config_path, settings));

  if (is_new) {
    TRY(ensure_certificate_authority(directory / "ca"));
    TRY(issue_host_certificate(directory / "ca", {state.host}, directory / "tls"));
    TRY(write_file(directory / kFormatRequestName, std::to_string(store_count)));
  }
  if (!settings.empty()) TRY(write_file(config_path, config_text));
  return save_cluster_state(directory, state);
}

Result<ClusterProcess*> add_local_node(ClusterState& state, Role role) {
  if (state.host.empty()) {
    return make_error(ErrorCode::kUnsupported, "`sparsefs deploy` wrote this directory; add nodes in its config");
  }
  size_t index = 0;
  while (std::ranges::contains(state.nodes, std::format("{}-{}", role, index), &ClusterProcess::name)) ++index;
  std::vector<std::string> overrides = TRY(make_node_overrides(state, role, index));
  state.nodes.push_back({.name = std::format("{}-{}", role, index), .role = role, .overrides = std::move(overrides)});
  return &state.nodes.back();
}

Status add_node_overrides(const std::filesystem::path& directory, ClusterProcess& node,
                          const std::vector<std::string>& overrides) {
  std::vector<std::string> merged = node.overrides;
  for (const std::string& assignment : overrides) {
    const std::string key_prefix = assignment.substr(0, assignment.find('=')) + "=";
    std::erase_if(merged, [&](const std::string& existing) { return existing.starts_with(key_prefix); });
    merged.push_back(assignment);
  }
  const std::filesystem::path config_path = directory / node.config_file;
  TRY(merge_config(TRY(read_file(config_path)), config_path, merged));
  node.overrides = std::move(merged);
  return {};
}

}  // namespace sparsefs::local_cluster
