#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

namespace sparsefs::etcd {

// A position in etcd's total order of updates: etcd's revision plus the offset of the current restore generation. A
// restore starts a new generation with a larger offset, so sequences never repeat. Every revision in this header is a
// Sequence.
using Sequence = uint64_t;

struct KeyValue {
  std::string key;
  std::string value;
  Sequence create_revision = 0;
  Sequence mod_revision = 0;
  uint64_t version = 0;  // The number of puts since the key's creation.
};

// An absent key has revision 0, and fails every comparison of its value.
struct Compare {
  enum class Target { kModRevision, kCreateRevision, kValue };
  enum class Operator { kEqual, kNotEqual, kLess, kGreater };

  std::string key;
  Target target = Target::kModRevision;
  Operator comparison = Operator::kEqual;
  Sequence revision = 0;
  std::string value;
  std::string range_end;  // If set, the comparison must hold for every key in [key, range_end).
};

struct Get {
  std::string key;
  std::string range_end;
  uint64_t limit = 0;
  Sequence revision = 0;  // 0 is the current revision.
  bool count_only = false;
  bool oldest_first = false;      // Sorts by create_revision, before `limit` applies.
  Sequence min_mod_revision = 0;  // Leaves out the keys that were last written before it.
};
struct Put {
  std::string key;
  std::string value;
};
struct Delete {
  std::string key;
  std::string range_end;
};
using Operation = std::variant<Get, Put, Delete>;

// Names the result of one Get of a transaction.
struct ResultHandle {
  size_t success_index = SIZE_MAX;
  size_t failure_index = SIZE_MAX;
};

enum class Branch { kSuccess, kFailure, kBoth };

struct Transaction {
  std::vector<Compare> conditions;
  std::vector<Operation> on_success;
  std::vector<Operation> on_failure;
  // If this branch runs, the call returns only once the metadata log has its record, and with it every earlier update.
  // Otherwise it fails with kUnavailable. The branch gets a record even if it only reads.
  std::optional<Branch> confirmed_branch;
  // For the removal of a name, which must be able to free a full chunk store. A collection may delete its chunks before
  // the log has the record, and the call succeeds without the confirmation if the store stays too full for that.
  bool is_removal = false;
  // Runs although a supervised etcd is at its quota. For the updates that let it delete the records of the log.
  bool ignores_quota = false;

  ResultHandle add_get(const Get& get, Branch branch = Branch::kSuccess);
};

struct TransactionResult {
  bool succeeded = false;
  Sequence revision = 0;
  std::vector<std::vector<KeyValue>> results;  // One entry per operation of the branch that ran.
  std::vector<uint64_t> counts;                // Likewise: how many keys a Get matched.
  bool was_resent = false;                     // An earlier copy had an unknown outcome.
  Sequence min_revision = 0;                   // No copy was applied before this revision.
  std::string record_id;                       // Of the branch's record in the metadata log, if it has one.

  // The Get of `handle` must be in the branch that ran.
  const std::vector<KeyValue>& get_keys(ResultHandle handle) const;
  // Returns the first key, or null.
  const KeyValue* find_key(ResultHandle handle) const;
  uint64_t get_count(ResultHandle handle) const;
};

// What a record of the metadata log adds to a branch.
inline constexpr size_t kLogOperationCount = 2;
// The most conditions, and the most operations per branch, that etcd's default limit leaves to a transaction.
inline constexpr size_t kMaxOperationCount = 127 - kLogOperationCount;

std::string get_prefix_end(std::string_view prefix);

inline Get make_prefix_get(const std::string& prefix, Sequence revision = 0) {
  return {.key = prefix, .range_end = get_prefix_end(prefix), .revision = revision};
}
inline Delete make_prefix_delete(const std::string& prefix) { return {prefix, get_prefix_end(prefix)}; }
inline Compare require_mod_revision(std::string key, Sequence revision) {
  return {.key = std::move(key), .revision = revision};
}
inline Compare require_create_revision(std::string key, Sequence revision) {
  return {.key = std::move(key), .target = Compare::Target::kCreateRevision, .revision = revision};
}
// Also holds if the key is absent.
inline Compare require_unchanged_since(std::string key, Sequence revision) {
  return {.key = std::move(key), .comparison = Compare::Operator::kLess, .revision = revision + 1};
}
inline Compare require_no_keys(const std::string& prefix) {
  return {.key = prefix, .target = Compare::Target::kCreateRevision, .range_end = get_prefix_end(prefix)};
}
inline Compare require_absent(std::string key) { return require_create_revision(std::move(key), 0); }
inline Compare require_present(std::string key) {
  return {
      .key = std::move(key), .target = Compare::Target::kCreateRevision, .comparison = Compare::Operator::kNotEqual};
}

}  // namespace sparsefs::etcd
