#include "local_cluster/state.h"

#include <fcntl.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "base/json.h"
#include "config/config.h"

namespace sparsefs {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProcessIdentity, pid, start_time)
}  // namespace sparsefs

namespace sparsefs::local_cluster {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Successor, process, code)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterProcess, name, role, config_file, overrides)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterState, host, next_port, nodes)

constexpr int kStateVersion = 1;
// A file of its own, so that copying a new deployment over a running one keeps track of the processes.
constexpr const char* kProcessesName = "processes.json";

namespace {

void add_successor(ClusterProcess& node, const Successor& successor) {
  if (!Process::open(successor.process)) return;
  if (Process::open(node.process)) {
    node.successors.push_back(successor);
  } else {
    node.process = successor.process;
    node.process_code = successor.code;
  }
}

}  // namespace

Result<ClusterProcess*> ClusterState::find_node(const std::string& name) {
  std::string names;
  for (ClusterProcess& node : nodes) {
    if (node.name == name) return &node;
    names += " " + node.name;
  }
  return make_error(ErrorCode::kNotFound, "no node is named '{}'; the nodes are:{}", name, names);
}

size_t ClusterState::count_nodes(Role role) const { return std::ranges::count(nodes, role, &ClusterProcess::role); }

Result<ClusterState> load_cluster_state(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kClusterStateName;
  const auto text = read_file(path);
  if (!text) return make_error(text.error().code, "{} holds no cluster: {}", directory.string(), text.error().message);
  try {
    const auto document = parse_integer_json(*text);
    if (const int version = document.at("version"); version > kStateVersion) {
      return make_error(ErrorCode::kUnsupported, "{} has format version {}; this program reads up to {}", path.string(),
                        version, kStateVersion);
    }
    auto state = document.get<ClusterState>();
    const auto processes = parse_integer_json(read_file(directory / kProcessesName).value_or("{}"));
    for (ClusterProcess& node : state.nodes) {
      if (!processes.contains(node.name)) continue;
      node.process = processes.at(node.name);
      node.process_code = processes.at(node.name).value("code", "");
      for (const Successor& successor : processes.at(node.name).value("successors", std::vector<Successor>{})) {
        add_successor(node, successor);
      }
    }
    for (const auto& [name, process] : processes.items()) {
      const std::optional<Role> role = parse_role(name.substr(0, name.find('-')));
      if (!role || state.find_node(name) || !Process::open(process)) continue;
      state.nodes.push_back(
          {.name = name, .role = *role, .config_file = name + ".toml", .process = process, .is_listed = false});
    }
    return state;
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::kCorrupt, "{} is damaged: {}", path.string(), error.what());
  }
}

Status save_cluster_state(const std::filesystem::path& directory, const ClusterState& state) {
  ClusterState listed = state;
  std::erase_if(listed.nodes, [](const ClusterProcess& node) { return !node.is_listed; });
  nlohmann::json document = listed;
  document["version"] = kStateVersion;
  return write_file(directory / kClusterStateName, document.dump(2) + "\n");
}

Result<File> lock_cluster_directory(const std::filesystem::path& directory) {
  File lock = TRY(File::open(directory, O_RDONLY | O_DIRECTORY));
  TRY(lock.lock(Deadline::max()));
  return lock;
}

Status update_cluster_state(const std::filesystem::path& directory,
                            const std::function<Status(ClusterState&)>& update) {
  const File lock = TRY(lock_cluster_directory(directory));
  ClusterState state = TRY(load_cluster_state(directory));
  Status status = update(state);
  nlohmann::json processes = nlohmann::json::object();
  for (const ClusterProcess& node : state.nodes) {
    processes[node.name] = node.process;
    processes[node.name]["code"] = node.process_code;
    if (!node.successors.empty()) processes[node.name]["successors"] = node.successors;
  }
  TRY(write_file(directory / kProcessesName, processes.dump(2) + "\n"));
  TRY(save_cluster_state(directory, state));
  return status;
}

ProcessDetails get_process_details(const std::filesystem::path& directory, const ClusterProcess& node) {
  ProcessDetails details{.log_file = directory / "logs" / (node.name + ".log")};
  auto reader = ConfigReader::load(directory / node.config_file, node.overrides);
  if (!reader) return details;
  reader->read_string("metrics.listen_address", details.metrics_address);
  if (node.role == Role::kMeta) {
    reader->read_path("meta_node.data_directory", details.data_directory);
    reader->read_string("meta_node.client_address", details.address);
  } else if (node.role == Role::kStore) {
    reader->read_path("store_node.data_directory", details.data_directory);
    reader->read_string("store_node.advertise_address", details.address);
  } else if (node.role == Role::kMount) {
    const fuse::MountOptions options = fuse::MountOptions::parse(*reader);
    details.data_directory = options.data_directory;
    details.mountpoint = options.mountpoint;
    details.shutdown_timeout = options.shutdown_timeout;
    reader->read_string("cache.peer_advertise_address", details.address);
  }
  if (node.role == Role::kMount || node.role == Role::kMaintenance) {
    const store::StoreOptions options = store::StoreOptions::parse(*reader);
    if (!options.s3) details.code = std::format("{}+{}", options.data_fragments, options.parity_fragments);
  }
  return details;
}

Result<std::string> merge_config(std::string_view text, const std::filesystem::path& path,
                                 const std::vector<std::string>& overrides) {
  for (const std::string& assignment : overrides) {
    try {
      std::ignore = nlohmann::json(assignment).dump();
    } catch (const nlohmann::json::type_error&) {
      return make_error(ErrorCode::kInvalidArgument, "'{}' is not UTF-8, which a config file must be", assignment);
    }
  }
  ConfigReader reader = TRY(ConfigReader::parse(text, path, overrides));
  TRY(config::parse_config(reader));
  return reader.format_toml();
}

std::vector<std::string> make_cluster_settings(const std::vector<std::string>& endpoints,
                                               const std::vector<std::string>& members) {
  return {"tls.ca_file=tls/ca.pem", "tls.certificate_file=tls/node.pem", "tls.key_file=tls/node.key",
          "meta.endpoints=" + nlohmann::json(endpoints).dump(), "meta_node.members=" + nlohmann::json(members).dump()};
}

}  // namespace sparsefs::local_cluster
