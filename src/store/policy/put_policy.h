#pragma once

// The durability rule of a put (docs/store.md, journal/put-durability.md).

#include "store/cluster/fragment.h"

namespace sparsefs::store {

// Returns the scheme of `configured` if its fragments fit on `usable_count` nodes. Otherwise returns the scheme with
// the same parity count and the most data fragments that fit, and at least one.
ErasureScheme select_write_scheme(const ChunkLayout& configured, size_t usable_count);

// Returns how many fragments must be durable on distinct nodes before the put succeeds. That is all of them, unless
// they are plain copies and fewer nodes are reachable: then one on each, and at least two.
size_t count_required_fragments(const ChunkLayout& layout, size_t reachable_count);

}  // namespace sparsefs::store
