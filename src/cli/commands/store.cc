#include "cli/server_command.h"

namespace sparsefs::cli {
namespace {

class StoreCommand : public ServerCommand {
 public:
  StoreCommand() : ServerCommand(Role::kStore) {}

  Status run_server(const config::Config& config, const std::function<void()>& on_ready,
                    const std::stop_token& stop_token) override {
    const Connection connection = TRY(create_clients(config));
    return store_server::run_store_node(config.store_node, config.tls, *connection.http, *connection.etcd, on_ready,
                                        stop_token);
  }
};

const CommandRegistration<StoreCommand> registration("store", "Run a store node");

}  // namespace
}  // namespace sparsefs::cli
