#pragma once

#include "etcd/restore_generation.h"

// The updates by which a restore replaces the metadata in etcd, through a client with `is_restorer`. Other clients wait
// from begin_restore() to finish_restore(). Each step fails with kConflict once another restore has begun.
namespace sparsefs::metadata {

// Returns an offset above `highest_known`, and above every sequence of a lost cluster.
etcd::Sequence choose_sequence_offset(etcd::Sequence highest_known);

// Returns the deletions of the filesystem's keys, except those under `retained_prefixes`, which are sorted.
std::vector<etcd::Operation> make_filesystem_deletions(const std::vector<std::string>& retained_prefixes);

// Stores `generation` and applies `deletions`, once. `previous_revision` is the mod_revision of the generation key as
// last read. `root_key` must still exist, or collection may have deleted the backup's data.
Status begin_restore(etcd::KeyValueStore& etcd, etcd::Sequence previous_revision,
                     const etcd::RestoreGeneration& generation, std::vector<etcd::Operation> deletions,
                     const std::optional<std::string>& root_key, const CallContext& context);
// Each batch has the whole timeout of `context`.
Status put_restored_keys(etcd::KeyValueStore& etcd, const etcd::RestoreGeneration& generation,
                         std::vector<etcd::Put> keys, const CallContext& context);
Status finish_restore(etcd::KeyValueStore& etcd, etcd::RestoreGeneration generation, const CallContext& context);

std::unexpected<Error> make_superseded_error();

}  // namespace sparsefs::metadata
