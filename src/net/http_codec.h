#pragma once

#include <memory>

#include "base/units.h"
#include "net/http_message.h"
#include "net/stream.h"

namespace sparsefs::net {

inline constexpr size_t kMaxHttpHeaderSize = 32 * kKiB;

// Sends one message. It generates the framing headers (content-length, connection) and ignores the caller's.
class MessageWriter {
 public:
  // These fail with kInvalidArgument if a field would break the framing, or with kTooLarge past kMaxHttpHeaderSize.
  static Result<MessageWriter> create_for_request(HttpRequest request, std::string_view address);
  static Result<MessageWriter> create_for_response(HttpResponse response, bool is_head_request, bool is_keep_alive);

  // Sends the message up to `end_offset`, which may change only after kDone.
  Result<IoState> advance(Stream& stream, uint64_t end_offset = UINT64_MAX);
  void rewind() { offset_ = part_index_ = part_offset_ = 0; }
  uint64_t get_size() const { return get_body_size(parts_); }

 private:
  MessageWriter(std::string_view header, HttpBody body);

  HttpBody parts_;
  uint64_t offset_ = 0;
  size_t part_index_ = 0;
  size_t part_offset_ = 0;
};

struct MessageHeader {
  std::string method;  // Of a request.
  std::string target;  // Of a request.
  int status = 0;      // Of a response.
  HttpHeaders fields;
  std::optional<uint64_t> body_size;  // Absent if the body is chunked or ends with the connection.
  bool is_keep_alive = false;
};

enum class MessageKind { kRequest, kResponse, kResponseToHead };

class MessageParser;

// Receives consecutive messages: for each, advance_header() until kDone, then one of the body methods until kDone.
// A malformed message is kInvalidArgument, and one past a size limit is kTooLarge.
class MessageReader {
 public:
  explicit MessageReader(MessageKind kind);
  ~MessageReader();

  Result<IoState> advance_header(Stream& stream);
  MessageHeader& get_header() { return header_; }

  Result<IoState> advance_body(Stream& stream, uint64_t max_body_size);
  // Requires a header with a `body_size`.
  Result<IoState> discard_body(Stream& stream);
  // Returns the body and prepares for the next message.
  Buffer finish_message();

  // Returns true if any byte of an unfinished message has arrived.
  bool has_input() const { return parser_ || !unparsed_.empty(); }

 private:
  Result<bool> read_unparsed(Stream& stream, size_t size);
  Result<size_t> read_body_part(Stream& stream, MutableByteSpan output);
  Result<IoState> advance_unsized_body(Stream& stream, uint64_t max_body_size);

  const MessageKind kind_;
  std::unique_ptr<MessageParser> parser_;
  std::string unparsed_;
  MessageHeader header_;
  Buffer body_;
  uint64_t body_offset_ = 0;
};

}  // namespace sparsefs::net
