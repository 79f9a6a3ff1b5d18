#include "vfs/file_references.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <cctype>
#include <filesystem>
#include <format>
#include <ranges>
#include <vector>

#include "base/file.h"

namespace sparsefs::vfs {
namespace {

using std::filesystem::path;

// A process that has exited has no references; any other failure leaves them unknown.
bool has_exited(int error_number) { return error_number == ENOENT || error_number == ESRCH; }

class ReferenceScanner {
 public:
  ReferenceScanner(dev_t device, ino_t inode_number)
      : device_(device),
        inode_number_(inode_number),
        mapping_fields_(std::format(" {:02x}:{:02x} {} ", major(device), minor(device), inode_number)) {}

  FileReferences scan_processes() {
    for (const path& process : list_numbered_entries("/proc")) {
      // A process whose main thread has exited shows its descriptors and mappings only in its other threads.
      if (!scan_task(process)) {
        for (const path& thread : list_numbered_entries(process / "task")) {
          if (scan_task(thread)) break;
        }
      }
      if (references_.has_descriptor) break;
    }
    return references_;
  }

 private:
  std::vector<path> list_numbered_entries(const path& directory) {
    std::vector<path> entries;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
         entry.increment(error)) {
      if (std::isdigit(entry->path().filename().native().front()) != 0) entries.push_back(entry->path());
    }
    if (error && !has_exited(error.value())) references_.is_complete = false;
    return entries;
  }

  // Returns false if the task has no address space.
  bool scan_task(const path& task) {
    for (const path& descriptor : list_numbered_entries(task / "fd")) scan_descriptor(descriptor);
    const Result<std::string> mappings = read_file(task / "maps");
    if (!mappings && std::filesystem::exists(task, ignored_error_)) references_.is_complete = false;
    if (mappings) scan_mappings(*mappings);
    return !mappings || !mappings->empty();
  }

  void scan_descriptor(const path& descriptor) {
    struct statx attributes{};
    if (statx(AT_FDCWD, descriptor.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &attributes) != 0) {
      // Other errors come from the filesystem of that descriptor, and this mount gives none.
      if (errno == EACCES && !std::filesystem::read_symlink(descriptor, ignored_error_).has_filename()) {
        references_.is_complete = false;
      }
    } else if (attributes.stx_ino == inode_number_ &&
               makedev(attributes.stx_dev_major, attributes.stx_dev_minor) == device_) {
      references_.has_descriptor = true;
    }
  }

  // A line is "ADDRESSES PERMISSIONS OFFSET DEVICE INODE PATH", and PERMISSIONS ends in 's' or 'p'.
  void scan_mappings(std::string_view mappings) {
    for (const auto characters : std::views::split(mappings, '\n')) {
      const std::string_view line(characters);
      const size_t permissions_end = line.find(' ', line.find(' ') + 1);
      const size_t offset_end = line.find(' ', permissions_end + 1);
      if (offset_end == std::string_view::npos || !line.substr(offset_end).starts_with(mapping_fields_)) continue;
      (line[permissions_end - 1] == 's' ? references_.has_shared_mapping : references_.has_private_mapping) = true;
    }
  }

  const dev_t device_;
  const ino_t inode_number_;
  const std::string mapping_fields_;
  FileReferences references_;
  std::error_code ignored_error_;
};

}  // namespace

FileReferences scan_file_references(dev_t device, ino_t inode_number) {
  return ReferenceScanner(device, inode_number).scan_processes();
}

}  // namespace sparsefs::vfs
