#include "net/socket.h"

#include <arpa/inet.h>
#include <linux/sockios.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>

#include "net/inherited_listeners.h"

namespace sparsefs::net {
namespace {

Status enable_option(const File& socket, int level, int option) {
  const int value = 1;
  if (setsockopt(socket.descriptor(), level, option, &value, sizeof value) != 0) return make_socket_error("setsockopt");
  return {};
}

bool is_loopback(const SocketAddress& address) {
  if (address.storage.ss_family == AF_INET6) {
    return IN6_IS_ADDR_LOOPBACK(&reinterpret_cast<const sockaddr_in6*>(&address.storage)->sin6_addr);
  }
  return ntohl(reinterpret_cast<const sockaddr_in*>(&address.storage)->sin_addr.s_addr) >> IN_CLASSA_NSHIFT ==
         IN_LOOPBACKNET;
}

// Without the fq queueing discipline, BBR arms a high-resolution timer for each burst of packets, although loopback has
// no congestion. Reno does not pace, and every user may select it. A failure leaves the host's default.
void disable_pacing(const File& socket) {
  constexpr std::string_view kAlgorithm = "reno";
  setsockopt(socket.descriptor(), IPPROTO_TCP, TCP_CONGESTION, kAlgorithm.data(), kAlgorithm.size());
}

Result<File> open_socket(const SocketAddress& address) {
  File socket(::socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (socket.descriptor() < 0) return make_socket_error("socket");
  TRY(enable_option(socket, IPPROTO_TCP, TCP_NODELAY));
  if (is_loopback(address)) disable_pacing(socket);
  // Also set on client sockets, so that their ephemeral ports never prevent a server from binding.
  TRY(enable_option(socket, SOL_SOCKET, SO_REUSEADDR));
  return socket;
}

const sockaddr* as_sockaddr(const SocketAddress& address) {
  return reinterpret_cast<const sockaddr*>(&address.storage);
}

}  // namespace

std::unexpected<Error> make_socket_error(std::string_view operation) {
  auto error = make_system_error(operation);
  error.error().code = ErrorCode::kUnavailable;
  return error;
}

Result<HostPort> parse_address(std::string_view address) {
  if (const size_t colon = address.rfind(':'); colon != std::string_view::npos) {
    std::string_view host = address.substr(0, colon);
    const bool has_brackets = host.starts_with('[') && host.ends_with(']');
    if (has_brackets) host = host.substr(1, host.size() - 2);
    const auto is_host_character = [&](unsigned char character) {
      return std::isgraph(character) != 0 && character != '/' && (has_brackets || character != ':');
    };
    uint16_t port = 0;
    const char* address_end = address.data() + address.size();
    const auto [end, error] = std::from_chars(address.data() + colon + 1, address_end, port);
    if (error == std::errc() && end == address_end && !host.empty() && std::ranges::all_of(host, is_host_character)) {
      return HostPort{std::string(host), port};
    }
  }
  return make_error(ErrorCode::kInvalidArgument, "address '{}' is not host:port with a port of 0 to 65535", address);
}

std::string format_address(const HostPort& address) {
  return address.host.contains(':') ? std::format("[{}]:{}", address.host, address.port)
                                    : std::format("{}:{}", address.host, address.port);
}

void read_address(ConfigReader& reader, std::string_view key, std::string& address) {
  reader.read_string(key, address);
  if (address.empty()) return;
  if (const auto parsed = parse_address(address); !parsed) reader.reject(key, parsed.error().message);
}

bool is_ip_address(const std::string& host) {
  in6_addr bytes{};
  return inet_pton(AF_INET, host.c_str(), &bytes) == 1 || inet_pton(AF_INET6, host.c_str(), &bytes) == 1;
}

Result<std::vector<SocketAddress>> resolve_address(const HostPort& address) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (const int error = getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &entries)) {
    return make_error(ErrorCode::kUnavailable, "cannot resolve '{}': {}", address.host, gai_strerror(error));
  }
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    addresses.push_back({.length = entry->ai_addrlen});
    std::memcpy(&addresses.back().storage, entry->ai_addr, entry->ai_addrlen);
  }
  freeaddrinfo(entries);
  return addresses;
}

Result<File> open_listener(std::string_view address) {
  const HostPort host_port = TRY(parse_address(address));
  const auto addresses = TRY(resolve_address(host_port));
  const SocketAddress& local = addresses.front();
  if (auto listener = take_inherited_listener(as_sockaddr(local), local.length)) return *std::move(listener);
  File socket = TRY(open_socket(local));
  const std::string operation = std::format("listen on {}", address);
  if (bind(socket.descriptor(), as_sockaddr(local), local.length) != 0 || listen(socket.descriptor(), 4096) != 0) {
    return make_system_error(operation);
  }
  return socket;
}

Result<uint16_t> get_local_port(const File& socket) {
  sockaddr_in6 address{};  // The port has the same offset in sockaddr_in.
  socklen_t length = sizeof address;
  if (getsockname(socket.descriptor(), reinterpret_cast<sockaddr*>(&address), &length) != 0) {
    return make_socket_error("getsockname");
  }
  return ntohs(address.sin6_port);
}

Result<File> start_connect(const SocketAddress& address) {
  File socket = TRY(open_socket(address));
  if (connect(socket.descriptor(), as_sockaddr(address), address.length) != 0 && errno != EINPROGRESS) {
    return make_socket_error("connect");
  }
  return socket;
}

bool has_unread_input(const File& socket) {
  char byte = 0;
  return recv(socket.descriptor(), &byte, 1, MSG_PEEK) > 0;
}

SendQueueState read_send_queue(int descriptor) {
  // The C library's structure ends before the fields that Linux 4.19 has.
  struct ExtendedInfo : tcp_info {
    std::array<uint64_t, 13> unused_fields;
    uint64_t tcpi_bytes_retrans;
  } info{};
  static_assert(sizeof info == 216);
  socklen_t length = sizeof info;
  int queued_bytes = 0;
  if (getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &length) == 0 && info.tcpi_state == TCP_ESTABLISHED) {
    ioctl(descriptor, SIOCOUTQ, &queued_bytes);
  }
  return {static_cast<uint64_t>(queued_bytes), queued_bytes > 0 && info.tcpi_unacked == 0, info.tcpi_bytes_retrans,
          info.tcpi_ca_state >= TCP_CA_Recovery};
}

void discard_output_on_close(const File& socket) {
  const linger option{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket.descriptor(), SOL_SOCKET, SO_LINGER, &option, sizeof option);
}

Status check_connected(const File& socket) {
  int error = 0;
  socklen_t length = sizeof error;
  if (getsockopt(socket.descriptor(), SOL_SOCKET, SO_ERROR, &error, &length) != 0) return make_socket_error("connect");
  if (error == 0) return {};
  errno = error;
  return make_socket_error("connect");
}

}  // namespace sparsefs::net
