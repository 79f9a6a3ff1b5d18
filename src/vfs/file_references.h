#pragma once

#include <sys/types.h>

namespace sparsefs::vfs {

// How the processes that /proc shows refer to one file.
struct FileReferences {
  bool is_complete = true;  // False if a process could not be inspected.
  bool has_descriptor = false;
  bool has_private_mapping = false;
  bool has_shared_mapping = false;
};

// Reads the descriptors and mappings of every process, and stops at the first descriptor of the file. It sends no
// request to any filesystem but /proc.
FileReferences scan_file_references(dev_t device, ino_t inode_number);

}  // namespace sparsefs::vfs
