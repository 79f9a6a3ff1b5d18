#pragma once

#include <array>
#include <initializer_list>
#include <string_view>

namespace sparsefs::etcd {

using Version = std::array<int, 3>;

// `first_fixed_versions` has the first fixed release of each minor version, in ascending order. Later minor versions
// have the fix too.
bool has_fix(std::string_view version_text, std::initializer_list<Version> first_fixed_versions);

}  // namespace sparsefs::etcd
