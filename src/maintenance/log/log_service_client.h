#pragma once

#include <atomic>
#include <map>

#include "base/mutex.h"
#include "etcd/key_value_store.h"
#include "etcd/log_record.h"
#include "net/http_client.h"

// The protocol of a log service. `PUT /confirm` has a segment as its body, whose last record is the awaited one. With
// kGenerationHeader, the segment is an etcd::RecordChain. `GET /ping` has no body.
namespace sparsefs::maintenance {

inline constexpr const char* kConfirmTarget = "/confirm";
inline constexpr const char* kPingTarget = "/ping";
inline constexpr const char* kGenerationHeader = "sparsefs-generation";
inline constexpr int kConfirmedStatus = 200;
inline constexpr int kPendingStatus = 202;  // The append is still running; ask again.
inline constexpr int kFailedStatus = 503;
inline constexpr int kNoSpaceStatus = 507;
// A service answers within this time, so a longer silence means that it is frozen or cut off.
inline constexpr Duration kMaxReplyDelay{300};
inline constexpr Duration kLogServiceTimeout = kMaxReplyDelay + Duration(400);

// Returns the addresses of the log services, the primary first.
Result<std::vector<std::string>> list_log_services(etcd::KeyValueStore& etcd, const CallContext& context);

// Writes an empty record, and fails unless a log service confirms it before `context` expires.
Status probe_log_services(net::HttpClient& http, etcd::KeyValueStore& etcd, const CallContext& context);

// Has a log service confirm a record, so that the commits of many hosts share appends. Thread-safe.
class LogServiceClient {
 public:
  LogServiceClient(net::HttpClient& http, etcd::KeyValueStore& etcd) : http_(http), etcd_(etcd) {}

  // Returns false if no service is working on it, and fails with kNoSpace if the store is too full.
  Result<bool> confirm_record(const etcd::AwaitedRecord& record, const CallContext& context) EXCLUDES(mutex_);

 private:
  // Both return the HTTP status, which is kFailedStatus if there was no reply.
  int wait_for_service(const std::string& address, const etcd::AwaitedRecord& record, const CallContext& context)
      EXCLUDES(mutex_);
  int request_confirmation(const std::string& address, const etcd::AwaitedRecord& record, const CallContext& context);
  std::vector<std::string> select_candidates(std::span<const std::string> addresses) EXCLUDES(mutex_);

  struct Suspicion {
    Deadline end;
    bool has_failed = false;  // Otherwise the service was only slow.
  };

  net::HttpClient& http_;
  etcd::KeyValueStore& etcd_;
  std::atomic<uint64_t> checked_term_ = 0;  // The last AwaitedRecord::election_term with which a service was tried.
  Mutex mutex_;
  std::map<std::string, Suspicion> suspicions_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::maintenance
