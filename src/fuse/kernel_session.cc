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
#include "fuse/crash_recovery.h"
#include "fuse/raw_request.h"
#include "fuse/start_checks.h"
#include "fuse/worker_limit.h"
#include "fuse/write_poller.h"
#include "fuse/write_receiver.h"
#include "fuse/writeback_tracker.h"

namespace sparsefs::fuse {
namespace {

// From this many on, the kernel leaves out read-ahead and periodic writeback.
constexpr unsigned kCongestionThreshold = 256;
// The protocol of Linux 5.16, which has FOPEN_NOFLUSH.
constexpr unsigned kNoFlushMinorVersion = 35;
// The protocol of Linux 6.16, in which a page stays under writeback until the reply.
constexpr unsigned kAwaitedWritebackMinorVersion = 44;

void initialize_connection(void* user_data, fuse_conn_info* connection) {
  // With ASYNC_DIO, writeback caching or ATOMIC_O_TRUNC, changes escape the inode lock that a cut relies on. The kernel
  // must not drop a node's pages when the mtime changes, and it clears set-ID bits itself.
  for (const uint64_t feature : {FUSE_CAP_ASYNC_DIO, FUSE_CAP_ATOMIC_O_TRUNC, FUSE_CAP_WRITEBACK_CACHE,
                                 FUSE_CAP_AUTO_INVAL_DATA, FUSE_CAP_HANDLE_KILLPRIV}) {
    fuse_unset_feature_flag(connection, feature);
  }
  Server& server = *static_cast<Server*>(user_data);
  if (server.allows_direct_mappings && fuse_set_feature_flag(connection, FUSE_CAP_DIRECT_IO_ALLOW_MMAP)) {
    server.notifier.enable_direct_mappings();
  } else {
    spdlog::warn("on this kernel, a shared mapping of an O_RDWR descriptor fails with ENODEV unless it has O_DSYNC");
  }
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
  connection->max_write = overlay::StagingArea::kSegmentSize;
  connection->max_background = kMaxBackgroundCount;
  connection->congestion_threshold = kCongestionThreshold;
}

// Fails with EINTR if the request needs no handler.
ssize_t read_valid_request(Server& server, int descriptor, MutableByteSpan buffer) {
  const ssize_t length = server.gate.read_request(buffer);
  if (length <= 0) return length;
  const int error_number = check_for_lost_state(server.connection, buffer.first(length));
  if (error_number == 0) return length;
  send_error_reply(descriptor, decode_header(buffer), error_number);
  errno = EINTR;
  return -1;
}

// A libfuse 3.18 that was built without statx never answers that request, which hangs the caller; as an unknown request
// it gets ENOSYS, and then GETATTR.
void process_request(fuse_session* session, void* request, size_t length) {
  uint32_t& opcode = static_cast<fuse_in_header*>(request)->opcode;
  if (opcode == kStatxOpcode) opcode = 0;
  // NOLINTNEXTLINE(bugprone-invalid-enum-default-initialization): a memory buffer has no fuse_buf_flags.
  const fuse_buf buffer{.size = length, .mem = request};
  fuse_session_process_buf(session, &buffer);
}

Result<std::string> read_message(const File& file, std::string_view description) {
  std::string buffer(64 * kKiB, '\0');
  const ssize_t length = TEMP_FAILURE_RETRY(read(file.descriptor(), buffer.data(), buffer.size()));
  if (length < 0) return make_system_error(std::format("cannot read {}", description));
  return buffer.substr(0, length);
}

// The fields of the reply to INIT that the handlers rely on: flags, max_write and flags2.
std::string describe_features(std::string_view init_reply) {
  const auto get_field = [&](size_t offset) {
    return decode_request_part<uint32_t>(as_byte_span(init_reply), sizeof(fuse_out_header) + offset);
  };
  return std::format("flags={:#x} max_write={} flags2={:#x}", get_field(12), get_field(20), get_field(32));
}

// `features` is a result of describe_features().
bool has_direct_mappings(const std::string& features) {
  constexpr uint64_t kDirectIoAllowMmapFlag = 1 << 4;  // In flags2.
  return (strtoull(features.c_str() + (features.rfind('=') + 1), nullptr, 16) & kDirectIoAllowMmapFlag) != 0;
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
  std::string program = "sparsefs";
  std::string flags =
      std::format("-ofsname=sparsefs,subtype=sparsefs,default_permissions,noatime{}{}",
                  identity.allows_other_users ? ",allow_other" : "", identity.is_read_only ? ",ro" : "");
  std::array<char*, 3> argument_values{program.data(), flags.data(), nullptr};
  fuse_args arguments = FUSE_ARGS_INIT(2, argument_values.data());
  const fuse_lowlevel_ops operations = make_operations();
  fuse_session* kernel_session = fuse_session_new(&arguments, &operations, sizeof operations, &server);
  fuse_opt_free_args(&arguments);
  if (kernel_session == nullptr) return make_error(ErrorCode::kIo, "libfuse refused the options {}", flags);
  return std::unique_ptr<KernelSession>(new KernelSession(server, kernel_session, mountpoint));
}

Result<std::unique_ptr<KernelSession>> KernelSession::mount(Server& server, const std::filesystem::path& mountpoint) {
  TRY(detach_stale_mount(mountpoint));
  const File covered_directory = TRY(File::open(mountpoint, O_PATH | O_DIRECTORY));
  TRY(check_mountpoint_is_empty(covered_directory, mountpoint));
  auto session = TRY(create(server, mountpoint));
  if (fuse_session_mount(session->session_, mountpoint.c_str()) != 0) {
    return make_error(ErrorCode::kIo, "cannot mount {}: that needs access to /dev/fuse, and root or fusermount3",
                      mountpoint.string());
  }
  // A job may have created a file since the first check.
  if (const Status status = check_mountpoint_is_empty(covered_directory, mountpoint); !status) {
    TRY(detach_mount(mountpoint, UMOUNT_NOFOLLOW));
    return std::unexpected(status.error());
  }
  const File device(fcntl(session->get_descriptor(), F_DUPFD_CLOEXEC, 0));
  if (device.descriptor() < 0) return make_system_error("cannot duplicate the FUSE device");
  ConnectionState& connection = server.connection;
  connection.identity.device = get_device(mountpoint).value_or(0);
  connection.init_request = TRY(read_message(device, "the INIT request"));
  const std::string reply = TRY(session->initialize(device, connection.init_request));
  if (write(device.descriptor(), reply.data(), reply.size()) < 0)
    return make_system_error("cannot answer the INIT request");
  connection.negotiated_features = describe_features(reply);
  server.recovery_table.create_file(connection);
  return session;
}

Result<std::unique_ptr<KernelSession>> KernelSession::adopt(Server& server, ConnectionState connection,
                                                            const File& device,
                                                            const std::filesystem::path& mountpoint) {
  if (++connection.process_number > HandleTable::kMaxProcessNumber) {
    return make_error(ErrorCode::kTooLarge, "a mount needs a cold restart after {} processes",
                      connection.process_number);
  }
  auto session = TRY(create(server, mountpoint));
  const int descriptor = fcntl(device.descriptor(), F_DUPFD_CLOEXEC, 0);  // libfuse closes it.
  if (descriptor < 0) return make_system_error("cannot duplicate the FUSE device");
  if (fuse_session_mount(session->session_, std::format("/dev/fd/{}", descriptor).c_str()) != 0) {
    close(descriptor);
    return make_error(ErrorCode::kIo, "libfuse refused descriptor {} of the FUSE device", descriptor);
  }
  server.allows_direct_mappings = has_direct_mappings(connection.negotiated_features);
  const std::string features = describe_features(TRY(session->initialize(device, connection.init_request)));
  if (features != connection.negotiated_features) {
    return make_error(ErrorCode::kUnsupported,
                      "the FUSE connection has {} and this release uses {}, which needs a cold restart",
                      connection.negotiated_features, features);
  }
  server.connection = std::move(connection);
  server.recovery_table.create_file(server.connection);
  return session;
}

// libfuse writes its reply to the session's descriptor, which is a pipe meanwhile.
Result<std::string> KernelSession::initialize(const File& device, std::string init_request) {
  std::array<int, 2> pipe_descriptors{};
  if (pipe2(pipe_descriptors.data(), O_CLOEXEC | O_NONBLOCK) != 0) return make_system_error("pipe2");
  const File pipe_output(pipe_descriptors[0]);
  const File pipe_input(pipe_descriptors[1]);
  if (dup3(pipe_input.descriptor(), get_descriptor(), O_CLOEXEC) < 0) return make_system_error("dup3");
  server_.notifier.set_session(session_, server_.connection.identity.device);
  process_request(session_, init_request.data(), init_request.size());
  if (dup3(device.descriptor(), get_descriptor(), O_CLOEXEC) < 0) return make_system_error("dup3");
  return read_message(pipe_output, "libfuse's reply to the INIT request");
}

Status KernelSession::share_connection(const File* handover_socket) {
  return server_.barrier.send_connection({.device_number = server_.connection.identity.device,
                                          .device = get_descriptor(),
                                          .recovery_table = server_.recovery_table.get_file().descriptor(),
                                          .request_headers = server_.request_headers.get_file().descriptor()},
                                         handover_socket);
}

void KernelSession::start_serving() {
  is_serving_ = true;
  server_.workers.start_serving(get_descriptor(), std::bind_front(&KernelSession::serve_request, this));
}

bool KernelSession::serve_request(MutableByteSpan buffer) {
  begin_request_read();
  const ssize_t length = read_valid_request(server_, get_descriptor(), buffer);
  const bool is_connected = length > 0 || (length < 0 && (errno == EINTR || errno == ENOENT));
  // A small write must not pause the one thread that serves a write sequence.
  end_request_read(length > 0 && decode_header(buffer).opcode == FUSE_WRITE &&
                   std::cmp_less_equal(length, kMaxSmallWriteSize) && !is_write_sequence_active());
  if (length > 0) process_request(session_, buffer.data(), length);
  server_.gate.finish_request();
  end_device_request();
  if (!is_connected) {
    fuse_session_exit(session_);  // libfuse then logs no failed reply.
    server_.disconnect_source.request_stop();
  }
  return is_connected;
}

KernelSession::~KernelSession() {
  if (is_serving_) stop_serving();
  fuse_session_destroy(session_);
}

void KernelSession::stop_serving() {
  // After an unmount from outside, the mountpoint may already hold another mount.
  if (!server_.disconnect_source.stop_requested() && get_device(mountpoint_) == server_.connection.identity.device) {
    if (const Status status = detach_mount(mountpoint_, UMOUNT_NOFOLLOW); !status)
      spdlog::warn("{}", status.error().message);
  }
  server_.barrier.stop();
  fuse_session_exit(session_);
  server_.workers.stop_serving([this] { server_.gate.interrupt_reads(); });
}

}  // namespace sparsefs::fuse
