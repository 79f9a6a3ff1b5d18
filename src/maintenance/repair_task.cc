#include "maintenance/repair_task.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"

namespace sparsefs::maintenance {

Result<store::RepairResult> run_repair_pass(store::StoreMaintenance& store, const store::RepairOptions& options,
                                            const ContextFactory& contexts) {
  const store::RepairResult result = TRY(store.repair(options, contexts.make_pass_context()));
  get_gauge("repair_degraded_chunks", "Readable chunks short of full redundancy after the last pass")
      .Set(result.degraded_chunk_count);
  get_gauge("repair_incomplete_chunks", "Chunks with too few fragments to rebuild in the last pass")
      .Set(result.incomplete_chunk_count);
  if (result.written_bytes > 0) {
    spdlog::info("repair rebuilt {} fragments and moved {}; {} chunks are still degraded",
                 result.rebuilt_fragment_count, result.moved_fragment_count, result.degraded_chunk_count);
  }
  return result;
}

}  // namespace sparsefs::maintenance
