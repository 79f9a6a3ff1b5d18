#pragma once

#include "base/call_context.h"
#include "local_cluster/state.h"

namespace sparsefs::local_cluster {

// Starts those of `names` that are not running: metadata nodes, then store nodes, then the rest, each group in
// parallel. Returns once they are ready. `directory` must be the working directory, which the nodes inherit. The
// nodes that it started are appended to `started_names`, and keep running after a failure.
Status start_nodes(const std::filesystem::path& directory, const std::vector<std::string>& names,
                   const CallContext& context, std::vector<std::string>& started_names);

enum class StopMode { kTerminate, kKill };

// Stops the nodes and their child processes, clients before servers, and removes their mounts. kTerminate sends
// SIGTERM, and SIGKILL after the node's shutdown timeout.
Status stop_nodes(const std::filesystem::path& directory, const std::vector<std::string>& names, StopMode mode);

enum class RestartMode {
  kKeepMounts,  // A running mount is handed over, after the other nodes have restarted, and a crashed one is resumed.
  kCold,
};

// `timeout` is for the start of the nodes that were stopped.
Status restart_nodes(const std::filesystem::path& directory, const std::vector<std::string>& names, RestartMode mode,
                     Duration timeout, const std::stop_token& stop_token);

// A process reads its code once. Restarts those whose configured code has changed since, and hands the mounts over.
Status apply_code_changes(const std::filesystem::path& directory, Duration timeout, const std::stop_token& stop_token);

// Fails unless a filesystem is mounted at the configured mountpoint of the running mount `node`, which may have been
// started with another config.
Status check_mounted(const std::filesystem::path& directory, const ClusterProcess& node);

std::vector<std::string> list_node_names(const ClusterState& state);

}  // namespace sparsefs::local_cluster
