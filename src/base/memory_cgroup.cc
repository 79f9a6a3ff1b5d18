#include "base/memory_cgroup.h"

#include <unistd.h>

#include <ranges>

#include "base/word_reader.h"

namespace sparsefs {
namespace {

struct MemoryCgroup {
  std::filesystem::path path;
  bool is_version_1 = false;
};

// Each line is "HIERARCHY:CONTROLLERS:PATH".
std::optional<MemoryCgroup> parse_memory_cgroup(std::string_view control_groups) {
  std::optional<MemoryCgroup> unified_cgroup;
  for (const auto characters : std::views::split(control_groups, '\n')) {
    std::string_view line(characters);
    line.remove_prefix(line.find(':') + 1);
    const size_t separator_index = line.find(':');
    if (separator_index == std::string_view::npos) continue;
    const std::string_view path = line.substr(separator_index + 1);
    if (line.substr(0, separator_index).contains("memory")) return MemoryCgroup{path, /*is_version_1=*/true};
    if (separator_index == 0) unified_cgroup = {path};
  }
  return unified_cgroup;
}

// The path of a cgroup outside the reader's cgroup namespace begins with "/..".
bool contains_path(const std::filesystem::path& ancestor, const std::filesystem::path& path) {
  const auto [ancestor_end, remainder] = std::ranges::mismatch(ancestor, path);
  return ancestor_end == ancestor.end() && (remainder == path.end() || *remainder != "..");
}

}  // namespace

std::optional<std::filesystem::path> find_limited_cgroup(std::string_view control_groups,
                                                         std::span<const procfs::Mount> mounts, uint64_t memory_size) {
  const std::optional<MemoryCgroup> cgroup = parse_memory_cgroup(control_groups);
  if (!cgroup) return std::nullopt;
  const std::string_view type = cgroup->is_version_1 ? "cgroup" : "cgroup2";
  const std::string_view limit_name = cgroup->is_version_1 ? "memory.limit_in_bytes" : "memory.max";
  for (std::filesystem::path path = cgroup->path;; path = path.parent_path()) {
    for (const procfs::Mount& mount : mounts) {
      if (mount.type != type || !contains_path(mount.root, path)) continue;
      const std::string text =
          read_file(mount.mount_point / path.lexically_relative(mount.root) / limit_name).value_or("");
      if (WordReader(text).read_number().value_or(UINT64_MAX) < memory_size) return path;
    }
    if (!path.has_relative_path()) return std::nullopt;
  }
}

bool is_in_memory_cgroup(std::string_view control_groups, const std::filesystem::path& cgroup) {
  const std::optional<MemoryCgroup> task_cgroup = parse_memory_cgroup(control_groups);
  return task_cgroup && contains_path(cgroup, task_cgroup->path);
}

bool has_separate_memory_limit(procfs::TaskId id) {
  const uint64_t memory_size = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * getpagesize();
  const auto cgroup =
      find_limited_cgroup(read_file("/proc/self/cgroup").value_or(""), procfs::list_mounts(procfs::kSelf), memory_size);
  return cgroup && !is_in_memory_cgroup(read_file(std::format("/proc/{}/cgroup", id)).value_or(""), *cgroup);
}

}  // namespace sparsefs
