#include "config/config.h"

#include "net/socket.h"

namespace sparsefs::config {

Result<Config> parse_config(ConfigReader& reader) {
  Config config{
      .tls = net::TlsOptions::parse(reader),
      .etcd = etcd::EtcdOptions::parse(reader),
      .store = store::StoreOptions::parse(reader),
      .store_node = store_server::StoreNodeOptions::parse(reader),
      .meta_node = metadata_server::MetadataServerOptions::parse(reader),
      .mount = fuse::MountOptions::parse(reader),
      .cache = cache::CacheOptions::parse(reader),
  };
  config.maintenance = maintenance::MaintenanceOptions::parse(reader, config.store.s3.has_value());
  config.maintenance.compaction_window_size = config.mount.chunk_size;
  reader.read_duration("meta.connect_timeout", config.connect_timeout, Duration(100), std::chrono::hours(24));
  std::string ignored_value;  // Release 0.4.0 wrote this key to every mount's config.
  reader.read_string("mount.expected_store_node_count", ignored_value);
  net::read_address(reader, "metrics.listen_address", config.metrics_listen_address);
  TRY(reader.finish());
  return config;
}

}  // namespace sparsefs::config
