#include "etcd/watch_call.h"

#include "etcd/grpc_call.h"
#include "etcd/rpc_fields.h"

namespace sparsefs::etcd {
namespace {

constexpr size_t kMaxMessageSize = 16 * kMiB;

// Splits the body of a watch into its messages. The reply to a progress request only shows that the member is alive:
// in early releases of etcd 3.5, its revision can overtake events.
class WatchDecoder {
 public:
  WatchDecoder(const WatchRequest& request, Sequence sequence_offset)
      : request_(request), sequence_offset_(sequence_offset) {}

  Status receive_data(ByteSpan data) {
    input_ += as_string_view(data);
    std::string_view rest = input_;
    while (rest.size() >= kGrpcPrefixSize) {
      size_t size = 0;
      for (const char byte : rest.substr(1, kGrpcPrefixSize - 1)) size = size << 8U | static_cast<uint8_t>(byte);
      if (size > kMaxMessageSize) return make_error(ErrorCode::kConflict, "a watch message has {} bytes", size);
      if (rest.size() < kGrpcPrefixSize + size) break;
      TRY(decode_message(TRY(parse_reply_message(rest.substr(kGrpcPrefixSize, size)))));
      rest.remove_prefix(kGrpcPrefixSize + size);
    }
    input_.erase(0, input_.size() - rest.size());
    return {};
  }

 private:
  Status decode_message(const ProtobufMessage& message) const {
    namespace field = rpc::watch_response;
    if (message.get_integer(field::kCompactRevision) != 0) {
      return make_error(ErrorCode::kConflict, "etcd has compacted the changes that the watch needs");
    }
    if (message.get_integer(field::kCanceled) != 0) {
      return make_error(ErrorCode::kUnavailable, "etcd ended the watch: {}", message.get_bytes(field::kCancelReason));
    }
    std::vector<KeyChange> changes;
    for (const std::string_view event_bytes : message.list_bytes(field::kEvents)) {
      const ProtobufMessage event = TRY(parse_reply_message(event_bytes));
      const ProtobufMessage key = TRY(parse_reply_message(event.get_bytes(rpc::event::kKeyValue)));
      const Sequence sequence = key.get_integer(rpc::key_value::kModRevision) + sequence_offset_;
      if (sequence <= request_.after_sequence) continue;
      changes.push_back({std::string(key.get_bytes(rpc::key_value::kKey)), sequence,
                         event.get_integer(rpc::event::kType) == rpc::event::kDelete});
    }
    if (!changes.empty()) request_.receive_changes(changes);
    return {};
  }

  const WatchRequest& request_;
  const Sequence sequence_offset_;
  std::string input_;
};

// It starts at a revision that exists, because etcd ignores the progress requests of a watch that starts later.
std::string encode_creation(const std::string& key, const std::string& range_end, uint64_t start_revision) {
  namespace field = rpc::watch_create_request;
  ProtobufWriter creation;
  creation.add_bytes(field::kKey, key).add_integer(field::kStartRevision, start_revision);
  if (!range_end.empty()) creation.add_bytes(field::kRangeEnd, range_end);
  return ProtobufWriter().add_bytes(rpc::watch_request::kCreate, creation.take_message()).take_message();
}

}  // namespace

Error run_watch_call(net::HttpClient& http, const std::string& endpoint, const WatchRequest& request,
                     const std::function<Sequence()>& get_sequence_offset, const CallContext& context) {
  const Sequence sequence_offset = get_sequence_offset();
  Error restore_error{ErrorCode::kConflict, "the metadata was restored during the watch"};
  if (request.after_sequence <= sequence_offset) return restore_error;
  WatchDecoder decoder(request, sequence_offset);
  const net::HttpBody progress_request =
      make_grpc_body(ProtobufWriter().add_bytes(rpc::watch_request::kProgress, "").take_message());
  const auto receive_data = [&](ByteSpan data) -> Status {
    if (get_sequence_offset() != sequence_offset) return std::unexpected(restore_error);
    return decoder.receive_data(data);
  };
  const uint64_t start_revision = request.after_sequence - sequence_offset;
  net::HttpRequest call =
      make_grpc_request(rpc::kWatchMethod, encode_creation(request.key, request.range_end, start_revision));
  for (const std::string& key : request.other_keys) {
    call.body.push_back(make_grpc_body(encode_creation(key, "", start_revision)).front());
  }
  call.headers["hasleader"] = "true";  // A member that is cut off from the leader ends the call.
  const auto response =
      http.send(endpoint, std::move(call), context,
                net::HttpStream{receive_data, std::string(as_string_view(progress_request.front().span())),
                                request.keepalive_interval});
  if (!response) return response.error();
  return {ErrorCode::kUnavailable, std::format("etcd at {} ended the watch", endpoint)};
}

}  // namespace sparsefs::etcd
