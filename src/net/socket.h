#pragma once

#include <sys/socket.h>

#include <string>
#include <vector>

#include "base/config_reader.h"
#include "base/file.h"

namespace sparsefs::net {

// What a non-blocking operation needs before it is called again.
enum class IoState { kDone, kNeedsRead, kNeedsWrite };

struct HostPort {
  std::string host;  // An IPv6 address has no brackets.
  uint16_t port = 0;
};

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t length = 0;
};

struct SendQueueState {
  uint64_t queued_bytes = 0;         // Written and not acknowledged.
  bool is_receiver_full = false;     // The queued bytes wait for the peer to read.
  uint64_t retransmitted_bytes = 0;  // Since the connection was made.
  bool is_recovering = false;        // TCP has detected a loss. Otherwise a retransmission is only a tail loss probe.
};

// Accepts "name:port", "1.2.3.4:port" and "[::1]:port".
Result<HostPort> parse_address(std::string_view address);
std::string format_address(const HostPort& address);
// Reads a config key that is empty or that parse_address() accepts.
void read_address(ConfigReader& reader, std::string_view key, std::string& address);
bool is_ip_address(const std::string& host);
// Blocks unless the host is an IP address. Returns at least one address.
Result<std::vector<SocketAddress>> resolve_address(const HostPort& address);

// Every socket is non-blocking, close-on-exec and has TCP_NODELAY, which accepted sockets inherit. On a loopback
// address it does not pace; on others it has the host's congestion control.
Result<File> open_listener(std::string_view address);
Result<uint16_t> get_local_port(const File& socket);
// The socket becomes writable once check_connected() can tell the outcome.
Result<File> start_connect(const SocketAddress& address);
Status check_connected(const File& socket);
// Ignores the low-water mark.
bool has_unread_input(const File& socket);
// Reports an empty queue for a connection that has failed, so that the next write finds the error.
SendQueueState read_send_queue(int descriptor);
// Makes close() reset the connection and discard the bytes that are not sent yet.
void discard_output_on_close(const File& socket);

// Describes the current errno as kUnavailable, prefixed with `operation`.
[[nodiscard]] std::unexpected<Error> make_socket_error(std::string_view operation);

}  // namespace sparsefs::net
