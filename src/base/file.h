#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <utility>

#include "base/buffer.h"
#include "base/result.h"
#include "base/units.h"

namespace sparsefs {

// Owns a file descriptor.
class File {
 public:
  File() = default;
  explicit File(int descriptor) : descriptor_(descriptor) {}
  File(File&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  File& operator=(File&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~File();

  // Adds O_CLOEXEC to `flags`.
  static Result<File> open(const std::filesystem::path& path, int flags, mode_t mode = 0600);

  int descriptor() const { return descriptor_; }
  // Fills all of `output`; reaching the end of the file first is kIo.
  Status read_at(uint64_t offset, MutableByteSpan output) const;
  Status write_at(uint64_t offset, ByteSpan bytes) const;
  Status sync() const;
  // Takes an exclusive flock(), which lasts while the file is open. Fails with kUnavailable if another open file
  // still holds it at `deadline`.
  Status lock(Deadline deadline) const;

 private:
  int descriptor_ = -1;
};

Result<std::string> read_file(const std::filesystem::path& path);
// Replaces `path` atomically and durably.
Status write_file(const std::filesystem::path& path, std::string_view contents, mode_t mode = 0600);
// Creates `path` and its missing parents, and restricts `path` to its owner.
Status create_private_directory(const std::filesystem::path& path);

}  // namespace sparsefs
