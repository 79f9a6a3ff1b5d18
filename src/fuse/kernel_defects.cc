#include "fuse/kernel_defects.h"

#include <algorithm>
#include <cstring>

#include "base/file.h"

namespace sparsefs::fuse {

std::string read_upstream_kernel_release() {
  // Ubuntu's release always has patch level 0. Its signature has the form "Ubuntu 6.8.0-45.45-generic 6.8.12".
  std::string text =
      read_file("/proc/version_signature").value_or(read_file("/proc/sys/kernel/osrelease").value_or(""));
  if (text.ends_with('\n')) text.pop_back();
  return text.substr(text.rfind(' ') + 1);
}

bool loses_direct_mapping_stores(const std::string& release) {
  // The first release of each series with the defect, and the first without it.
  static constexpr std::pair<const char*, const char*> kAffectedRanges[] = {
      {"6.6.0", "6.6.24"}, {"6.7.0", "6.7.12"}, {"6.8.0", "6.8.3"}};
  return std::ranges::any_of(kAffectedRanges, [&](const auto& range) {
    return strverscmp(release.c_str(), range.first) >= 0 && strverscmp(release.c_str(), range.second) < 0;
  });
}

}  // namespace sparsefs::fuse
