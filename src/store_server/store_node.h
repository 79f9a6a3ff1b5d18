#pragma once

#include <filesystem>
#include <functional>
#include <stop_token>

#include "etcd/etcd_client.h"
#include "store_server/disk_health.h"

namespace sparsefs::store_server {

// The [store_node] section.
struct StoreNodeOptions {
  std::string name;
  std::string listen_address;
  std::string advertise_address;  // Empty: the host of listen_address, with the bound port.
  std::filesystem::path data_directory;
  // Empty: the node is its own failure domain. Absent: the registered rack, or for a new node its machine.
  std::optional<std::string> rack;
  bool allow_fault_injection = false;
  uint64_t capacity = 0;                 // Limit on stored bytes. 0: the free space of the filesystem.
  uint64_t request_memory = 128 * kMiB;  // Limit on the bodies of admitted requests.
  uint64_t io_thread_count = 16;         // Also limited to the number of cores.
  Duration scrub_interval = std::chrono::days(7);
  Duration disk_timeout = DiskHealth::kDefaultTimeout;
  std::vector<std::string> meta_endpoints;  // For the RecoveryAgent's own client.

  static StoreNodeOptions parse(ConfigReader& reader);
};

// Registers the node in the placement map, calls `on_ready`, and serves until a stop is requested.
Status run_store_node(const StoreNodeOptions& options, const net::TlsOptions& tls, net::HttpClient& http,
                      etcd::KeyValueStore& etcd, const std::function<void()>& on_ready,
                      const std::stop_token& stop_token);

}  // namespace sparsefs::store_server
