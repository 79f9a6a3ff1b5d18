#include "cli/server_command.h"
#include "etcd/member_discovery.h"

namespace sparsefs::cli {
namespace {

class StoreCommand : public ServerCommand {
 public:
  StoreCommand() : ServerCommand(Role::kStore) {}

  Status run_server(const config::Config& config, const std::function<void()>& on_ready,
                    const std::stop_token& stop_token) override {
    const Connection connection = TRY(create_clients(config));
    const std::jthread member_discovery =
        etcd::start_member_discovery(*connection.http, {connection.etcd.get()}, config.etcd.endpoints);
    return store_server::run_store_node(config.store_node, config.tls, *connection.http, *connection.etcd, on_ready,
                                        stop_token);
  }
};

const CommandRegistration<StoreCommand> registration("store", "Run a store node");

}  // namespace
}  // namespace sparsefs::cli
