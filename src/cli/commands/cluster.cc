#include <spdlog/spdlog.h>

#include <iostream>
#include <nlohmann/json.hpp>

#include "cli/connection.h"
#include "cli/filesystem_creation.h"
#include "cli/output.h"
#include "local_cluster/layout.h"
#include "local_cluster/supervisor.h"
#include "store/cluster/node_faults.h"

namespace sparsefs::cli {
namespace {

nlohmann::json describe_node(const std::filesystem::path& directory, const local_cluster::ClusterProcess& node) {
  const local_cluster::ProcessDetails details = local_cluster::get_process_details(directory, node);
  nlohmann::json description = {{"name", node.name},
                                {"role", node.role},
                                {"pid", nullptr},
                                {"running", Process::open(node.process).has_value()},
                                {"data_dir", details.data_directory.string()},
                                {"log_file", details.log_file.string()},
                                {"address", details.address},
                                {"metrics_address", details.metrics_address},
                                {"mountpoint", details.mountpoint.string()}};
  if (node.process.pid != 0) description["pid"] = node.process.pid;
  return description;
}

class ClusterCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    arguments.add_required("--dir", &directory_, "Directory of the cluster");
  }

  Status run(const std::stop_token& stop_token) override {
    std::error_code error;
    const std::filesystem::path resolved = canonical(directory_, error);
    if (!error) current_path(resolved, error);
    if (error) return make_error(ErrorCode::kNotFound, "--dir {}: {}", directory_.string(), error.message());
    directory_ = resolved;
    return run_in_directory({make_deadline(timeout_), Priority::kCommit, stop_token});
  }

 protected:
  virtual Status run_in_directory(const CallContext& context) = 0;

  void define_start_arguments(Arguments& arguments, const char* scope) {
    ClusterCommand::define_arguments(arguments);
    arguments.add_optional("--set", &overrides_, std::format("Sets section.key=value for {}, permanently", scope));
    arguments.add_optional("--timeout", &timeout_, "Time to wait for the nodes to be ready");
  }

  // Leaves none of the nodes that it started running after a failure.
  Status start_all_or_none(const std::vector<std::string>& names, const CallContext& context) const {
    std::vector<std::string> started_names;
    Status status = start_servers_and_format(names, context, started_names);
    if (status) status = local_cluster::start_nodes(directory_, names, context, started_names);
    if (!status)
      std::ignore = local_cluster::stop_nodes(directory_, started_names, local_cluster::StopMode::kTerminate);
    return status;
  }

  Status start_servers_and_format(std::vector<std::string> names, const CallContext& context,
                                  std::vector<std::string>& started_names) const {
    if (std::error_code error; !exists(directory_ / local_cluster::kFormatRequestName, error)) return {};
    for (const local_cluster::ClusterProcess& node : TRY(local_cluster::load_cluster_state(directory_)).nodes) {
      if (node.role != Role::kMeta && node.role != Role::kStore) std::erase(names, node.name);
    }
    TRY(local_cluster::start_nodes(directory_, names, context, started_names));
    config::Config config = TRY(load_config({directory_ / local_cluster::kClusterConfigName}));
    config.connect_timeout = std::max(config.connect_timeout, timeout_);
    return create_requested_filesystem(config, directory_, context.stop_token);
  }

  Status forget_node(const std::string& name) const {
    return local_cluster::update_cluster_state(directory_, [&](local_cluster::ClusterState& state) -> Status {
      std::erase_if(state.nodes, [&](const local_cluster::ClusterProcess& node) { return node.name == name; });
      return {};
    });
  }

  std::filesystem::path directory_;
  std::vector<std::string> overrides_;
  Duration timeout_ = std::chrono::minutes(2);
};

class UpCommand : public ClusterCommand {
 public:
  void define_arguments(Arguments& arguments) override {
    define_start_arguments(arguments, "every node");
    arguments.add_optional("--stores", &shape_.store_count,
                           "Store nodes (default: 3); erasure coding: 4+2 from 6 on, 12+3 from 30 on");
    arguments.add_optional("--mounts", &shape_.mount_count, "Mounts, at DIR/mnt/0, DIR/mnt/1, ... (default: 2)");
    arguments.add_optional("--meta", &shape_.meta_count, "etcd members (default: 3)");
    arguments.add_optional("--maintenance", &shape_.maintenance_count, "Maintenance nodes (default: 1)");
  }

  Status run(const std::stop_token& stop_token) override {
    std::error_code error;
    create_directories(directory_, error);
    if (error) return make_error(ErrorCode::kIo, "cannot create --dir {}: {}", directory_.string(), error.message());
    return ClusterCommand::run(stop_token);
  }

