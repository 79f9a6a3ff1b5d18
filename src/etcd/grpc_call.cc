#include "etcd/grpc_call.h"

#include <charconv>

namespace sparsefs::etcd {
namespace {

// gRPC status codes.
constexpr int kInvalidArgument = 3;
constexpr int kPermissionDenied = 7;
constexpr int kUnauthenticated = 16;

std::string make_prefix(size_t message_size) {
  std::string prefix(1, '\0');
  for (const int shift : {24, 16, 8, 0}) prefix.push_back(static_cast<char>(message_size >> shift));
  return prefix;
}

std::string_view get_header(const net::HttpResponse& response, std::string_view name) {
  const auto header = response.headers.find(name);
  return header == response.headers.end() ? std::string_view() : header->second;
}

}  // namespace

net::HttpBody make_grpc_body(std::string_view message) {
  return {Buffer::copy_from(as_byte_span(make_prefix(message.size()).append(message)))};
}

net::HttpRequest make_grpc_request(const std::string& method, std::string_view message) {
  return {"POST", method, {{"content-type", "application/grpc"}, {"te", "trailers"}}, make_grpc_body(message)};
}

Result<ProtobufMessage> decode_grpc_response(const std::string& address, const net::HttpResponse& response) {
  const std::string_view status = get_header(response, "grpc-status");
  if (response.status != 200 || status.empty()) {
    return make_error(ErrorCode::kUnavailable, "etcd at {}: the reply has HTTP status {}, and is not one of gRPC",
                      address, response.status);
  }
  if (status != "0") {
    int code = 0;
    std::ignore = std::from_chars(status.begin(), status.end(), code);
    const std::string_view message = get_header(response, "grpc-message");
    return make_error(classify_grpc_error(code, message), "etcd at {}: {}", address, message);
  }
  const std::string_view body = response.body.empty() ? "" : as_string_view(response.body.front().span());
  if (body.size() < kGrpcPrefixSize || !body.starts_with(make_prefix(body.size() - kGrpcPrefixSize))) {
    return make_error(ErrorCode::kCorrupt, "etcd at {}: a reply of {} bytes is not one uncompressed gRPC message",
                      address, body.size());
  }
  return parse_reply_message(body.substr(kGrpcPrefixSize));
}

Result<ProtobufMessage> parse_reply_message(std::string_view bytes) {
  std::optional<ProtobufMessage> message = ProtobufMessage::parse(bytes);
  if (!message) return make_error(ErrorCode::kCorrupt, "an etcd reply has a malformed protobuf message");
  return *std::move(message);
}

ErrorCode classify_grpc_error(int code, std::string_view message) {
  if (message.contains("database space exceeded")) return ErrorCode::kNoSpace;
  if (message.contains("larger than max") || message.contains("too large")) return ErrorCode::kTooLarge;
  if (message.contains("has been compacted") || message.contains("future revision")) return ErrorCode::kConflict;
  if (code == kInvalidArgument) return ErrorCode::kInvalidArgument;
  if (code == kPermissionDenied || code == kUnauthenticated) return ErrorCode::kPermissionDenied;
  return ErrorCode::kUnavailable;
}

}  // namespace sparsefs::etcd
