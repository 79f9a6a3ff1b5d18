#include "fuse/kernel_defects.h"

#include <algorithm>
#include <cstring>
#include <span>

#include "base/file.h"

namespace sparsefs::fuse {
namespace {

// The first release with a defect, and the first without it.
using ReleaseRange = std::pair<const char*, const char*>;

bool is_release_in_ranges(const std::string& release, std::span<const ReleaseRange> ranges) {
  return std::ranges::any_of(ranges, [&](const ReleaseRange& range) {
    return strverscmp(release.c_str(), range.first) >= 0 && strverscmp(release.c_str(), range.second) < 0;
  });
}

}  // namespace

std::string read_upstream_kernel_release() {
  // Ubuntu's release always has patch level 0. Its signature has the form "Ubuntu 6.8.0-45.45-generic 6.8.12".
  std::string text =
      read_file("/proc/version_signature").value_or(read_file("/proc/sys/kernel/osrelease").value_or(""));
  if (text.ends_with('\n')) text.pop_back();
  return text.substr(text.rfind(' ') + 1);
}

bool loses_direct_mapping_stores(const std::string& release) {
  static constexpr ReleaseRange kAffectedRanges[] = {{"6.6.0", "6.6.24"}, {"6.7.0", "6.7.12"}, {"6.8.0", "6.8.3"}};
  return is_release_in_ranges(release, kAffectedRanges);
}

bool loses_passthrough_extensions(const std::string& release) {
  static constexpr ReleaseRange kAffectedRanges[] = {{"6.9.0", "6.11.6"}, {"6.12.0-rc1", "6.12.0-rc5"}};
  return is_release_in_ranges(release, kAffectedRanges);
}

}  // namespace sparsefs::fuse
