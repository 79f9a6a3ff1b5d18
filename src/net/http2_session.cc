#include "net/http2_session.h"

#include <nghttp2/nghttp2.h>

#include <array>
#include <charconv>

#include "net/http_codec.h"

namespace sparsefs::net {
namespace {

// One request and what has arrived of its response.
struct Exchange {
  int32_t stream_id = -1;
  std::string request_body;
  size_t sent_size = 0;
  HttpResponse response{.status = 0};
  size_t header_size = 0;
  std::string response_body;
  bool is_complete = false;
  bool is_closed = false;
  std::optional<Error> error;
  const HttpStream* stream = nullptr;
  Deadline keepalive_time = Deadline::max();
  bool has_unanswered_keepalive = false;
};

// nghttp2 copies the field, and does not modify it.
nghttp2_nv make_field(std::string_view name, std::string_view value) {
  return {const_cast<uint8_t*>(as_byte_span(name).data()), const_cast<uint8_t*>(as_byte_span(value).data()),
          name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

Status check_library_result(nghttp2_ssize result) {
  if (result >= 0) return {};
  return make_error(ErrorCode::kUnavailable, "HTTP/2 failure: {}", nghttp2_strerror(static_cast<int>(result)));
}

int fail_with_size_error(Exchange& exchange, std::string_view part, uint64_t max_size) {
  exchange.error = Error{ErrorCode::kTooLarge, std::format("an HTTP/2 {} exceeds {} bytes", part, max_size)};
  return NGHTTP2_ERR_CALLBACK_FAILURE;
}

nghttp2_ssize read_request_body(nghttp2_session*, int32_t, uint8_t* output, size_t capacity, uint32_t* flags,
                                nghttp2_data_source*, void* user_data) {
  Exchange& exchange = *static_cast<Exchange*>(user_data);
  const size_t size = exchange.request_body.copy(reinterpret_cast<char*>(output), capacity, exchange.sent_size);
  exchange.sent_size += size;
  if (exchange.stream != nullptr)
    return size == 0 ? nghttp2_ssize{NGHTTP2_ERR_DEFERRED} : static_cast<nghttp2_ssize>(size);
  if (exchange.sent_size == exchange.request_body.size()) *flags |= NGHTTP2_DATA_FLAG_EOF;
  return static_cast<nghttp2_ssize>(size);
}

int handle_field(nghttp2_session*, const nghttp2_frame* frame, const uint8_t* name_bytes, size_t name_size,
                 const uint8_t* value_bytes, size_t value_size, uint8_t, void* user_data) {
  Exchange& exchange = *static_cast<Exchange*>(user_data);
  if (frame->hd.stream_id != exchange.stream_id) return 0;
  exchange.header_size += name_size + value_size;
  if (exchange.header_size > kMaxHttpHeaderSize) return fail_with_size_error(exchange, "header", kMaxHttpHeaderSize);
  const std::string_view name = as_string_view({name_bytes, name_size});
  const std::string_view value = as_string_view({value_bytes, value_size});
  if (name == ":status") {
    std::ignore = std::from_chars(value.begin(), value.end(), exchange.response.status);  // nghttp2 has validated it.
  } else {
    exchange.response.headers[std::string(name)] = value;
  }
  return 0;
}

int handle_data(nghttp2_session*, uint8_t, int32_t stream_id, const uint8_t* data, size_t size, void* user_data) {
  Exchange& exchange = *static_cast<Exchange*>(user_data);
  if (stream_id != exchange.stream_id) return 0;
  if (exchange.stream != nullptr) {
    exchange.keepalive_time = make_deadline(exchange.stream->keepalive_interval);
    exchange.has_unanswered_keepalive = false;
    const Status status = exchange.stream->receive_data({data, size});
    if (!status) exchange.error = status.error();
    return status ? 0 : NGHTTP2_ERR_CALLBACK_FAILURE;
  }
  if (exchange.response_body.size() + size > kMaxHttp2BodySize) {
    return fail_with_size_error(exchange, "body", kMaxHttp2BodySize);
  }
  exchange.response_body += as_string_view({data, size});
  return 0;
}

int handle_frame(nghttp2_session*, const nghttp2_frame* frame, void* user_data) {
  Exchange& exchange = *static_cast<Exchange*>(user_data);
  const bool can_end_stream = frame->hd.type == NGHTTP2_HEADERS || frame->hd.type == NGHTTP2_DATA;
  exchange.is_complete |=
      frame->hd.stream_id == exchange.stream_id && can_end_stream && (frame->hd.flags & NGHTTP2_FLAG_END_STREAM) != 0;
  return 0;
}

int handle_stream_close(nghttp2_session*, int32_t stream_id, uint32_t error_code, void* user_data) {
  Exchange& exchange = *static_cast<Exchange*>(user_data);
  if (stream_id != exchange.stream_id) return 0;
  exchange.is_closed = true;
  if (!exchange.is_complete) {
    exchange.error = Error{ErrorCode::kUnavailable,
                           std::format("the HTTP/2 stream was reset with {}", nghttp2_http2_strerror(error_code))};
  }
  return 0;
}

}  // namespace

struct Http2Session::State {
  ~State() { nghttp2_session_del(session); }

  Result<IoState> send_frames(Stream& stream) {
    while (true) {
      if (unsent.empty()) {
        const uint8_t* data = nullptr;
        const nghttp2_ssize size = nghttp2_session_mem_send2(session, &data);
        TRY(check_library_result(size));
        if (size == 0) return stream.flush();
        unsent = {data, static_cast<size_t>(size)};
      }
      const size_t count = TRY(stream.write(unsent));
      if (count == 0) return IoState::kNeedsWrite;
      unsent = unsent.subspan(count);
    }
  }

  // Returns false if the socket must become readable first.
  Result<bool> receive_frames(Stream& stream) const {
    std::array<uint8_t, 16 * kKiB> bytes;
    const size_t count = TRY(stream.read(bytes));
    if (count == 0) return false;
    const nghttp2_ssize result = nghttp2_session_mem_recv2(session, bytes.data(), count);
    if (exchange.error) return std::unexpected(*exchange.error);
    TRY(check_library_result(result));
    return true;
  }

  Status send_keepalive() {
    if (std::exchange(exchange.has_unanswered_keepalive, true)) {
      return make_error(ErrorCode::kUnavailable, "the peer has not answered a keepalive message");
    }
    exchange.keepalive_time = make_deadline(2 * exchange.stream->keepalive_interval);
    exchange.request_body.erase(0, std::exchange(exchange.sent_size, 0));
    exchange.request_body += exchange.stream->keepalive_message;
    nghttp2_session_resume_data(session, exchange.stream_id);  // Fails if the earlier data is still being sent.
    return {};
  }

  nghttp2_session* session = nullptr;
  Exchange exchange;  // The callbacks of `session` update it.
  ByteSpan unsent;    // Owned by `session`.
};

Http2Session::Http2Session() : state_(std::make_unique<State>()) {
  nghttp2_session_callbacks* callbacks = nullptr;
  CHECK(nghttp2_session_callbacks_new(&callbacks) == 0);
  nghttp2_session_callbacks_set_on_header_callback(callbacks, handle_field);
  nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, handle_data);
  nghttp2_session_callbacks_set_on_frame_recv_callback(callbacks, handle_frame);
  nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, handle_stream_close);
  CHECK(nghttp2_session_client_new(&state_->session, callbacks, &state_->exchange) == 0);
  nghttp2_session_callbacks_del(callbacks);
  // The whole response is buffered anyway, so flow control would only add round trips.
  const std::array<nghttp2_settings_entry, 2> settings{
      {{NGHTTP2_SETTINGS_ENABLE_PUSH, 0}, {NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, NGHTTP2_MAX_WINDOW_SIZE}}};
  CHECK(nghttp2_submit_settings(state_->session, NGHTTP2_FLAG_NONE, settings.data(), settings.size()) == 0);
  CHECK(nghttp2_session_set_local_window_size(state_->session, NGHTTP2_FLAG_NONE, 0, NGHTTP2_MAX_WINDOW_SIZE) == 0);
}

Http2Session::~Http2Session() = default;

void Http2Session::start_request(const HttpRequest& request, std::string_view address, const HttpStream* stream) {
  Exchange& exchange = state_->exchange;
  exchange = {.stream = stream};
  if (stream != nullptr) exchange.keepalive_time = make_deadline(stream->keepalive_interval);
  for (const Buffer& part : request.body) exchange.request_body += as_string_view(part.span());
  std::vector fields{make_field(":method", request.method), make_field(":scheme", "https"),
                     make_field(":authority", address), make_field(":path", request.target)};
  for (const auto& [name, value] : request.headers) fields.push_back(make_field(name, value));
  const nghttp2_data_provider2 body{.read_callback = read_request_body};
  exchange.stream_id = nghttp2_submit_request2(state_->session, nullptr, fields.data(), fields.size(), &body, nullptr);
  if (const Status status = check_library_result(exchange.stream_id); !status) exchange.error = status.error();
}

Deadline Http2Session::get_keepalive_time() const { return state_->exchange.keepalive_time; }

Result<IoState> Http2Session::advance(Stream& stream) {
  const Exchange& exchange = state_->exchange;
  while (!exchange.is_complete) {
    const Result<IoState> send_state = state_->send_frames(stream);
    if (exchange.error) return std::unexpected(*exchange.error);
    const bool needs_keepalive = SteadyClock::now() >= exchange.keepalive_time;
    if (send_state && *send_state == IoState::kNeedsWrite && !needs_keepalive) return IoState::kNeedsWrite;
    if (nghttp2_session_want_read(state_->session) == 0) {
      return make_error(ErrorCode::kUnavailable, "the peer violated the HTTP/2 protocol");
    }
    // The peer may have sent a response or a TLS alert before it closed, and that explains a failed send better.
    if (TRY(state_->receive_frames(stream))) continue;
    if (!send_state || !needs_keepalive) return send_state ? IoState::kNeedsRead : send_state;
    TRY(state_->send_keepalive());
  }
  return IoState::kDone;
}

HttpResponse Http2Session::take_response() {
  // An idle connection must not keep the memory of either body.
  Exchange exchange = std::exchange(state_->exchange, {.is_closed = state_->exchange.is_closed});
  exchange.response.body = {Buffer::copy_from(as_byte_span(exchange.response_body))};
  return std::move(exchange.response);
}

bool Http2Session::try_prepare_reuse(Stream& stream) {
  if (!state_->exchange.is_closed) return false;  // The response preceded the end of the request.
  for (bool has_input = true; has_input;) {
    const Result<bool> result = state_->receive_frames(stream);
    if (!result) return false;
    has_input = *result;
  }
  return nghttp2_session_check_request_allowed(state_->session) != 0;
}

}  // namespace sparsefs::net
