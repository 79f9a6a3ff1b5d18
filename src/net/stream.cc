#include "net/stream.h"

#include <openssl/err.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <cstring>

#include "base/cooperative_yield.h"
#include "base/units.h"

namespace sparsefs::net {
namespace {

// See journal/http-transport.md for the measurements behind these sizes.
constexpr size_t kBatchSize = 256 * kKiB;
constexpr size_t kSmallInputSize = 4 * kKiB;
// A stream reports that it would block after this many bytes, which bounds the delay for others on its thread.
constexpr size_t kYieldInterval = kMiB;
// Retires a connection before AES-GCM's limit of 2^24.5 records per key (RFC 8446, section 5.5).
constexpr uint64_t kMaxTransferredBytes = 128 * kGiB;

bool is_certificate_rejection(int reason) {
  switch (reason) {
    case SSL_R_SSLV3_ALERT_BAD_CERTIFICATE:
    case SSL_R_SSLV3_ALERT_UNSUPPORTED_CERTIFICATE:
    case SSL_R_SSLV3_ALERT_CERTIFICATE_REVOKED:
    case SSL_R_SSLV3_ALERT_CERTIFICATE_EXPIRED:
    case SSL_R_SSLV3_ALERT_CERTIFICATE_UNKNOWN:
    case SSL_R_TLSV1_ALERT_UNKNOWN_CA:
    case SSL_R_TLSV1_ALERT_ACCESS_DENIED:
    case SSL_R_TLSV13_ALERT_CERTIFICATE_REQUIRED:
      return true;
    default:
      return false;
  }
}

}  // namespace

std::unique_ptr<uint8_t[]>& Stream::Queue::get_spare_batch() {
  thread_local std::unique_ptr<uint8_t[]> batch;
  return batch;
}

void Stream::Queue::allocate_buffer(size_t size) {
  capacity = size;
  if (size == kBatchSize) buffer = std::move(get_spare_batch());
  if (!buffer) buffer = std::make_unique_for_overwrite<uint8_t[]>(size);
}

void Stream::Queue::release_buffer() {
  if (capacity == kBatchSize) get_spare_batch() = std::move(buffer);
  *this = {};
}

const BIO_METHOD* Stream::get_bio_method() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "sparsefs stream");
    CHECK(method != nullptr);
    // A socket failure is also reported as a retry, which keeps the session able to read a pending alert or response.
    BIO_meth_set_read_ex(method, [](BIO* bio, char* data, size_t size, size_t* count) {
      *count = static_cast<Stream*>(BIO_get_data(bio))->receive_buffered({reinterpret_cast<uint8_t*>(data), size});
      BIO_clear_retry_flags(bio);
      if (*count == 0) BIO_set_retry_read(bio);
      return *count > 0 ? 1 : 0;
    });
    BIO_meth_set_write_ex(method, [](BIO* bio, const char* data, size_t size, size_t* count) {
      *count = static_cast<Stream*>(BIO_get_data(bio))->send_buffered(as_byte_span({data, size}));
      BIO_clear_retry_flags(bio);
      if (*count == 0) BIO_set_retry_write(bio);
      return *count > 0 ? 1 : 0;
    });
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return method;
  }();
  return kMethod;
}

