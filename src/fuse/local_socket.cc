#include "fuse/local_socket.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <cstring>

namespace sparsefs::fuse {
namespace {

constexpr size_t kMaxTextSize = 4 * kKiB;
constexpr size_t kMaxDescriptorCount = 16;
constexpr int kStopPollMilliseconds = 100;

struct alignas(cmsghdr) ControlBuffer {
  std::array<char, CMSG_SPACE(kMaxDescriptorCount * sizeof(int))> bytes{};
};

// `attach` is bind or connect. A path goes through a descriptor of its directory, because sun_path has only 108 bytes.
Result<File> open_socket(const std::filesystem::path& address, int (*attach)(int, const sockaddr*, socklen_t)) {
  std::string name = address;
  File directory;
  if (name.starts_with('@')) {
    name.front() = '\0';
  } else {
    directory = TRY(File::open(address.parent_path(), O_PATH | O_DIRECTORY));
    name = std::format("/proc/self/fd/{}/{}", directory.descriptor(), address.filename().string());
  }
  sockaddr_un encoded{.sun_family = AF_UNIX};
  const size_t length = offsetof(sockaddr_un, sun_path) + name.copy(encoded.sun_path, sizeof encoded.sun_path - 1);
  // A blocking connect() would wait for as long as the listener's backlog is full.
  File result(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (attach(result.descriptor(), reinterpret_cast<const sockaddr*>(&encoded), length) == 0 &&
      fcntl(result.descriptor(), F_SETFL, 0) == 0) {
    return result;
  }
  if (errno == EAGAIN) return make_error(ErrorCode::kWouldBlock, "the backlog of {} is full", address.string());
  return make_system_error("cannot use the socket " + address.string());
}

Result<File> check_peer_user(File socket) {
  const ucred peer = TRY(get_peer_credentials(socket));
  if (peer.uid == geteuid()) return socket;
  return make_error(ErrorCode::kPermissionDenied, "the other process has user ID {}, not {}", peer.uid, geteuid());
}

}  // namespace

Result<File> open_local_listener(const std::filesystem::path& address) {
  if (!address.string().starts_with('@')) unlink(address.c_str());
  File listener = TRY(open_socket(address, bind));
  if (listen(listener.descriptor(), SOMAXCONN) != 0) return make_system_error("cannot listen on " + address.string());
  return listener;
}

Result<File> accept_local_connection(const File& listener) {
  // ThreadSanitizer runs a signal handler during poll(), but defers it until accept4() returns.
  if (pollfd request{listener.descriptor(), POLLIN}; request.fd >= 0) TEMP_FAILURE_RETRY(poll(&request, 1, -1));
  File socket(TEMP_FAILURE_RETRY(accept4(listener.descriptor(), nullptr, nullptr, SOCK_CLOEXEC)));
  if (socket.descriptor() < 0) return make_system_error("accept");
  return check_peer_user(std::move(socket));
}

Result<File> connect_local_socket(const std::filesystem::path& address) {
  return check_peer_user(TRY(open_socket(address, connect)));
}

Status send_local_message(const File& socket, std::string_view text, const std::vector<int>& descriptors) {
  if (descriptors.size() > kMaxDescriptorCount) {
    return make_error(ErrorCode::kTooLarge, "a message cannot carry {} descriptors", descriptors.size());
  }
  iovec part{const_cast<char*>(text.data()), std::min(text.size(), kMaxTextSize)};
  msghdr header{.msg_iov = &part, .msg_iovlen = 1};
  ControlBuffer control;
  if (const size_t size = descriptors.size() * sizeof(int); size > 0) {
    header.msg_control = &control;
    header.msg_controllen = CMSG_SPACE(size);
    const cmsghdr rights{.cmsg_len = CMSG_LEN(size), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    std::memcpy(control.bytes.data(), &rights, sizeof rights);
    std::memcpy(control.bytes.data() + CMSG_LEN(0), descriptors.data(), size);
  }
  if (TEMP_FAILURE_RETRY(sendmsg(socket.descriptor(), &header, MSG_NOSIGNAL)) >= 0) return {};
  return make_system_error("cannot send to the other process");
}

Result<LocalMessage> receive_local_message(const File& socket, const CallContext& context, int flags) {
  for (pollfd request{socket.descriptor(), POLLIN}; poll(&request, 1, kStopPollMilliseconds) <= 0;) {
    if (context.is_expired()) return make_error(ErrorCode::kUnavailable, "the other process did not answer in time");
  }
  LocalMessage message{std::string(kMaxTextSize, '\0')};
  iovec part{message.text.data(), message.text.size()};
  ControlBuffer control;
  msghdr header{.msg_iov = &part, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};
  const ssize_t length = TEMP_FAILURE_RETRY(recvmsg(socket.descriptor(), &header, MSG_CMSG_CLOEXEC | flags));
  if (length <= 0) return make_error(ErrorCode::kIo, "the other process closed the connection");
  message.text.resize(length);
  const cmsghdr* rights = CMSG_FIRSTHDR(&header);
  for (size_t offset = CMSG_LEN(0); rights != nullptr && offset < rights->cmsg_len; offset += sizeof(int)) {
    int descriptor = -1;
    std::memcpy(&descriptor, control.bytes.data() + offset, sizeof descriptor);
    message.files.emplace_back(descriptor);
  }
  return message;
}

Result<ucred> get_peer_credentials(const File& socket) {
  ucred peer{};
  socklen_t length = sizeof peer;
  if (getsockopt(socket.descriptor(), SOL_SOCKET, SO_PEERCRED, &peer, &length) == 0) return peer;
  return make_system_error("SO_PEERCRED");
}

bool has_peer_closed(int socket_descriptor) {
  pollfd request{socket_descriptor};
  return poll(&request, 1, 0) > 0 && (request.revents & POLLHUP) != 0;
}

Result<File> create_memory_file(const char* label) {
  File file(memfd_create(label, MFD_CLOEXEC));
  if (file.descriptor() < 0) return make_system_error("memfd_create");
  return file;
}

Result<std::string> read_memory_file(const File& file) {
  const off_t size = lseek(file.descriptor(), 0, SEEK_END);
  if (size < 0) return make_system_error("lseek");
  std::string contents(size, '\0');
  TRY(file.read_at(0, {reinterpret_cast<uint8_t*>(contents.data()), contents.size()}));
  return contents;
}

}  // namespace sparsefs::fuse
