#include "maintenance/log/log_service.h"

#include <spdlog/spdlog.h>

#include <bitset>

#include "base/metrics.h"
#include "metadata/keys.h"
#include "metadata/log_keys.h"
#include "metadata/session/host_fencing.h"
#include "net/http_server.h"
#include "net/retry.h"
#include "net/socket.h"
#include "store/cluster/cluster_store.h"

namespace sparsefs::maintenance {
namespace {

constexpr Duration kPollInterval = std::chrono::seconds(1);
constexpr Duration kStartPollInterval{250};
constexpr Duration kRequestTimeout = std::chrono::seconds(10);
// An idle writer learns only from a read of the anchor that a restore has sealed the log.
constexpr Duration kReloadInterval = std::chrono::seconds(5);
constexpr Duration kExpiryInterval{50};
// A service that keeps pausing moves to the end of the list.
constexpr Duration kSlowPingDelay{100};
constexpr size_t kRecentPingCount = 8;
constexpr size_t kMaxSlowPingCount = 3;
constexpr size_t kMaxWaitingRequestCount = 65536;
constexpr uint64_t kMaxRequestSize = 2 * etcd::RecordChain::kMaxRecordCount * etcd::RecordChain::kMaxBodySize;

std::optional<etcd::AwaitedRecord> parse_awaited_record(const net::HttpRequest& request) {
  auto records = decode_log_segment(request.body.empty() ? ByteSpan() : request.body.front().span());
  if (!records || records->empty() || records->back().position.sequence == 0) return std::nullopt;
  etcd::AwaitedRecord record{records->back().position};
  if (const auto header = request.headers.find(kGenerationHeader); header != request.headers.end()) {
    record.chain = {header->second, *std::move(records)};
  }
  return record;
}

// The requests that wait for an append. One thread confirms them in order, so the first one's append covers the rest.
class ConfirmationQueue {
 public:
  explicit ConfirmationQueue(MetadataLog& log)
      : log_(log),
        confirmation_thread_(std::bind_front(&ConfirmationQueue::confirm_requests, this)),
        expiry_thread_(std::bind_front(&ConfirmationQueue::expire_requests, this)) {}

  ~ConfirmationQueue() {
    confirmation_thread_.request_stop();
    expiry_thread_.request_stop();
    const MutexLock lock(mutex_);
    request_condition_.notify_all();
    expiry_condition_.notify_all();
  }

  void set_primary(bool is_primary) { is_primary_ = is_primary; }

  void handle_request(const net::HttpRequest& request, net::HttpResponder respond) EXCLUDES(mutex_) {
    if (request.target == kPingTarget) return respond({});
    if (request.target != kConfirmTarget) return respond({.status = 404});
    std::optional<etcd::AwaitedRecord> record = parse_awaited_record(request);
    if (!record) return respond({.status = 400});
    const MutexLock lock(mutex_);
    if (requests_.size() >= kMaxWaitingRequestCount) return respond({.status = kPendingStatus});
    if (!requests_.empty()) record->chain = {};  // One read from etcd serves all that wait.
    requests_.push_back({*std::move(record), std::move(respond), make_deadline(kMaxReplyDelay - kExpiryInterval)});
    request_condition_.notify_one();
    if (std::exchange(is_expiry_paused_, false)) expiry_condition_.notify_one();
  }

 private:
  struct Request {
    etcd::AwaitedRecord record;
    net::HttpResponder respond;
    Deadline reply_time;
  };

  void answer_first_request(int status) REQUIRES(mutex_) {
    requests_.front().respond({.status = status});
    requests_.pop_front();
  }

  void confirm_requests(const std::stop_token& stop_token) EXCLUDES(mutex_) {
    const ContextFactory contexts(kRequestTimeout, Priority::kCommit, stop_token);
    for (;;) {
      etcd::AwaitedRecord record;
      {
        const MutexLock lock(mutex_);
        while (requests_.empty() && !stop_token.stop_requested()) request_condition_.wait(mutex_);
        if (stop_token.stop_requested()) return;
        record = requests_.front().record;
      }
      const Result<LogWriter*> writer = log_.open_writer(contexts.make_context());
      const Status status = writer.and_then([&](LogWriter* opened) {
        // The hosts come here while the primary is slow, which a second writer must not make worse for long.
        const auto last = opened->get_last_state();
        if (!is_primary_ && (!last || last->state.last_record.sequence < record.position.sequence)) {
          return log_.confirm_in_turn(record, /*asks_services=*/false, contexts.make_context());
        }
        return opened->confirm_record(record.position, contexts.make_context(), record.chain);
      });
      {
        const MutexLock lock(mutex_);
        has_failed_ = has_error_code(status, ErrorCode::kUnavailable);
        if (!requests_.empty() && requests_.front().record.position == record.position) {
          answer_first_request(status                                        ? kConfirmedStatus
                               : has_error_code(status, ErrorCode::kNoSpace) ? kNoSpaceStatus
                                                                             : kFailedStatus);
        }
      }
      if (writer) log_.schedule_compaction(/*is_idle=*/false);
    }
  }

