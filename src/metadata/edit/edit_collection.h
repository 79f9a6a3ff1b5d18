#pragma once

#include "metadata/inode.h"

namespace sparsefs::metadata {

// Removes the working copies of the edits that have ended or that no host holds, and each previous state of a directory
// that is gone or was replaced again. Safe to interrupt, and to run concurrently with itself. Each request has the
// whole timeout of `context`.
// An edit that retains a previous state costs several reads, so it is skipped if it began before `min_result_time`.
Status collect_edits(etcd::KeyValueStore& etcd, Timestamp min_result_time, const CallContext& context);

// Collection marks each directory of a previous state, and waits this long before it removes the first entry. So a
// directory that had no mark at the start of a more recent read has all its entries.
inline constexpr Duration kCollectionMarkDelay{400};
bool is_being_collected(const Inode& directory);

// Whether directory `id` is a previous state, or is in one. A removed directory is kNotFound.
Result<bool> is_in_previous_state(etcd::KeyValueStore& etcd, InodeId id, const CallContext& context);

}  // namespace sparsefs::metadata
