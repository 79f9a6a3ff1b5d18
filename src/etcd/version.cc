#include "etcd/version.h"

#include <algorithm>
#include <charconv>
#include <ranges>

namespace sparsefs::etcd {

bool has_fix(std::string_view version_text, std::initializer_list<Version> first_fixed_versions) {
  Version version{};
  for (auto [number, part] : std::views::zip(version, std::views::split(version_text, '.'))) {
    std::from_chars(part.data(), part.data() + part.size(), number);
  }
  const auto is_patch_of = [&](const Version& fix) {
    return version >= fix && version < Version{fix[0], fix[1] + 1, 0};
  };
  return version >= std::ranges::max(first_fixed_versions) || std::ranges::any_of(first_fixed_versions, is_patch_of);
}

}  // namespace sparsefs::etcd
