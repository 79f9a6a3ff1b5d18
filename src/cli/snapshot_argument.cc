#include "cli/snapshot_argument.h"

#include "etcd/etcd_gateway.h"
#include "fuse/control_client.h"
#include "vfs/control/control_names.h"

namespace sparsefs::cli {
namespace {

// Unlike a stat, an open notices at once that another host has removed the directory.
bool is_missing(const std::filesystem::path& path) {
  return has_error_code(File::open(path, O_RDONLY | O_DIRECTORY), ErrorCode::kNotFound);
}

}  // namespace

SnapshotDirectory::SnapshotDirectory(const std::filesystem::path& path) {
  for (const std::filesystem::path& component : path) {
    if (component.empty() || component == ".") continue;
    (is_removed() || is_missing(base_path_ / component) ? removed_path_ : base_path_) /= component;
  }
  if (base_path_.empty()) base_path_ = ".";
}

Result<nlohmann::json> SnapshotDirectory::run_query(std::string_view action, const std::string& name) const {
  if (name.size() > NAME_MAX) {
    return make_error(ErrorCode::kNameTooLong, "the name has {} bytes, and the limit is {}", name.size(), NAME_MAX);
  }
  return fuse::query_mount(base_path_, {{"command", "snapshot"},
                                        {"action", action},
                                        {"path", etcd::encode_base64(removed_path_.string())},
                                        {"name", etcd::encode_base64(name)}});
}

std::filesystem::path SnapshotDirectory::get_directory_path(const nlohmann::json& snapshot) const {
  const std::string path = etcd::decode_base64(snapshot["path"].get<std::string>());
  return path.empty() ? base_path_ : base_path_ / path;
}

std::filesystem::path SnapshotDirectory::get_contents_path(const nlohmann::json& snapshot) const {
  if (snapshot["is_detached"]) {
    return base_path_ / vfs::kControlDirectoryName / vfs::kDetachedSnapshotsDirectoryName /
           etcd::decode_base64(snapshot["qualified_name"].get<std::string>());
  }
  return get_directory_path(snapshot) / vfs::kControlDirectoryName / vfs::kSnapshotsDirectoryName /
         etcd::decode_base64(snapshot["name"].get<std::string>());
}

Result<std::filesystem::path> SnapshotDirectory::resolve_snapshot_argument(const std::string& argument) const {
  if (argument.contains('/')) return argument;
  return get_contents_path(TRY(run_query("find", argument)));
}

bool is_directory_argument(const std::filesystem::path& path) {
  if (std::error_code error; !is_missing(path)) return is_directory(path, error);
  const auto snapshots = SnapshotDirectory(path).run_query("list");
  return snapshots && !snapshots->empty();
}

}  // namespace sparsefs::cli
