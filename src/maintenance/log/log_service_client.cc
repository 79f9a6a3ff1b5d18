#include "maintenance/log/log_service_client.h"

#include "maintenance/log/log_state.h"
#include "metadata/session/pins.h"
#include "net/retry.h"

namespace sparsefs::maintenance {
namespace {

constexpr Duration kSuspicionDuration = std::chrono::seconds(3);
constexpr Duration kMaxPendingTime{700};
// For the first ping after an election: the machine of the previous leader may also be that of the primary.
constexpr Duration kTimeoutAfterElection{120};
// A service that waits for a slow etcd is no slower than the next one would be.
constexpr int kEtcdLatencyFactor = 3;
constexpr Duration kMaxEtcdAllowance = std::chrono::seconds(4);

}  // namespace

Result<std::vector<std::string>> list_log_services(etcd::KeyValueStore& etcd, const CallContext& context) {
  const etcd::TransactionResult result = TRY(etcd.execute({.on_success = {etcd::make_log_service_get()}}, context));
  return etcd::decode_log_service_addresses(result.results.at(0));
}

Status probe_log_services(net::HttpClient& http, etcd::KeyValueStore& etcd, const CallContext& context) {
  const etcd::Transaction read{.on_success = {etcd::Get{etcd::kLogCounterKey}}};
  const std::string id = etcd::generate_log_record_id(TRY(etcd.execute(read, context)).revision);
  etcd::Transaction write{{etcd::require_absent(etcd::kLogRecordPrefix + id)}};
  etcd::add_log_record(id, {}, write.on_success);
  const auto record = write.add_get({etcd::kLogRecordPrefix + id}, etcd::Branch::kBoth);
  const etcd::LogPosition position{TRY(etcd.execute(write, context)).find_key(record)->mod_revision, id};
  for (net::Backoff backoff;;) {
    const std::vector<std::string> addresses = TRY(list_log_services(etcd, context));
    if (TRY(LogServiceClient(http, etcd)
                .confirm_record({.position = position, .service_addresses = addresses}, context))) {
      return {};
    }
    if (backoff.wait(context)) continue;
    if (addresses.empty()) return make_error(ErrorCode::kUnavailable, "none has announced itself");
    return make_error(ErrorCode::kUnavailable, "that at {} cannot append", addresses.front());
  }
}

Result<bool> LogServiceClient::confirm_record(const etcd::AwaitedRecord& record, const CallContext& context) {
  const std::vector<std::string> addresses =
      record.service_addresses ? *record.service_addresses : TRY(list_log_services(etcd_, context));
  for (bool is_pending = true; is_pending;) {
    is_pending = false;
    for (const std::string& address : select_candidates(addresses)) {
      const int status = wait_for_service(address, record, context);
      if (status == kConfirmedStatus) return true;
      if (status == kNoSpaceStatus) return make_error(ErrorCode::kNoSpace, "the chunk store is full");
      TRY(metadata::check_context(context, "waiting for the log service at " + address));
      is_pending |= status == kPendingStatus;
      const MutexLock lock(mutex_);
      suspicions_[address] = {make_deadline(kSuspicionDuration), status != kPendingStatus};
    }
  }
  return false;
}

int LogServiceClient::wait_for_service(const std::string& address, const etcd::AwaitedRecord& record,
                                       const CallContext& context) {
  const Duration allowance = std::min(kEtcdLatencyFactor * record.etcd_latency, kMaxEtcdAllowance);
  if (record.election_term != 0 && checked_term_ != record.election_term) {
    // A service answers a ping at once, also while its own etcd client still looks for the leader.
    const bool has_reply =
        http_.send(address, {"GET", kPingTarget}, context.with_timeout(kTimeoutAfterElection + allowance)).has_value();
    checked_term_ = record.election_term;
    if (!has_reply) return kFailedStatus;
  }
  for (const Deadline deadline = make_deadline(kMaxPendingTime + allowance);;) {
    const int status = request_confirmation(address, record, context.with_timeout(kLogServiceTimeout + allowance));
    if (status != kPendingStatus || SteadyClock::now() >= deadline) return status;
  }
}

int LogServiceClient::request_confirmation(const std::string& address, const etcd::AwaitedRecord& record,
                                           const CallContext& context) {
  net::HttpRequest request{"PUT", kConfirmTarget, {}, {encode_log_segment(std::array{LogRecord{record.position}})}};
  if (!record.chain.records.empty()) {
    request.headers[kGenerationHeader] = record.chain.generation_id;
    request.body = {encode_log_segment(record.chain.records)};
  }
  const auto response = http_.send(address, std::move(request), context);
  return response ? response->status : kFailedStatus;
}

// A service that has just failed is left out, and a slow one goes last.
std::vector<std::string> LogServiceClient::select_candidates(std::span<const std::string> addresses) {
  const MutexLock lock(mutex_);
  std::erase_if(suspicions_, [now = SteadyClock::now()](const auto& entry) { return entry.second.end <= now; });
  std::vector<std::string> candidates;
  std::vector<std::string> slow_services;
  for (const std::string& address : addresses) {
    const auto suspicion = suspicions_.find(address);
    if (suspicion == suspicions_.end()) {
      candidates.push_back(address);
    } else if (!suspicion->second.has_failed) {
      slow_services.push_back(address);
    }
  }
  std::ranges::move(slow_services, std::back_inserter(candidates));
  return candidates;
}

}  // namespace sparsefs::maintenance
