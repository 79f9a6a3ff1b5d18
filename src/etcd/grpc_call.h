#pragma once

#include "base/result.h"
#include "etcd/protobuf.h"
#include "net/http_message.h"

// The HTTP form of a unary gRPC call to etcd.
namespace sparsefs::etcd {

// A compression flag and a big-endian 32-bit length precede each message.
inline constexpr size_t kGrpcPrefixSize = 5;

net::HttpBody make_grpc_body(std::string_view message);
net::HttpRequest make_grpc_request(const std::string& method, std::string_view message);
// Returns the message of a successful reply, which refers to `response`. An error names `address`.
Result<ProtobufMessage> decode_grpc_response(const std::string& address, const net::HttpResponse& response);
// Fails with kCorrupt.
Result<ProtobufMessage> parse_reply_message(std::string_view bytes);
// For the status of a failed call. `code` is 0 if it is unknown.
ErrorCode classify_grpc_error(int code, std::string_view message);

}  // namespace sparsefs::etcd
