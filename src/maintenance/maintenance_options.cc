#include "maintenance/maintenance_options.h"

#include "metadata/history/retention.h"
#include "metadata/session/etcd_session.h"
#include "net/socket.h"

namespace sparsefs::maintenance {

MaintenanceOptions MaintenanceOptions::parse(ConfigReader& reader, bool uses_s3) {
  using namespace std::chrono_literals;
  MaintenanceOptions options;
  reader.read_integer("maintenance.keep_revisions", options.keep_revisions, 1, metadata::kMaxKeepRevisions);
  reader.read_duration("maintenance.interval", options.interval, 10ms, 24h);
  // Each sweep of a bucket lists every object, and S3 bills each page (journal/s3-backend.md).
  options.collection_interval = uses_s3 ? Duration(30min) : options.interval;
  reader.read_duration("maintenance.collection_interval", options.collection_interval, 10ms, 24h);
  reader.read_duration("maintenance.backup_interval", options.backup_interval, 0ms, 30 * 24h);
  // With less, one late heartbeat would fence a living host.
  const Duration min_fence_timeout = 3 * metadata::HostInfo().heartbeat_interval;
  reader.read_duration("maintenance.fence_timeout", options.fence_timeout, min_fence_timeout, 30 * 24h);
  reader.read_duration("maintenance.io_timeout", options.io_timeout, 100ms, 24h);
  reader.read_boolean("maintenance.compaction", options.compaction);
  reader.read_byte_size("maintenance.repair_rate", options.repair.bytes_per_second, 0, 1024 * kGiB);
  reader.read_duration("maintenance.dead_node_timeout", options.repair.dead_node_timeout, 0ms, 30 * 24h);
  reader.read_duration("maintenance.rebuild_time", options.repair.rebuild_time, 0ms, 30 * 24h);
  net::read_address(reader, "maintenance.log_address", options.log_address);
  return options;
}

}  // namespace sparsefs::maintenance
