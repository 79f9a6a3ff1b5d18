#pragma once

#include <functional>
#include <optional>
#include <span>

#include "base/call_context.h"
#include "base/result.h"
#include "etcd/watch.h"

namespace sparsefs::etcd {

// The newest format version of a cluster that this program supports; metadata/format_version.h has the rules.
inline constexpr uint64_t kSupportedFormatVersion = 5;

// A linearizable store with the transactions of etcd. Thread-safe.
class KeyValueStore {
 public:
  virtual ~KeyValueStore() = default;

  // Resends `transaction` after a lost reply, and an earlier copy may still arrive later. An update therefore needs a
  // condition that its own success makes false, and a failure branch from which the caller recognizes that success.
  // Reading at a compacted revision, or one from before a restore, is kConflict. A reply over 4 MiB is kTooLarge. A
  // full database is kNoSpace if nothing was applied, and kUnavailable if that is unknown. Compare no value for which
  // needs_record_checksum() holds.
  virtual Result<TransactionResult> execute(const Transaction& transaction, const CallContext& context) = 0;

  // Runs `operations` unconditionally, in as many transactions as etcd's limit requires. The result has the revision
  // of the last one.
  Result<TransactionResult> execute_in_batches(std::span<const Operation> operations, const CallContext& context);

  Result<std::optional<KeyValue>> get(const std::string& key, const CallContext& context);

  // Receives the stored key, if any. Returns its new value, or nothing to leave it unchanged.
  using KeyUpdate = std::function<Result<std::optional<std::string>>(const std::optional<KeyValue>&)>;
  // Applies `update` atomically, and returns the key's mod_revision afterwards, or 0 if it is absent. `update` runs
  // again after a concurrent change. After a lost reply it receives its own result, so it must be idempotent.
  Result<Sequence> update_key(const std::string& key, const KeyUpdate& update, const CallContext& context);

  // Fails with kConflict unless this cluster has issued `sequence` since its last restore.
  virtual Status check_sequence(Sequence sequence, const CallContext& context) = 0;

  // Asks the chunk store in place of etcd. Fails with kFenced if a rollback has followed `sequence`.
  virtual Status check_no_rollback(Sequence /*sequence*/, const CallContext& /*context*/) { return {}; }

  // Returns once the metadata log has every update up to `sequence`, which a reply of this store has reached. Fails
  // with kConflict if a metadata restore has followed `sequence`.
  virtual Status confirm_sequence(Sequence /*sequence*/, const CallContext& context) {
    return execute({.confirmed_branch = Branch::kBoth}, context).transform([](const TransactionResult&) {});
  }

  // Runs `read` and confirm_sequence(), with one request to etcd. `read` has no conditions, and at most
  // kMaxOperationCount - 2 Gets. Also fails with kConflict if etcd has compacted `sequence`.
  virtual Result<TransactionResult> read_confirmed(const Transaction& read, Sequence sequence,
                                                   const CallContext& context) {
    TRY(confirm_sequence(sequence, context));
    return execute(read, context);
  }

  // Delivers the changes of a range until an error. After kConflict, some may be gone; after any other, the watch can
  // be repeated from the last change.
  virtual Error watch_keys(const WatchRequest& /*request*/, const CallContext& /*context*/) {
    return {ErrorCode::kUnsupported, "this store has no watches"};
  }

  // The cluster's format version as of the last transaction, or 1 before the first. Makes no request, so it may lag
  // behind a rise of the version. Check it before writing a structure that an older version lacks.
  virtual uint64_t get_format_version() = 0;

  // Visits every key under `prefix` in order, in pages read at `revision` (0: the revision of the first page).
  // Each page has the whole timeout of `context`.
  Status scan(const std::string& prefix, Sequence revision, const std::function<Status(const KeyValue&)>& visitor,
              const CallContext& context);

  // Sequences up to this one are from before the last restore, as of the last transaction.
  virtual Sequence get_sequence_offset() = 0;
};

}  // namespace sparsefs::etcd
