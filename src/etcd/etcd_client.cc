#include "etcd/etcd_client.h"

#include <spdlog/spdlog.h>

#include <map>

#include "base/metrics.h"
#include "base/mutex.h"
#include "etcd/etcd_gateway.h"
#include "etcd/member_transport.h"
#include "etcd/record_checksum.h"
#include "etcd/restore_generation.h"
#include "net/retry.h"

namespace sparsefs::etcd {
namespace {

// A paused member gives no error, and a proposal that was dropped gives none for 8 s. The timeout of an attempt starts
// short, and doubles after each round of timeouts so that a merely slow cluster still gets to answer. It also
// follows the latency of the last reply, so that an overloaded cluster does not get every request three times.
constexpr Duration kMinAttemptTimeout{1000};
constexpr Duration kMaxAttemptTimeout{8000};
// A database that is full of old revisions recovers within seconds.
constexpr Duration kSpaceRecoveryTimeout = std::chrono::seconds(30);

bool is_read_only(const Transaction& transaction) {
  const auto is_get = [](const Operation& operation) { return std::holds_alternative<Get>(operation); };
  return std::ranges::all_of(transaction.on_success, is_get) && std::ranges::all_of(transaction.on_failure, is_get);
}

// Also removes the checksums from the values of `result`.
Result<TransactionResult> verify_checksums(TransactionResult result, const std::string& endpoint) {
  static auto& corrupt_records = get_counter("etcd_corrupt_records", "Records from etcd that failed their checksum");
  for (std::vector<KeyValue>& keys : result.results) {
    for (KeyValue& key : keys) {
      auto value = verify_record_checksum(key.key, std::move(key.value));
      if (!value) {
        corrupt_records.Increment();
        spdlog::error("etcd at {}: {}", endpoint, value.error().message);
        return make_error(ErrorCode::kCorrupt, "etcd at {}: {}", endpoint, value.error().message);
      }
      key.value = *std::move(value);
    }
  }
  return result;
}

// The attempts of one transaction.
struct Attempts {
  // Returns whether to try again after `error` from the member at `index`.
  bool record_error(size_t index, const Error& error, size_t member_count) {
    errors.insert_or_assign(index, error);
    if (error.code == ErrorCode::kNoSpace) {
      if (!std::exchange(space_error, error)) space_deadline = make_deadline(kSpaceRecoveryTimeout);
      return SteadyClock::now() < space_deadline;
    }
    // One member's certificate or trusted CA may be wrong, or its database corrupt.
    const auto is_member_fault = [](const auto& entry) {
      return entry.second.code == ErrorCode::kPermissionDenied || entry.second.code == ErrorCode::kCorrupt;
    };
    if (!is_member_fault(*errors.find(index))) return error.code == ErrorCode::kUnavailable;
    return errors.size() < member_count || !std::ranges::all_of(errors, is_member_fault);
  }

  Duration timeout;
  size_t count = 0;
  size_t timeout_count = 0;
  std::map<size_t, Error> errors;  // The last one of each member.
  std::optional<Error> space_error;
  Deadline space_deadline;
};

// The generation key as this client last read it.
struct KnownGeneration {
  RestoreGeneration generation;
  std::string value;  // Empty if the key is absent.
};

// Translates between transactions and the gateway's JSON, within one generation.
class TransactionCodec {
 public:
  explicit TransactionCodec(KnownGeneration known) : known_(std::move(known)) {}

  // Unless `proposes_reads`, a read is flat, because only then is it served without a Raft proposal. An update is
  // nested, which also keeps the caller's failure branch from writing in the wrong generation. Either way, the last
  // result of the outer failure branch is the generation key.
  Json encode_request(const Transaction& transaction, bool proposes_reads) const {
    Json request = {{"compare", Json::array()},
                    {"success", encode_operations(transaction.on_success)},
                    {"failure", encode_operations(transaction.on_failure)}};
    for (const Compare& condition : transaction.conditions) request["compare"].push_back(encode_compare(condition));
    if (proposes_reads || !is_read_only(transaction)) request = nest_transaction(std::move(request));
    request["compare"].push_back(encode_compare(
        known_.value.empty()
            ? require_absent(kRestoreGenerationKey)
            : Compare{.key = kRestoreGenerationKey, .target = Compare::Target::kValue, .value = known_.value}));
    request["failure"].push_back(encode_operation(Get{kRestoreGenerationKey}));
    return request;
  }

