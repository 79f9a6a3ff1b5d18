#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/file.h"
#include "base/hash.h"
#include "cli/command.h"
#include "cli/file_clone.h"
#include "cli/tree_copy.h"
#include "cli/user_attributes.h"
#include "fuse/control_client.h"

namespace sparsefs::cli {
namespace {

// Between two mounts, copy_file_range would succeed by moving all the data.
Status check_target(const std::filesystem::path& path, dev_t source_device) {
  // Unlike lstat(2), an open does not use a cached name.
  if (File::open(path, O_PATH | O_NOFOLLOW)) return make_error(ErrorCode::kExists, "{} exists", path.string());
  struct stat attributes{};
  if (stat((path.parent_path() / ".").c_str(), &attributes) != 0)
    return make_system_error("cannot create " + path.string());
  if (attributes.st_dev == source_device) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} is not on the mount of SOURCE; use cp", path.string());
}

// Setting an attribute needs write permission by the mode, also through a writable descriptor.
Status copy_user_attributes(const File& source, const std::filesystem::path& source_path, const File& target,
                            const std::filesystem::path& target_path) {
  const metadata::ExtendedAttributes user_attributes = TRY(read_user_attributes(source, source_path));
  if (user_attributes.empty()) return {};
  struct stat attributes{};
  if (fstat(target.descriptor(), &attributes) != 0) return make_system_error("fstat");
  if (fchmod(target.descriptor(), S_IRUSR | S_IWUSR) != 0) return make_system_error("fchmod");
  TRY(replace_user_attributes(target, target_path, user_attributes));
  if (fchmod(target.descriptor(), attributes.st_mode & ALLPERMS) != 0) return make_system_error("fchmod");
  return {};
}

class CloneCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    arguments.add_required("SOURCE", &source_path_, "A file, directory or snapshot on a mount");
    arguments.add_required("TARGET", &target_path_, "A new name on the same mount");
  }

  Status run(const std::stop_token& stop_token) override {
    TRY(fuse::query_mount(source_path_, {{"command", "stats"}}));
    const File source = TRY(File::open(source_path_, O_RDONLY));
    struct stat attributes{};
    if (fstat(source.descriptor(), &attributes) != 0) return make_system_error("fstat");
    if (S_ISDIR(attributes.st_mode) && !target_path_.has_filename()) target_path_ = target_path_.parent_path();
    TRY(check_target(target_path_, attributes.st_dev));
    if (S_ISDIR(attributes.st_mode)) return clone_tree(source_path_, target_path_, stop_token);
    if (TRY(create_clone(source, attributes.st_mode & 0777, /*may_share_tree=*/true, stop_token))) return {};
    TRY(create_clone(source, attributes.st_mode & 0777, /*may_share_tree=*/false, stop_token));
    return {};
  }

 private:
  // TARGET appears whole or not at all. Returns false, and creates nothing, if the revision whose tree it would share
  // has left the history. The handle `source` still pins its chunks.
  Result<bool> create_clone(const File& source, mode_t mode, bool may_share_tree,
                            const std::stop_token& stop_token) const {
    const std::filesystem::path temporary_path = target_path_.parent_path() / (".clone-" + generate_random_id());
    File target = TRY(File::open(temporary_path, O_WRONLY | O_CREAT | O_EXCL, mode));
    Result<bool> result = fill_clone(source, std::move(target), temporary_path, may_share_tree, stop_token);
    if (result.value_or(false) &&
        renameat2(AT_FDCWD, temporary_path.c_str(), AT_FDCWD, target_path_.c_str(), RENAME_NOREPLACE) != 0) {
      result = make_system_error("cannot create " + target_path_.string());
    }
    if (!result.value_or(false)) unlink(temporary_path.c_str());
    return result;
  }

  // If SOURCE gets a commit during the copy, the origin is outdated, and a merge fails.
  Result<bool> fill_clone(const File& source, File clone, const std::filesystem::path& clone_path, bool may_share_tree,
                          const std::stop_token& stop_token) const {
    TRY(copy_user_attributes(source, source_path_, clone, clone_path));
    // A mount of 0.4.0 refuses the query.
    auto origin = fuse::query_open_file(source, source_path_, {{"command", "edit"}, {"action", "get_origin"}});
    if (origin) {
      origin->update({{"command", "edit"}, {"action", "set_origin"}});
      TRY(fuse::query_open_file(clone, clone_path, *origin));
    }
    if (!may_share_tree || !origin || (*origin)["can_share"] != true) {
      TRY(clone_contents(source, source_path_, clone, stop_token));
      return true;
    }
    struct stat attributes{};
    if (fstat(clone.descriptor(), &attributes) != 0) return make_system_error("fstat");
    clone = File();  // An open handle would hold this host at the empty revision.
    const nlohmann::json reply = TRY(fuse::exchange_query(
        source, source_path_, {{"command", "edit"}, {"action", "share_origin"}, {"clone", attributes.st_ino}}));
    if (reply.contains("result")) return true;
    if (reply.value("code", "") == "not_found") return false;
    return make_error(ErrorCode::kIo, "{}: {}", source_path_.string(), reply.value("error", ""));
  }

  std::filesystem::path source_path_;
  std::filesystem::path target_path_;
};

const CommandRegistration<CloneCommand> registration("clone",
                                                     "Copy a file or tree within a mount without moving its data");

}  // namespace
}  // namespace sparsefs::cli
