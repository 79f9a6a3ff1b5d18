#include "fuse/kernel_session.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>
#include <sys/wait.h>

#include "base/procfs.h"
#include "base/spawn.h"
#include "fuse/kernel_defects.h"
#include "fuse/raw_request.h"
#include "fuse/start_checks.h"

namespace sparsefs::fuse {
namespace {

// The protocol of Linux 5.16, which has FOPEN_NOFLUSH.
constexpr unsigned kNoFlushMinorVersion = 35;
// The protocol of Linux 6.16, in which a page stays under writeback until the reply.
constexpr unsigned kAwaitedWritebackMinorVersion = 44;

void initialize_connection(void* user_data, fuse_conn_info* connection) {
  configure_page_io(*connection);
  Server& server = *static_cast<Server*>(user_data);
  if (server.allows_direct_mappings && fuse_set_feature_flag(connection, FUSE_CAP_DIRECT_IO_ALLOW_MMAP)) {
    server.notifier.enable_direct_mappings();
  } else {
    spdlog::warn("on this kernel, a shared mapping of an O_RDWR descriptor fails with ENODEV unless it has O_DSYNC");
  }
  if (server.has_passthrough) fuse_set_feature_flag(connection, FUSE_CAP_PASSTHROUGH);
  if (connection->proto_minor < kAwaitedWritebackMinorVersion) {
    server.barrier.record_early_writeback_end();
    server.notifier.record_early_writeback_end();
  }
  if (connection->proto_minor < kNoFlushMinorVersion) server.barrier.record_locking_close();
  for (const uint64_t feature : {FUSE_CAP_PARALLEL_DIROPS, FUSE_CAP_CACHE_SYMLINKS, FUSE_CAP_IOCTL_DIR}) {
    fuse_set_feature_flag(connection, feature);
  }
  // A listing reads the attributes anyway, and a lookup of each entry would cost a round trip.
  fuse_unset_feature_flag(connection, FUSE_CAP_READDIRPLUS_AUTO);
}

// `features` is that of a Channel::Initialization, and `flag` belongs to flags2.
bool has_feature(const std::string& features, uint32_t flag) {
  return (strtoull(features.c_str() + (features.rfind('=') + 1), nullptr, 16) & flag) != 0;
}

Result<std::unique_ptr<BackingMount>> mount_backing_if_allowed(Server& server) {
  if (!server.allows_passthrough) return make_error(ErrorCode::kUnsupported, "mount.passthrough is false");
  if (const std::string release = read_upstream_kernel_release(); loses_passthrough_extensions(release)) {
    return make_error(ErrorCode::kUnsupported, "FUSE passthrough loses appends on Linux {}; update to 6.11.6 or later",
                      release);
  }
  return BackingMount::mount(server);
}

fuse_lowlevel_ops make_operations() {
  fuse_lowlevel_ops operations{.init = initialize_connection};
  register_name_handlers(operations);
  register_attribute_handlers(operations);
  register_extended_attribute_handlers(operations);
  register_open_handlers(operations);
  register_data_handlers(operations);
  register_directory_handlers(operations);
  register_control_handlers(operations);
  register_lock_handlers(operations);
  return operations;
}

Status detach_mount(const std::filesystem::path& mountpoint, int flags = 0) {
  if (umount2(mountpoint.c_str(), MNT_DETACH | flags) == 0) return {};
  if (errno != EPERM) return make_system_error("cannot unmount " + mountpoint.string());
  const pid_t pid = TRY(spawn_process({"fusermount3", "-u", "-z", "--", mountpoint.string()}));
  int status = 0;
  if (TEMP_FAILURE_RETRY(waitpid(pid, &status, 0)) == pid && status == 0) return {};
  return make_error(ErrorCode::kIo, "fusermount3 could not unmount {}", mountpoint.string());
}

}  // namespace

std::optional<dev_t> get_device(const std::filesystem::path& path) {
  struct statx attributes{};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, 0, &attributes) != 0) return std::nullopt;
  return makedev(attributes.stx_dev_major, attributes.stx_dev_minor);
}

// statfs always reaches the daemon, where stat may be answered from the kernel's cache.
bool has_stale_mount(const std::filesystem::path& mountpoint) {
  struct statfs usage = {};
  return statfs(mountpoint.c_str(), &usage) != 0 && (errno == ENOTCONN || errno == ECONNABORTED);
}

Status detach_stale_mount(const std::filesystem::path& mountpoint) {
  while (has_stale_mount(mountpoint)) TRY(detach_mount(mountpoint));
  return {};
}

