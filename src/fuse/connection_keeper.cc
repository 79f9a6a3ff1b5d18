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
constexpr int32_t kResendNotification = 7;  // FUSE_NOTIFY_RESEND, from Linux 6.9.

// The address is abstract, because a socket file would keep its disk from being unmounted.
std::string format_keeper_address(dev_t device_number) { return std::format("@sparsefs-keeper-{}", device_number); }

// A daemon thread that invalidates pages waits for requests that the daemon has read, and keeps its device open. This
// moves those requests to the keeper.
bool resend_unanswered_requests(const File& device) {
  const fuse_out_header notification{.len = sizeof notification, .error = kResendNotification};
  return write(device.descriptor(), &notification, sizeof notification) > 0;
}

void invalidate_pages(int descriptor, uint64_t node_id) {
  const struct {
    fuse_out_header header;
    fuse_notify_inval_inode_out argument;
  } notification{{.len = sizeof notification, .error = FUSE_NOTIFY_INVAL_INODE}, {.ino = node_id}};
  std::ignore = write(descriptor, &notification, sizeof notification);  // The kernel may have forgotten the node.
}

// Returns false once the connection has ended.
bool refuse_request(const File& device, std::vector<uint8_t>& buffer) {
  const ssize_t length = read(device.descriptor(), buffer.data(), buffer.size());
  if (length < 0) return errno == EAGAIN || errno == EINTR || errno == ENOENT;
  const fuse_in_header header = decode_header(buffer);
  if (expects_reply(header.opcode)) send_error_reply(device.descriptor(), header, ENOTCONN);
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

bool keep_connection(const KeptConnection& connection, dev_t device_number, int daemon_socket) {
  const int descriptor = connection.device.descriptor();
  const Result<File> listener = open_local_listener(format_keeper_address(device_number));
  auto contents = RecoveryTable::read_contents(connection.recovery_table);
  if (!listener || !contents || fcntl(descriptor, F_SETFL, O_NONBLOCK) != 0) return false;

  // An invalidation waits for requests that this thread answers. The process exits when this function returns.
  const auto has_dropped_pages = std::make_shared<std::atomic<bool>>(false);
  std::thread([descriptor, has_dropped_pages, node_ids = std::move(contents->written_node_ids)] {
    for (const uint64_t node_id : node_ids) invalidate_pages(descriptor, node_id);
    *has_dropped_pages = true;
  }).detach();

  const auto start_time = SteadyClock::now();
  std::vector<uint8_t> buffer(2 * kMiB);
  while (true) {
    const bool has_daemon_exited = has_peer_closed(daemon_socket);
    if (!has_daemon_exited) {
      const bool can_resend = resend_unanswered_requests(connection.device);
      const Duration timeout = can_resend ? kDaemonExitTimeout : kDaemonExitTimeoutWithoutResend;
      if (SteadyClock::now() - start_time > timeout) return false;
    }
    const bool is_ready = has_daemon_exited && *has_dropped_pages;
    std::array<pollfd, 2> events{{{descriptor, POLLIN}, {is_ready ? listener->descriptor() : -1, POLLIN}}};
    poll(events.data(), events.size(), is_ready ? -1 : kPollMilliseconds);
    if (events[0].revents != 0 && !refuse_request(connection.device, buffer)) return false;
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
