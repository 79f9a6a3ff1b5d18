#include <spdlog/spdlog.h>
#include <unistd.h>

#include <array>
#include <climits>

#include "format/extent_tree.h"
#include "fuse/mount.h"

namespace sparsefs::fuse {
namespace {

// A configuration of an earlier release may have these keys.
void ignore_removed_keys(ConfigReader& reader) {
  uint64_t min_size = 0;
  bool applies_to_all_files = false;
  reader.read_byte_size("mount.direct_read_min_size", min_size, 0, format::kMaxFileSize);
  reader.read_boolean("mount.direct_read_all_files", applies_to_all_files);
  if (min_size != 0 || applies_to_all_files) {
    spdlog::warn("mount.direct_read_min_size and mount.direct_read_all_files have no effect: remove them");
  }
  // A present key gives both variables the same value.
  std::array<bool, 2> values{false, true};
  for (bool& value : values) reader.read_boolean("mount.parallel_writes", value);
  if (values[0] == values[1]) {
    spdlog::warn(
        "mount.parallel_writes has no effect: remove it. Writes are parallel wherever the kernel permits FUSE "
        "passthrough");
  }
}

void reject_exact_lock_ranges(ConfigReader& reader) {
  bool is_enabled = false;
  reader.read_boolean("mount.exact_lock_ranges", is_enabled);
  if (!is_enabled) return;
  reader.reject("mount.exact_lock_ranges",
                "this setting was removed, because it could lose updates. Delete it: a range lock then covers the "
                "whole file for other hosts. To edit one file from several hosts, use `sparsefs merge`");
}

}  // namespace

MountOptions MountOptions::parse(ConfigReader& reader) {
  using std::chrono::hours;
  std::array<char, HOST_NAME_MAX + 1> machine_name{};
  gethostname(machine_name.data(), HOST_NAME_MAX);
  MountOptions options{.host_name = machine_name.data(), .allow_other = geteuid() == 0};
  reader.read_path("mount.mountpoint", options.mountpoint);
  reader.read_path("mount.data_directory", options.data_directory);
  reader.read_string("mount.host_name", options.host_name);
  reader.read_string("mount.subdirectory", options.subdirectory);
  reader.read_boolean("mount.read_only", options.read_only);
  reader.read_boolean("mount.allow_other", options.allow_other);
  reader.read_boolean("mount.allow_hidden_writers", options.allow_hidden_writers);
  reader.read_boolean("mount.passthrough", options.passthrough);
  reader.read_boolean("mount.force_shared_mappings", options.force_shared_mappings);
  reader.read_duration("mount.io_timeout", options.io_timeout, Duration{100}, hours(24 * 30));
  reader.read_duration("mount.shutdown_timeout", options.shutdown_timeout, Duration{100}, hours(24));
  reader.read_duration("mount.handover_timeout", options.handover_timeout, Duration{100}, hours(24));
  reader.read_byte_size("mount.staging_size", options.staging_size, 8 * kMiB, 1024 * kGiB);
  reader.read_byte_size("mount.staging_memory_size", options.staging_memory_size, 0, 1024 * kGiB);
  reader.read_byte_size("mount.reserved_memory_size", options.reserved_memory_size, 0, 1024 * kGiB);
  reader.read_duration("mount.slow_flush_threshold", options.slow_flush_threshold, Duration{0}, hours(24 * 30));
  reader.read_byte_size("mount.chunk_size", options.chunk_size, format::kBlockSize, format::kMaxChunkSize);
  reader.read_boolean("mount.compression", options.compression);
  reader.read_integer("mount.upload_concurrency", options.upload_concurrency, 1, 1024);
  reader.read_byte_size("mount.write_memory_size", options.write_memory_size, kMiB, 1024 * kGiB);
  ignore_removed_keys(reader);
  reject_exact_lock_ranges(reader);
  reader.read_boolean("mount.path_prefetch", options.path_prefetch);
  reader.read_integer("mount.prefill_thread_count", options.prefill_thread_count, 0, 16);
  return options;
}

}  // namespace sparsefs::fuse
