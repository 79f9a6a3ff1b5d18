#include <thread>

#include "cli/server_command.h"
#include "etcd/member_discovery.h"
#include "etcd/space_manager.h"
#include "store/cluster/node_monitor.h"

namespace sparsefs::cli {
namespace {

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
    if (!config.store.s3) {
      node_monitor =
          std::jthread(store::run_node_monitor, std::ref(*http), std::ref(*connection.etcd), config.store.get_scheme());
    }
    const auto catalog = TRY(maintenance::open_backup_catalog(config.store, *connection.http, *connection.etcd,
                                                              {make_deadline(config.connect_timeout), {}, stop_token}));
    return maintenance::run_maintenance(config.maintenance, *connection.store, *catalog, *connection.etcd, on_ready,
                                        stop_token);
  }
};

const CommandRegistration<MaintenanceCommand> registration("maintenance",
                                                           "Run collection, repair, compaction and backups");

}  // namespace
}  // namespace sparsefs::cli
