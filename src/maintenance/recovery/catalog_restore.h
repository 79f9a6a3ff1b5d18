#pragma once

#include "maintenance/recovery/metadata_restore.h"

// The restore of a cluster that is below format version 5, during its upgrade or in a bucket without conditional
// writes. `etcd` is a client with `is_restorer`.
namespace sparsefs::maintenance {

Result<std::vector<metadata::ImageRoot>> list_catalog_backups(const RestoreEnvironment& environment,
                                                              etcd::KeyValueStore& etcd);
Result<RestoreOutcome> restore_from_catalog(const RestoreEnvironment& environment, etcd::KeyValueStore& etcd,
                                            const RestoreRequest& request);

}  // namespace sparsefs::maintenance