  // Returns the result, or the undecoded current generation if the transaction was not run because that has changed.
  std::variant<TransactionResult, KnownGeneration> decode_reply(const Json& reply) const {
    const Json& responses = get_array(reply, "responses");
    const bool is_nested = !responses.empty() && responses.front().contains("response_txn");
    TransactionResult result = decode_branch(is_nested ? responses.front().at("response_txn") : reply);
    result.revision = decode_sequence(reply.at("header"), "revision");
    if (reply.value("succeeded", false)) return result;

    const std::vector<KeyValue>& epoch_keys = result.results.at(result.results.size() - 1);
    const std::string value = epoch_keys.empty() ? "" : epoch_keys.front().value;
    if (value != known_.value) return KnownGeneration{.value = value};
    result.results.pop_back();
    result.counts.pop_back();
    return result;
  }

 private:
  std::string encode_value(const Put& put) const {
    const bool has_checksums = known_.generation.min_format_version >= kChecksumFormatVersion;
    return encode_base64(has_checksums ? add_record_checksum(put.key, put.value) : put.value);
  }

  // A sequence of an earlier generation becomes revision 1, which no key has and which is compacted or empty.
  uint64_t encode_sequence(Sequence sequence) const {
    if (sequence == 0) return 0;
    return sequence > known_.generation.sequence_offset ? sequence - known_.generation.sequence_offset : 1;
  }

  Sequence decode_sequence(const Json& object, const char* field) const {
    return get_integer(object, field) + known_.generation.sequence_offset;
  }

  static Json encode_range(const std::string& key, const std::string& range_end) {
    return {{"key", encode_base64(key)}, {"range_end", encode_base64(range_end)}};
  }

  Json encode_compare(const Compare& compare) const {
    static constexpr std::array kOperators = {"EQUAL", "NOT_EQUAL", "LESS", "GREATER"};
    Json json = encode_range(compare.key, compare.range_end);
    json["result"] = kOperators.at(std::to_underlying(compare.comparison));
    if (compare.target == Compare::Target::kValue) {
      // The stored form of such a record depends on the format version at which it was written.
      CHECK(!needs_record_checksum(compare.key, compare.value));
      json.update({{"target", "VALUE"}, {"value", encode_base64(compare.value)}});
    } else if (compare.target == Compare::Target::kModRevision) {
      json.update({{"target", "MOD"}, {"mod_revision", encode_sequence(compare.revision)}});
    } else {
      json.update({{"target", "CREATE"}, {"create_revision", encode_sequence(compare.revision)}});
    }
    return json;
  }

  Json encode_operation(const Operation& operation) const {
    if (const auto* put = std::get_if<Put>(&operation)) {
      return {{"request_put", {{"key", encode_base64(put->key)}, {"value", encode_value(*put)}}}};
    }
    if (const auto* deletion = std::get_if<Delete>(&operation)) {
      return {{"request_delete_range", encode_range(deletion->key, deletion->range_end)}};
    }
    const auto& get = std::get<Get>(operation);
    Json range = encode_range(get.key, get.range_end);
    if (get.limit != 0) range["limit"] = get.limit;
    if (get.revision != 0) range["revision"] = encode_sequence(get.revision);
    if (get.count_only) range["count_only"] = true;
    if (get.oldest_first) range.update({{"sort_target", "CREATE"}, {"sort_order", "ASCEND"}});
    return {{"request_range", std::move(range)}};
  }

