#pragma once

#include <memory>
#include <string>
#include <vector>

#include "etcd/key_value_store.h"
#include "etcd/log_record.h"
#include "net/http_client.h"

namespace sparsefs::etcd {

// The client keys of the [meta] section.
struct EtcdOptions {
  std::vector<std::string> endpoints;  // "host:port"
  bool is_restorer = false;            // Other clients wait while etcd has lost its data or a restore is incomplete.
  Duration min_attempt_timeout{1000};  // No transaction is resent for its slowness before this time.

  static EtcdOptions parse(ConfigReader& reader);
};

// Returns once the metadata log has a record. Fails with kNoSpace if the chunk store is too full for that.
using LogConfirmer = std::function<Status(const AwaitedRecord&, const CallContext&)>;

using RollbackCheck = std::function<Status(Sequence, const CallContext&)>;

// A linearizable client of etcd's gRPC API that fails over between members. Thread-safe.
class EtcdClient final : public KeyValueStore {
 public:
  EtcdClient(net::HttpClient& http, EtcdOptions options);
  ~EtcdClient() override;

  Result<TransactionResult> execute(const Transaction& transaction, const CallContext& context) override;
  Status check_sequence(Sequence sequence, const CallContext& context) override;
  Status check_no_rollback(Sequence sequence, const CallContext& context) override;
  Status confirm_sequence(Sequence sequence, const CallContext& context) override;
  Result<TransactionResult> read_confirmed(const Transaction& read, Sequence sequence,
                                           const CallContext& context) override;
  Error watch_keys(const WatchRequest& request, const CallContext& context) override;
  uint64_t get_format_version() override;

  // While `availability` is an error, nothing is sent: a call waits as if etcd were down, and then fails with
  // kUnavailable and that error's message.
  void set_availability(Status availability);
  // Also applies to the retries of running calls.
  void set_endpoints(std::vector<std::string> endpoints);
  // Rises with each failed attempt and each new Raft term.
  uint64_t get_disruption_count() const;
  // Call it while no transaction runs. A client without a confirmer writes records, but waits for none.
  void set_log_confirmer(LogConfirmer confirmer);
  // Supplies check_no_rollback(). Call it before that.
  void set_rollback_check(RollbackCheck check) { rollback_check_ = std::move(check); }

 private:
  Sequence get_sequence_offset() override;
  Result<TransactionResult> send_transaction(const Transaction& transaction, const CallContext& context);
  Status confirm_record(const TransactionResult& result, const CallContext& context);
  // Runs `read`, and waits for the last record as of `record_sequence` (0: now), which is not below `sequence`.
  Result<TransactionResult> read_and_confirm_record(Transaction read, Sequence record_sequence, Sequence sequence,
                                                    const CallContext& context);
  Status limit_log_backlog(const CallContext& context);

  struct State;
  std::unique_ptr<State> state_;
  RollbackCheck rollback_check_;
};

}  // namespace sparsefs::etcd
