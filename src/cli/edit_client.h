#pragma once

#include <nlohmann/json.hpp>

#include "base/file.h"

namespace sparsefs::cli {

// The client's side of one edit; docs/transactions.md has the protocol. Destruction ends the edit.
class EditClient {
 public:
  // A symlink is followed, and `path` may be new.
  static Result<std::unique_ptr<EditClient>> create(const std::filesystem::path& path, bool replaces_head);
  ~EditClient();

  // Creates the working copy, and returns its path.
  Result<std::filesystem::path> start() const;
  // The same with a clone of `source` as the working copy.
  Status start_from(const std::filesystem::path& source) const;
  // Instead of a working copy, publish() merges the regular files `clones`.
  Status start_merge(std::span<const std::string> clones) const;
  Status publish() const;

 private:
  // `file` must be on the mount of the lease.
  Status send_query(const File& file, nlohmann::json query) const;
  Status send_query(const std::filesystem::path& path, nlohmann::json query) const;

  std::filesystem::path target_;
  std::filesystem::path directory_;
  uint64_t id_ = 0;
  File lease_;
};

}  // namespace sparsefs::cli
