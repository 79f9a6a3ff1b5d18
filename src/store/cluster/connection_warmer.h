#pragma once

#include <thread>

#include "store/cluster/node_client.h"

namespace sparsefs::store {

// Pings every active store node regularly, so that a cycle finds open connections, paths that the network has not
// forgotten, and the health of each node known (journal/send-window.md).
class ConnectionWarmer {
 public:
  explicit ConnectionWarmer(NodeClient& client);

 private:
  void run_until_stopped(const std::stop_token& stop_token);

  NodeClient& client_;
  std::jthread thread_;
};

}  // namespace sparsefs::store
