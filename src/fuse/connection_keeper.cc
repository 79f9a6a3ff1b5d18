#include "fuse/connection_keeper.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <thread>

#include "fuse/local_socket.h"
#include "fuse/raw_request.h"
#include "fuse/recovery_table.h"

namespace sparsefs::fuse {
namespace {

constexpr Duration kDaemonExitTimeout{10000};
constexpr Duration kDaemonExitTimeoutWithoutResend{1500};
constexpr Duration kClaimTimeout{30000};
constexpr int kPollMilliseconds = 10;
constexpr int64_t kAttributesOnly = -1;
constexpr int32_t kResendNotification = 7;  // FUSE_NOTIFY_RESEND, from Linux 6.9.

// The address is abstract, because a socket file would keep its disk from being unmounted.
std::string format_keeper_address(dev_t device_number) { return std::format("@sparsefs-keeper-{}", device_number); }

// A daemon thread that invalidates pages waits for requests that the daemon has read, and keeps its device open. This
// moves those requests to the keeper.
bool resend_unanswered_requests(const File& device) {
  const fuse_out_header notification{.len = sizeof notification, .error = kResendNotification};
  return write(device.descriptor(), &notification, sizeof notification) > 0;
}

// An `offset` of kAttributesOnly drops no page, and so waits for nothing.
void invalidate_inode(int descriptor, uint64_t node_id, int64_t offset) {
  const struct {
    fuse_out_header header;
    fuse_notify_inval_inode_out argument;
  } notification{{.len = sizeof notification, .error = FUSE_NOTIFY_INVAL_INODE}, {.ino = node_id, .off = offset}};
  std::ignore = write(descriptor, &notification, sizeof notification);  // The kernel may have forgotten the node.
}

// After any other error of a LOOKUP, the kernel takes the name for removed, and detaches the mounts on and below it.
int choose_lookup_error(const ConnectionState& connection) {
  constexpr uint32_t kMinInterruptibleLookupVersion = 39;  // Linux 6.6.
  const uint32_t minor_version = decode_argument<fuse_init_in>(as_byte_span(connection.init_request)).minor;
  return minor_version >= kMinInterruptibleLookupVersion ? EINTR : ENOMEM;
}

// Returns false once the connection has ended.
bool refuse_request(const File& device, std::vector<uint8_t>& buffer, int lookup_error) {
  const ssize_t length = read(device.descriptor(), buffer.data(), buffer.size());
  if (length < 0) return errno == EAGAIN || errno == EINTR || errno == ENOENT;
  const fuse_in_header header = decode_header(buffer);
  const bool is_lookup = header.opcode == FUSE_LOOKUP;
  // Without the directory's attributes, the next call fails in its permission check, with ENOTCONN.
  if (is_lookup) invalidate_inode(device.descriptor(), header.nodeid, kAttributesOnly);
  if (expects_reply(header.opcode)) send_error_reply(device.descriptor(), header, is_lookup ? lookup_error : ENOTCONN);
  return true;
}

Status send_connection(const File& listener, const KeptConnection& connection) {
  return send_local_message(TRY(accept_local_connection(listener)), kStateVersion,
                            {connection.device.descriptor(), connection.recovery_table.descriptor()});
}

}  // namespace

Result<File> clone_fuse_device(int descriptor) {
  File device = TRY(File::open("/dev/fuse", O_RDWR));
  if (ioctl(device.descriptor(), FUSE_DEV_IOC_CLONE, &descriptor) != 0) return make_system_error("FUSE_DEV_IOC_CLONE");
  return device;
}

bool keep_connection(const KeptConnection& connection, File daemon_device, dev_t device_number, int daemon_socket) {
  const int descriptor = connection.device.descriptor();
  const Result<File> listener = open_local_listener(format_keeper_address(device_number));
  auto contents = RecoveryTable::read_contents(connection.recovery_table);
  if (!listener || !contents || fcntl(descriptor, F_SETFL, O_NONBLOCK) != 0) return false;

  invalidate_inode(descriptor, FUSE_ROOT_ID, kAttributesOnly);
  for (const auto& [node_id, inode_id] : contents->directories) invalidate_inode(descriptor, node_id, kAttributesOnly);
  const int lookup_error = choose_lookup_error(contents->connection);

  // An invalidation waits for requests that this thread answers. The process exits when this function returns.
  const auto has_dropped_pages = std::make_shared<std::atomic<bool>>(false);
  std::thread([descriptor, has_dropped_pages, node_ids = std::move(contents->written_node_ids)] {
    for (const uint64_t node_id : node_ids) invalidate_inode(descriptor, node_id, 0);
    *has_dropped_pages = true;
  }).detach();

  const auto start_time = SteadyClock::now();
  std::vector<uint8_t> buffer(2 * kMiB);
  while (true) {
    const bool has_daemon_exited = has_peer_closed(daemon_socket);
    if (!has_daemon_exited || daemon_device.descriptor() >= 0) {
      const bool can_resend = resend_unanswered_requests(connection.device);
      // The kernel aborts the requests that remain on the device, which for a LOOKUP detaches mounts.
      if (has_daemon_exited || !can_resend) daemon_device = File();
      const Duration timeout = can_resend ? kDaemonExitTimeout : kDaemonExitTimeoutWithoutResend;
      if (!has_daemon_exited && SteadyClock::now() - start_time > timeout) return false;
    }
    const bool is_ready = has_daemon_exited && *has_dropped_pages;
    std::array<pollfd, 2> events{{{descriptor, POLLIN}, {is_ready ? listener->descriptor() : -1, POLLIN}}};
    poll(events.data(), events.size(), is_ready ? -1 : kPollMilliseconds);
    if (events[0].revents != 0 && !refuse_request(connection.device, buffer, lookup_error)) return false;
    if (events[1].revents != 0 && send_connection(*listener, connection)) return true;
  }
}

Result<KeptConnection> claim_kept_connection(dev_t device_number) {
  const File socket = TRY(connect_local_socket(format_keeper_address(device_number)));
  LocalMessage message = TRY(receive_local_message(socket, {make_deadline(kClaimTimeout)}));
  if (message.text != kStateVersion || message.files.size() != 2) {
    return make_error(ErrorCode::kUnsupported, "the crashed mount had '{}', not '{}'", message.text, kStateVersion);
  }
  if (fcntl(message.files[0].descriptor(), F_SETFL, 0) != 0) return make_system_error("cannot clear O_NONBLOCK");
  return KeptConnection{std::move(message.files[0]), std::move(message.files[1])};
}

}  // namespace sparsefs::fuse
