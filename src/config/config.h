#pragma once

#include "etcd/etcd_client.h"
#include "fuse/mount.h"
#include "maintenance/maintenance.h"
#include "metadata_server/supervisor.h"
#include "store/store_factory.h"
#include "store_server/store_node.h"

namespace sparsefs::config {

// Every section of a config file. Each subcommand checks them all, so one file can serve every role.
struct Config {
  net::TlsOptions tls;
  etcd::EtcdOptions etcd;
  store::StoreOptions store;
  store_server::StoreNodeOptions store_node;
  metadata_server::MetadataServerOptions meta_node;
  fuse::MountOptions mount;
  cache::CacheOptions cache;
  maintenance::MaintenanceOptions maintenance;
  Duration connect_timeout = std::chrono::seconds(15);

  std::string metrics_listen_address;  // Empty: no metrics server.
};

// Fails on any invalid value or unknown key.
Result<Config> parse_config(ConfigReader& reader);

}  // namespace sparsefs::config
