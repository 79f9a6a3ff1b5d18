#include "etcd/transaction.h"

namespace sparsefs::etcd {

ResultHandle Transaction::add_get(const Get& get, Branch branch) {
  ResultHandle handle;
  if (branch != Branch::kFailure) {
    handle.success_index = on_success.size();
    on_success.emplace_back(get);
  }
  if (branch != Branch::kSuccess) {
    handle.failure_index = on_failure.size();
    on_failure.emplace_back(get);
  }
  return handle;
}

const std::vector<KeyValue>& TransactionResult::get_keys(ResultHandle handle) const {
  return results.at(succeeded ? handle.success_index : handle.failure_index);
}

const KeyValue* TransactionResult::find_key(ResultHandle handle) const {
  const std::vector<KeyValue>& keys = get_keys(handle);
  return keys.empty() ? nullptr : &keys.front();
}

uint64_t TransactionResult::get_count(ResultHandle handle) const {
  return counts.at(succeeded ? handle.success_index : handle.failure_index);
}

}  // namespace sparsefs::etcd
