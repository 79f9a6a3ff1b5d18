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

bool has_lease(FileIdentity file, TaskId holder_id) {
  constexpr size_t kMaxInspectedDescriptorCount = 64;
  std::vector<int> descriptors = list_descriptors(holder_id).value_or(std::vector<int>{});
  std::ranges::sort(descriptors, std::greater());
  for (const int descriptor : descriptors | std::views::take(kMaxInspectedDescriptorCount)) {
    const std::string text = read_file(std::format("/proc/{}/fdinfo/{}", holder_id, descriptor)).value_or("");
    const std::optional<DescriptorState> state = parse_descriptor_state(text);
    if (!state || state->inode_number != file.inode_number) continue;
    const auto is_mount_of_file = [&, mount_id = state->mount_id](const Mount& mount) {
      return mount.id == mount_id && mount.device == file.device;
    };
    if (std::ranges::any_of(list_mounts(holder_id), is_mount_of_file)) return contains_lease(text, file);
  }
  // A close removes its descriptor before the FLUSH, and a mapping needs none.
  return contains_lease(read_file("/proc/locks").value_or(""), file);
}

}  // namespace sparsefs::procfs
