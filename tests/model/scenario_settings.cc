#include "model/scenario_settings.h"

namespace sparsefs::model {

ScenarioSettings draw_settings(RandomSource& random) {
  // Only the largest unit fills the staging area, whose least size is one segment, and gives a chunk several blocks.
  // Chunks of the smallest are too short to be compressed.
  const uint64_t unit_size = random.draw_percent(5) ? 16 * kKiB : random.draw_element(std::array{1U, 1U, 1U, 255U});
  ScenarioSettings settings{.host_count = random.draw_between(2, 3),
                            .file_count = random.draw_between(1, 2),
                            .unit_size = unit_size,
                            .append_percent = random.draw_element(std::array{10U, 20U, 75U})};
  HostSettings& host = settings.host;
  host.has_faults = random.draw_percent(60);
  host.has_visible_processes = random.draw_percent(90);
  host.writes_zeros = random.draw_percent(25);
  // Without faults no call may fail, however slow the machine is.
  const Duration io_timeout = host.has_faults ? Duration(random.draw_between(10, 40)) : std::chrono::minutes(1);
  const Duration short_timeout = host.has_faults ? Duration(random.draw_below(3)) : io_timeout;
  host.options = {.io_timeout = io_timeout,
                  .shutdown_timeout = std::chrono::minutes(1),
                  .cache_timeout = Duration(random.draw_between(1, 20)),
                  .release_timeout = Duration(1),
                  .resolution_timeout = short_timeout,
                  .close_thread_count = random.draw_between(1, 3),
                  .max_tracked_process_count = random.draw_between(1, 4),
                  .draft_timeout = io_timeout * 2,
                  .draft_thread_count = 1};
  host.options.draft_wait_timeout = short_timeout;
  host.overlay_options = {.io_timeout = io_timeout,
                          .staging_size = random.draw_between(1, 2) * kMiB,
                          .chunk_size = (uint64_t{8} << random.draw_below(3)) * settings.unit_size,
                          .upload_concurrency = random.draw_between(1, 4),
                          .write_memory_size = random.draw_between(4, 60) * overlay::MemoryBudget::kBytesPerRange,
                          .min_layer_bytes = random.draw_between(1, 60) * settings.unit_size,
                          .max_layer_range_count = random.draw_between(2, 8),
                          .max_sealed_layer_count = random.draw_between(1, 6),
                          .max_uploaded_range_count = random.draw_between(2, 12),
                          .min_garbage_bytes = random.draw_between(1, 60) * settings.unit_size};
  host.overlay_options.staging_memory_size = random.draw_below(2) * kMiB;
  host.overlay_options.compression = random.draw_percent(90);
  host.tree_options = {.cache_size = random.draw_percent(50) ? 1 : kMiB, .max_node_entries = random.draw_between(4, 8)};
  if (host.has_faults) {
    settings.faults = {random.draw_element(std::array{0U, 0U, 1U, 5U}),
                       random.draw_element(std::array{0U, 2U, 5U, 15U})};
  }
  settings.retention = {.keep_revisions = random.draw_between(1, 3), .keep_drafts = 1, .min_draft_budget = 1};
  return settings;
}

std::string describe_settings(const ScenarioSettings& settings) {
  const overlay::OverlayOptions& overlay = settings.host.overlay_options;
  return std::format(
      "has_faults={} has_visible_processes={} store_fault_percent={} metadata_fault_percent={} io_timeout={} "
      "chunk_size={} max_layer_range_count={} max_sealed_layer_count={} max_uploaded_range_count={} "
      "max_tracked_process_count={} keep_revisions={}",
      settings.host.has_faults, settings.host.has_visible_processes, settings.faults.store_fault_percent,
      settings.faults.metadata_fault_percent, overlay.io_timeout, overlay.chunk_size, overlay.max_layer_range_count,
      overlay.max_sealed_layer_count, overlay.max_uploaded_range_count, settings.host.options.max_tracked_process_count,
      settings.retention.keep_revisions);
}

}  // namespace sparsefs::model
