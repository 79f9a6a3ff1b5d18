#pragma once

#include <memory>
#include <string>
#include <vector>

#include "etcd/key_value_store.h"
#include "net/http_client.h"

namespace sparsefs::etcd {

// The client keys of the [meta] section.
struct EtcdOptions {
  std::vector<std::string> endpoints;  // "host:port"
  bool is_restorer = false;            // Other clients wait while etcd has lost its data or a restore is incomplete.
  Duration min_attempt_timeout{1000};  // No transaction is resent for its slowness before this time.

  static EtcdOptions parse(ConfigReader& reader);
};

// A linearizable client of etcd's gRPC API that fails over between members. Thread-safe.
class EtcdClient final : public KeyValueStore {
 public:
  EtcdClient(net::HttpClient& http, EtcdOptions options);
  ~EtcdClient() override;

  Result<TransactionResult> execute(const Transaction& transaction, const CallContext& context) override;
  Status check_sequence(Sequence sequence, const CallContext& context) override;
  uint64_t get_format_version() override;

  // While `availability` is an error, nothing is sent: a call waits as if etcd were down, and then fails with
  // kUnavailable and that error's message.
  void set_availability(Status availability);
  // Also applies to the retries of running calls.
  void set_endpoints(std::vector<std::string> endpoints);

 private:
  Sequence get_sequence_offset() override;

  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sparsefs::etcd
