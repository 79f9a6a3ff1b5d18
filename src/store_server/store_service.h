#pragma once

#include <atomic>

#include "net/http_server.h"
#include "store_server/admission_queue.h"
#include "store_server/anchor_acceptor.h"
#include "store_server/fault_injector.h"
#include "store_server/heartbeat_state.h"
#include "store_server/node_operations.h"
#include "store_server/scrubber.h"
#include "store_server/store_node.h"

namespace sparsefs::store_server {

// Takes a request through fault injection, admission control and a worker thread. A put needs no worker: the I/O thread
// that received it verifies it and starts its write. Destroy the HttpServer first.
class StoreService {
 public:
  StoreService(StoreNodeOptions options, FragmentDisk& disk, const Scrubber& scrubber, net::HttpClient& http,
               etcd::KeyValueStore& etcd, store::PlacementCache& placement);
  ~StoreService();

  void dispatch_request(std::unique_ptr<net::PendingRequest> request);
  // Applies the node's state in the cached placement map, updates the gauges, and logs changes of the disk's health.
  // For one thread.
  void refresh_state();
  AnchorAcceptor& get_acceptor() { return acceptor_; }

 private:
  // Requests of one queue never wait for another queue's memory or threads. Repair and verification need their own,
  // since they wait for requests to other nodes. Requests that only read the index need theirs, since a hung disk
  // blocks all other threads.
  struct RequestQueue {
    RequestQueue(const std::string& name, const AdmissionLimits& limits, size_t thread_count)
        : admission(std::make_shared<AdmissionQueue>(get_system_clock(), limits)), pool(name, thread_count) {}

    std::shared_ptr<AdmissionQueue> admission;
    ThreadPool pool;
  };

  void admit_request(store::Operation operation, std::unique_ptr<net::PendingRequest> request);
  void admit_get(std::unique_ptr<net::PendingRequest> request);
  void admit_anchor_request(std::unique_ptr<net::PendingRequest> request);
  Status check_presence(const Buffer& get_request) const;
  Result<net::HttpBody> answer_heartbeat(const net::HttpRequest& request);
  uint64_t get_max_used_bytes(const net::HttpHeaders& put_headers) const;
  RequestQueue& select_queue(store::Operation operation, uint64_t size);
  void run_request(store::Operation operation, const net::HttpRequest& request, net::HttpResponder responder);
  void start_put(const net::HttpRequest& request, net::HttpResponder responder);
  // `transfer_size` counts against an injected bandwidth limit.
  void send_response(net::HttpResponse response, uint64_t transfer_size, net::HttpResponder responder);
  Result<net::HttpBody> execute_operation(store::Operation operation, const net::HttpRequest& request);
  net::HttpResponse make_response(Result<net::HttpBody> body) const;
  // Fails if the state of the disk rules out `operation`.
  Status check_disk(store::Operation operation) const;
  Status replace_faults(const net::HttpBody& body) EXCLUDES(stall_mutex_);
  store::NodeStatus get_status() const;

  const StoreNodeOptions options_;
  FragmentDisk& disk_;
  const Scrubber& scrubber_;
  store::PlacementCache& placement_;
  std::atomic<uint64_t> applied_version_ = 0;
  std::atomic<uint64_t> continuity_token_;
  std::atomic<bool> is_nearly_full_ = false;
  std::atomic<uint64_t> rebuild_reserve_bytes_ = 0;  // From the last heartbeat.
  // As of the last refresh_state().
  std::atomic<uint64_t> unreserved_capacity_ = 0;
  std::atomic<uint64_t> disk_capacity_ = 0;
  std::atomic<uint64_t> disk_free_bytes_ = 0;
  std::atomic<uint64_t> rebuilt_bytes_ = 0;
  const std::shared_ptr<TransferMeter> meter_ = std::make_shared<TransferMeter>(get_system_clock());
  DownListRelay down_list_{get_system_clock()};
  std::string logged_disk_error_;
  Mutex stall_mutex_;
  DiskHealth::Operation injected_stall_ GUARDED_BY(stall_mutex_);  // Stalled puts simulate a hung disk.
  std::stop_source shutdown_;
  NodeOperations operations_;
  AnchorAcceptor acceptor_;
  FaultInjector faults_;
  RequestQueue bulk_queue_;
  RequestQueue small_queue_;
  RequestQueue index_queue_;
  RequestQueue maintenance_queue_;
  RequestQueue verify_queue_;
};

}  // namespace sparsefs::store_server
