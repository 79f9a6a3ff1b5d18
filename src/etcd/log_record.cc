#include "etcd/log_record.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "base/checksum.h"
#include "base/hash.h"
#include "format/byte_codec.h"

namespace sparsefs::etcd {
namespace {

constexpr uint8_t kAwaitedFlag = 1;
constexpr uint8_t kCheckpointFlag = 2;
constexpr uint8_t kPutKind = 0;
constexpr uint8_t kDeleteKind = 1;
constexpr size_t kRandomIdLength = 20;
constexpr uint64_t kMaxServiceCount = 16;
// Of LoggedTransaction::Reads.
constexpr size_t kReadCount = 2;

uint32_t compute_body_checksum(std::string_view id, std::string_view bytes) {
  return compute_crc32c(as_byte_span(bytes), compute_crc32c(as_byte_span(id)));
}

}  // namespace

Get make_log_service_get() {
  Get get = make_prefix_get(kLogServicePrefix);
  get.limit = kMaxServiceCount;
  get.oldest_first = true;
  return get;
}

std::vector<std::string> decode_log_service_addresses(const std::vector<KeyValue>& keys) {
  std::vector<std::string> addresses;
  addresses.reserve(keys.size());
  for (const KeyValue& key : keys) addresses.push_back(key.key.substr(std::string_view(kLogServicePrefix).size()));
  return addresses;
}

bool is_durable_key(std::string_view key) {
  constexpr std::string_view kPrefix = kDurablePrefixes.back();
  static constexpr auto kVolatilePrefixes =
      std::to_array<std::string_view>({"host/", "pin/", "reader/", "slot/", "commit-waiter/", "change/", "backup-copy/",
                                       "backup-report/", "store/backup-import", "space-request", "chunk-audit"});
  if (!key.starts_with(kPrefix)) return key.starts_with(kDurablePrefixes.front());
  key.remove_prefix(kPrefix.size());
  return std::ranges::none_of(kVolatilePrefixes, [&](std::string_view prefix) { return key.starts_with(prefix); });
}

std::vector<Operation> list_durable_writes(const std::vector<Operation>& branch) {
  std::vector<Operation> writes;
  std::ranges::copy_if(branch, std::back_inserter(writes), [](const Operation& operation) {
    return !std::holds_alternative<Get>(operation) &&
           std::visit([](const auto& write) { return is_durable_key(write.key); }, operation);
  });
  return writes;
}

std::string generate_log_record_id(Sequence known_sequence) {
  return std::format("{:016x}{}", known_sequence, generate_random_id().substr(0, kRandomIdLength));
}

std::string format_min_log_record_key(Sequence known_sequence) {
  return std::format("{}{:016x}", kLogRecordPrefix, known_sequence);
}

std::string encode_log_record_body(std::string_view id, const LogRecordBody& body) {
  format::ByteEncoder encoder;
  encoder.write_fixed<uint8_t>((body.is_awaited ? kAwaitedFlag : 0) | (body.starts_checkpoint ? kCheckpointFlag : 0));
  for (const Operation& write : body.writes) {
    if (const auto* put = std::get_if<Put>(&write)) {
      encoder.write_fixed(kPutKind);
      encoder.write_string(put->key);
      encoder.write_string(put->value);
    } else {
      encoder.write_fixed(kDeleteKind);
      encoder.write_string(std::get<Delete>(write).key);
      encoder.write_string(std::get<Delete>(write).range_end);
    }
  }
  encoder.write_fixed(compute_body_checksum(id, as_string_view(encoder.get_bytes())));
  return std::string(as_string_view(encoder.get_bytes()));
}

Result<LogRecordBody> decode_log_record_body(std::string_view id, std::string_view value) {
  const std::string_view bytes = value.substr(0, value.size() - std::min(value.size(), sizeof(uint32_t)));
  if (format::ByteDecoder(as_byte_span(value.substr(bytes.size()))).read_fixed<uint32_t>() !=
      compute_body_checksum(id, bytes)) {
    return make_error(ErrorCode::kCorrupt, "log record {} does not match its checksum", id);
  }
  format::ByteDecoder decoder(as_byte_span(bytes));
  const auto flags = decoder.read_fixed<uint8_t>();
  LogRecordBody body{.is_awaited = (flags & kAwaitedFlag) != 0, .starts_checkpoint = (flags & kCheckpointFlag) != 0};
  while (decoder.is_valid() && decoder.get_remaining_size() > 0) {
    const bool is_put = decoder.read_varint(kDeleteKind) == kPutKind;
    std::string key = decoder.read_string();
    std::string operand = decoder.read_string();
    body.writes.push_back(is_put ? Operation(Put{std::move(key), std::move(operand)})
                                 : Delete{std::move(key), std::move(operand)});
  }
  if (!decoder.is_valid()) return make_error(ErrorCode::kCorrupt, "log record {} is malformed", id);
  return body;
}

void add_log_record(const std::string& id, const LogRecordBody& body, std::vector<Operation>& branch) {
  branch.emplace_back(Put{kLogRecordPrefix + id, encode_log_record_body(id, body)});
  branch.emplace_back(Put{kLogCounterKey, id});
}

LoggedTransaction::LoggedTransaction(const Transaction& original, Sequence known_sequence) : original_(original) {
  for (const bool is_success : {true, false}) {
    const bool is_confirmed = is_confirmed_branch(original, is_success);
    const LogRecordBody body{list_durable_writes(is_success ? original.on_success : original.on_failure),
                             is_confirmed && !original.is_removal};
    if (body.writes.empty() && !is_confirmed) continue;
    if (!logged_) logged_ = original;
    std::string& id = is_success ? success_id_ : failure_id_;
    id = generate_log_record_id(known_sequence);
    std::vector<Operation>& branch = is_success ? logged_->on_success : logged_->on_failure;
    if (branch.size() + kReadCount <= kMaxOperationCount) {
      branch.emplace_back(Get{kLogCounterKey});
      if (is_confirmed) branch.emplace_back(make_log_service_get());
    }
    add_log_record(id, body, branch);
  }
}

LoggedTransaction::Reads LoggedTransaction::extract_record(TransactionResult& result) const {
  result.record_id = result.succeeded ? success_id_ : failure_id_;
  const size_t operation_count = (result.succeeded ? original_.on_success : original_.on_failure).size();
  Reads reads;
  if (!result.record_id.empty()) {
    const std::vector<Operation>& branch = result.succeeded ? logged_->on_success : logged_->on_failure;
    const size_t read_count =
        result.results.size() == branch.size() ? branch.size() - operation_count - kLogOperationCount : 0;
    const std::string& body = std::get<Put>(branch[branch.size() - kLogOperationCount]).value;
    reads.body_size = body.size();
    if (read_count > 0 && !result.results[operation_count].empty() && body.size() <= RecordChain::kMaxBodySize) {
      const KeyValue& counter = result.results[operation_count].front();
      reads.records = {{{counter.mod_revision, counter.value}}, {{result.revision, result.record_id}, body}};
    }
    if (read_count == kReadCount)
      reads.service_addresses = decode_log_service_addresses(result.results[operation_count + 1]);
  }
  result.results.resize(std::min(operation_count, result.results.size()));
  result.counts.resize(result.results.size());
  return reads;
}

void RecordChain::extend(RecordChain next) {
  if (records.empty() || next.records.empty() || generation_id != next.generation_id ||
      records.back().position != next.records.front().position) {
    *this = std::move(next);
    return;
  }
  std::ranges::move(next.records | std::views::drop(1), std::back_inserter(records));
  if (records.size() > kMaxRecordCount) records.erase(records.begin(), records.end() - kMaxRecordCount);
}

bool is_confirmed_branch(const Transaction& transaction, bool is_success) {
  return transaction.confirmed_branch == Branch::kBoth ||
         transaction.confirmed_branch == (is_success ? Branch::kSuccess : Branch::kFailure);
}

}  // namespace sparsefs::etcd