 private:
  Status run_in_directory(const CallContext& context) override {
    TRY(local_cluster::prepare_local_cluster(directory_, shape_, overrides_));
    const local_cluster::ClusterState state = TRY(local_cluster::load_cluster_state(directory_));
    TRY(start_all_or_none(local_cluster::list_node_names(state), context));
    for (const local_cluster::ClusterProcess& node : state.nodes) {
      if (!node.is_listed) {
        spdlog::warn("{} still runs, although this deployment has no such node; `sparsefs cluster down` stops it",
                     node.name);
      } else if (node.role == Role::kMount) {
        TRY(local_cluster::check_mounted(directory_, node));
      }
    }
    TRY(local_cluster::apply_code_changes(directory_, timeout_, context.stop_token));
    const store::StoreOptions store = TRY(load_config({directory_ / local_cluster::kClusterConfigName})).store;
    std::cout << std::format("Running: {} metadata, {} store, {} maintenance, {} mount\n",
                             state.count_nodes(Role::kMeta), state.count_nodes(Role::kStore),
                             state.count_nodes(Role::kMaintenance), state.count_nodes(Role::kMount));
    const std::string scheme =
        store.data_fragments == 1 ? std::format("copies: {}", 1 + store.parity_fragments) : "erasure coding";
    if (store.s3) {
      std::cout << "Chunks: " << store.s3->format_location() << '\n';
    } else {
      std::cout << std::format("Redundancy: {}+{} ({}); new data survives the loss of {} of the store nodes\n",
                               store.data_fragments, store.parity_fragments, scheme, store.parity_fragments);
    }
    for (const local_cluster::ClusterProcess& node : state.nodes) {
      if (node.role == Role::kMount && node.is_listed)
        std::cout << "Mounted: " << local_cluster::get_process_details(directory_, node).mountpoint.string() << '\n';
    }
    return {};
  }

  local_cluster::ClusterShape shape_;
};

class StatusCommand : public ClusterCommand {
 public:
  void define_arguments(Arguments& arguments) override {
    ClusterCommand::define_arguments(arguments);
    output_.define(arguments);
  }

 private:
  Status run_in_directory(const CallContext&) override {
    const local_cluster::ClusterState state = TRY(local_cluster::load_cluster_state(directory_));
    nlohmann::json nodes = nlohmann::json::array();
    TableRows rows{{"NAME", "STATE", "PID", "ADDRESS", "METRICS", "MOUNTPOINT"}};
    for (const local_cluster::ClusterProcess& node : state.nodes) {
      const nlohmann::json& entry = nodes.emplace_back(describe_node(directory_, node));
      const bool is_running = entry["running"];
      rows.push_back({node.name, is_running ? "running" : "stopped", is_running ? entry["pid"].dump() : "",
                      entry["address"], entry["metrics_address"], entry["mountpoint"]});
    }
    output_.print({{"nodes", nodes}}, format_table(rows));
    return {};
  }

  OutputFormat output_;
};

class RestartCommand : public ClusterCommand {
 public:
  void define_arguments(Arguments& arguments) override {
    define_start_arguments(arguments, "these nodes");
    arguments.add_required("NAME", &names_, "Nodes to restart together");
    arguments.add_optional("--cold", &is_cold_, "Unmount each mount, instead of handing it over to the new process");
  }

 private:
  Status run_in_directory(const CallContext& context) override {
    TRY(local_cluster::update_cluster_state(directory_, [&](local_cluster::ClusterState& state) -> Status {
      local_cluster::ClusterState changed = state;
      for (const std::string& name : names_)
        TRY(local_cluster::add_node_overrides(directory_, *TRY(changed.find_node(name)), overrides_));
      state = std::move(changed);
      return {};
    }));
    // A node that is not ready in time keeps running: an etcd member may be waiting for the others.
    return local_cluster::restart_nodes(
        directory_, names_, is_cold_ ? local_cluster::RestartMode::kCold : local_cluster::RestartMode::kKeepMounts,
        timeout_, context.stop_token);
  }

  std::vector<std::string> names_;
  bool is_cold_ = false;
};

class AddCommand : public ClusterCommand {
 public:
  void define_arguments(Arguments& arguments) override {
    define_start_arguments(arguments, "this node");
    arguments.add_required("ROLE", &role_, "mount, store or maintenance");
    output_.define(arguments);
  }

 private:
  Status run_in_directory(const CallContext& context) override {
    const std::optional<Role> role = parse_role(role_);
    if (!role || role == Role::kMeta) {
      return make_error(ErrorCode::kInvalidArgument, "ROLE '{}' is not mount, store or maintenance", role_);
    }
    std::string name;
    TRY(local_cluster::update_cluster_state(directory_, [&](local_cluster::ClusterState& state) -> Status {
      local_cluster::ClusterState grown = state;
      local_cluster::ClusterProcess& node = *TRY(local_cluster::add_local_node(grown, *role));
      TRY(local_cluster::add_node_overrides(directory_, node, overrides_));
      name = node.name;
      state = std::move(grown);
      return {};
    }));
    if (Status status = start_all_or_none({name}, context); !status) {
      // A store node may have joined the placement map already.
      if (role != Role::kStore) TRY(forget_node(name));
      return status;
    }
    local_cluster::ClusterState state = TRY(local_cluster::load_cluster_state(directory_));
    const nlohmann::json description = describe_node(directory_, *TRY(state.find_node(name)));
    output_.print(description, format_table({{name, description["mountpoint"]}}));
    return {};
  }

  std::string role_;
  OutputFormat output_;
};

