#pragma once

#include <map>
#include <vector>

#include "base/file.h"
#include "metadata/inode.h"

namespace sparsefs::vfs {

// A preallocated file for the lines that DiscardLog cannot append, as on a full disk. It has at most one line for each
// inode, and each change is one write within a page. Not thread-safe.
class DiscardLogReserve {
 public:
  static constexpr size_t kSlotCount = 1024;
  static constexpr size_t kMaxLineLength = 1015;

  // With an empty `path`, nothing is stored.
  explicit DiscardLogReserve(std::filesystem::path path) : path_(std::move(path)) {}

  // Allocates the file if necessary, and returns its lines. Changes none of them. Must precede the other calls, also
  // after another process has changed the file.
  std::vector<std::string> load_lines();
  // Fails with kNoSpace if kSlotCount other inodes have a line.
  Status put_line(metadata::InodeId inode_id, std::string_view line);
  void erase_line(metadata::InodeId inode_id);
  void erase_all_lines();

 private:
  Status write_slot(size_t index, metadata::InodeId inode_id, std::string_view line);

  const std::filesystem::path path_;
  File file_;
  std::map<metadata::InodeId, size_t> slot_indexes_;
  std::vector<size_t> free_indexes_;
};

}  // namespace sparsefs::vfs
