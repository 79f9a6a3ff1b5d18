#pragma once

#include "base/config_reader.h"
#include "store/store_maintenance.h"

namespace sparsefs::maintenance {

// The [maintenance] section.
struct MaintenanceOptions {
  std::optional<uint64_t> keep_revisions;  // The cluster has the value in effect; see metadata/history/retention.h.
  // The least pause between two passes of repair, and of the search for changed files.
  Duration interval = std::chrono::seconds(10);
  Duration collection_interval = interval;
  Duration backup_interval = std::chrono::hours(1);  // 0: this process takes no automatic backup.
  Duration fence_timeout = std::chrono::minutes(10);
  // Bounds the retries of one request to etcd, or for one chunk.
  Duration io_timeout = std::chrono::minutes(1);
  bool compaction = true;
  // mount.chunk_size. A larger window would count every new file as fragmented.
  uint64_t compaction_window_size = format::kMaxChunkSize;
  store::RepairOptions repair;
  std::string log_address;  // Of its log service, if any, as "host:port".

  static MaintenanceOptions parse(ConfigReader& reader, bool uses_s3);
};

}  // namespace sparsefs::maintenance
