#include "base/file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <thread>

namespace sparsefs {

File::~File() {
  if (descriptor_ >= 0) ::close(descriptor_);
}

Result<File> File::open(const std::filesystem::path& path, int flags, mode_t mode) {
  const int descriptor = ::open(path.c_str(), flags | O_CLOEXEC, mode);
  if (descriptor < 0) return make_system_error("cannot open " + path.string());
  return File(descriptor);
}

Status File::read_at(uint64_t offset, MutableByteSpan output) const {
  while (!output.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(::pread(descriptor_, output.data(), output.size(), offset));
    if (count < 0) return make_system_error("pread");
    if (count == 0) return make_error(ErrorCode::kIo, "pread: unexpected end of file at offset {}", offset);
    output = output.subspan(count);
    offset += count;
  }
  return {};
}

Status File::write_at(uint64_t offset, ByteSpan bytes) const {
  while (!bytes.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(::pwrite(descriptor_, bytes.data(), bytes.size(), offset));
    if (count < 0) return make_system_error("pwrite");
    bytes = bytes.subspan(count);
    offset += count;
  }
  return {};
}

Status File::sync() const {
  if (::fsync(descriptor_) != 0) return make_system_error("fsync");
  return {};
}

Status File::lock(Deadline deadline) const {
  while (::flock(descriptor_, LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return make_system_error("flock");
    if (SteadyClock::now() >= deadline) return make_error(ErrorCode::kUnavailable, "another process holds the lock");
    std::this_thread::sleep_for(Duration(10));
  }
  return {};
}

Result<std::string> read_file(const std::filesystem::path& path) {
  const File file = TRY(File::open(path, O_RDONLY));
  std::string contents;
  std::array<char, 65536> block{};
  while (const ssize_t count = TEMP_FAILURE_RETRY(::read(file.descriptor(), block.data(), block.size()))) {
    if (count < 0) return make_system_error("cannot read " + path.string());
    contents.append(block.data(), count);
  }
  return contents;
}

Status write_file(const std::filesystem::path& path, std::string_view contents, mode_t mode) {
  const std::string temporary_path = path.string() + ".tmp";
  const File file = TRY(File::open(temporary_path, O_WRONLY | O_CREAT | O_TRUNC, mode));
  TRY(file.write_at(0, as_byte_span(contents)));
  TRY(file.sync());
  if (::rename(temporary_path.c_str(), path.c_str()) != 0) return make_system_error("cannot replace " + path.string());
  const File directory = TRY(File::open(path.has_parent_path() ? path.parent_path() : ".", O_RDONLY | O_DIRECTORY));
  return directory.sync();
}

Status create_private_directory(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (!error) std::filesystem::permissions(path, std::filesystem::perms::owner_all, error);
  if (error) return make_error(ErrorCode::kIo, "cannot create directory {}: {}", path.string(), error.message());
  return {};
}

}  // namespace sparsefs
