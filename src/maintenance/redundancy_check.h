#pragma once

#include "etcd/key_value_store.h"
#include "maintenance/maintenance_options.h"
#include "store/cluster/census.h"

namespace sparsefs::maintenance {

// Returns an empty string if `census` shows full redundancy, and otherwise a sentence that says what is missing.
// Reads the extent trees of the retained revisions only if the census leaves open whether data was lost.
Result<std::string> explain_census(const store::CensusReport& census, etcd::KeyValueStore& etcd,
                                   store::ChunkStore& store, const MaintenanceContexts& contexts);

}  // namespace sparsefs::maintenance
