#include "cli/edit_client.h"

#include <sys/stat.h>

#include <map>
#include <ranges>

#include "cli/resolved_path.h"
#include "cli/tree_entry.h"
#include "etcd/etcd_gateway.h"
#include "fuse/control_client.h"

namespace sparsefs::cli {
namespace {

// That many names of any length fit into one query.
constexpr size_t kNamesPerQuery = 40;

// The mount would change what such a path covers.
Status check_not_mount_point(ResolvedPath& target) {
  if (target.entry.descriptor() < 0 || !TRY(OpenDirectory{std::move(target.entry), target.path}.is_mount_point(""))) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument, "{} is a mount point, and an edit needs its parent",
                    target.path.string());
}

Result<nlohmann::json> send_creation(const ResolvedPath& target, bool replaces_head) {
  nlohmann::json query{{"command", "edit"},
                       {"action", "create"},
                       {"names", {etcd::encode_base64(target.path.filename().string())}},
                       {"replace", replaces_head}};
  Result<File> handle = open_relative(target.parent, ".", O_RDONLY);
  if (has_error_code(handle, ErrorCode::kPermissionDenied)) {
    struct stat attributes{};
    if (::fstat(target.parent.descriptor(), &attributes) != 0) return make_system_error("fstat");
    query["parent"] = attributes.st_ino;
    if (auto file = open_relative(target.parent, target.path.filename(), O_RDONLY)) handle = std::move(file);
  }
  return fuse::query_open_file(TRY(std::move(handle)), target.path.parent_path(), query);
}

}  // namespace

Result<std::unique_ptr<EditClient>> EditClient::create(const std::filesystem::path& path, bool replaces_head) {
  auto client = std::make_unique<EditClient>();
  ResolvedPath target = TRY(resolve_path(path));
  TRY(check_not_mount_point(target));
  const nlohmann::json edit = TRY(send_creation(target, replaces_head));
  client->target_ = target.path;
  client->id_ = edit["edit"];
  client->directory_ = target.path.parent_path() / edit["path"].get<std::string>();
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
