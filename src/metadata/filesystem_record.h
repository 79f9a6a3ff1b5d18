#pragma once

#include <filesystem>

#include "etcd/restore_generation.h"

// A mount's record, in its data directory, of the filesystem that it last served.
namespace sparsefs::metadata {

// Fails with kConflict if there is a record, and etcd has neither that filesystem nor a restored one.
Status check_filesystem_record(etcd::KeyValueStore& etcd, const std::filesystem::path& data_directory,
                               const CallContext& context);
Status write_filesystem_record(const etcd::RestoreGeneration& current, const std::filesystem::path& data_directory);

}  // namespace sparsefs::metadata
