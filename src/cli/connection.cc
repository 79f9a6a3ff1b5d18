#include "cli/connection.h"

#include <spdlog/fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "etcd/member_discovery.h"
#include "maintenance/log/log_service.h"

namespace sparsefs::cli {

void ConfigArguments::define(Arguments& arguments) {
  arguments.add_optional("-c,--config", &path, "Config file");
  arguments.add_optional("--set", &overrides, "Overrides one key of the config file: section.key=value");
}

Result<ConfigReader> ConfigArguments::load() const {
  if (std::error_code error; path == ConfigArguments().path && !exists(path, error) && !error) {
    return make_error(ErrorCode::kNotFound,
                      "{} does not exist; give --config FILE, which for a local cluster is DIR/{}", path.string(),
                      path.filename().string());
  }
  return ConfigReader::load(path, overrides);
}

Result<config::Config> load_config(const ConfigArguments& arguments) {
  ConfigReader reader = TRY(arguments.load());
  return config::parse_config(reader);
}

Result<Connection> create_clients(const config::Config& config) {
  if (config.etcd.endpoints.empty()) return make_error(ErrorCode::kInvalidArgument, "meta.endpoints is not set");
  Connection connection;
  connection.http = TRY(net::HttpClient::create(config.tls));
  connection.etcd = std::make_unique<etcd::EtcdClient>(*connection.http, config.etcd);
  connection.log = std::make_unique<maintenance::MetadataLog>(*connection.http, *connection.etcd, config.store);
  connection.etcd->set_log_confirmer(std::bind_front(&maintenance::MetadataLog::confirm_record, connection.log.get()));
  return connection;
}

Result<Connection> connect_to_metadata(const config::Config& config, const std::stop_token& stop_token) {
  Connection connection = TRY(create_clients(config));
  const CallContext context{make_deadline(config.connect_timeout), Priority::kDemandRead, stop_token};
  if (const auto reply = connection.etcd->get("reachability-probe", context); !reply) {
    return make_error(reply.error().code, "cannot reach the metadata cluster at meta.endpoints ({}): {}",
                      fmt::format("{}", fmt::join(config.etcd.endpoints, ", ")), reply.error().message);
  }
  return connection;
}

Result<Connection> connect_to_cluster(const config::Config& config, const std::stop_token& stop_token) {
  Connection connection = TRY(connect_to_metadata(config, stop_token));
  const CallContext context{make_deadline(config.connect_timeout), Priority::kDemandRead, stop_token};
  connection.store = TRY(store::open_chunk_store(config.store, *connection.http, *connection.etcd, context));
  connection.log->share_store(*connection.store);
  return connection;
}

void run_log_service(const std::stop_token& stop_token, const config::Config& config, const std::string& listen_address,
                     const std::string& advertised_host) {
  const Result<Connection> connection = create_clients(config);
  if (!connection) return spdlog::error("the log service cannot start: {}", connection.error().message);
  const std::jthread member_discovery =
      etcd::start_member_discovery(*connection->http, {connection->etcd.get()}, config.etcd.endpoints);
  maintenance::run_log_service(stop_token, {listen_address, advertised_host, config.tls}, *connection->http,
                               *connection->etcd, *connection->log);
}

}  // namespace sparsefs::cli
