#pragma once

#include <map>

#include "local_cluster/code_settings.h"
#include "local_cluster/state.h"

namespace sparsefs::deploy {

struct PlannedProcess {
  std::string name;  // Unique on its machine: "store-0".
  Role role = Role::kMount;
  std::string metrics_address;
  std::vector<std::string> settings;  // "key=value", on top of the shared config.
};

struct DeploymentPlan {
  size_t store_node_count = 0;
  std::string shared_config;  // TOML; by itself it is the config of a client.
  std::map<std::string, std::vector<PlannedProcess>> nodes_by_host;
};

// Assigns names, ports and directories from the [deploy] section. A node's assignment depends only on its own machine,
// so adding machines changes no existing node. `current_code` is that of the deployment that the plan updates.
Result<DeploymentPlan> plan_deployment(ConfigReader& reader, std::optional<store::ErasureScheme> current_code = {});

}  // namespace sparsefs::deploy
