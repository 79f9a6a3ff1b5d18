#pragma once

#include <cstdint>
#include <optional>

namespace sparsefs {

// This process's soft RLIMIT_AS, at which an allocation fails and ends the process.
std::optional<uint64_t> get_address_space_limit();
// Whether less than 1 / `divisor` of that limit is free. False if there is no limit.
bool is_address_space_low(uint64_t divisor);

}  // namespace sparsefs
