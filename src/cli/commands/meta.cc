#include <thread>

#include "base/metrics.h"
#include "base/process.h"
#include "cli/server_command.h"
#include "etcd/etcd_admin.h"
#include "maintenance/recovery/metadata_restore.h"
#include "metadata_server/etcd_arguments.h"
#include "net/socket.h"

namespace sparsefs::cli {
namespace {

// etcd's own metrics need a client certificate, so the figures that alerts need are exported here.
void export_member_metrics(const std::stop_token& stop_token, net::HttpClient& http,
                           const metadata_server::MetadataServerOptions& options) {
  constexpr Duration kPollInterval = std::chrono::seconds(5);
  auto& has_leader = get_gauge("meta_has_leader", "1 if this etcd member answers and knows a leader");
  auto& database_size = get_gauge("meta_database_bytes", "Size of this member's database file");
  get_gauge("meta_quota_bytes", "Database size at which etcd refuses writes").Set(options.quota);
  const etcd::EtcdAdmin admin(http, options.client_address);
  while (sleep_unless_stopped(kPollInterval, stop_token)) {
    const auto status = admin.get_status({make_deadline(kPollInterval), Priority::kMaintenance, stop_token});
    has_leader.Set(status && status->leader_id != 0);
    if (status) database_size.Set(status->database_size);
  }
}

void serve_metadata_log(const std::stop_token& stop_token, config::Config config) {
  const metadata_server::MetadataServerOptions& options = config.meta_node;
  if (config.etcd.endpoints.empty()) config.etcd.endpoints = {options.client_address};
  Result<net::HostPort> address = net::parse_address(options.client_address);
  if (!address) return;  // The supervisor reports that.
  address->port = options.log_port;
  run_log_service(stop_token, config, metadata_server::get_listen_address(options, net::format_address(*address)),
                  address->host);
}

class MetaCommand : public ServerCommand {
 public:
  MetaCommand() : ServerCommand(Role::kMeta) {}

  Status run_server(const config::Config& config, const std::function<void()>& on_ready,
                    const std::stop_token& stop_token) override {
    const auto http = TRY(net::HttpClient::create(config.tls));
    const auto program_directory = TRY(get_executable_path()).parent_path().parent_path() / "libexec/sparsefs";
    const std::jthread exporter(export_member_metrics, std::ref(*http), std::cref(config.meta_node));
    const std::jthread log_service(serve_metadata_log, config);
    const auto recover_from_log = [&](const std::string& client_address) {
      const ContextFactory contexts{config.maintenance.io_timeout, Priority::kCommit, stop_token};
      return maintenance::run_log_operation(
          {config.store, {{client_address}}, *http, contexts}, [](maintenance::LogRecovery& recovery) {
            return recovery.recover_confirmed_state(/*overwrite=*/true).transform([](const auto& /*summary*/) {});
          });
    };
    return metadata_server::run_metadata_server(config.meta_node, config.tls, *http, program_directory, on_ready,
                                                stop_token, recover_from_log);
  }
};

const CommandRegistration<MetaCommand> registration("meta", "Run a metadata node: one supervised etcd member");

}  // namespace
}  // namespace sparsefs::cli
