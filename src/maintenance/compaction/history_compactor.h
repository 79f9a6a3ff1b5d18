#pragma once

#include "format/history_compaction.h"
#include "maintenance/compaction/compaction_services.h"
#include "metadata/history/history.h"

namespace sparsefs::maintenance {

// Replaces the revisions of a file's older history entries by ones that share their chunks with the newer entries, if
// the history takes too much space. Each replacement is atomic, and a pass that was interrupted leaves a valid history.
// `known_ratios` saves reads between the calls for one file.
Result<CompactionOutcome> compact_history(CompactionServices& services, metadata::InodeId id,
                                          format::DuplicateRatios& known_ratios);

}  // namespace sparsefs::maintenance
