#pragma once

#include <array>

#include "base/result.h"
#include "base/units.h"
#include "etcd/transaction.h"

// From format version 5, EtcdClient adds a record to each transaction that writes a durable key: a copy of those
// writes, under a key of its own. A log writer moves the records to the chunk store; see maintenance/log/.
namespace sparsefs::etcd {

inline constexpr uint64_t kMinLogFormatVersion = 5;

// The key of a record is this prefix and its ID.
inline constexpr const char* kLogRecordPrefix = "sparsefs-log/";
// Written with each record, so its version counts them. Its value is the ID of the last one.
inline constexpr const char* kLogCounterKey = "sparsefs-log-counter";
// The prefix of one empty key for each log service, which ends with its address.
inline constexpr const char* kLogServicePrefix = "sparsefs-log-service/";

// Reads the log services, the primary first.
Get make_log_service_get();
std::vector<std::string> decode_log_service_addresses(const std::vector<KeyValue>& keys);

// Two etcd clusters that descend from one disk can issue the same sequence, but not with the same ID.
struct LogPosition {
  Sequence sequence = 0;
  std::string id;

  bool operator==(const LogPosition&) const = default;
};

struct LogRecord {
  LogPosition position;
  std::string body;  // See decode_log_record_body().

  bool operator==(const LogRecord&) const = default;
};

// Records of one client with no other record between them. A log that ends with one of them can take the later ones
// without a read from etcd.
struct RecordChain {
  static constexpr size_t kMaxRecordCount = 8;
  static constexpr size_t kMaxBodySize = 4 * kKiB;

  std::string generation_id;       // RestoreGeneration::random_id.
  std::vector<LogRecord> records;  // Oldest first. The first may be another client's, and its body may be left out.

  // Appends `next` if that starts with the last record, and otherwise replaces this chain. Keeps the newest records.
  void extend(RecordChain next);
};

// A record that a client waits for, and what the client has seen of etcd, which a log service needs too.
struct AwaitedRecord {
  LogPosition position;
  Duration etcd_latency{0};                                   // Of the attempt that wrote it.
  uint64_t election_term = 0;                                 // The Raft term if it has just begun, and otherwise 0.
  RecordChain chain;                                          // Empty, or ends with this record.
  std::optional<std::vector<std::string>> service_addresses;  // If the client has just read them.
};

// The value of a record's key.
struct LogRecordBody {
  std::vector<Operation> writes;  // Puts and deletions of durable keys, in order.
  bool is_awaited = false;        // Its client reports no success without the confirmation.
  bool starts_checkpoint = false;
};

// In key order. The first is metadata::keys::kLockRevocations.
inline constexpr std::array kDurablePrefixes = {"sparsefs-lock/revoked/", "sparsefs/"};
// Whether a recovery must bring `key` back: the keys under kDurablePrefixes, except those of running processes.
bool is_durable_key(std::string_view key);
std::vector<Operation> list_durable_writes(const std::vector<Operation>& branch);

// Returns a unique ID. It starts with `known_sequence`, a sequence from before the record's, so that a reader of new
// records can skip the older keys, which etcd keeps in its index until a compaction.
std::string generate_log_record_id(Sequence known_sequence);
// Returns the lowest key that a record can have whose client knew `known_sequence`.
std::string format_min_log_record_key(Sequence known_sequence);

// The encoding has a checksum, which also covers `id`.
std::string encode_log_record_body(std::string_view id, const LogRecordBody& body);
Result<LogRecordBody> decode_log_record_body(std::string_view id, std::string_view value);

// Appends the kLogOperationCount puts that store a record.
void add_log_record(const std::string& id, const LogRecordBody& body, std::vector<Operation>& branch);

bool is_confirmed_branch(const Transaction& transaction, bool is_success);

// One copy of a transaction, with a record in each branch that needs one. Several copies of a transaction can apply,
// so each has its own IDs.
class LoggedTransaction {
 public:
  // A branch that has room also reads these, which saves its confirmation two requests.
  struct Reads {
    std::vector<LogRecord> records;  // The record before its own and its own, or nothing.
    std::optional<std::vector<std::string>> service_addresses;
    size_t body_size = 0;  // Of its own record, if any.
  };

  LoggedTransaction(const Transaction& original, Sequence known_sequence);

  const Transaction& get_transaction() const { return logged_ ? *logged_ : original_; }
  // Turns the result of get_transaction() into that of the original, with its `record_id`.
  Reads extract_record(TransactionResult& result) const;

 private:
  const Transaction& original_;
  std::optional<Transaction> logged_;
  std::string success_id_;
  std::string failure_id_;
};

}  // namespace sparsefs::etcd
