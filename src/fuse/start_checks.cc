#include "fuse/start_checks.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>

#include "base/procfs.h"
#include "fuse/control_client.h"
#include "fuse/kernel_session.h"
#include "metadata/records.h"

namespace sparsefs::fuse {
namespace {

// Returns the device of the sparsefs mount, running or crashed, whose root is at `mountpoint`.
std::optional<dev_t> find_mounted_device(const std::filesystem::path& mountpoint) {
  const auto path = resolve_mountpoint(mountpoint);
  if (!path) return std::nullopt;
  const std::optional<dev_t> device = get_device(*path);
  if (device == get_device(path->parent_path())) return std::nullopt;
  return has_stale_mount(*path) || query_mount(*path, {{"command", "stats"}}) ? device : std::nullopt;
}

}  // namespace

Status check_no_descriptor_on_mount(const std::filesystem::path& mountpoint) {
  const std::optional<dev_t> mountpoint_device = get_device(mountpoint);
  for (const int descriptor : TRY(procfs::list_descriptors(procfs::kSelf))) {
    const std::optional<dev_t> device = get_device(std::format("/proc/self/fd/{}", descriptor));
    if (!device || device != mountpoint_device || device != find_mounted_device(mountpoint)) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "descriptor {} of this process is a file on {}, which would deadlock the mount: redirect the "
                      "output to another filesystem",
                      descriptor, mountpoint.string());
  }
  return {};
}

Status check_no_running_mount(const MountOptions& options) {
  if (has_stale_mount(options.mountpoint) || !find_mounted_device(options.mountpoint)) return {};
  return make_error(
      ErrorCode::kConflict,
      "{} has a running mount whose data directory is not {}: a change of mount.data_directory needs a cold restart",
      options.mountpoint.string(), options.data_directory.string());
}

Status check_mountpoint_is_empty(const File& directory, const std::filesystem::path& mountpoint) {
  const int descriptor = openat(directory.descriptor(), ".", O_RDONLY | O_CLOEXEC);
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(descriptor < 0 ? nullptr : fdopendir(descriptor), closedir);
  if (!stream) return make_system_error("cannot list mountpoint " + mountpoint.string());
  while (const dirent* entry = readdir(stream.get())) {
    const std::string_view name = entry->d_name;
    if (name == "." || name == ".." || name == "lost+found") continue;
    return make_error(ErrorCode::kNotEmpty,
                      "mountpoint {} is not empty, and the mount would hide {}: a job that started earlier may have "
                      "saved it to the local disk. End that job, move the entries elsewhere, and mount again",
                      mountpoint.string(), metadata::quote_name(name));
  }
  return {};
}

Status make_mountpoint_immutable(const std::filesystem::path& mountpoint) {
  const std::filesystem::path path = TRY(resolve_mountpoint(mountpoint));
  if (get_device(path) != get_device(path.parent_path())) return {};
  const File directory = TRY(File::open(path, O_RDONLY | O_DIRECTORY));
  TRY(check_mountpoint_is_empty(directory, path));
  int flags = 0;
  if (ioctl(directory.descriptor(), FS_IOC_GETFLAGS, &flags) != 0) return make_system_error("FS_IOC_GETFLAGS");
  flags |= FS_IMMUTABLE_FL;
  if (ioctl(directory.descriptor(), FS_IOC_SETFLAGS, &flags) != 0) return make_system_error("FS_IOC_SETFLAGS");
  return {};
}

}  // namespace sparsefs::fuse
