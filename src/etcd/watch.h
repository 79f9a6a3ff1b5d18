#pragma once

#include <functional>
#include <span>

#include "base/units.h"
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
  // Are watched too. Their changes are in order for each key, but not relative to those of another key or the range.
  std::vector<std::string> other_keys;
  // A paused member gives no error, and is left after three of these without a message.
  Duration keepalive_interval{500};
};

}  // namespace sparsefs::etcd
