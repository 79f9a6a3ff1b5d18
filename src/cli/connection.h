#pragma once

#include "cli/command.h"
#include "config/config.h"
#include "etcd/etcd_client.h"
#include "maintenance/log/metadata_log.h"

namespace sparsefs::cli {

// The --config and --set arguments.
struct ConfigArguments {
  std::filesystem::path path = "/etc/sparsefs/sparsefs.toml";
  std::vector<std::string> overrides;

  void define(Arguments& arguments);
  Result<ConfigReader> load() const;
};

Result<config::Config> load_config(const ConfigArguments& arguments);

// The clients of one cluster.
struct Connection {
  std::unique_ptr<net::HttpClient> http;
  std::unique_ptr<etcd::EtcdClient> etcd;
  std::unique_ptr<store::StoreBackend> store;     // Set only by connect_to_cluster().
  std::unique_ptr<maintenance::MetadataLog> log;  // Confirms the records of `etcd`.
};

// Sends nothing, for a server that must start while etcd is down.
Result<Connection> create_clients(const config::Config& config);
// Both fail after meta.connect_timeout, naming the cause, if the cluster is unreachable.
Result<Connection> connect_to_metadata(const config::Config& config, const std::stop_token& stop_token);
Result<Connection> connect_to_cluster(const config::Config& config, const std::stop_token& stop_token);

// Calls maintenance::run_log_service() with clients of its own, so that no other work delays a confirmation.
void run_log_service(const std::stop_token& stop_token, const config::Config& config, const std::string& listen_address,
                     const std::string& advertised_host);

}  // namespace sparsefs::cli