  Json encode_operations(const std::vector<Operation>& operations) const {
    Json json = Json::array();
    for (const Operation& operation : operations) json.push_back(encode_operation(operation));
    return json;
  }

  TransactionResult decode_branch(const Json& branch) const {
    TransactionResult result{.succeeded = branch.value("succeeded", false)};
    for (const Json& response : get_array(branch, "responses")) {
      std::vector<KeyValue>& keys = result.results.emplace_back();
      const auto range = response.find("response_range");
      result.counts.push_back(range == response.end() ? 0 : get_integer(*range, "count"));
      if (range == response.end()) continue;
      for (const Json& key : get_array(*range, "kvs")) {
        keys.push_back({decode_base64(key.value("key", "")), decode_base64(key.value("value", "")),
                        decode_sequence(key, "create_revision"), decode_sequence(key, "mod_revision")});
      }
    }
    return result;
  }

  const KnownGeneration known_;
};

}  // namespace

EtcdOptions EtcdOptions::parse(ConfigReader& reader) {
  EtcdOptions options;
  reader.read_string_list("meta.endpoints", options.endpoints);
  for (const std::string& endpoint : options.endpoints) {
    if (!endpoint.contains(':') || endpoint.contains('/')) {
      reader.reject("meta.endpoints", std::format("\"{}\" is not of the form host:port", endpoint));
    }
  }
  return options;
}

std::string get_prefix_end(std::string_view prefix) {
  std::string end(prefix);
  while (end.ends_with('\xff')) end.pop_back();
  if (end.empty()) return {'\0'};  // etcd's notation for "no upper bound".
  end.back() = static_cast<char>(static_cast<uint8_t>(end.back()) + 1);
  return end;
}

struct EtcdClient::State {
  // Sends the transaction as often as there are members, or until the outcome is anything but kUnavailable.
  Result<TransactionResult> try_each_member(const Transaction& transaction, const CallContext& context,
                                            Attempts& attempts) {
    for (size_t remaining_count = options.endpoints.size();;) {
      const MemberSelector::Attempt attempt = transport.get_selector().start_attempt();
      const CallContext attempt_context = context.with_timeout(attempts.timeout);
      auto result = send_to_member(attempt, transaction, attempt_context);
      ++attempts.count;
      if (result) {
        result->was_resent = attempts.count > 1;
        return result;
      }
      if (!attempts.record_error(attempt.index, result.error(), options.endpoints.size())) return result;
      transport.get_selector().report_failure(attempt);
      if (attempt_context.is_expired() && ++attempts.timeout_count % options.endpoints.size() == 0) {
        attempts.timeout = std::min(2 * attempts.timeout, kMaxAttemptTimeout);
      }
      if (--remaining_count == 0 || context.is_expired()) {
        return make_error(ErrorCode::kUnavailable, "{}", result.error().message);
      }
    }
  }

  Result<TransactionResult> send_to_member(const MemberSelector::Attempt& attempt, const Transaction& transaction,
                                           const CallContext& context) {
    const std::string& endpoint = options.endpoints[attempt.index];
    for (;;) {
      TRY(check_availability());
      const TransactionCodec codec(get_generation());
      const std::string body =
          TRY(transport.send_transaction(attempt, codec.encode_request(transaction, attempt.proposes_reads), context));
      auto [reply, term] = TRY(decode_json(body, "an etcd reply", [&](const Json& json) {
        return std::pair(codec.decode_reply(json), get_integer(json.at("header"), "raft_term"));
      }));
      transport.get_selector().report_reply(attempt, term);
      if (auto* result = std::get_if<TransactionResult>(&reply)) return verify_checksums(std::move(*result), endpoint);
      auto& current = std::get<KnownGeneration>(reply);
      current.generation = TRY(decode_restore_generation(current.value));
      TRY(check_format_version(current.generation.min_format_version));
      if (current.generation.is_restoring && !options.is_restorer) {
        return make_error(ErrorCode::kUnavailable,
                          "a metadata restore is in progress, or failed and must be run again");
      }
      const MutexLock lock(mutex);
      if (!current.generation.may_follow(known_generation.generation) && !options.is_restorer) {
        return make_error(ErrorCode::kUnavailable,
                          "etcd at {} is empty or holds another filesystem than before; waiting for `sparsefs metadata "
                          "restore`",
                          endpoint);
      }
      known_generation = std::move(current);
    }
  }

