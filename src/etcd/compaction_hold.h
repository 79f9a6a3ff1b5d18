#pragma once

#include <thread>

#include "base/context_factory.h"
#include "etcd/key_value_store.h"

namespace sparsefs::etcd {

// The prefix of one empty key for each hold. It is outside the filesystem, so that no backup copies it.
inline constexpr const char* kCompactionHolds = "sparsefs-compaction-hold/";
// A hold whose key has not been rewritten for this long is deleted.
inline constexpr Duration kCompactionHoldTimeout = std::chrono::seconds(15);

// While it exists, for up to an hour, the space managers keep every revision from its creation on, unless the database
// is full. It is best-effort: without its key, a long read only fails as it would have anyway.
class CompactionHold {
 public:
  explicit CompactionHold(KeyValueStore& etcd);
  ~CompactionHold();

 private:
  void execute_operation(const Operation& operation) const;

  KeyValueStore& etcd_;
  const std::string key_;
  std::jthread refresher_;
};

// Runs `job(context)`, which reads many keys at one revision. After kConflict, runs it once more under a hold.
template <typename Job>
auto retry_with_compaction_hold(KeyValueStore& etcd, const CallContext& context, const Job& job) {
  const ContextFactory contexts(context);
  if (auto result = job(context); !has_error_code(result, ErrorCode::kConflict)) return result;
  const CompactionHold hold(etcd);
  return job(contexts.make_context());
}

}  // namespace sparsefs::etcd
