#include "etcd/member_probe.h"

#include "etcd/grpc_call.h"
#include "etcd/rpc_fields.h"

namespace sparsefs::etcd {

net::HttpRequest make_probe_request() { return make_grpc_request(rpc::kStatusMethod, ""); }

Result<MemberProbe> decode_probe_response(const std::string& address, const Result<net::HttpResponse>& response) {
  if (!response) return std::unexpected(response.error());
  const ProtobufMessage status = TRY(decode_grpc_response(address, *response));
  const ProtobufMessage header = TRY(parse_reply_message(status.get_bytes(rpc::kResponseHeader)));
  return MemberProbe{.cluster_id = header.get_integer(rpc::response_header::kClusterId),
                     .member_id = header.get_integer(rpc::response_header::kMemberId),
                     .leader_id = status.get_integer(rpc::status_response::kLeader),
                     .is_learner = status.get_integer(rpc::status_response::kIsLearner) != 0,
                     .term = header.get_integer(rpc::response_header::kRaftTerm),
                     .applied_index = status.get_integer(rpc::status_response::kRaftAppliedIndex),
                     .version = std::string(status.get_bytes(rpc::status_response::kVersion))};
}

net::HttpRequest make_quorum_read_request() {
  return make_grpc_request(rpc::kRangeMethod,
                           ProtobufWriter().add_bytes(rpc::range_request::kKey, "sparsefs-absent").take_message());
}

}  // namespace sparsefs::etcd
