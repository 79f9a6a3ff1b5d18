#include "base/procfs_leases.h"

#include <sys/sysmacros.h>

#include <algorithm>
#include <ranges>

namespace sparsefs::procfs {

bool contains_lease(std::string_view text, FileIdentity file) {
  const std::string field =
      std::format(" {:02x}:{:02x}:{} ", major(file.device), minor(file.device), file.inode_number);
  return std::ranges::any_of(std::views::split(text, '\n'), [&](const auto& characters) {
    const std::string_view line(characters);
    return line.contains(" LEASE ") && line.contains(field);
  });
}

bool has_leased_descriptor(TaskId id, FileIdentity file) {
  return std::ranges::any_of(list_descriptors(id).value_or(std::vector<int>{}), [&](int descriptor) {
    return contains_lease(read_file(std::format("/proc/{}/fdinfo/{}", id, descriptor)).value_or(""), file);
  });
}

bool has_lease(FileIdentity file) { return contains_lease(read_file("/proc/locks").value_or(""), file); }

}  // namespace sparsefs::procfs
