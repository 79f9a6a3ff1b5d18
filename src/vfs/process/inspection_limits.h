#pragma once

#include <optional>
#include <string>

namespace sparsefs::vfs {

// Says what /proc hides about the mount's callers, with the effect and what to change. Nothing if it hides nothing.
std::optional<std::string> describe_inspection_limit();

}  // namespace sparsefs::vfs
