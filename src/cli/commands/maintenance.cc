#include <thread>

#include "cli/server_command.h"
#include "etcd/member_discovery.h"
#include "etcd/space_manager.h"
#include "net/socket.h"
#include "store/anchor/node_anchor.h"
#include "store/cluster/node_monitor.h"

namespace sparsefs::cli {
namespace {

// The metadata nodes have log services, but an external etcd has none.
void serve_metadata_log(const std::stop_token& stop_token, const config::Config& config) {
  if (const auto address = net::parse_address(config.maintenance.log_address)) {
    const bool is_ip_address = net::is_ip_address(address->host);
    run_log_service(stop_token, config, net::format_address({is_ip_address ? address->host : "0.0.0.0", address->port}),
                    address->host);
  } else if (config.meta_node.members.empty()) {
    run_log_service(stop_token, config, "0.0.0.0:0", config.mount.host_name);
  }
}

class MaintenanceCommand : public ServerCommand {
 public:
  MaintenanceCommand() : ServerCommand(Role::kMaintenance) {}

  Status run_server(const config::Config& config, const std::function<void()>& on_ready,
                    const std::stop_token& stop_token) override {
    // Before the connection, which a full etcd refuses.
    const auto http = TRY(net::HttpClient::create(config.tls));
    const etcd::SpaceManagerOptions space_options{config.etcd.endpoints, config.meta_node.compaction_retention};
    const std::jthread space_manager(etcd::run_space_manager, std::ref(*http), std::cref(space_options));
    config::Config client_config = config;
    client_config.store.adopts_prefix = true;
    const Connection connection = TRY(connect_to_cluster(client_config, stop_token));
    const std::jthread member_discovery =
        etcd::start_member_discovery(*connection.http, {connection.etcd.get()}, config.etcd.endpoints);
    std::jthread node_monitor;
    std::jthread anchor_maintenance;
    if (!config.store.s3) {
      node_monitor =
          std::jthread(store::run_node_monitor, std::ref(*http), std::ref(*connection.etcd), config.store.get_scheme());
      anchor_maintenance = std::jthread(store::run_anchor_maintenance, std::ref(*http), std::ref(*connection.etcd),
                                        config.store.parity_fragments, config.maintenance.repair.dead_node_timeout);
    }
    const std::jthread log_service(serve_metadata_log, std::cref(client_config));
    const auto catalog = TRY(maintenance::open_backup_catalog(config.store, *connection.http, *connection.etcd,
                                                              {make_deadline(config.connect_timeout), {}, stop_token}));
    return maintenance::run_maintenance(config.maintenance, *connection.store, *catalog, *connection.etcd,
                                        *connection.log, on_ready, stop_token);
  }
};

const CommandRegistration<MaintenanceCommand> registration("maintenance",
                                                           "Run collection, repair, compaction and backups");

}  // namespace
}  // namespace sparsefs::cli
