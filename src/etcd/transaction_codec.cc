#include "etcd/transaction_codec.h"

#include <algorithm>
#include <array>
#include <utility>

#include "etcd/etcd_admin.h"
#include "etcd/grpc_call.h"
#include "etcd/record_checksum.h"
#include "etcd/rpc_fields.h"

namespace sparsefs::etcd {
namespace {

std::string wrap_operation(uint64_t kind, ProtobufWriter& request) {
  return ProtobufWriter().add_bytes(kind, request.take_message()).take_message();
}

// etcd takes a range_end that is present and empty for "no upper bound".
void add_range_end(ProtobufWriter& message, uint64_t number, const std::string& range_end) {
  if (!range_end.empty()) message.add_bytes(number, range_end);
}

ProtobufWriter encode_range(const std::string& key, const std::string& range_end) {
  ProtobufWriter range;
  add_range_end(range.add_bytes(rpc::range_request::kKey, key), rpc::range_request::kRangeEnd, range_end);
  return range;
}

// Returns the nested transaction of `reply` if it ran one, and otherwise `reply`.
Result<ProtobufMessage> find_innermost_transaction(const ProtobufMessage& reply) {
  const ProtobufMessage last_response = TRY(parse_reply_message(reply.get_bytes(rpc::txn_response::kResponses)));
  if (!last_response.has_field(rpc::operation::kTxn)) return reply;
  return parse_reply_message(last_response.get_bytes(rpc::operation::kTxn));
}

}  // namespace

bool is_read_only(const Transaction& transaction) {
  const auto is_get = [](const Operation& operation) { return std::holds_alternative<Get>(operation); };
  return std::ranges::all_of(transaction.on_success, is_get) && std::ranges::all_of(transaction.on_failure, is_get);
}

// A read is flat, because only then is it served without a Raft proposal. An update is nested, for the reason given at
// nest_transaction(), and to keep the caller's failure branch from writing in the wrong generation. Either way, the
// last result of the outer failure branch is the generation key.
std::string TransactionCodec::encode_request(const Transaction& transaction, bool proposes_reads) const {
  using rpc::txn_request::kCompare, rpc::txn_request::kSuccess, rpc::txn_request::kFailure;
  ProtobufWriter request;
  for (const Compare& condition : transaction.conditions) request.add_bytes(kCompare, encode_compare(condition));
  for (const Operation& operation : transaction.on_success) request.add_bytes(kSuccess, encode_operation(operation));
  for (const Operation& operation : transaction.on_failure) request.add_bytes(kFailure, encode_operation(operation));
  if (proposes_reads || !is_read_only(transaction)) {
    ProtobufWriter nested = std::exchange(request, {});
    request.add_bytes(kSuccess, wrap_operation(rpc::operation::kTxn, nested));
  }
  Compare is_same_generation =
      known_.value.empty()
          ? require_absent(kRestoreGenerationKey)
          : Compare{.key = kRestoreGenerationKey, .target = Compare::Target::kValue, .value = known_.value};
  // A comparison must hold for every key of its range. A second one would lower kMaxOperationCount.
  if (!is_read_only(transaction) && !transaction.ignores_quota) {
    is_same_generation.range_end = std::string(kFullDatabaseKey) + '\0';
  }
  request.add_bytes(kCompare, encode_compare(is_same_generation));
  request.add_bytes(kFailure, encode_operation(Get{kRestoreGenerationKey}));
  return request.take_message();
}

Result<TransactionCodec::Reply> TransactionCodec::decode_reply(const ProtobufMessage& message) const {
  const ProtobufMessage header = TRY(parse_reply_message(message.get_bytes(rpc::kResponseHeader)));
  const uint64_t revision = header.get_integer(rpc::response_header::kRevision);
  if (revision == 0) return make_error(ErrorCode::kCorrupt, "an etcd reply has no revision");
  Reply reply{header.get_integer(rpc::response_header::kRaftTerm),
              TRY(decode_branch(TRY(find_innermost_transaction(message))))};
  TransactionResult& result = reply.result;
  result.revision = decode_sequence(revision);
  if (message.get_integer(rpc::txn_response::kSucceeded) != 0) return reply;

  if (result.results.empty()) return make_error(ErrorCode::kCorrupt, "an etcd reply lacks {}", kRestoreGenerationKey);
  const std::string value = result.results.back().empty() ? "" : result.results.back().front().value;
  if (value != known_.value) reply.changed_generation = value;
  reply.has_failed_outer_condition = true;
  result.results.pop_back();
  result.counts.pop_back();
  return reply;
}

// A sequence of an earlier generation becomes revision 1, which no key has.
uint64_t TransactionCodec::encode_sequence(Sequence sequence) const {
  if (sequence == 0) return 0;
  return sequence > known_.generation.sequence_offset ? sequence - known_.generation.sequence_offset : 1;
}

std::string TransactionCodec::encode_compare(const Compare& compare) const {
  namespace field = rpc::compare;
  static constexpr std::array kOperators = {field::kEqual, field::kNotEqual, field::kLess, field::kGreater};
  ProtobufWriter message;
  message.add_integer(field::kResult, kOperators.at(std::to_underlying(compare.comparison)));
  add_range_end(message.add_bytes(field::kKey, compare.key), field::kRangeEnd, compare.range_end);
  const uint64_t revision = encode_sequence(compare.revision);
  if (compare.target == Compare::Target::kValue) {
    // The stored form of such a record depends on the format version at which it was written.
    CHECK(!needs_record_checksum(compare.key, compare.value));
    message.add_integer(field::kTarget, field::kValueTarget).add_bytes(field::kValue, compare.value);
  } else if (compare.target == Compare::Target::kModRevision) {
    message.add_integer(field::kTarget, field::kModTarget).add_integer(field::kModRevision, revision);
  } else {
    message.add_integer(field::kTarget, field::kCreateTarget).add_integer(field::kCreateRevision, revision);
  }
  return message.take_message();
}

std::string TransactionCodec::encode_operation(const Operation& operation) const {
  if (const auto* put = std::get_if<Put>(&operation)) {
    const bool has_checksums = known_.generation.min_format_version >= get_checksum_format_version(put->key);
    ProtobufWriter request;
    request.add_bytes(rpc::put_request::kKey, put->key);
    request.add_bytes(rpc::put_request::kValue, has_checksums ? add_record_checksum(put->key, put->value) : put->value);
    return wrap_operation(rpc::operation::kPut, request);
  }
  if (const auto* deletion = std::get_if<Delete>(&operation)) {
    ProtobufWriter request = encode_range(deletion->key, deletion->range_end);
    return wrap_operation(rpc::operation::kDeleteRange, request);
  }
  namespace field = rpc::range_request;
  const auto& get = std::get<Get>(operation);
  ProtobufWriter request = encode_range(get.key, get.range_end);
  if (get.limit != 0) request.add_integer(field::kLimit, get.limit);
  if (get.revision != 0) request.add_integer(field::kRevision, encode_sequence(get.revision));
  if (get.count_only) request.add_integer(field::kCountOnly, 1);
  if (get.min_mod_revision != 0) request.add_integer(field::kMinModRevision, encode_sequence(get.min_mod_revision));
  if (get.oldest_first) {
    request.add_integer(field::kSortOrder, field::kAscend).add_integer(field::kSortTarget, field::kCreateTarget);
  }
  return wrap_operation(rpc::operation::kRange, request);
}

Result<TransactionResult> TransactionCodec::decode_branch(const ProtobufMessage& branch) const {
  namespace field = rpc::key_value;
  TransactionResult result{.succeeded = branch.get_integer(rpc::txn_response::kSucceeded) != 0};
  for (const std::string_view response_bytes : branch.list_bytes(rpc::txn_response::kResponses)) {
    const ProtobufMessage response = TRY(parse_reply_message(response_bytes));
    const ProtobufMessage range = TRY(parse_reply_message(response.get_bytes(rpc::operation::kRange)));
    result.counts.push_back(range.get_integer(rpc::range_response::kCount));
    std::vector<KeyValue>& keys = result.results.emplace_back();
    for (const std::string_view key_bytes : range.list_bytes(rpc::range_response::kKeyValues)) {
      const ProtobufMessage key = TRY(parse_reply_message(key_bytes));
      keys.push_back({std::string(key.get_bytes(field::kKey)), std::string(key.get_bytes(field::kValue)),
                      decode_sequence(key.get_integer(field::kCreateRevision)),
                      decode_sequence(key.get_integer(field::kModRevision)), key.get_integer(field::kVersion)});
    }
  }
  return result;
}

}  // namespace sparsefs::etcd
