#pragma once

#include <filesystem>

#include "base/file.h"
#include "cache/cache_options.h"
#include "store/store_factory.h"

namespace sparsefs::fuse {

// The [mount] section.
struct MountOptions {
  std::filesystem::path mountpoint;
  std::filesystem::path data_directory;  // Staging and cache files.
  std::string host_name;                 // Defaults to the machine's.
  std::string subdirectory;
  bool read_only = false;
  bool allow_other = false;  // On by default for root.
  // Serves the page cache from a second mount, so that the writes to one file are parallel (journal/stacked-mounts.md).
  bool passthrough = true;
  // For a kernel whose release is in the range of loses_direct_mapping_stores(), but which has the fix.
  bool force_shared_mappings = false;
  Duration io_timeout = std::chrono::minutes(5);
  Duration shutdown_timeout = std::chrono::seconds(30);
  Duration handover_timeout = std::chrono::minutes(1);
  uint64_t staging_size = 2 * kGiB;
  uint64_t chunk_size = format::kMaxChunkSize;
  uint64_t upload_concurrency = 146;
  uint64_t write_memory_size = 256 * kMiB;
  uint64_t staging_memory_size = kGiB;
  uint64_t reserved_memory_size = 512 * kMiB;
  Duration slow_flush_threshold = std::chrono::seconds(5);
  // See vfs::Options.
  bool allow_hidden_writers = false;
  bool path_prefetch = true;  // See vfs::CallTracker for its cost.
  uint64_t prefill_thread_count = 12;
  bool compression = true;

  static MountOptions parse(ConfigReader& reader);
};

struct MountServices {
  const net::TlsOptions& tls;
  const cache::CacheOptions& cache;
  net::HttpClient& http;
  etcd::KeyValueStore& etcd;
  store::ChunkStore& store;
};

// Whether a running mount with that data directory can be taken over.
bool accepts_handover(const std::filesystem::path& data_directory);
// The first step of a takeover, which must precede the start of every server: inherits the TCP listeners of the running
// mount, and returns its lock on the data directory. Returns nothing if no mount runs there.
Result<std::optional<File>> contact_running_mount(const MountOptions& options, const std::stop_token& stop_token);

struct Takeover {
  File directory_lock;
  std::function<void()> on_commit;  // Called once this process owns the mount, and before the old one exits.
};

// Mounts or takes over, calls `on_ready`, and serves until an unmount or a stop request. It then commits what is dirty,
// and fails if writes were lost.
Status run_mount(MountOptions options, const MountServices& services, std::optional<Takeover> takeover,
                 const std::function<void()>& on_ready, const std::stop_token& stop_token);

// Detaches the mounts that killed processes left at `mountpoint`, and never one that is still served.
Status detach_stale_mount(const std::filesystem::path& mountpoint);

// run_mount() starts this executable again with kBarrierHelperCommand as its only argument; main() must then return
// run_barrier_helper() before it does anything else.
inline constexpr std::string_view kBarrierHelperCommand = "internal-barrier-helper";
int run_barrier_helper();

}  // namespace sparsefs::fuse
