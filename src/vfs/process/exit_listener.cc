#include "vfs/process/exit_listener.h"

#include <arpa/inet.h>
#include <linux/cn_proc.h>
#include <linux/connector.h>
#include <linux/filter.h>
#include <linux/netlink.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/wait.h>

namespace sparsefs::vfs {
namespace {

// The kernel headers have moved these two between scopes.
constexpr uint32_t kAcknowledgementEvent = 0;  // PROC_EVENT_NONE.
constexpr uint32_t kExitEvent = 0x80000000;    // PROC_EVENT_EXIT.

// `nlmsghdr` and `cn_msg`, whose flexible array C++ does not permit in a member.
struct MessageHeader {
  nlmsghdr netlink{};
  cb_id connector_id{CN_IDX_PROC, CN_VAL_PROC};
  uint32_t sequence = 0;
  uint32_t acknowledgement = 0;  // A reply has that of its request plus 1.
  uint16_t payload_size = 0;
  uint16_t flags = 0;
};

struct Request {
  MessageHeader header;
  uint32_t operation = 0;
};

// The start of a `proc_event`, which is not aligned in its message.
struct Event {
  MessageHeader header;
  uint32_t kind = 0;
  std::array<uint32_t, 3> cpu_and_timestamp{};
  uint32_t thread_id_or_error = 0;
  uint32_t process_id = 0;
  int32_t wait_status = 0;
};

// Passes the acknowledgement for `process_id`, the exit of its main thread, and that of any of its threads by a signal.
// So no other event of the host can fill the socket. A filter loads words in network byte order.
bool attach_filter(const File& socket, uint32_t process_id) {
  constexpr uint16_t kLoad = BPF_LD | BPF_ABS;
  constexpr uint16_t kJumpIfEqual = BPF_JMP | BPF_JEQ;
  constexpr uint32_t kSignalMask = 0x7f;
  auto instructions = std::to_array<sock_filter>({
      {kLoad, 0, 0, offsetof(Event, kind)},
      {kJumpIfEqual, 0, 2, htonl(kAcknowledgementEvent)},
      {kLoad, 0, 0, offsetof(MessageHeader, acknowledgement)},
      {kJumpIfEqual, 7, 8, htonl(process_id + 1)},
      {kJumpIfEqual, 0, 7, htonl(kExitEvent)},
      {kLoad, 0, 0, offsetof(Event, process_id)},
      {kJumpIfEqual, 0, 5, htonl(process_id)},
      {kLoad, 0, 0, offsetof(Event, thread_id_or_error)},
      {kJumpIfEqual, 2, 0, htonl(process_id)},
      {kLoad, 0, 0, offsetof(Event, wait_status)},
      {BPF_JMP | BPF_JSET, 0, 1, htonl(kSignalMask)},
      {BPF_RET, 0, 0, UINT32_MAX},
      {BPF_RET, 0, 0, 0},
  });
  const sock_fprog program{instructions.size(), instructions.data()};
  return setsockopt(socket.descriptor(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program) == 0;
}

bool send_request(const File& socket, uint32_t operation, uint32_t acknowledgement) {
  const Request request{.header = {.netlink = {.nlmsg_len = sizeof(Request), .nlmsg_type = NLMSG_DONE},
                                   .acknowledgement = acknowledgement,
                                   .payload_size = sizeof operation},
                        .operation = operation};
  return send(socket.descriptor(), &request, sizeof request, 0) == sizeof request;
}

std::optional<Event> receive_event(const File& socket) {
  Event event;
  return recv(socket.descriptor(), &event, sizeof event, 0) == sizeof event ? std::optional(event) : std::nullopt;
}

}  // namespace

Result<std::unique_ptr<ExitListener>> ExitListener::open(procfs::TaskId process_id) {
  File socket(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_CONNECTOR));
  const sockaddr_nl address{.nl_family = AF_NETLINK, .nl_groups = CN_IDX_PROC};
  if (socket.descriptor() < 0 || !attach_filter(socket, process_id) ||
      bind(socket.descriptor(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      !send_request(socket, PROC_CN_MCAST_LISTEN, process_id)) {
    return make_system_error("cannot subscribe to the process connector");
  }
  // The kernel replies within send(2), and ignores a request from another PID or user namespace.
  const std::optional<Event> reply = receive_event(socket);
  if (!reply || reply->kind != kAcknowledgementEvent || reply->thread_id_or_error != 0) {
    return make_error(ErrorCode::kUnsupported, "the process connector has not accepted the subscription");
  }
  return std::make_unique<ExitListener>(std::move(socket));
}

// Before Linux 6.6, the kernel goes on sending events after the close of its last subscriber.
ExitListener::~ExitListener() { send_request(socket_, PROC_CN_MCAST_IGNORE, 0); }

std::optional<int> ExitListener::read_wait_status() {
  constexpr int kPollIntervalMilliseconds = 10;
  while (true) {
    {
      MutexLock lock(mutex_);
      if (!deadline_) deadline_ = make_deadline(std::chrono::seconds(1));
      while (const std::optional<Event> event = receive_event(socket_)) {
        const int previous_status = wait_status_.value_or(0);
        if (event->kind == kExitEvent && WTERMSIG(previous_status) == 0) wait_status_ = event->wait_status;
      }
      if (wait_status_ || SteadyClock::now() >= deadline_) return wait_status_;
    }
    pollfd request{.fd = socket_.descriptor(), .events = POLLIN};
    poll(&request, 1, kPollIntervalMilliseconds);
  }
}

}  // namespace sparsefs::vfs