void Stream::create_session(SSL_CTX* context) {
  session_.reset(SSL_new(context));
  BIO* bio = BIO_new(get_bio_method());
  CHECK(session_ && bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(session_.get(), bio, bio);
}

void Stream::start_server_tls(SSL_CTX* context) {
  create_session(context);
  SSL_set_accept_state(session_.get());
}

Status Stream::start_client_tls(SSL_CTX* context, const std::string& host) {
  create_session(context);
  SSL* session = session_.get();
  SSL_set_connect_state(session);
  SSL_set_hostflags(session, X509_CHECK_FLAG_NEVER_CHECK_SUBJECT);
  if (SSL_set1_host(session, host.c_str()) != 1 ||
      (!is_ip_address(host) && SSL_set_tlsext_host_name(session, host.c_str()) != 1)) {
    return make_error(ErrorCode::kInvalidArgument, "invalid TLS server name '{}': {}", host, take_openssl_error());
  }
  return {};
}

void Stream::offer_http2() {
  const ByteSpan protocols = as_byte_span("\x02h2\x08http/1.1");
  CHECK(SSL_set_alpn_protos(session_.get(), protocols.data(), protocols.size()) == 0);
}

bool Stream::is_http2() const {
  const uint8_t* protocol = nullptr;
  unsigned size = 0;
  SSL_get0_alpn_selected(session_.get(), &protocol, &size);
  return as_string_view({protocol, size}) == "h2";
}

bool Stream::should_yield() {
  if (transferred_bytes_ - transferred_bytes_at_yield_ < kYieldInterval) return false;
  transferred_bytes_at_yield_ = transferred_bytes_;
  return true;
}

size_t Stream::receive_buffered(MutableByteSpan output) {
  if (input_.begin == input_.end) {
    if (should_yield()) return 0;
    // A header is read through a small buffer, so a request that waits for admission holds almost none of its body.
    input_.allocate_buffer(expected_input_size_ > kSmallInputSize ? kBatchSize : kSmallInputSize);
    const ssize_t count = recv(socket_.descriptor(), input_.buffer.get(), input_.capacity, 0);
    if (count == 0) {
      is_at_end_ = !session_;
      socket_error_ = Error{ErrorCode::kUnavailable, "connection closed by the peer"};
    } else if (count < 0 && errno != EAGAIN) {
      socket_error_ = make_socket_error("recv").error();
    }
    if (count <= 0) {
      input_.release_buffer();
      return 0;
    }
    transferred_bytes_ += count;
    input_.end = count;
  }
  const size_t count = std::min(output.size(), input_.end - input_.begin);
  std::memcpy(output.data(), input_.buffer.get() + input_.begin, count);
  input_.begin += count;
  if (input_.begin == input_.end) input_.release_buffer();
  return count;
}

bool Stream::send_output() {
  while (output_.begin < output_.end) {
    const ssize_t count =
        send(socket_.descriptor(), output_.buffer.get() + output_.begin, output_.end - output_.begin, MSG_NOSIGNAL);
    if (count < 0) {
      if (errno != EAGAIN) socket_error_ = make_socket_error("send").error();
      return false;
    }
    output_.begin += count;
    transferred_bytes_ += count;
  }
  output_.begin = output_.end = 0;
  return true;
}

size_t Stream::send_buffered(ByteSpan bytes) {
  yield_if_requested();
  if (output_.end == kBatchSize && (should_yield() || !send_output())) return 0;
  if (!output_.buffer) output_.allocate_buffer(kBatchSize);
  const size_t count = std::min(bytes.size(), kBatchSize - output_.end);
  std::memcpy(output_.buffer.get() + output_.end, bytes.data(), count);
  output_.end += count;
  return count;
}

Result<IoState> Stream::flush() {
  socket_error_.reset();
  if (send_output()) {
    output_.release_buffer();
    return IoState::kDone;
  }
  if (socket_error_) return std::unexpected(*socket_error_);
  return IoState::kNeedsWrite;
}

void Stream::release_buffers() {
  if (session_) SSL_free_buffers(session_.get());
}

void Stream::set_remaining_input_size(uint64_t size) {
  // Part of `size` may have left the socket already, in an incomplete TLS record.
  const uint64_t unreceived_size = size - std::min<uint64_t>(size, SSL3_RT_MAX_PACKET_SIZE + input_.end - input_.begin);
  const int mark = static_cast<int>(std::clamp<uint64_t>(unreceived_size, 1, kBatchSize));
  if (mark == low_water_mark_) return;
  if (setsockopt(socket_.descriptor(), SOL_SOCKET, SO_RCVLOWAT, &mark, sizeof mark) == 0) low_water_mark_ = mark;
}

Result<IoState> Stream::interpret_tls_failure() {
  const int error = SSL_get_error(session_.get(), 0);
  if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE) {
    if (socket_error_) return std::unexpected(*socket_error_);
    return error == SSL_ERROR_WANT_READ ? IoState::kNeedsRead : IoState::kNeedsWrite;
  }
  if (error == SSL_ERROR_ZERO_RETURN) {
    is_at_end_ = true;
    return make_error(ErrorCode::kUnavailable, "connection closed by the peer");
  }
  const int reason = ERR_GET_REASON(ERR_peek_error());
  const std::string description = take_openssl_error();
  send_output();  // Delivers the alert, if there is one.
  if (const long result = SSL_get_verify_result(session_.get()); result != X509_V_OK) {
    return make_error(ErrorCode::kPermissionDenied, "the peer's certificate failed verification: {}",
                      X509_verify_cert_error_string(result));
  }
  if (is_certificate_rejection(reason)) {
    return make_error(ErrorCode::kPermissionDenied, "the peer rejected tls.certificate_file: {}", description);
  }
  return make_error(ErrorCode::kUnavailable, "TLS failure: {}", description);
}

Result<IoState> Stream::advance_handshake() {
  if (!session_) return IoState::kDone;
  ERR_clear_error();
  IoState state = IoState::kDone;
  if (SSL_do_handshake(session_.get()) != 1) state = TRY(interpret_tls_failure());
  const IoState flush_state = TRY(flush());
  return flush_state == IoState::kDone ? state : flush_state;
}

Result<size_t> Stream::read(MutableByteSpan output) {
  socket_error_.reset();
  expected_input_size_ = output.size();
  size_t count = 0;
  if (session_) {
    // SSL_get_error() requires an empty queue, and peeking is much cheaper than clearing.
    if (ERR_peek_error() != 0) ERR_clear_error();
    if (SSL_read_ex(session_.get(), output.data(), output.size(), &count) != 1) TRY(interpret_tls_failure());
    return count;
  }
  count = receive_buffered(output);
  if (socket_error_) return std::unexpected(*socket_error_);
  return count;
}

Result<size_t> Stream::write(ByteSpan bytes) {
  socket_error_.reset();
  size_t count = 0;
  if (session_) {
    if (ERR_peek_error() != 0) ERR_clear_error();
    if (SSL_write_ex(session_.get(), bytes.data(), bytes.size(), &count) == 1) return count;
    TRY(interpret_tls_failure());
    return 0;
  }
  count = send_buffered(bytes);
  if (socket_error_) return std::unexpected(*socket_error_);
  return count;
}

IoState Stream::advance_shutdown() {
  if (!std::exchange(is_shut_down_, true)) {
    input_.release_buffer();
    output_.release_buffer();
    shutdown(socket_.descriptor(), SHUT_WR);
  }
  const Buffer discarded = Buffer::allocate(kBatchSize);
  const ssize_t count = recv(socket_.descriptor(), discarded.data(), discarded.size(), 0);
  return count > 0 || (count < 0 && errno == EAGAIN) ? IoState::kNeedsRead : IoState::kDone;
}

bool Stream::is_reusable() const {
  if (transferred_bytes_ >= kMaxTransferredBytes) return false;
  if (input_.begin != input_.end || (session_ && SSL_has_pending(session_.get()) == 1)) return false;
  char byte = 0;
  return recv(socket_.descriptor(), &byte, 1, MSG_PEEK) < 0 && errno == EAGAIN;
}

}  // namespace sparsefs::net