  void expire_requests(const std::stop_token& stop_token) EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    while (!stop_token.stop_requested()) {
      while (!requests_.empty() && requests_.front().reply_time <= SteadyClock::now()) {
        answer_first_request(has_failed_ ? kFailedStatus : kPendingStatus);
      }
      is_expiry_paused_ = requests_.empty();
      expiry_condition_.wait_until(mutex_, is_expiry_paused_ ? Deadline::max() : make_deadline(kExpiryInterval));
    }
  }

  MetadataLog& log_;
  std::atomic<bool> is_primary_ = false;
  Mutex mutex_;
  ConditionVariable request_condition_;
  ConditionVariable expiry_condition_;
  std::deque<Request> requests_ GUARDED_BY(mutex_);
  bool has_failed_ GUARDED_BY(mutex_) = false;  // The last append timed out, so clients should try elsewhere.
  bool is_expiry_paused_ GUARDED_BY(mutex_) = false;
  std::jthread confirmation_thread_;
  std::jthread expiry_thread_;
};

// Keeps the announcement of one service, and does the work of the primary.
class ServiceRole {
 public:
  ServiceRole(std::string address, net::HttpClient& http, etcd::KeyValueStore& etcd, MetadataLog& log)
      : address_(std::move(address)), http_(http), etcd_(etcd), log_(log) {}

  bool has_announced() const { return has_announced_; }

  // Returns whether this service is the primary.
  Result<bool> run_pass(const CallContext& context) {
    // Before any request to etcd, whose reply would come just when the machine of its leader has resumed.
    if (!watch_.address.empty()) TRY(watch_service(context));
    std::vector<std::string> addresses = TRY(list_log_services(etcd_, context));
    if (etcd_.get_format_version() < etcd::kMinLogFormatVersion) {
      TRY(check_for_later_log(context));
      return false;
    }
    const auto own_entry = std::ranges::find(addresses, address_);
    if (own_entry == addresses.end() || !has_announced_) {
      // This is also the check of an etcd that has just started.
      TRY(append_records(context));
      TRY(etcd_.execute({.on_success = {etcd::Put{format_key(address_)}}, .ignores_quota = true}, context));
      has_announced_ = true;
      if (addresses.empty()) log_.schedule_compaction(/*is_idle=*/true);
      return addresses.empty();
    }
    // Each service watches the one before it, and the first the last. One that was only slow announces itself again.
    const std::string& watched = own_entry == addresses.begin() ? addresses.back() : *std::prev(own_entry);
    if (watched != watch_.address) watch_ = {watched != address_ ? watched : ""};
    if (own_entry != addresses.begin()) return false;
    const ContextFactory contexts(context);
    const Status status = append_records(context);
    // The next service may reach the store. The last one stays, so that hosts do not append because it is slow.
    if (!status && addresses.size() > 1) TRY(delete_announcement(address_, contexts.make_context()));
    TRY(status);
    log_.schedule_compaction(/*is_idle=*/true);
    return true;
  }

 private:
  struct Watch {
    std::string address;
    SteadyClock::duration min_latency = SteadyClock::duration::max();
    std::bitset<kRecentPingCount> slow_pings;
  };

  static std::string format_key(const std::string& address) { return etcd::kLogServicePrefix + address; }

  // Store nodes make this check themselves. The etcd of a metadata node starts with this process.
  Status check_for_later_log(const CallContext& context) {
    if (SteadyClock::now() < later_log_check_time_ || !TRY(etcd_.get(metadata::keys::kFormat, context))) return {};
    later_log_check_time_ = make_deadline(kReloadInterval);
    Status status = log_.check_no_log(context);
    return has_error_code(status, ErrorCode::kStale) ? metadata::refuse_etcd_without_log(etcd_, context) : status;
  }

