#pragma once

#include "base/context_factory.h"
#include "maintenance/log/log_writer.h"
#include "store/store_maintenance.h"

namespace sparsefs::maintenance {

// Reads every fragment of the log's checkpoint and segments, up to the first chunk that is lost or lacks redundancy.
Result<store::ChunkHealth> verify_log_chunks(LogWriter& writer, store::StoreBackend& store,
                                             const ContextFactory& contexts);

}  // namespace sparsefs::maintenance
