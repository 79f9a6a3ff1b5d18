#include <algorithm>

#include "net/http_codec.h"

namespace sparsefs::net {
namespace {

bool is_control_character(unsigned char character) { return character < ' ' || character == 0x7f; }

bool is_single_word(std::string_view text) {
  return !text.empty() && !text.contains(' ') && std::ranges::none_of(text, is_control_character);
}

// Appends `fields` and the empty line that ends a header.
Status finish_header(std::string& header, const HttpHeaders& fields) {
  for (const auto& [name, value] : fields) {
    if (name == "content-length" || name == "transfer-encoding" || name == "connection") continue;
    if (!is_single_word(name) || name.contains(':') || std::ranges::any_of(value, is_control_character)) {
      return make_error(ErrorCode::kInvalidArgument, "HTTP header '{}' has an invalid name or value", name);
    }
    header.append(name).append(": ").append(value).append("\r\n");
  }
  header += "\r\n";
  if (header.size() > kMaxHttpHeaderSize) {
    return make_error(ErrorCode::kTooLarge, "HTTP header of {} bytes exceeds the limit of {}", header.size(),
                      kMaxHttpHeaderSize);
  }
  return {};
}

}  // namespace

MessageWriter::MessageWriter(std::string_view header, HttpBody body) : parts_(std::move(body)) {
  parts_.insert(parts_.begin(), Buffer::copy_from(as_byte_span(header)));
}

Result<MessageWriter> MessageWriter::create_for_request(HttpRequest request, std::string_view address) {
  if (!is_single_word(request.method) || !is_single_word(request.target)) {
    return make_error(ErrorCode::kInvalidArgument, "invalid HTTP method '{}' or target '{}'", request.method,
                      request.target);
  }
  request.headers.try_emplace("host", address);
  std::string header = std::format("{} {} HTTP/1.1\r\ncontent-length: {}\r\n", request.method, request.target,
                                   get_body_size(request.body));
  TRY(finish_header(header, request.headers));
  return MessageWriter(header, std::move(request.body));
}

Result<MessageWriter> MessageWriter::create_for_response(HttpResponse response, bool is_head_request,
                                                         bool is_keep_alive) {
  if (response.status < 200 || response.status > 599) {
    return make_error(ErrorCode::kInvalidArgument, "HTTP status {} is outside 200 to 599", response.status);
  }
  const bool allows_body = response.status != 204 && response.status != 304;
  std::string header = std::format("HTTP/1.1 {} \r\n", response.status);
  if (allows_body) header += std::format("content-length: {}\r\n", get_body_size(response.body));
  if (!is_keep_alive) header += "connection: close\r\n";
  TRY(finish_header(header, response.headers));
  return MessageWriter(header, allows_body && !is_head_request ? std::move(response.body) : HttpBody());
}

Result<IoState> MessageWriter::advance(Stream& stream, uint64_t end_offset) {
  for (; part_index_ < parts_.size(); ++part_index_, part_offset_ = 0) {
    const Buffer& part = parts_[part_index_];
    while (part_offset_ < part.size()) {
      if (offset_ == end_offset) return stream.flush();
      const size_t size = std::min(part.size() - part_offset_, end_offset - offset_);
      const size_t count = TRY(stream.write(part.span().subspan(part_offset_, size)));
      if (count == 0) return IoState::kNeedsWrite;
      part_offset_ += count;
      offset_ += count;
    }
  }
  return stream.flush();
}

}  // namespace sparsefs::net
