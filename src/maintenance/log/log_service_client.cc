#include "maintenance/log/log_service_client.h"

#include "metadata/log_keys.h"
#include "metadata/session/pins.h"

namespace sparsefs::maintenance {
namespace {

constexpr Duration kMinListingInterval{500};
constexpr Duration kSuspicionDuration = std::chrono::seconds(3);
constexpr Duration kMaxPendingTime{700};
// For the first ping after an election: the machine of the previous leader may also be that of the primary.
constexpr Duration kTimeoutAfterElection{120};
// A service that waits for a slow etcd is no slower than the next one would be.
constexpr int kEtcdLatencyFactor = 3;
constexpr Duration kMaxEtcdAllowance = std::chrono::seconds(4);
constexpr uint64_t kMaxServiceCount = 16;

}  // namespace

Result<std::vector<std::string>> list_log_services(etcd::KeyValueStore& etcd, const CallContext& context) {
  const std::string prefix = metadata::keys::kLogServices;
  etcd::Get get = etcd::make_prefix_get(prefix);
  get.limit = kMaxServiceCount;
  get.oldest_first = true;
  const etcd::TransactionResult result = TRY(etcd.execute({.on_success = {get}}, context));
  std::vector<std::string> addresses;
  for (const etcd::KeyValue& key : result.results.at(0)) addresses.push_back(key.key.substr(prefix.size()));
  return addresses;
}

Result<bool> LogServiceClient::confirm_record(const etcd::AwaitedRecord& record, const CallContext& context) {
  for (bool is_pending = true; is_pending;) {
    is_pending = false;
    for (const std::string& address : list_candidates(context)) {
      const int status = wait_for_service(address, record, context);
      if (status == kConfirmedStatus) return true;
      if (status == kNoSpaceStatus) return make_error(ErrorCode::kNoSpace, "the chunk store is full");
      TRY(metadata::check_context(context, "waiting for the log service at " + address));
      is_pending |= status == kPendingStatus;
      const MutexLock lock(mutex_);
      suspicions_[address] = {make_deadline(kSuspicionDuration), status != kPendingStatus};
      needs_listing_ |= status != kPendingStatus;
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
    const int status =
        request_confirmation(address, record.position, context.with_timeout(kLogServiceTimeout + allowance));
    if (status != kPendingStatus || SteadyClock::now() >= deadline) return status;
  }
}

int LogServiceClient::request_confirmation(const std::string& address, const etcd::LogPosition& record,
                                           const CallContext& context) {
  const Buffer body = Buffer::copy_from(as_byte_span(std::format("{} {}", record.sequence, record.id)));
  const auto response = http_.send(address, {"PUT", kConfirmTarget, {}, {body}}, context);
  if (!response) return kFailedStatus;
  if (response->headers.contains(kStandbyHeader)) {
    const MutexLock lock(mutex_);
    needs_listing_ = true;
  }
  return response->status;
}

// A service that has just failed is left out, and a slow one goes last.
std::vector<std::string> LogServiceClient::list_candidates(const CallContext& context) {
  // Without any address, there is nothing to do but wait for etcd.
  CallContext listing_context = context;
  const bool lists_services = [&] {
    const MutexLock lock(mutex_);
    if (!needs_listing_ || SteadyClock::now() < next_listing_time_) return false;
    // The first calls all list, or each would find no service and append by itself.
    if (addresses_.empty()) return true;
    next_listing_time_ = make_deadline(kMinListingInterval);
    listing_context = context.with_timeout(kLogServiceTimeout);
    return true;
  }();
  const auto listed = lists_services ? list_log_services(etcd_, listing_context) : Result<std::vector<std::string>>();
  const MutexLock lock(mutex_);
  if (lists_services && listed) {
    addresses_ = *listed;
    needs_listing_ = addresses_.empty();
    next_listing_time_ = make_deadline(kMinListingInterval);
  }
  std::erase_if(suspicions_, [now = SteadyClock::now()](const auto& entry) { return entry.second.end <= now; });
  std::vector<std::string> candidates;
  std::vector<std::string> slow_services;
  for (const std::string& address : addresses_) {
    const auto suspicion = suspicions_.find(address);
    if (suspicion == suspicions_.end()) {
      candidates.push_back(address);
    } else if (suspicion->second.has_failed) {
      needs_listing_ = true;
    } else {
      slow_services.push_back(address);
    }
  }
  std::ranges::move(slow_services, std::back_inserter(candidates));
  return candidates;
}

}  // namespace sparsefs::maintenance