  Status watch_service(const CallContext& context) {
    const std::string address = watch_.address;
    const auto start_time = SteadyClock::now();
    const bool has_reply =
        http_.send(address, {"GET", kPingTarget}, context.with_timeout(kLogServiceTimeout)).has_value();
    const auto latency = SteadyClock::now() - start_time;
    watch_.min_latency = std::min(watch_.min_latency, latency);
    (watch_.slow_pings <<= 1).set(0, latency > watch_.min_latency + kSlowPingDelay);
    if (has_reply && watch_.slow_pings.count() < kMaxSlowPingCount) return {};
    watch_ = {};
    return delete_announcement(address, context);
  }

  Status delete_announcement(const std::string& address, const CallContext& context) {
    TRY(etcd_.execute({.on_success = {etcd::Delete{format_key(address)}}, .ignores_quota = true}, context));
    return {};
  }

  // A rise of store.parity_fragments restarts the hosts and maintenance, but no metadata node.
  Status adopt_parity_of_hosts(store::ChunkStore& store, const CallContext& context) {
    auto* nodes = dynamic_cast<store::ClusterStore*>(&store);
    if (nodes == nullptr) return {};
    uint64_t parity_count = 0;
    for (const metadata::HostRegistration& host : TRY(metadata::list_hosts(etcd_, context))) {
      parity_count = std::max(parity_count, host.parity_count.value_or(0));
    }
    nodes->set_min_parity_count(std::min<uint64_t>(parity_count, store::kMaxParityFragments));
    return {};
  }

  Status append_records(const CallContext& context) {
    LogWriter& writer = *TRY(log_.open_writer(context));
    if (SteadyClock::now() >= reload_time_) {
      const Result<LogState> state = writer.reload_state(context);
      if (!has_error_code(state, ErrorCode::kNotFound) && !has_error_code(state, ErrorCode::kCorrupt)) TRY(state);
      TRY(adopt_parity_of_hosts(writer.get_services().store, context));
      reload_time_ = make_deadline(kReloadInterval);
    }
    // A service in a full store still confirms what fits.
    Status status = writer.append_records(context);
    return has_error_code(status, ErrorCode::kNoSpace) ? Status() : status;
  }

  const std::string address_;
  net::HttpClient& http_;
  etcd::KeyValueStore& etcd_;
  MetadataLog& log_;
  bool has_announced_ = false;
  Watch watch_;
  Deadline reload_time_;
  Deadline later_log_check_time_;
};

}  // namespace

void run_log_service(const std::stop_token& stop_token, const LogServiceOptions& options, net::HttpClient& http,
                     etcd::KeyValueStore& etcd, MetadataLog& log) {
  ConfirmationQueue queue(log);
  const net::HttpServerOptions server_options{
      .listen_address = options.listen_address, .tls = options.tls, .max_body_size = kMaxRequestSize};
  const auto server = net::HttpServer::start(server_options, [&queue](std::unique_ptr<net::PendingRequest> pending) {
    pending->accept(std::bind_front(&ConfirmationQueue::handle_request, &queue));
  });
  if (!server) {
    spdlog::error("the log service cannot listen on {}: {}", options.listen_address, server.error().message);
    return;
  }
  const std::string address = net::format_address({options.advertised_host, (*server)->get_port()});
  spdlog::info("the log service listens on {}", address);
  ServiceRole role(address, http, etcd, log);
  const ContextFactory contexts(kRequestTimeout, Priority::kCommit, stop_token);
  auto& primary_gauge =
      get_gauge("log_service_is_primary", "1 if hosts send their confirmations to this process first");
  bool has_failed = false;
  // With a fixed interval, the pings could miss every pause of a periodic fault.
  const auto draw_interval = [] {
    return kPollInterval / 2 + Duration(net::get_jitter_generator()() % (kPollInterval / 2).count());
  };
  do {
    const Result<bool> is_primary = role.run_pass(contexts.make_context());
    if (is_primary) primary_gauge.Set(*is_primary ? 1 : 0);
    queue.set_primary(is_primary.value_or(false));
    if (!is_primary && !has_failed && !stop_token.stop_requested()) {
      spdlog::warn("the log service at {} waits: {}", address, is_primary.error().message);
    }
    has_failed = !is_primary;
  } while (sleep_unless_stopped(role.has_announced() || has_failed ? draw_interval() : kStartPollInterval, stop_token));
}

}  // namespace sparsefs::maintenance
