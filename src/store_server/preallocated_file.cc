#include "store_server/preallocated_file.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <cstdio>

#include "base/file.h"

namespace sparsefs::store_server {
namespace {

constexpr size_t kGrowthReserve = 16 * kKiB;

// A failed allocation is no error: the blocks that the file has may suffice.
Result<File> open_preallocated_file(const std::string& path, size_t content_size) {
  File file = TRY(File::open(path, O_WRONLY | O_CREAT));
  disable_copy_on_write(file);
  std::ignore = ::fallocate(file.descriptor(), 0, 0, content_size + kGrowthReserve);
  return file;
}

}  // namespace

void disable_copy_on_write(const File& file) {
  int flags = 0;
  if (::ioctl(file.descriptor(), FS_IOC_GETFLAGS, &flags) != 0) return;
  flags |= FS_NOCOW_FL;
  ::ioctl(file.descriptor(), FS_IOC_SETFLAGS, &flags);
}

Status write_preallocated_json(const std::filesystem::path& path, std::string json) {
  const std::string spare_path = path.string() + ".spare";
  const size_t content_size = json.size();
  const File directory = TRY(File::open(path.parent_path(), O_RDONLY | O_DIRECTORY));
  // Until the exchange of a killed process is durable, a power loss makes the spare file the current one again.
  TRY(directory.sync());
  const File file = TRY(open_preallocated_file(spare_path, content_size));
  const off_t file_size = ::lseek(file.descriptor(), 0, SEEK_END);
  if (file_size < 0) return make_system_error("cannot get the size of " + spare_path);
  json.resize(std::max<size_t>(content_size, file_size), ' ');
  TRY(file.write_at(0, as_byte_span(json)));
  TRY(file.sync());
  // The exchange fails if `path` does not exist, or if the filesystem does not support it.
  if (::renameat2(AT_FDCWD, spare_path.c_str(), AT_FDCWD, path.c_str(), RENAME_EXCHANGE) != 0 &&
      ::rename(spare_path.c_str(), path.c_str()) != 0) {
    return make_system_error("cannot replace " + path.string());
  }
  std::ignore = open_preallocated_file(spare_path, content_size);
  return directory.sync();
}

}  // namespace sparsefs::store_server
