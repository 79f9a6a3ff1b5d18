#include "etcd/etcd_client.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <map>

#include "base/metrics.h"
#include "base/mutex.h"
#include "etcd/grpc_call.h"
#include "etcd/member_transport.h"
#include "etcd/record_checksum.h"
#include "etcd/transaction_codec.h"
#include "etcd/watch_call.h"
#include "net/retry.h"

namespace sparsefs::etcd {
namespace {

// A paused member gives no error, and a proposal that was dropped gives none for 8 s. The timeout of an attempt starts
// short, and doubles after each round of timeouts so that a merely slow cluster still gets to answer. It also
// follows the latency of the last reply, so that an overloaded cluster does not get every request three times.
constexpr Duration kMaxAttemptTimeout{8000};
// A database that is full of old revisions recovers within seconds.
constexpr Duration kSpaceRecoveryTimeout = std::chrono::seconds(30);
// Bounds the steps of long tasks, such as a collection or a clone, which need no confirmation of their own. A client
// with records of this size since its last confirmation waits for the log before its next such update.
constexpr uint64_t kMaxUnconfirmedSize = 4 * kMiB;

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

// An etcd cluster that a restore has filled would answer such a read with no keys.
Status check_read_sequences(const Transaction& transaction, const RestoreGeneration& generation) {
  for (const auto* branch : {&transaction.on_success, &transaction.on_failure}) {
    for (const Operation& operation : *branch) {
      const auto* get = std::get_if<Get>(&operation);
      if (get == nullptr || get->revision == 0 || get->revision > generation.sequence_offset) continue;
      return make_error(ErrorCode::kConflict, "sequence {} is from before a metadata restore", get->revision);
    }
  }
  return {};
}

// The update has applied, but a recovery may undo it. Callers treat kUnavailable as an unknown outcome.
Error make_unconfirmed_error(const Error& error) {
  return {error.code == ErrorCode::kCancelled ? error.code : ErrorCode::kUnavailable,
          "the metadata log has not confirmed an update: " + error.message};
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
  size_t refusal_count = 0;        // Of the attempts that etcd did not run because of kFullDatabaseKey.
  std::map<size_t, Error> errors;  // The last one of each member.
  std::optional<Error> space_error;
  Deadline space_deadline;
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
    const std::shared_ptr<MemberTransport> transport = get_transport();
    const size_t member_count = transport->get_endpoints().size();
    for (size_t remaining_count = member_count;;) {
      const MemberSelector::Attempt attempt = transport->get_selector().start_attempt();
      auto result = send_to_member(*transport, attempt, transaction, attempts, context);
      ++attempts.count;
      if (result) {
        result->was_resent = attempts.count > 1;
        return result;
      }
      if (!attempts.record_error(attempt.index, result.error(), member_count)) return result;
      transport->get_selector().report_failure(attempt);
      ++disruption_count;
      // Before its first reply a client sends no probe, and so cannot tell that etcd is overloaded.
      if (SteadyClock::now() >= attempt.start_time + attempts.timeout &&
          (++attempts.timeout_count % member_count == 0 || attempt.term == 0)) {
        attempts.timeout = std::min(2 * attempts.timeout, kMaxAttemptTimeout);
      }
      if (--remaining_count == 0 || context.is_expired()) {
        return make_error(ErrorCode::kUnavailable, "{}", result.error().message);
      }
    }
  }

