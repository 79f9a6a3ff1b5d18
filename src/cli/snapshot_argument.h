#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>

#include "base/result.h"

namespace sparsefs::cli {

// The DIRECTORY argument of a command on snapshots. It may have been removed, so queries go to the deepest directory
// on its path that exists.
class SnapshotDirectory {
 public:
  explicit SnapshotDirectory(const std::filesystem::path& path);

  bool is_removed() const { return !removed_path_.empty(); }
  // vfs/control/snapshot_queries.h lists the actions.
  Result<nlohmann::json> run_query(std::string_view action, const std::string& name = "") const;
  // `snapshot` is from a reply. These return the path of its directory, and that at which it is readable.
  std::filesystem::path get_directory_path(const nlohmann::json& snapshot) const;
  std::filesystem::path get_contents_path(const nlohmann::json& snapshot) const;
  // Returns the path of the snapshot that `argument` names, or `argument` itself if it contains a slash.
  Result<std::filesystem::path> resolve_snapshot_argument(const std::string& argument) const;

 private:
  std::filesystem::path base_path_;
  std::filesystem::path removed_path_;  // Relative to `base_path_`.
};

// True if `path` is a directory, or was one and still has snapshots.
bool is_directory_argument(const std::filesystem::path& path);

}  // namespace sparsefs::cli
