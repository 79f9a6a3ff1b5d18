#include "fuse/channel.h"

#include <fcntl.h>

#include "fuse/crash_recovery.h"
#include "fuse/raw_request.h"
#include "fuse/write_poller.h"
#include "fuse/write_receiver.h"
#include "fuse/writeback_tracker.h"

namespace sparsefs::fuse {
namespace {

// From this many on, the kernel leaves out read-ahead and periodic writeback.
constexpr unsigned kCongestionThreshold = 256;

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

std::string describe_features(std::string_view init_reply) {
  const auto get_field = [&](size_t offset) {
    return decode_request_part<uint32_t>(as_byte_span(init_reply), sizeof(fuse_out_header) + offset);
  };
  return std::format("flags={:#x} max_write={} flags2={:#x}", get_field(12), get_field(20), get_field(32));
}

}  // namespace

void configure_page_io(fuse_conn_info& connection) {
  // With ASYNC_DIO, writeback caching or ATOMIC_O_TRUNC, changes escape the inode lock that a cut relies on. The kernel
  // must not drop a node's pages when the mtime changes, and it clears set-ID bits itself.
  for (const uint64_t feature : {FUSE_CAP_ASYNC_DIO, FUSE_CAP_ATOMIC_O_TRUNC, FUSE_CAP_WRITEBACK_CACHE,
                                 FUSE_CAP_AUTO_INVAL_DATA, FUSE_CAP_HANDLE_KILLPRIV}) {
    fuse_unset_feature_flag(&connection, feature);
  }
  connection.max_write = overlay::StagingArea::kSegmentSize;
  connection.max_background = kMaxBackgroundCount;
  connection.congestion_threshold = kCongestionThreshold;
}

Result<std::unique_ptr<Channel>> Channel::create(Server& server, WorkerPool& workers,
                                                 const fuse_lowlevel_ops& operations, std::string mount_options) {
  std::string program = "sparsefs";
  std::array<char*, 3> argument_values{program.data(), mount_options.data(), nullptr};
  fuse_args arguments = FUSE_ARGS_INIT(mount_options.empty() ? 1 : 2, argument_values.data());
  fuse_session* session = fuse_session_new(&arguments, &operations, sizeof operations, &server);
  fuse_opt_free_args(&arguments);
  if (session == nullptr) return make_error(ErrorCode::kIo, "libfuse refused the options {}", mount_options);
  return std::unique_ptr<Channel>(new Channel(server, workers, session));
}

Status Channel::attach_device(const File& device) {
  const int descriptor = fcntl(device.descriptor(), F_DUPFD_CLOEXEC, 0);  // libfuse closes it.
  if (descriptor < 0) return make_system_error("cannot duplicate the FUSE device");
  if (fuse_session_mount(session_, std::format("/dev/fd/{}", descriptor).c_str()) == 0) return {};
  close(descriptor);
  return make_error(ErrorCode::kIo, "libfuse refused descriptor {} of the FUSE device", descriptor);
}

Result<Channel::Initialization> Channel::answer_init_request() {
  const File device(fcntl(get_descriptor(), F_DUPFD_CLOEXEC, 0));
  if (device.descriptor() < 0) return make_system_error("cannot duplicate the FUSE device");
  const std::string request = TRY(read_message(device, "the INIT request"));
  const std::string reply = TRY(process_init_request(device, request));
  if (write(device.descriptor(), reply.data(), reply.size()) < 0)
    return make_system_error("cannot answer the INIT request");
  return Initialization{request, describe_features(reply)};
}

Status Channel::replay_init_request(const File& device, const Initialization& initialization) {
  TRY(attach_device(device));
  const std::string features = describe_features(TRY(process_init_request(device, initialization.request)));
  if (features == initialization.features) return {};
  return make_error(ErrorCode::kUnsupported,
                    "the FUSE connection has {} and this release uses {}, which needs a cold restart",
                    initialization.features, features);
}

void Channel::start_serving() {
  workers_.start_serving(get_descriptor(), std::bind_front(&Channel::serve_request, this));
}

void Channel::stop_serving() {
  fuse_session_exit(session_);
  workers_.stop_serving([this] { server_.gate.interrupt_reads(); });
}

// libfuse writes its reply to the session's descriptor, which is a pipe meanwhile.
Result<std::string> Channel::process_init_request(const File& device, std::string init_request) {
  std::array<int, 2> pipe_descriptors{};
  if (pipe2(pipe_descriptors.data(), O_CLOEXEC | O_NONBLOCK) != 0) return make_system_error("pipe2");
  const File pipe_output(pipe_descriptors[0]);
  const File pipe_input(pipe_descriptors[1]);
  if (dup3(pipe_input.descriptor(), get_descriptor(), O_CLOEXEC) < 0) return make_system_error("dup3");
  process_request(session_, init_request.data(), init_request.size());
  if (dup3(device.descriptor(), get_descriptor(), O_CLOEXEC) < 0) return make_system_error("dup3");
  return read_message(pipe_output, "libfuse's reply to the INIT request");
}

ssize_t Channel::read_valid_request(MutableByteSpan buffer) {
  const ssize_t length = server_.gate.read_request(workers_, buffer);
  if (length <= 0 || &workers_ != &server_.workers) return length;  // No backing mount outlives a crash.
  const int error_number = check_for_lost_state(server_.connection, buffer.first(length));
  if (error_number == 0) return length;
  send_error_reply(get_descriptor(), decode_header(buffer), error_number);
  errno = EINTR;
  return -1;
}

bool Channel::serve_request(MutableByteSpan buffer) {
  static auto& pause_count = get_counter("worker_pauses", "Pauses of surplus FUSE threads after a small write");
  if (worker_limit_.begin_request_read()) pause_count.Increment();
  const ssize_t length = read_valid_request(buffer);
  const bool is_connected = length > 0 || (length < 0 && (errno == EINTR || errno == ENOENT));
  // A small write must not pause the one thread that serves a write sequence.
  WorkerLimit::end_request_read(length > 0 && decode_header(buffer).opcode == FUSE_WRITE &&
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

}  // namespace sparsefs::fuse