  Result<TransactionResult> send_to_member(MemberTransport& transport, const MemberSelector::Attempt& attempt,
                                           const Transaction& transaction, Attempts& attempts,
                                           const CallContext& context) {
    const std::string& endpoint = transport.get_endpoints()[attempt.index];
    for (;;) {
      TRY(check_availability());
      const KnownGeneration known = get_generation();
      TRY(check_read_sequences(transaction, known.generation));
      if (transaction.confirmed_branch) TRY(report_undone_removal(known.generation));
      const TransactionCodec codec(known);
      const Sequence seen_revision = last_revision;
      std::optional<LoggedTransaction> logged;
      if (known.generation.min_format_version >= kMinLogFormatVersion && !options.is_restorer) {
        logged.emplace(transaction, std::max(last_revision.load(), known.generation.sequence_offset));
      }
      const Transaction& request = logged ? logged->get_transaction() : transaction;
      const net::HttpResponse response = TRY(transport.send_transaction(
          attempt, codec.encode_request(request, attempt.proposes_reads), attempts.timeout, context));
      TransactionCodec::Reply reply = TRY(codec.decode_reply(TRY(decode_grpc_response(endpoint, response))));
      transport.get_selector().report_reply(attempt, reply.term);
      if (last_term.exchange(reply.term) != reply.term) ++disruption_count;
      if (!reply.changed_generation && reply.has_failed_outer_condition && !is_read_only(request)) {
        ++attempts.refusal_count;
        return make_error(ErrorCode::kNoSpace, "etcd at {}: the database has reached meta_node.quota", endpoint);
      }
      if (!reply.changed_generation) {
        // The log's refusal reaches a mount only after seconds, in which it would show outdated files.
        if (logged && reply.result.revision < seen_revision) {
          return make_error(ErrorCode::kUnavailable,
                            "etcd at {} has gone back from sequence {} to {}; waiting for `sparsefs metadata restore`",
                            endpoint, seen_revision, reply.result.revision);
        }
        if (logged) keep_reads(known.generation, logged->extract_record(reply.result));
        return verify_checksums(std::move(reply.result), endpoint);
      }
      KnownGeneration current{TRY(decode_restore_generation(*reply.changed_generation)), *reply.changed_generation};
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

  // Fails once, before the next update can build on a removal that a restore may have undone.
  Status report_undone_removal(const RestoreGeneration& generation) {
    const MutexLock lock(mutex);
    if (unconfirmed_removal == 0 || unconfirmed_removal > generation.sequence_offset) return {};
    return make_error(ErrorCode::kIo,
                      "a metadata restore may have undone the removals up to sequence {}, for which the chunk store "
                      "was too full",
                      std::exchange(unconfirmed_removal, 0));
  }

  void keep_reads(const RestoreGeneration& generation, LoggedTransaction::Reads reads) {
    unconfirmed_size += reads.body_size;
    const MutexLock lock(mutex);
    if (!reads.records.empty()) chain.extend({generation.random_id, std::move(reads.records)});
    if (reads.service_addresses) service_addresses = std::move(reads.service_addresses);
  }

  AwaitedRecord make_awaited_record(const LogPosition& position) {
    const std::shared_ptr<MemberTransport> transport = get_transport();
    MemberSelector& selector = transport->get_selector();
    AwaitedRecord record{position, selector.get_last_latency(), selector.get_recent_term()};
    const MutexLock lock(mutex);
    if (!chain.records.empty() && chain.records.back().position == position) record.chain = std::exchange(chain, {});
    record.service_addresses = service_addresses;
    return record;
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

  std::shared_ptr<MemberTransport> get_transport() {
    const MutexLock lock(mutex);
    return current_transport;
  }

  net::HttpClient& http;
  const EtcdOptions options;
  Mutex mutex;
  std::shared_ptr<MemberTransport> current_transport GUARDED_BY(mutex) =
      std::make_shared<MemberTransport>(http, options.endpoints);
  KnownGeneration known_generation GUARDED_BY(mutex);
  std::atomic<Sequence> last_revision = 0;  // Of a recent reply.
  std::atomic<uint64_t> last_term = 0;      // Likewise.
  std::atomic<uint64_t> disruption_count = 0;
  Status availability GUARDED_BY(mutex);
  RecordChain chain GUARDED_BY(mutex);  // Since the last confirmation.
  std::optional<std::vector<std::string>> service_addresses GUARDED_BY(mutex);
  LogConfirmer confirmer;
  std::atomic<uint64_t> unconfirmed_size = 0;
  Sequence unconfirmed_removal GUARDED_BY(mutex) = 0;  // The last one that has succeeded without its confirmation.
};

EtcdClient::EtcdClient(net::HttpClient& http, EtcdOptions options)
    : state_(std::make_unique<State>(http, std::move(options))) {}

EtcdClient::~EtcdClient() = default;

Result<TransactionResult> EtcdClient::execute(const Transaction& transaction, const CallContext& context) {
  if (!state_->confirmer) return send_transaction(transaction, context);
  if (!transaction.confirmed_branch && state_->unconfirmed_size >= kMaxUnconfirmedSize &&
      !list_durable_writes(transaction.on_success).empty()) {
    TRY(limit_log_backlog(context));
  }
  TransactionResult result = TRY(send_transaction(transaction, context));
  if (result.record_id.empty() || !is_confirmed_branch(transaction, result.succeeded)) return result;
  const Status confirmation = confirm_record(result, context);
  if (transaction.is_removal && has_error_code(confirmation, ErrorCode::kNoSpace)) {
    const MutexLock lock(state_->mutex);
    state_->unconfirmed_removal = std::max(state_->unconfirmed_removal, result.revision);
    return result;
  }
  TRY(confirmation.transform_error(make_unconfirmed_error));
  return result;
}

Status EtcdClient::confirm_record(const TransactionResult& result, const CallContext& context) {
  static auto& latency = get_latency_histogram("log_confirmation_seconds", "Time of a wait for the metadata log");
  const ScopedTimer timer(latency);
  TRY(state_->confirmer(state_->make_awaited_record({result.revision, result.record_id}), context));
  state_->unconfirmed_size = 0;
  const MutexLock lock(state_->mutex);
  if (result.revision > state_->unconfirmed_removal) state_->unconfirmed_removal = 0;
  return {};
}

// A collection must be able to free a full store, so its updates continue, up to etcd's quota.
Status EtcdClient::limit_log_backlog(const CallContext& context) {
  const TransactionResult result = TRY(send_transaction({.confirmed_branch = Branch::kBoth}, context));
  const Status status = confirm_record(result, context);
  if (!has_error_code(status, ErrorCode::kNoSpace)) return status.transform_error(make_unconfirmed_error);
  state_->unconfirmed_size = 0;
  return {};
}

Result<TransactionResult> EtcdClient::send_transaction(const Transaction& transaction, const CallContext& context) {
  static auto& latency = get_latency_histogram("etcd_transaction_seconds", "Time of an etcd transaction, with retries");
  static auto& retries = get_counter("etcd_retries", "etcd transactions sent again after a failure or a timeout");
  const ScopedTimer timer(latency);
  const std::vector<std::string>& endpoints = state_->options.endpoints;
  if (endpoints.empty()) return make_error(ErrorCode::kInvalidArgument, "meta.endpoints is not set");

  const Duration last_latency = state_->get_transport()->get_selector().get_last_latency();
  Attempts attempts{.timeout =
                        std::max(std::min(4 * last_latency, kMaxAttemptTimeout), state_->options.min_attempt_timeout)};
  const Sequence min_revision = state_->last_revision;
  auto result =
      net::retry_while_unavailable(context, [&] { return state_->try_each_member(transaction, context, attempts); });
  if (result) {
    result->min_revision = min_revision;
    state_->last_revision = result->revision;
  }
  retries.Increment(static_cast<double>(attempts.count - 1));
  if (has_error_code(result, ErrorCode::kUnavailable)) {
    if (context.stop_token.stop_requested()) return make_error(ErrorCode::kCancelled, "{}", result.error().message);
    if (attempts.space_error) result = std::unexpected(*attempts.space_error);
  }
  // etcd gives one error for an update that it refused at its quota, and for one that it applied past the quota.
  const bool may_have_run = (has_error_code(result, ErrorCode::kNoSpace) && attempts.refusal_count < attempts.count) ||
                            has_error_code(result, ErrorCode::kCorrupt);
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

Status EtcdClient::check_no_rollback(Sequence sequence, const CallContext& context) {
  return rollback_check_ && get_format_version() >= kMinLogFormatVersion ? rollback_check_(sequence, context)
                                                                         : Status();
}

// Any later record will do, so the readers of a commit write nothing.
Status EtcdClient::confirm_sequence(Sequence sequence, const CallContext& context) {
  TRY(read_and_confirm_record({}, /*record_sequence=*/0, sequence, context));
  return {};
}

// The record at `sequence` is usually one that its own client has waited for, so the readers cause no append.
Result<TransactionResult> EtcdClient::read_confirmed(const Transaction& read, Sequence sequence,
                                                     const CallContext& context) {
  return read_and_confirm_record(read, sequence, sequence, context);
}

Result<TransactionResult> EtcdClient::read_and_confirm_record(Transaction read, Sequence record_sequence,
                                                              Sequence sequence, const CallContext& context) {
  const auto counter = read.add_get({.key = kLogCounterKey, .revision = record_sequence});
  const auto services = read.add_get(make_log_service_get());
  TransactionResult result = TRY(execute(read, context));
  // A record of a later restore generation does not cover an update that the restore has undone.
  const auto check_generation = [&]() -> Status {
    if (sequence > get_sequence_offset()) return {};
    return make_error(ErrorCode::kConflict, "sequence {} is from before a metadata restore", sequence);
  };
  TRY(check_generation());
  if (!state_->confirmer || get_format_version() < kMinLogFormatVersion) return result;
  if (const KeyValue* record = result.find_key(counter)) {
    const Status status =
        state_->confirmer({.position = {record->mod_revision, record->value},
                           .service_addresses = decode_log_service_addresses(result.get_keys(services))},
                          context);
    if (status) return result;
    if (status.error().code != ErrorCode::kConflict) return std::unexpected(make_unconfirmed_error(status.error()));
  }
  TRY(KeyValueStore::confirm_sequence(sequence, context));
  TRY(check_generation());
  return result;
}

// Each call goes to another member than the last, and the hosts begin at different ones.
Error EtcdClient::watch_keys(const WatchRequest& request, const CallContext& context) {
  static std::atomic<size_t> next_index = net::get_jitter_generator()();
  if (const Status status = state_->check_availability(); !status) return status.error();
  const std::shared_ptr<MemberTransport> transport = state_->get_transport();
  const std::vector<std::string>& endpoints = transport->get_endpoints();
  const auto get_offset = [this] { return get_sequence_offset(); };
  return run_watch_call(state_->http, endpoints.at(next_index++ % endpoints.size()), request, get_offset, context);
}

uint64_t EtcdClient::get_format_version() { return state_->get_generation().generation.min_format_version; }

void EtcdClient::set_availability(Status availability) {
  const MutexLock lock(state_->mutex);
  state_->availability = std::move(availability);
}

void EtcdClient::set_endpoints(std::vector<std::string> endpoints) {
  CHECK(!endpoints.empty());
  auto transport = std::make_shared<MemberTransport>(state_->http, std::move(endpoints));
  const MutexLock lock(state_->mutex);
  state_->current_transport = std::move(transport);
}

uint64_t EtcdClient::get_disruption_count() const { return state_->disruption_count; }

void EtcdClient::set_log_confirmer(LogConfirmer confirmer) { state_->confirmer = std::move(confirmer); }

Sequence EtcdClient::get_sequence_offset() { return state_->get_generation().generation.sequence_offset; }

}  // namespace sparsefs::etcd
