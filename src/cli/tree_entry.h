#pragma once

#include <sys/stat.h>

#include <map>
#include <set>

#include "base/file.h"

// Access to directory trees through descriptors. No symlink inside a tree is followed, even if another user swaps one
// in while root works on the tree.
namespace sparsefs::cli {

struct OpenDirectory {
  File file;
  std::filesystem::path path;  // For messages.
  size_t depth = 0;            // Below the directory that was opened by its path.

  static Result<OpenDirectory> open(const std::filesystem::path& path);
  Result<OpenDirectory> open_subdirectory(const std::string& name) const;
  Result<File> open_file(const std::string& name, int flags) const;
  Result<struct stat> read_attributes() const;
  Result<struct stat> read_entry_attributes(const std::string& name) const;
  // Also true of a bind mount within one filesystem. An empty `name` stands for `file` itself.
  Result<bool> is_mount_point(const std::string& name) const;
  Result<std::string> read_symlink(const std::string& name) const;
  Result<std::set<std::string>> list_names() const;
  Result<std::map<std::string, mode_t>> list_types() const;
  Result<std::map<std::string, struct stat>> list_entries() const;
  // Returns the error in errno if `return_value`, that of a system call on the entry `name`, is negative.
  Status check_call(int64_t return_value, std::string_view verb, const std::string& name) const;
};

// Returns the S_IFMT bits of the entry `name`. Its `attributes` are those of a file that is open on this host, even if
// another host has replaced that; only `listed_types`, from list_types(), has the type of the replacement.
mode_t get_current_type(const std::map<std::string, mode_t>& listed_types, const std::string& name,
                        const struct stat& attributes);

enum class EntryDifference { kNone, kAttributes, kContents };

// Compares the mode and the owner.
EntryDifference compare_attributes(const struct stat& left, const struct stat& right);
// Compares the entries `name` of two directories on sparsefs, but not what is inside a subdirectory. It reads no file
// data, so files with equal bytes in different chunks differ. So does an open file that another host has replaced.
Result<EntryDifference> compare_entries(const std::string& name, const OpenDirectory& left,
                                        const struct stat& left_attributes, const OpenDirectory& right,
                                        const struct stat& right_attributes);

}  // namespace sparsefs::cli
