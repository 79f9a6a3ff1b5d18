#pragma once

#include <optional>

#include "etcd/key_value_store.h"

// A restore deletes every pin. Until the first collection after it, the chunks of those pins are all there, so a host
// may pin a revision again that no other key retains.
namespace sparsefs::metadata {

struct RestoreGrace {
  etcd::Sequence sequence_offset = 0;  // Of the restore.
  etcd::Compare condition;             // Holds until end_restore_grace().
};

// Returns nothing if there was no restore, or if a collection has followed the last one.
Result<std::optional<RestoreGrace>> find_restore_grace(etcd::KeyValueStore& etcd, const CallContext& context);
// Must precede the read of the roots of a sweep.
Status end_restore_grace(etcd::KeyValueStore& etcd, const CallContext& context);

}  // namespace sparsefs::metadata