class RemoveCommand : public ClusterCommand {
 public:
  void define_arguments(Arguments& arguments) override {
    ClusterCommand::define_arguments(arguments);
    arguments.add_required("NAME", &name_, "A mount or maintenance node");
  }

 private:
  Status run_in_directory(const CallContext&) override {
    local_cluster::ClusterState state = TRY(local_cluster::load_cluster_state(directory_));
    const local_cluster::ClusterProcess& node = *TRY(state.find_node(name_));
    if (node.role != Role::kMount && node.role != Role::kMaintenance) {
      return make_error(ErrorCode::kInvalidArgument, "{} holds data; only a mount or maintenance node can be removed",
                        name_);
    }
    TRY(local_cluster::stop_nodes(directory_, {name_}, local_cluster::StopMode::kTerminate));
    // A leftover directory would accept writes meant for the mount. It stays only if it holds files.
    std::error_code ignored;
    remove(local_cluster::get_process_details(directory_, node).mountpoint, ignored);
    return forget_node(name_);
  }

  std::string name_;
};

class FaultCommand : public ClusterCommand {
 public:
  void define_arguments(Arguments& arguments) override {
    ClusterCommand::define_arguments(arguments);
    arguments.add_optional("--node", &node_name_, "A store node (default: all that are running)");
    arguments.add_optional("--latency-ms", &faults_.latency_ms, "Delay of every request");
    arguments.add_optional("--bandwidth-mibps", &faults_.bandwidth_mibps, "Bandwidth limit of each node");
    arguments.add_optional("--error-rate", &faults_.error_rate, "Fraction of requests that fail, 0 to 1");
    arguments.add_optional("--corrupt-rate", &faults_.corrupt_rate, "Fraction of payloads that are corrupted, 0 to 1");
    arguments.add_optional("--drop-reply-rate", &faults_.drop_reply_rate, "Fraction of replies that are lost, 0 to 1");
    arguments.add_optional("--stall-puts", &faults_.stall_puts, "Hold every put until the faults are replaced");
    arguments.add_optional("--stall-gets", &faults_.stall_gets, "Hold every get until the faults are replaced");
    arguments.add_optional("--discard", &faults_.discard,
                           "Acknowledge chunks of 512 KiB or more without storing them; for benchmarks, loses data");
  }

 private:
  Status run_in_directory(const CallContext& context) override {
    local_cluster::ClusterState state = TRY(local_cluster::load_cluster_state(directory_));
    if (!node_name_.empty() && TRY(state.find_node(node_name_))->role != Role::kStore) {
      return make_error(ErrorCode::kInvalidArgument, "--node {} is not a store node", node_name_);
    }
    std::erase_if(state.nodes, [&](const local_cluster::ClusterProcess& node) {
      return node_name_.empty() ? node.role != Role::kStore || !Process::open(node.process) : node.name != node_name_;
    });
    if (state.nodes.empty()) return make_error(ErrorCode::kUnavailable, "no store node is running");
    const auto http =
        TRY(net::HttpClient::create(TRY(load_config({directory_ / local_cluster::kClusterConfigName})).tls));
    std::string failures;
    for (const local_cluster::ClusterProcess& node : state.nodes) {
      const Status status = store::set_node_faults(*http, local_cluster::get_process_details(directory_, node).address,
                                                   faults_, context.with_timeout(std::chrono::seconds(15)));
      if (!status) failures += std::format("\n  {}: {}", node.name, status.error().message);
    }
    if (!failures.empty()) return make_error(ErrorCode::kUnavailable, "cannot set the faults of:{}", failures);
    return {};
  }

  std::string node_name_;
  store::NodeFaults faults_;
};

class DownCommand : public ClusterCommand {
 public:
  void define_arguments(Arguments& arguments) override {
    ClusterCommand::define_arguments(arguments);
    arguments.add_optional("--force", &is_forced_, "Kill at once; writes that were not synced are lost");
  }

 private:
  Status run_in_directory(const CallContext&) override {
    const std::vector<std::string> names =
        local_cluster::list_node_names(TRY(local_cluster::load_cluster_state(directory_)));
    return local_cluster::stop_nodes(directory_, names,
                                     is_forced_ ? local_cluster::StopMode::kKill : local_cluster::StopMode::kTerminate);
  }

  bool is_forced_ = false;
};

const CommandRegistration<UpCommand> up_registration("cluster up",
                                                     "Create or grow a cluster on this machine, and start its nodes");
const CommandRegistration<StatusCommand> status_registration("cluster status", "List the nodes and their processes");
const CommandRegistration<RestartCommand> restart_registration("cluster restart",
                                                               "Start nodes again, whether running or dead");
const CommandRegistration<AddCommand> add_registration("cluster add", "Add and start one node");
const CommandRegistration<RemoveCommand> remove_registration("cluster remove", "Stop and remove one node");
const CommandRegistration<FaultCommand> fault_registration("cluster fault",
                                                           "Replace the injected faults; no values clears them");
const CommandRegistration<DownCommand> down_registration("cluster down", "Unmount and stop every node; the data stays");

}  // namespace
}  // namespace sparsefs::cli
