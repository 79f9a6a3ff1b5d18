#include "cli/server_command.h"

namespace sparsefs::cli {
namespace {

class MaintenanceCommand : public ServerCommand {
 public:
  MaintenanceCommand() : ServerCommand("maintenance") {}

  Status run_server(const config::Config& config, const std::function<void()>& on_ready,
                    const std::stop_token& stop_token) override {
    const Connection connection = TRY(connect_to_cluster(config, stop_token));
    return maintenance::run_maintenance(config.maintenance, *connection.store, *connection.http, *connection.etcd,
                                        on_ready, stop_token);
  }
};

const CommandRegistration<MaintenanceCommand> registration("maintenance", "Run collection, repair and compaction");

}  // namespace
}  // namespace sparsefs::cli