  Status check_availability() {
    const MutexLock lock(mutex);
    if (availability) return {};
    return make_error(ErrorCode::kUnavailable, "{}", availability.error().message);
  }

  KnownGeneration get_generation() {
    const MutexLock lock(mutex);
    return known_generation;
  }

  net::HttpClient& http;
  const EtcdOptions options;
  MemberTransport transport{http, options.endpoints};
  Mutex mutex;
  KnownGeneration known_generation GUARDED_BY(mutex);
  Status availability GUARDED_BY(mutex);
};

EtcdClient::EtcdClient(net::HttpClient& http, EtcdOptions options)
    : state_(std::make_unique<State>(http, std::move(options))) {}

EtcdClient::~EtcdClient() = default;

Result<TransactionResult> EtcdClient::execute(const Transaction& transaction, const CallContext& context) {
  static auto& latency = get_latency_histogram("etcd_transaction_seconds", "Time of an etcd transaction, with retries");
  static auto& retries = get_counter("etcd_retries", "etcd transactions sent again after a failure or a timeout");
  const ScopedTimer timer(latency);
  const std::vector<std::string>& endpoints = state_->options.endpoints;
  if (endpoints.empty()) return make_error(ErrorCode::kInvalidArgument, "meta.endpoints is not set");

  const Duration last_latency = state_->transport.get_selector().get_last_latency();
  Attempts attempts{.timeout = std::clamp(4 * last_latency, kMinAttemptTimeout, kMaxAttemptTimeout)};
  auto result =
      net::retry_while_unavailable(context, [&] { return state_->try_each_member(transaction, context, attempts); });
  retries.Increment(static_cast<double>(attempts.count - 1));
  if (has_error_code(result, ErrorCode::kUnavailable)) {
    if (context.stop_token.stop_requested()) return make_error(ErrorCode::kCancelled, "{}", result.error().message);
    if (attempts.space_error) result = std::unexpected(*attempts.space_error);
  }
  // etcd gives one error for an update that it refused at its quota, and for one that it applied past the quota.
  const bool may_have_run = has_error_code(result, ErrorCode::kNoSpace) || has_error_code(result, ErrorCode::kCorrupt);
  if (may_have_run && !is_read_only(transaction)) {
    return make_error(ErrorCode::kUnavailable, "the outcome of an update is unknown: {}", result.error().message);
  }
  if (!has_error_code(result, ErrorCode::kUnavailable)) return result;
  std::string causes;
  for (const auto& [index, error] : attempts.errors) causes += (causes.empty() ? "" : "; ") + error.message;
  return make_error(ErrorCode::kUnavailable, "no etcd member in meta.endpoints answered: {}", causes);
}

Status EtcdClient::check_sequence(Sequence sequence, const CallContext& context) {
  const Sequence current = TRY(execute({.on_success = {Get{kRestoreGenerationKey}}}, context)).revision;
  if (sequence > state_->get_generation().generation.sequence_offset && sequence <= current) return {};
  return make_error(ErrorCode::kConflict,
                    "sequence {} is from before a metadata restore, or from another etcd cluster than that at {}",
                    sequence, state_->options.endpoints.front());
}

uint64_t EtcdClient::get_format_version() { return state_->get_generation().generation.min_format_version; }

void EtcdClient::set_availability(Status availability) {
  const MutexLock lock(state_->mutex);
  state_->availability = std::move(availability);
}

Sequence EtcdClient::get_sequence_offset() { return state_->get_generation().generation.sequence_offset; }

}  // namespace sparsefs::etcd
