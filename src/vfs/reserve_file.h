#pragma once

#include <map>
#include <vector>

#include "base/file.h"

namespace sparsefs::vfs {

// A preallocated file for records that cannot be stored elsewhere, as on a full disk. It has at most one line for each
// key, which is never 0, and each change is one write within a page. Not thread-safe.
class ReserveFile {
 public:
  static constexpr size_t kSlotCount = 1024;
  static constexpr size_t kMaxLineLength = 1015;

  // With an empty `path`, nothing is stored.
  explicit ReserveFile(std::filesystem::path path) : path_(std::move(path)) {}

  // Allocates the file if necessary, and returns its lines. Changes none of them. Must precede the other calls, also
  // after another process has changed the file.
  std::vector<std::string> load_lines();
  // Fails with kNoSpace if kSlotCount other keys have a line, and with kTooLarge past kMaxLineLength.
  Status put_line(uint64_t key, std::string_view line);
  void erase_line(uint64_t key);
  void erase_all_lines();

 private:
  Status write_slot(size_t index, uint64_t key, std::string_view line);

  const std::filesystem::path path_;
  File file_;
  std::map<uint64_t, size_t> slot_indexes_;
  std::vector<size_t> free_indexes_;
};

}  // namespace sparsefs::vfs
