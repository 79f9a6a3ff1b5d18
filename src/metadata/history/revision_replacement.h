#pragma once

#include "metadata/history/history.h"

namespace sparsefs::metadata {

// Replaces the revision of the head and of its history entry by `replacement`, which has the same bytes; the sequence
// and the mtime stay. `upload_pins` (at most 100) pin the new chunks and stay pinned. Fails with kConflict if the head
// is no longer `expected` or the file is gone, and with kFenced if a pin is invalid or older than the record of the S3
// location.
Status replace_head_revision(etcd::KeyValueStore& etcd, InodeId id, const Head& expected,
                             const format::Revision& replacement,
                             std::span<const std::shared_ptr<UploadPin>> upload_pins, const CallContext& context);

// Replaces the revision of an entry that is not the head by `replacement`, which has the same bytes, and updates
// `stored`. `replacement` may reference the chunks of both entries and of `upload_pins`. They need no other pin,
// because it fails with kConflict unless both entries are unchanged.
Status replace_history_revision(etcd::KeyValueStore& etcd, StoredHistoryEntry& stored,
                                const format::Revision& replacement, const StoredHistoryEntry& reference,
                                std::span<const std::shared_ptr<UploadPin>> upload_pins, const CallContext& context);

}  // namespace sparsefs::metadata
