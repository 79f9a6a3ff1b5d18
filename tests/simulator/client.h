#pragma once

#include "net/send_window.h"
#include "simulator/cluster.h"
#include "store/policy/node_health.h"

namespace sparsefs::simulator {

// What the uploads of one host share. Corresponds to HttpClient, NodeClient and ConnectionWarmer.
class Client {
 public:
  Client(Simulation& simulation, Cluster& cluster, std::string id);

  // Returns the descriptor under which the send window reads `connection`, until close_socket().
  int open_socket(const TcpConnection& connection);
  void close_socket(int descriptor) { free_descriptors_.push_back(descriptor); }
  void record_reply_headers(store::NodeIndex node);
  void probe_node(store::NodeIndex node);

  Simulation& simulation() { return simulation_; }
  Cluster& cluster() { return cluster_; }
  const std::string& id() const { return id_; }
  Link& link() { return link_; }
  store::NodeHealth& health() { return health_; }
  net::SendWindow& send_window() { return send_window_; }

 private:
  bool ping_node(store::NodeIndex node);
  void warm_connection(store::NodeIndex node);
  void schedule_window_poll(Duration delay);

  Simulation& simulation_;
  Cluster& cluster_;
  const std::string id_;
  Link link_{simulation_.scenario(), simulation_.scenario().host_link_gbit};
  store::NodeHealth health_{simulation_.clock()};
  std::vector<const TcpConnection*> sockets_;  // By descriptor.
  std::vector<int> free_descriptors_;
  net::SendWindow send_window_{simulation_.clock(),
                               [this](int descriptor) { return sockets_[descriptor]->read_send_queue(); },
                               [this] { schedule_window_poll({}); }};
};

}  // namespace sparsefs::simulator
