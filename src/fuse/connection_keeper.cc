#include "fuse/connection_keeper.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>

#include "base/hash.h"
#include "base/procfs.h"
#include "fuse/local_socket.h"
#include "fuse/raw_request.h"
#include "fuse/recovery_table.h"
#include "fuse/request_header_table.h"
#include "fuse/unlock_request.h"
#include "vfs/inode/cache_generation.h"

namespace sparsefs::fuse {
namespace {

constexpr Duration kClaimTimeout{30000};
constexpr int kPollMilliseconds = 10;
constexpr size_t kMaxUnlockedOwnerCount = 4096;

// The address is abstract, because a socket file would keep its disk from being unmounted.
std::string format_keeper_address(dev_t device_number) { return std::format("@sparsefs-keeper-{}", device_number); }

// Any user may have bound the plain address.
Result<File> open_keeper_listener(dev_t device_number) {
  const std::string address = format_keeper_address(device_number);
  if (auto listener = open_local_listener(address)) return listener;
  return open_local_listener(address + "-" + generate_random_id());
}

// Skips the listeners of other users. Their connections may fill the keeper's backlog for a moment.
Result<File> connect_to_keeper(dev_t device_number) {
  constexpr Duration kConnectTimeout{2000};
  const std::string address = format_keeper_address(device_number);
  for (const Deadline deadline = make_deadline(kConnectTimeout); true;) {
    Result<File> socket = connect_local_socket(address);
    bool has_full_backlog = has_error_code(socket, ErrorCode::kWouldBlock);
    if (socket) return socket;
    for (const std::string& other_address : procfs::list_socket_addresses(address + "-")) {
      Result<File> other_socket = connect_local_socket(other_address);
      if (other_socket) return other_socket;
      has_full_backlog |= has_error_code(other_socket, ErrorCode::kWouldBlock);
    }
    if (!has_full_backlog || SteadyClock::now() >= deadline) return socket;
    sleep_unless_stopped(Duration(kPollMilliseconds), {});
  }
}

// After any other error of a LOOKUP, the kernel takes the name for removed, and detaches the mounts on and below it.
int choose_lookup_error(const ConnectionState& connection) {
  constexpr uint32_t kMinInterruptibleLookupVersion = 39;  // Linux 6.6.
  const uint32_t minor_version = decode_argument<fuse_init_in>(as_byte_span(connection.init_request)).minor;
  return minor_version >= kMinInterruptibleLookupVersion ? EINTR : ENOMEM;
}

struct RefusalState {
  int lookup_error = 0;
  // The nodes with a writable handle for which no write was refused. An invalidation writes each dirty page back.
  std::set<uint64_t> clean_node_ids;
  std::set<vfs::LockOwnerId> unlocked_owner_ids;
};

// `device` must be the one from which the request was read.
void refuse_request(const File& device, const fuse_in_header& header, RefusalState& state) {
  if (header.opcode == FUSE_WRITE) state.clean_node_ids.erase(vfs::remove_generation(header.nodeid));
  const bool is_lookup = header.opcode == FUSE_LOOKUP;
  // Without the directory's attributes, the next call fails in its permission check, with ENOTCONN.
  if (is_lookup) invalidate_inode(device.descriptor(), header.nodeid, kAttributesOnly);
  if (expects_reply(header.opcode))
    send_error_reply(device.descriptor(), header, is_lookup ? state.lookup_error : ENOTCONN);
}

// Returns false once the connection has ended.
bool refuse_next_request(const File& device, const File& recovery_table, std::vector<uint8_t>& buffer,
                         RefusalState& state) {
  const ssize_t length = read(device.descriptor(), buffer.data(), buffer.size());
  if (length < 0) return errno == EAGAIN || errno == EINTR || errno == ENOENT;
  const auto owner_id = decode_whole_file_unlock(buffer);
  if (owner_id && state.unlocked_owner_ids.size() < kMaxUnlockedOwnerCount &&
      state.unlocked_owner_ids.insert(*owner_id).second) {
    // After a failure, the lost lock lasts until the close.
    std::ignore = RecoveryTable::add_unlocked_owner(recovery_table, *owner_id);
  }
  refuse_request(device, decode_header(buffer), state);
  return true;
}

// A daemon thread that invalidates pages, or is inside the backing mount, waits for such requests, and keeps the daemon
// from exiting. And if its device were closed, the kernel would abort them, which for a LOOKUP detaches mounts.
void refuse_recorded_requests(const File& device, const File& request_headers, RefusalState& state) {
  if (device.descriptor() < 0) return;
  const auto headers = RequestHeaderTable::read_headers(request_headers);
  if (!headers) return state.clean_node_ids.clear();
  for (const fuse_in_header& header : *headers) refuse_request(device, header, state);
}

// The result becomes true once the pages of `node_ids` are dropped on each of `descriptors` that is open. That waits
// for requests which the calling thread must answer.
std::shared_ptr<std::atomic<bool>> start_invalidation(ReservedThread& thread, std::array<int, 2> descriptors,
                                                      std::set<uint64_t> node_ids) {
  const auto has_dropped_pages = std::make_shared<std::atomic<bool>>(false);
  thread.start_task([descriptors, has_dropped_pages, node_ids = std::move(node_ids)](const std::stop_token&) {
    for (const int descriptor : descriptors) {
      for (const uint64_t node_id : node_ids) invalidate_inode(descriptor, node_id, 0);
    }
    *has_dropped_pages = true;
  });
  return has_dropped_pages;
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

bool keep_connection(const KeptConnection& connection, DyingDaemon daemon, dev_t device_number,
                     ReservedThread& invalidation_thread) {
  const int descriptor = connection.device.descriptor();
  const Result<File> listener = open_keeper_listener(device_number);
  auto contents = RecoveryTable::read_contents(connection.recovery_table);
  if (!listener || !contents || fcntl(descriptor, F_SETFL, O_NONBLOCK) != 0) return false;
  const int backing_descriptor = daemon.backing_device.descriptor();
  if (backing_descriptor >= 0 && fcntl(backing_descriptor, F_SETFL, O_NONBLOCK) != 0) return false;

  invalidate_inode(descriptor, FUSE_ROOT_ID, kAttributesOnly);
  for (const auto& [node_id, directory] : contents->directories) invalidate_inode(descriptor, node_id, kAttributesOnly);
  RefusalState state{choose_lookup_error(contents->connection)};
  for (const uint64_t node_id : contents->written_node_ids)
    state.clean_node_ids.insert(vfs::remove_generation(node_id));
  if (contents->is_discard_log_incomplete) state.clean_node_ids.clear();

  const auto has_dropped_pages =
      start_invalidation(invalidation_thread, {descriptor, backing_descriptor}, std::move(contents->written_node_ids));

  const auto start_time = SteadyClock::now();
  std::vector<uint8_t> buffer(2 * kMiB);
  while (true) {
    const bool has_daemon_exited = has_peer_closed(daemon.socket);
    if (daemon.device.descriptor() >= 0) {
      refuse_recorded_requests(daemon.device, daemon.request_headers, state);
      refuse_recorded_requests(daemon.backing_device, daemon.backing_request_headers, state);
      if (has_daemon_exited) daemon.device = File();
      if (!has_daemon_exited && SteadyClock::now() - start_time > kDaemonExitTimeout) return false;
    }
    const bool is_ready = has_daemon_exited && *has_dropped_pages;
    std::array<pollfd, 3> events{
        {{descriptor, POLLIN}, {is_ready ? listener->descriptor() : -1, POLLIN}, {backing_descriptor, POLLIN}}};
    const bool has_clean_nodes = !state.clean_node_ids.empty();
    const int ready_timeout = has_clean_nodes ? 0 : -1;
    const bool has_polled = poll(events.data(), events.size(), is_ready ? ready_timeout : kPollMilliseconds) >= 0;
    // Before Linux 6.16, an invalidation does not wait for earlier writeback, which may still be queued.
    if (is_ready && has_clean_nodes && has_polled && events[0].revents == 0 && events[2].revents == 0) {
      // After a failure, the files count as having lost stores.
      std::ignore = RecoveryTable::add_clean_nodes(connection.recovery_table, std::exchange(state.clean_node_ids, {}));
    }
    const File& table = connection.recovery_table;
    if (events[0].revents != 0 && !refuse_next_request(connection.device, table, buffer, state)) return false;
    if (events[2].revents != 0 && !refuse_next_request(daemon.backing_device, table, buffer, state)) return false;
    if (events[1].revents != 0 && send_connection(*listener, connection)) return true;
  }
}

Result<KeptConnection> claim_kept_connection(dev_t device_number) {
  const File socket = TRY(connect_to_keeper(device_number));
  LocalMessage message = TRY(receive_local_message(socket, {make_deadline(kClaimTimeout)}));
  if (message.text != kStateVersion || message.files.size() != 2) {
    return make_error(ErrorCode::kUnsupported, "the crashed mount had '{}', not '{}'", message.text, kStateVersion);
  }
  if (fcntl(message.files[0].descriptor(), F_SETFL, 0) != 0) return make_system_error("cannot clear O_NONBLOCK");
  return KeptConnection{std::move(message.files[0]), std::move(message.files[1])};
}

}  // namespace sparsefs::fuse