Result<std::filesystem::path> resolve_mountpoint(const std::filesystem::path& mountpoint) {
  const File directory(open(mountpoint.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (directory.descriptor() < 0) return make_system_error("cannot use mountpoint " + mountpoint.string());
  if (auto path = procfs::read_link(procfs::kSelf, std::format("fd/{}", directory.descriptor()))) return path;
  std::error_code error;
  std::filesystem::path canonical = std::filesystem::canonical(mountpoint, error);
  if (error) return make_error(ErrorCode::kIo, "cannot resolve {}: {}", mountpoint.string(), error.message());
  return canonical;
}

Result<std::unique_ptr<KernelSession>> KernelSession::create(Server& server, const std::filesystem::path& mountpoint) {
  const MountIdentity& identity = server.connection.identity;
  get_io_error_counter();
  const std::string options =
      std::format("-ofsname=sparsefs,subtype=sparsefs,default_permissions,noatime{}{}",
                  identity.allows_other_users ? ",allow_other" : "", identity.is_read_only ? ",ro" : "");
  auto channel = TRY(Channel::create(server, server.workers, make_operations(), options));
  return std::unique_ptr<KernelSession>(new KernelSession(server, std::move(channel), mountpoint));
}

Result<std::unique_ptr<KernelSession>> KernelSession::mount(Server& server, const std::filesystem::path& mountpoint) {
  TRY(detach_stale_mount(mountpoint));
  const File covered_directory = TRY(File::open(mountpoint, O_PATH | O_DIRECTORY));
  TRY(check_mountpoint_is_empty(covered_directory, mountpoint));
  auto backing = mount_backing_if_allowed(server);
  server.has_passthrough = backing.has_value();
  auto session = TRY(create(server, mountpoint));
  if (fuse_session_mount(session->channel_->get_session(), mountpoint.c_str()) != 0) {
    return make_error(ErrorCode::kIo, "cannot mount {}: that needs access to /dev/fuse, and root or fusermount3",
                      mountpoint.string());
  }
  // A job may have created a file since the first check.
  if (const Status status = check_mountpoint_is_empty(covered_directory, mountpoint); !status) {
    TRY(detach_mount(mountpoint, UMOUNT_NOFOLLOW));
    return std::unexpected(status.error());
  }
  ConnectionState& connection = server.connection;
  connection.identity.device = get_device(mountpoint).value_or(0);
  const Channel::Initialization initialization = TRY(session->channel_->answer_init_request());
  connection.init_request = initialization.request;
  connection.negotiated_features = initialization.features;
  session->try_enable_backing(std::move(backing));
  session->finish_initialization();
  return session;
}

Result<std::unique_ptr<KernelSession>> KernelSession::adopt(Server& server, ConnectionState connection,
                                                            const File& device,
                                                            std::optional<InheritedBackingMount> inherited_backing,
                                                            AdoptionKind kind,
                                                            const std::filesystem::path& mountpoint) {
  if (++connection.process_number > HandleTable::kMaxProcessNumber) {
    return make_error(ErrorCode::kTooLarge, "a mount needs a cold restart after {} processes",
                      connection.process_number);
  }
  auto session = TRY(create(server, mountpoint));
  server.allows_direct_mappings = has_feature(connection.negotiated_features, kDirectIoAllowMmapFlag);
  server.has_passthrough = has_feature(connection.negotiated_features, kPassthroughFlag);
  TRY(session->channel_->replay_init_request(device, {connection.init_request, connection.negotiated_features}));
  server.connection = std::move(connection);
  if (inherited_backing) {
    session->backing_ = TRY(BackingMount::adopt(server, server.connection, *std::move(inherited_backing)));
    TRY(session->backing_->enable_passthrough(session->get_descriptor()));
  } else if (kind == AdoptionKind::kAfterCrash && server.has_passthrough) {
    session->try_enable_backing(mount_backing_if_allowed(server));
  } else {
    session->try_enable_backing(make_error(ErrorCode::kUnsupported, "the mount was started without a backing mount"));
  }
  session->finish_initialization();
  return session;
}

void KernelSession::try_enable_backing(Result<std::unique_ptr<BackingMount>> backing) {
  server_.connection.backing_device = 0;
  const Status status =
      backing.and_then([&](const auto& mount) { return mount->enable_passthrough(get_descriptor()); });
  if (status) {
    backing_ = *std::move(backing);
  } else if (!server_.connection.identity.is_read_only) {
    spdlog::warn("the kernel will serialize the writes to each file: {}", status.error().message);
  }
}

void KernelSession::finish_initialization() {
  server_.notifier.set_session(channel_->get_session(), server_.connection.identity.device);
  server_.read_ahead.set_device(server_.connection.identity.device);
  server_.read_ahead.prepare_open(O_RDONLY);  // With two mounts, the outer one's limits POSIX_FADV_WILLNEED.
  if (backing_) server_.read_ahead.set_device(server_.connection.backing_device);
  server_.recovery_table.create_file(server_.connection);
}

Status KernelSession::share_connection(const File* handover_socket) {
  Barrier::Connection connection{.device_number = server_.connection.identity.device,
                                 .device = get_descriptor(),
                                 .recovery_table = server_.recovery_table.get_file().descriptor(),
                                 .request_headers = server_.request_headers.get_file().descriptor()};
  if (backing_) {
    connection.backing = {.device_number = server_.connection.backing_device,
                          .device = backing_->get_channel().get_descriptor(),
                          .request_headers = backing_->get_request_headers().get_file().descriptor(),
                          .root = server_.notifier.get_backing_files()->get_root().descriptor()};
  }
  return server_.barrier.send_connection(connection, handover_socket);
}

void KernelSession::start_serving() {
  is_serving_ = true;
  if (backing_) backing_->get_channel().start_serving();
  channel_->start_serving();
}

KernelSession::~KernelSession() {
  if (is_serving_) stop_serving();
}

void KernelSession::stop_serving() {
  // After an unmount from outside, the mountpoint may already hold another mount.
  if (!server_.disconnect_source.stop_requested() && get_device(mountpoint_) == server_.connection.identity.device) {
    if (const Status status = detach_mount(mountpoint_, UMOUNT_NOFOLLOW); !status)
      spdlog::warn("{}", status.error().message);
  }
  server_.barrier.stop();
  channel_->stop_serving();
  if (backing_) backing_->get_channel().stop_serving();  // Last, because outer handlers wait for it.
}

}  // namespace sparsefs::fuse
