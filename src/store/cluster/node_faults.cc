#include "store/cluster/node_faults.h"

#include "store/cluster/protocol.h"

namespace sparsefs::store {
namespace {

Status check_range(std::string_view name, double value, double minimum, double maximum) {
  if (value >= minimum && value <= maximum) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} must be between {} and {}, not {}", name, minimum, maximum, value);
}

Status validate_faults(const NodeFaults& faults) {
  TRY(check_range("latency_ms", faults.latency_ms, 0, 3'600'000));
  if (faults.bandwidth_mibps != 0) TRY(check_range("bandwidth_mibps", faults.bandwidth_mibps, 0.001, 1'000'000));
  TRY(check_range("error_rate", faults.error_rate, 0, 1));
  TRY(check_range("corrupt_rate", faults.corrupt_rate, 0, 1));
  return check_range("drop_reply_rate", faults.drop_reply_rate, 0, 1);
}

}  // namespace

Status set_node_faults(net::HttpClient& http, const std::string& address, const NodeFaults& faults,
                       const CallContext& context) {
  TRY(validate_faults(faults));
  net::HttpRequest request{"PUT", get_operation_target(Operation::kFaults), {}, {encode_json_message(faults)}};
  TRY(parse_response(TRY(http.send(address, std::move(request), context))));
  return {};
}

Result<NodeFaults> parse_node_faults(const net::HttpBody& body) {
  const NodeFaults faults = TRY(decode_json_message<NodeFaults>(get_received_body(body)));
  TRY(validate_faults(faults));
  return faults;
}

}  // namespace sparsefs::store
