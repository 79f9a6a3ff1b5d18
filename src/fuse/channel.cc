#include "fuse/channel.h"

#include <fcntl.h>
#ifdef __SANITIZE_THREAD__
#include <sanitizer/tsan_interface.h>
#endif

#include "fuse/crash_recovery.h"
#include "fuse/raw_request.h"
#include "fuse/worker_limit.h"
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

thread_local std::string* captured_reply = nullptr;

ssize_t write_reply(int descriptor, iovec* parts, int part_count, [[maybe_unused]] void* user_data) {
#ifdef __SANITIZE_THREAD__
  // The kernel orders a reply before the requests that follow from it. ThreadSanitizer infers that from I/O on a
  // descriptor whose creation it saw, but an adopted one comes from fcntl, which it does not intercept.
  __tsan_release(user_data);
#endif
  if (captured_reply == nullptr) return writev(descriptor, parts, part_count);
  for (const iovec& part : std::span(parts, part_count)) {
    captured_reply->append(static_cast<const char*>(part.iov_base), part.iov_len);
  }
  return std::ssize(*captured_reply);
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

Result<Channel::Initialization> Channel::answer_init_request(int descriptor) {
  std::string request(64 * kKiB, '\0');
  const ssize_t length = TEMP_FAILURE_RETRY(read(descriptor, request.data(), request.size()));
  if (length < 0) return make_system_error("cannot read the INIT request");
  request.resize(length);
  const std::string reply = process_init_request(descriptor, request);
  if (write(descriptor, reply.data(), reply.size()) < 0) return make_system_error("cannot answer the INIT request");
  return Initialization{request, describe_features(reply)};
}

Status Channel::replay_init_request(const File& device, const Initialization& initialization) {
  const int descriptor = fcntl(device.descriptor(), F_DUPFD_CLOEXEC, 0);  // libfuse closes it.
  if (descriptor < 0) return make_system_error("cannot duplicate the FUSE device");
  const std::string features = describe_features(process_init_request(descriptor, initialization.request));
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

std::string Channel::process_init_request(int descriptor, std::string init_request) {
  // libfuse requires a read function, but only WorkerPool reads.
  const fuse_custom_io io{.writev = write_reply, .read = [](int, void*, size_t, void*) -> ssize_t { return -1; }};
  CHECK(fuse_session_custom_io(session_, &io, sizeof io, descriptor) == 0);
  std::string reply;
  captured_reply = &reply;
  process_request(session_, init_request.data(), init_request.size());
  captured_reply = nullptr;
  return reply;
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
  begin_request_read();
  const ssize_t length = read_valid_request(buffer);
  const bool is_connected = length > 0 || (length < 0 && (errno == EINTR || errno == ENOENT));
  // A small write must not pause the one thread that serves a write sequence.
  end_request_read(length > 0 && decode_header(buffer).opcode == FUSE_WRITE &&
                   std::cmp_less_equal(length, kMaxSmallWriteSize) && !is_write_sequence_active());
  if (length > 0) {
#ifdef __SANITIZE_THREAD__  // See write_reply.
    __tsan_acquire(&server_);
#endif
    process_request(session_, buffer.data(), length);
  }
  server_.gate.finish_request();
  end_device_request();
  if (!is_connected) {
    fuse_session_exit(session_);  // libfuse then logs no failed reply.
    server_.disconnect_source.request_stop();
  }
  return is_connected;
}

}  // namespace sparsefs::fuse
