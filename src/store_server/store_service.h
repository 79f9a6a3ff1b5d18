#pragma once

#include <atomic>

#include "net/http_server.h"
#include "store_server/admission_queue.h"
#include "store_server/fault_injector.h"
#include "store_server/node_operations.h"
#include "store_server/store_node.h"

namespace sparsefs::store_server {

// Takes a request through fault injection, admission control and a worker thread. Destroy the HttpServer first.
class StoreService {
 public:
  StoreService(StoreNodeOptions options, FragmentDisk& disk, net::HttpClient& http, etcd::KeyValueStore& etcd,
               store::PlacementCache& placement);
  ~StoreService();

  void dispatch_request(std::unique_ptr<net::PendingRequest> request);
  // Applies the node's state in the cached placement map, and updates the gauges.
  void refresh_state();

 private:
  // Requests of one lane never wait for another lane's memory or threads. Repair needs its own, since it waits for
  // requests to other nodes.
  struct Lane {
    Lane(const std::string& name, uint64_t memory_limit, size_t max_queue_length, size_t thread_count,
         bool is_adaptive = false)
        : queue(std::make_shared<AdmissionQueue>(memory_limit, max_queue_length, is_adaptive)),
          pool(name, thread_count) {}

    std::shared_ptr<AdmissionQueue> queue;
    ThreadPool pool;
  };

  void admit_request(store::Operation operation, std::unique_ptr<net::PendingRequest> request);
  Lane& select_lane(store::Operation operation, uint64_t size);
  void run_request(store::Operation operation, const net::HttpRequest& request, net::HttpResponder responder);
  Result<net::HttpBody> execute_operation(store::Operation operation, const net::HttpRequest& request);
  net::HttpResponse make_response(Result<net::HttpBody> body) const;
  Status replace_faults(const net::HttpBody& body);
  store::NodeStatus get_status() const;

  const StoreNodeOptions options_;
  FragmentDisk& disk_;
  store::PlacementCache& placement_;
  std::atomic<uint64_t> applied_version_ = 0;
  std::stop_source shutdown_;
  NodeOperations operations_;
  FaultInjector faults_;
  Lane bulk_lane_;
  Lane small_lane_;
  Lane maintenance_lane_;
};

}  // namespace sparsefs::store_server
