#include "cli/edit_client.h"

#include <sys/stat.h>

#include <map>
#include <ranges>

#include "cli/tree_entry.h"
#include "etcd/etcd_gateway.h"
#include "fuse/control_client.h"

namespace sparsefs::cli {
namespace {

// That many names of any length fit into one query.
constexpr size_t kNamesPerQuery = 40;
constexpr int kMaxSymlinkCount = 40;

// Also follows a symlink to a name that does not exist, as an open with O_CREAT does.
Result<std::filesystem::path> resolve_path(std::filesystem::path path) {
  for (int count = 0; count < kMaxSymlinkCount; ++count) {
    std::error_code error;
    std::filesystem::path resolved = weakly_canonical(absolute(path, error), error);
    if (error) return make_error(ErrorCode::kIo, "cannot resolve {}: {}", path.string(), error.message());
    if (!resolved.has_filename()) resolved = resolved.parent_path();
    if (!is_symlink(resolved, error)) return resolved;
    path = resolved.parent_path() / read_symlink(resolved, error);
  }
  return make_error(ErrorCode::kIo, "cannot resolve {}: too many symlinks", path.string());
}

// The mount would change what such a path covers.
Status check_not_mount_point(const std::filesystem::path& path) {
  const Result<bool> is_mount_point = TRY(OpenDirectory::open(path.parent_path())).is_mount_point(path.filename());
  if (has_error_code(is_mount_point, ErrorCode::kNotFound) || !TRY(is_mount_point)) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} is a mount point, and an edit needs its parent", path.string());
}

}  // namespace

Result<std::unique_ptr<EditClient>> EditClient::create(const std::filesystem::path& path, bool replaces_head) {
  auto client = std::make_unique<EditClient>();
  const std::filesystem::path& target = client->target_ = TRY(resolve_path(path));
  TRY(check_not_mount_point(target));
  const nlohmann::json edit = TRY(fuse::query_mount(target.parent_path(),
                                                    {{"command", "edit"},
                                                     {"action", "create"},
                                                     {"names", {etcd::encode_base64(target.filename().string())}},
                                                     {"replace", replaces_head}},
                                                    O_RDONLY | O_DIRECTORY));
  client->id_ = edit["edit"];
  client->directory_ = target.parent_path() / edit["path"].get<std::string>();
  client->lease_ = TRY(File::open(client->directory_ / "lease", O_RDONLY));
  return client;
}

EditClient::~EditClient() {
  // Otherwise maintenance sees that the lease is closed.
  if (lease_.descriptor() >= 0) std::ignore = send_query(lease_, {{"action", "end"}});
}

Status EditClient::send_query(const File& file, nlohmann::json query) const {
  query.update({{"command", "edit"}, {"edit", id_}});
  TRY(fuse::query_open_file(file, target_, query));
  return {};
}

Status EditClient::send_query(const std::filesystem::path& path, nlohmann::json query) const {
  const File file = TRY(File::open(path, O_RDONLY | O_NONBLOCK));
  struct stat attributes{};
  struct stat lease_attributes{};
  if (::fstat(file.descriptor(), &attributes) != 0 || ::fstat(lease_.descriptor(), &lease_attributes) != 0) {
    return make_system_error("fstat");
  }
  if (attributes.st_dev == lease_attributes.st_dev) return send_query(file, std::move(query));
  return make_error(ErrorCode::kInvalidArgument, "{} is not on the mount of {}", path.string(), target_.string());
}

Result<std::filesystem::path> EditClient::start() const {
  TRY(send_query(lease_, {{"action", "start"}}));
  return directory_ / "0" / target_.filename();
}

Status EditClient::start_from(const std::filesystem::path& source) const {
  return send_query(source, {{"action", "start_from"}});
}

Status EditClient::start_merge(std::span<const std::string> clones) const {
  TRY(send_query(lease_, {{"action", "start"}, {"part_count", 0}}));
  std::map<std::filesystem::path, std::vector<std::string>> names_by_directory;
  // The mount looks the names up in parallel.
  for (const std::filesystem::path path : clones) {
    names_by_directory[path.has_parent_path() ? path.parent_path() : "."].push_back(
        etcd::encode_base64(path.filename().string()));
  }
  for (const auto& [directory, names] : names_by_directory) {
    for (const auto batch : names | std::views::chunk(kNamesPerQuery)) {
      TRY(send_query(directory, {{"action", "add_clones"}, {"names", std::vector(batch.begin(), batch.end())}}));
    }
  }
  return {};
}

Status EditClient::publish() const { return send_query(lease_, {{"action", "publish"}}); }

}  // namespace sparsefs::cli
