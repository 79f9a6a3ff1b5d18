#pragma once

#include "base/file.h"
#include "base/procfs.h"

namespace sparsefs::store_server {

// A store node's data directory, locked against other processes, and the identity that it is bound to.
class DataDirectory {
 public:
  // Creates the directory if it is missing. Fails with kConflict if another process uses it.
  static Result<DataDirectory> open(const std::filesystem::path& path);

  // "CLUSTER_ID/NAME", or empty for a new directory.
  const std::string& identity() const { return identity_; }
  Status write_identity(const std::string& identity);

  // The directory's path from the root of its filesystem: "/data" for /mnt/disk/data if a disk is mounted at
  // /mnt/disk. Empty if /proc does not tell.
  const std::string& path_in_filesystem() const { return path_in_filesystem_; }
  // The mount point of the mount that holds the directory, escaped likewise and with a trailing slash.
  const std::string& mount_point() const { return mount_point_; }
  // Whether the directory is at or below `mount_point`, an earlier mount_point(), at which nothing is mounted now.
  bool is_below_unused_mount_point(std::string_view mount_point) const;

 private:
  std::filesystem::path path_;
  File lock_;
  std::string identity_;
  std::string path_in_filesystem_;
  std::string escaped_path_;  // Canonical, with a trailing slash.
  std::string mount_point_;
};

// Returns the path of the canonical `directory` from the root of its filesystem, with the escapes that `mounts` use.
// Returns an empty string if no mount contains it.
std::string find_path_in_filesystem(const std::vector<procfs::Mount>& mounts, std::string_view directory);

// True if a directory that was at `registered_path` in its filesystem is at `current_path` because that filesystem is
// not mounted, so that the directory is on the one that holds the mount point.
bool is_under_missing_mount(std::string_view registered_path, std::string_view current_path);

}  // namespace sparsefs::store_server
