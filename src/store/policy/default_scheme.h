#pragma once

#include "store/cluster/fragment.h"

namespace sparsefs::store {

// Whether the fragments of `scheme` fit in racks of `rack_sizes`, with at most its parity count in each.
bool survives_rack_loss(std::span<const size_t> rack_sizes, ErasureScheme scheme);

// Returns the code that `deploy` and `cluster up` choose for store machines in racks of `rack_sizes`: up to three
// copies below 6 machines, then 4+2, and from 30 on 12+3, unless only 4+2 survives the loss of a rack. An existing
// cluster keeps its `current` code if that is an erasure code and fits.
ErasureScheme choose_default_scheme(std::span<const size_t> rack_sizes, std::optional<ErasureScheme> current = {});

// Tells the operator what happens to the stored data when the configured code changes.
std::string describe_scheme_change(ErasureScheme previous, ErasureScheme next);

}  // namespace sparsefs::store
