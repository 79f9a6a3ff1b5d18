#include <algorithm>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <cstring>
#include <variant>

#include "net/http_codec.h"

namespace sparsefs::net {

namespace http = boost::beast::http;

// Beast parses headers, and bodies of unknown size. A body with a content-length bypasses it.
class MessageParser {
 public:
  explicit MessageParser(MessageKind kind) {
    if (kind != MessageKind::kRequest) parser_.emplace<ResponseParser>().skip(kind == MessageKind::kResponseToHead);
    std::visit(
        [](auto& parser) {
          parser.header_limit(kMaxHttpHeaderSize);
          parser.body_limit(boost::none);
        },
        parser_);
  }

  // Removes the parsed prefix of `input`. Returns false if more input is needed to make progress.
  Result<bool> parse(std::string& input) {
    if (input.empty()) return false;
    boost::system::error_code error;
    input.erase(0, std::visit([&](auto& parser) { return parser.put(boost::asio::buffer(input), error); }, parser_));
    if (error == http::error::header_limit || (error == http::error::need_more && input.size() > kMaxHttpHeaderSize)) {
      return make_error(ErrorCode::kTooLarge, "HTTP header exceeds the limit of {} bytes", kMaxHttpHeaderSize);
    }
    if (error == http::error::need_more) return false;
    if (error) return make_error(ErrorCode::kInvalidArgument, "malformed HTTP message: {}", error.message());
    return true;
  }

  bool is_header_done() const {
    return std::visit([](const auto& parser) { return parser.is_header_done(); }, parser_);
  }
  bool is_done() const {
    return std::visit([](const auto& parser) { return parser.is_done(); }, parser_);
  }
  bool ends_with_connection() const {
    return std::visit([](const auto& parser) { return parser.need_eof(); }, parser_);
  }
  std::string_view get_body() const {
    return std::visit([](const auto& parser) { return std::string_view(parser.get().body()); }, parser_);
  }
  MessageHeader convert_header() const {
    return std::visit([](const auto& parser) { return convert_header(parser); }, parser_);
  }

 private:
  using RequestParser = http::request_parser<http::string_body>;
  using ResponseParser = http::response_parser<http::string_body>;

  template <typename Parser>
  static MessageHeader convert_header(const Parser& parser) {
    MessageHeader header;
    const auto& message = parser.get();
    if constexpr (std::same_as<Parser, RequestParser>) {
      header.method = message.method_string();
      header.target = message.target();
    } else {
      header.status = static_cast<int>(message.result_int());
    }
    for (const auto& field : message) {
      std::string name = field.name_string();
      for (char& character : name) character = static_cast<char>(std::tolower(character));
      const auto [entry, is_new] = header.fields.try_emplace(std::move(name), field.value());
      if (!is_new) entry->second.append(", ").append(field.value());
    }
    if (parser.is_done()) {
      header.body_size = 0;
    } else if (const auto length = parser.content_length()) {
      header.body_size = *length;
    }
    header.is_keep_alive = parser.keep_alive() && message.version() >= 11;
    return header;
  }

  std::variant<RequestParser, ResponseParser> parser_;
};

namespace {

constexpr size_t kHeaderReadSize = 4 * kKiB;
constexpr size_t kBodyReadSize = 16 * kKiB;

std::unexpected<Error> make_body_size_error(uint64_t size, uint64_t max_body_size) {
  return make_error(ErrorCode::kTooLarge, "HTTP body of at least {} bytes exceeds the limit of {}", size,
                    max_body_size);
}

}  // namespace

MessageReader::MessageReader(MessageKind kind) : kind_(kind) {}
MessageReader::~MessageReader() = default;

Result<bool> MessageReader::read_unparsed(Stream& stream, size_t size) {
  std::array<uint8_t, kBodyReadSize> bytes;
  const size_t count = TRY(stream.read(std::span(bytes).first(size)));
  unparsed_ += as_string_view({bytes.data(), count});
  return count > 0;
}

Result<IoState> MessageReader::advance_header(Stream& stream) {
  while (true) {
    if (!unparsed_.empty()) {
      if (!parser_) parser_ = std::make_unique<MessageParser>(kind_);
      TRY(parser_->parse(unparsed_));
      if (parser_->is_header_done()) break;
    }
    if (!TRY(read_unparsed(stream, kHeaderReadSize))) return IoState::kNeedsRead;
  }
  header_ = parser_->convert_header();
  return IoState::kDone;
}

Result<size_t> MessageReader::read_body_part(Stream& stream, MutableByteSpan output) {
  size_t count = std::min(output.size(), unparsed_.size());
  if (count > 0) {
    std::memcpy(output.data(), unparsed_.data(), count);
    unparsed_.erase(0, count);
  } else {
    count = TRY(stream.read(output));
  }
  body_offset_ += count;
  return count;
}

Result<IoState> MessageReader::advance_body(Stream& stream, uint64_t max_body_size) {
  if (!header_.body_size) return advance_unsized_body(stream, max_body_size);
  const uint64_t size = *header_.body_size;
  if (size > max_body_size) return make_body_size_error(size, max_body_size);
  if (body_.size() != size) body_ = Buffer::allocate(size);
  while (body_offset_ < size) {
    if (TRY(read_body_part(stream, body_.span().subspan(body_offset_))) > 0) continue;
    stream.set_remaining_input_size(size - body_offset_);
    return IoState::kNeedsRead;
  }
  stream.set_remaining_input_size(0);
  return IoState::kDone;
}

Result<IoState> MessageReader::discard_body(Stream& stream) {
  std::array<uint8_t, kBodyReadSize> bytes;
  while (body_offset_ < *header_.body_size) {
    const size_t size = std::min<uint64_t>(bytes.size(), *header_.body_size - body_offset_);
    if (TRY(read_body_part(stream, {bytes.data(), size})) == 0) return IoState::kNeedsRead;
  }
  return IoState::kDone;
}

Result<IoState> MessageReader::advance_unsized_body(Stream& stream, uint64_t max_body_size) {
  while (!parser_->is_done()) {
    const bool has_progressed = TRY(parser_->parse(unparsed_));
    const size_t size = parser_->get_body().size();
    if (size > max_body_size) return make_body_size_error(size, max_body_size);
    if (has_progressed) continue;
    const Result<bool> has_read = read_unparsed(stream, kBodyReadSize);
    if (stream.is_at_end() && parser_->ends_with_connection()) break;
    if (!TRY(has_read)) return IoState::kNeedsRead;
  }
  body_ = Buffer::copy_from(as_byte_span(parser_->get_body()));
  return IoState::kDone;
}

Buffer MessageReader::finish_message() {
  parser_.reset();
  unparsed_.shrink_to_fit();
  header_ = {};
  body_offset_ = 0;
  return std::exchange(body_, {});
}

}  // namespace sparsefs::net
