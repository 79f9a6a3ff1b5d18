#pragma once

#include "overlay/range_reader.h"

namespace sparsefs::overlay {

// False if `edit`, which must be in place, only fills holes and repeats bytes of its base. Reads nothing if the base
// has no hole, and stops at the first difference. A last byte that is zero and follows a hole counts as part of it.
Result<bool> changes_base_data(const Edit& edit, const RangeReader& reader, format::ExtentTrees& trees,
                               const CallContext& context);

}  // namespace sparsefs::overlay
