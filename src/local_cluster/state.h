#pragma once

#include <array>
#include <functional>

#include "base/config_reader.h"
#include "base/process.h"
#include "base/role.h"

namespace sparsefs::local_cluster {

inline constexpr const char* kClusterConfigName = "sparsefs.toml";
inline constexpr const char* kClusterStateName = "cluster.json";
// A file that asks for a new filesystem. It holds the number of store nodes, all of which must have empty disks.
inline constexpr const char* kFormatRequestName = "format-request";

// A process that was started to take a mount over.
struct Successor {
  ProcessIdentity process;
  std::string code;
};

struct ClusterProcess {
  std::string name;
  Role role = Role::kMount;
  std::string config_file = kClusterConfigName;  // Relative to the cluster directory.
  std::vector<std::string> overrides;            // "key=value", on top of the config file.
  ProcessIdentity process;                       // The process that was started last.
  std::string process_code;  // ProcessDetails::code at its start; empty if release 0.3.0 started it.
  bool is_listed = true;     // False for a process that still runs although a new deployment has dropped its node.
  // Those that run. Once `process` has exited, load_cluster_state() replaces it by the first of them.
  std::vector<Successor> successors;
};

// The nodes that `sparsefs cluster` runs on this machine. It holds no absolute path, so the directory can be moved.
struct ClusterState {
  std::string host;  // The loopback address of a local cluster; empty in a directory that `sparsefs deploy` wrote.
  uint16_t next_port = 20000;
  std::vector<ClusterProcess> nodes;

  Result<ClusterProcess*> find_node(const std::string& name);
  size_t count_nodes(Role role) const;
};

Result<ClusterState> load_cluster_state(const std::filesystem::path& directory);
// Saves everything but the processes.
Status save_cluster_state(const std::filesystem::path& directory, const ClusterState& state);

// Calls `update` under the directory's lock, and saves the state even if it fails, since it may have started nodes.
Status update_cluster_state(const std::filesystem::path& directory, const std::function<Status(ClusterState&)>& update);
Result<File> lock_cluster_directory(const std::filesystem::path& directory);

// What a node's configuration says about it. Fields that do not apply, or cannot be read, are empty.
struct ProcessDetails {
  std::filesystem::path data_directory;
  std::filesystem::path mountpoint;
  std::filesystem::path log_file;
  std::string address;
  std::string metrics_address;
  std::string code;  // "k+m", for a node that writes to store nodes.
  Duration shutdown_timeout = std::chrono::seconds(30);
};

ProcessDetails get_process_details(const std::filesystem::path& directory, const ClusterProcess& node);

// Checks `text` with `overrides` as the config file at `path`, and returns the combination as TOML.
Result<std::string> merge_config(std::string_view text, const std::filesystem::path& path,
                                 const std::vector<std::string>& overrides);
// Returns the overrides that name the metadata cluster, and the credentials in tls/ beside the config file.
std::vector<std::string> make_cluster_settings(const std::vector<std::string>& endpoints,
                                               const std::vector<std::string>& members);

}  // namespace sparsefs::local_cluster
