#include "fuse/backing_mount.h"

#include <fcntl.h>
#include <linux/mount.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <csignal>

#include "base/thread_start.h"
#include "fuse/raw_request.h"

namespace sparsefs::fuse {
namespace {

void initialize_connection(void*, fuse_conn_info* connection) {
  configure_page_io(*connection);
  // With EXPLICIT_INVAL_DATA, a change of the size drops only the pages beyond it.
  for (const uint64_t feature :
       {FUSE_CAP_DIRECT_IO_ALLOW_MMAP, FUSE_CAP_EXPLICIT_INVAL_DATA, FUSE_CAP_PARALLEL_DIROPS}) {
    fuse_set_feature_flag(connection, feature);
  }
}

// Returns the root directory of a mount that is attached to no path.
Result<File> mount_device(const File& device) {
  const File context(static_cast<int>(syscall(SYS_fsopen, "fuse", FSOPEN_CLOEXEC)));
  if (context.descriptor() < 0) return make_system_error("cannot create a second mount");
  const std::map<std::string, std::string> parameters{{"fd", std::to_string(device.descriptor())},
                                                      {"rootmode", "40000"},
                                                      {"subtype", "sparsefs-backing"},
                                                      {"user_id", std::to_string(geteuid())},
                                                      {"group_id", std::to_string(getegid())}};
  for (const auto& [key, value] : parameters) {
    if (syscall(SYS_fsconfig, context.descriptor(), FSCONFIG_SET_STRING, key.c_str(), value.c_str(), 0) != 0) {
      return make_system_error("cannot set the parameter " + key + " of a second mount");
    }
  }
  if (syscall(SYS_fsconfig, context.descriptor(), FSCONFIG_SET_FLAG, "allow_other", nullptr, 0) != 0 ||
      syscall(SYS_fsconfig, context.descriptor(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) {
    return make_system_error("cannot create a second mount");
  }
  File root(static_cast<int>(syscall(SYS_fsmount, context.descriptor(), FSMOUNT_CLOEXEC,
                                     MOUNT_ATTR_NOSUID | MOUNT_ATTR_NODEV | MOUNT_ATTR_NOATIME)));
  if (root.descriptor() < 0) return make_system_error("cannot create a second mount");
  return root;
}

}  // namespace

BackingMount::BackingMount(Server& server, std::unique_ptr<RequestHeaderTable> request_headers)
    : server_(server),
      request_headers_(std::move(request_headers)),
      workers_(*request_headers_, std::bind_front(is_internal_thread, std::cref(server.barrier)), server.io_timeout) {}

Result<std::unique_ptr<BackingMount>> BackingMount::create(Server& server) {
  std::unique_ptr<BackingMount> backing(new BackingMount(server, TRY(RequestHeaderTable::create())));
  TRY(check_threads_started());
  fuse_lowlevel_ops operations{.init = initialize_connection};
  register_backing_handlers(operations);
  backing->channel_ = TRY(Channel::create(server, backing->workers_, operations));
  return backing;
}

Result<std::unique_ptr<BackingMount>> BackingMount::mount(Server& server) {
  const File device = TRY(File::open("/dev/fuse", O_RDWR));
  File root = TRY(mount_device(device));
  auto backing = TRY(create(server));
  TRY(backing->channel_->attach_device(device));
  const Channel::Initialization initialization = TRY(backing->channel_->answer_init_request());
  if (!is_passthrough_offered(as_byte_span(initialization.request))) {
    return make_error(ErrorCode::kUnsupported, "the kernel has no FUSE passthrough, which needs Linux 6.11.6");
  }
  backing->features_ = initialization.features;
  backing->root_ = std::move(root);
  return backing;
}

// Both connections of one kernel get the same INIT request.
Result<std::unique_ptr<BackingMount>> BackingMount::adopt(Server& server, const ConnectionState& connection,
                                                          InheritedBackingMount inherited) {
  auto backing = TRY(create(server));
  TRY(backing->channel_->replay_init_request(inherited.device, {connection.init_request, connection.backing_features}));
  backing->features_ = connection.backing_features;
  backing->root_ = File(fcntl(inherited.root.descriptor(), F_DUPFD_CLOEXEC, 0));
  backing->state_ = std::move(inherited.state);
  return backing;
}

Status BackingMount::enable_passthrough(int outer_device) {
  TRY(check_passthrough_permission(outer_device));
  struct statx attributes{};
  if (statx(root_.descriptor(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &attributes) != 0) {
    return make_system_error("cannot find the device of the backing mount");
  }
  server_.connection.backing_device = makedev(attributes.stx_dev_major, attributes.stx_dev_minor);
  server_.connection.backing_features = features_;
  server_.notifier.set_backing_mount(
      channel_->get_session(),
      std::make_unique<BackingFileTable>(std::move(root_), outer_device, server_.notifier.has_early_writeback_end(),
                                         server_.recovery_table, std::move(state_)));
  std::signal(SIGXFSZ, SIG_IGN);  // RLIMIT_FSIZE also applies to the offsets of BackingCache::write_pages().
  server_.gate.add_backing_pool(workers_);
  return {};
}

}  // namespace sparsefs::fuse
