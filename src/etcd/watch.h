#pragma once

#include <functional>
#include <span>

#include "etcd/transaction.h"

namespace sparsefs::etcd {

struct KeyChange {
  std::string key;
  Sequence sequence = 0;
  bool is_deletion = false;
};

struct WatchRequest {
  std::string key;
  std::string range_end;
  Sequence after_sequence = 0;
  // Receives the changes of whole transactions, in order, on a thread that it must not block.
  std::function<void(std::span<const KeyChange>)> receive_changes;
};

}  // namespace sparsefs::etcd
