#include <iostream>
#include <nlohmann/json.hpp>

#include "base/context_factory.h"
#include "cli/connection.h"
#include "cli/output.h"
#include "store/cluster/node_lifecycle.h"
#include "store/cluster/node_status.h"

namespace sparsefs::cli {
namespace {

class NodesCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override { config_arguments_.define(arguments); }

  Status run(const std::stop_token& stop_token) final {
    const config::Config config = TRY(load_config(config_arguments_));
    const Connection connection = TRY(connect_to_metadata(config, stop_token));
    return run_connected(config, connection, {make_deadline(config.connect_timeout), Priority::kCommit, stop_token});
  }

 private:
  virtual Status run_connected(const config::Config& config, const Connection& connection,
                               const CallContext& context) = 0;

  ConfigArguments config_arguments_;
};

class ListCommand : public NodesCommand {
 public:
  void define_arguments(Arguments& arguments) override {
    NodesCommand::define_arguments(arguments);
    output_.define(arguments);
  }

 private:
  Status run_connected(const config::Config&, const Connection& connection, const CallContext& context) override {
    nlohmann::json nodes = nlohmann::json::array();
    TableRows rows{{"NAME", "ADDRESS", "RACK", "STATE", "FRAGMENTS", "DAMAGED", "USED", "AVAILABLE"}};
    std::vector<store::NodeReport> reports = TRY(store::query_store_nodes(*connection.http, *connection.etcd, context));
    std::ranges::sort(reports, {}, [](const store::NodeReport& report) { return report.member.name; });
    for (const auto& [member, status] : reports) {
      const std::string state(store::get_member_state_name(member.state));
      nlohmann::json& node = nodes.emplace_back(nlohmann::json{{"name", member.name},
                                                               {"address", member.address},
                                                               {"rack", member.rack},
                                                               {"state", state},
                                                               {"reachable", status.has_value()}});
      if (!status) {
        node["error"] = status.error().message;
        rows.push_back({member.name, member.address, member.rack, state + ", unreachable", "", "", "", ""});
        continue;
      }
      node.update({{"fragments", status->fragment_count},
                   {"damaged_fragments", status->damaged_fragment_count},
                   {"used_bytes", status->used_bytes},
                   {"available_bytes", status->available_bytes},
                   {"rebuild_reserve_bytes", status->rebuild_reserve_bytes},
                   {"accepts_puts", status->accepts_puts},
                   {"injected_faults", status->injected_fault_counts}});
      rows.push_back({member.name, member.address, member.rack, state, std::to_string(status->fragment_count),
                      std::to_string(status->damaged_fragment_count), format_byte_size(status->used_bytes),
                      format_byte_size(status->available_bytes)});
    }
    output_.print({{"nodes", nodes}}, format_table(rows));
    return {};
  }

  OutputFormat output_;
};

class NamedNodeCommand : public NodesCommand {
 public:
  void define_arguments(Arguments& arguments) override {
    NodesCommand::define_arguments(arguments);
    arguments.add_required("NAME", &name_, "The store node");
  }

 protected:
  std::string name_;
};

class DrainCommand : public NamedNodeCommand {
  Status run_connected(const config::Config& config, const Connection& connection,
                       const CallContext& context) override {
    const ContextFactory contexts(context);
    TRY(store::check_drainable_codes(*connection.http, *connection.etcd, name_, context));
    TRY(store::check_drain_space(*connection.http, *connection.etcd, name_, config.store.get_scheme(),
                                 contexts.make_context()));
    TRY(store::drain_store_node(*connection.etcd, name_, config.store.data_fragments + config.store.parity_fragments,
                                contexts.make_context()));
    std::cout << name_ << " is draining. Remove it once `sparsefs nodes list` shows no fragments on it.\n";
    return {};
  }
};

class ActivateCommand : public NamedNodeCommand {
  Status run_connected(const config::Config&, const Connection& connection, const CallContext& context) override {
    return store::activate_store_node(*connection.etcd, name_, context);
  }
};

class RemoveCommand : public NamedNodeCommand {
 public:
  void define_arguments(Arguments& arguments) override {
    NamedNodeCommand::define_arguments(arguments);
    arguments.add_optional("--force", &is_forced_, "Remove a dead or undrained node; its fragments count as lost");
  }

 private:
  Status run_connected(const config::Config& config, const Connection& connection,
                       const CallContext& context) override {
    const ContextFactory contexts(context);
    if (is_forced_) {
      const auto [capacity_bytes, used_bytes] =
          TRY(store::estimate_removal(*connection.http, *connection.etcd, name_, config.store.get_scheme(), context));
      std::cout << std::format(
                       "Without {}, the hosts can fill {}. After the rebuild, about {} are used.{}\n", name_,
                       format_byte_size(capacity_bytes), format_byte_size(used_bytes),
                       used_bytes < capacity_bytes ? "" : " Saves will fail until you add a node or delete data.")
                << std::flush;
    }
    return store::remove_store_node(*connection.http, *connection.etcd, name_, is_forced_, contexts.make_context());
  }

  bool is_forced_ = false;
};

const CommandRegistration<ListCommand> list_registration("nodes list", "List the store nodes and their usage");
const CommandRegistration<DrainCommand> drain_registration("nodes drain", "Move all data off a store node");
const CommandRegistration<ActivateCommand> activate_registration("nodes activate",
                                                                 "Return a draining or removed store node to service");
const CommandRegistration<RemoveCommand> remove_registration("nodes remove", "Remove a drained store node");

}  // namespace
}  // namespace sparsefs::cli
