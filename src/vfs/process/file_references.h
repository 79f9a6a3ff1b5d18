#pragma once

#include <sys/types.h>

#include <bitset>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>

#include "base/procfs.h"

namespace sparsefs::vfs {

// How the processes that /proc shows refer to one file.
struct FileReferences {
  bool has_descriptor = false;
  bool has_private_mapping = false;
  bool has_shared_mapping = false;
  uint32_t holder_id = 0;  // A thread that has a descriptor.
  // In ticks. Of the newest process of the mount's user that could not be inspected.
  std::optional<uint64_t> untraceable_start_time;
  std::optional<uint64_t> uninspected_start_time;  // The same for any user.
  bool has_blocked_process = false;                // Its mappings could not be read in time.
};

// The values of O_ACCMODE with which a descriptor counts. One with O_PATH never does.
using AccessModes = std::bitset<4>;
using AccessModesByInode = std::map<ino_t, AccessModes>;
inline constexpr AccessModes kAllAccessModes{0b1111};

using ReferencesByInode = std::map<ino_t, FileReferences>;

// Like procfs::list_mappings(). kUnavailable stands for a blocked process.
using ListMappings = std::function<Result<std::vector<procfs::Mapping>>(procfs::TaskId)>;

// Reads the descriptors and mappings of every process, and stops once each file has a descriptor. It sends no
// request to any filesystem but /proc.
ReferencesByInode scan_file_references(dev_t device, const AccessModesByInode& files,
                                       const ListMappings& list_mappings);
// Reads one descriptor table. False if unknown.
bool has_file_descriptor(uint32_t thread_id, dev_t device, ino_t inode_number, AccessModes modes);

}  // namespace sparsefs::vfs
