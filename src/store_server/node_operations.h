#pragma once

#include "store_server/chunk_verifier.h"
#include "store_server/deletion_monitor.h"
#include "store_server/fragment_disk.h"
#include "store_server/group_repair.h"
#include "store_server/index_summarizer.h"

namespace sparsefs::store_server {

// What each request does to the disk. The calls block, except those for a put. Thread-safe.
class NodeOperations {
 public:
  NodeOperations(std::string name, FragmentDisk& disk, net::HttpClient& http, etcd::KeyValueStore& etcd,
                 store::PlacementCache& placement);

  // Returns the ID of the record that a put carries.
  static Result<store::FragmentId> verify_put(const Buffer& record);
  void start_put(const store::FragmentId& id, const Buffer& record, FragmentDisk::WriteCallback callback,
                 uint64_t max_used_bytes);
  // `read_size` is what the request was admitted for.
  Result<net::HttpBody> get_fragment(const Buffer& body, uint64_t read_size);
  Result<net::HttpBody> check_fragment(const Buffer& body, uint64_t read_size) EXCLUDES(fence_mutex_);
  Result<net::HttpBody> delete_fragment(const Buffer& body) EXCLUDES(fence_mutex_);
  Result<net::HttpBody> supersede_fragment(const Buffer& body) EXCLUDES(fence_mutex_);
  Result<net::HttpBody> locate_fragments(const Buffer& body) const;
  Result<net::HttpBody> list_fragments(const Buffer& body) const;
  Result<net::HttpBody> digest_groups(const Buffer& body) const;
  Result<net::HttpBody> summarize_index(const Buffer& body);
  Result<net::HttpBody> list_cells(const Buffer& body) const;
  Result<net::HttpBody> verify_chunks(const Buffer& body, const std::stop_token& stop_token);
  Result<net::HttpBody> find_chunks(const Buffer& body) const;
  // With `has_seen_anchor`, it refuses a collector that has not consulted the metadata log.
  Result<net::HttpBody> sweep_groups(const Buffer& body, bool has_seen_anchor, const std::stop_token& stop_token);
  Result<net::HttpBody> repair_groups(const Buffer& body, const std::stop_token& stop_token);
  RepairPacer& get_repair_pacer() { return repair_.get_pacer(); }

 private:
  // Rereads the placement map if the cached one is older than `version`.
  Status require_placement_version(uint64_t version);
  Result<net::HttpBody> remove_fragment(const store::FragmentRequest& request,
                                        const std::function<Status(const store::PlacementMap&)>& check_request)
      EXCLUDES(fence_mutex_);
  Result<store::FragmentRecord> read_fragment(const store::FragmentId& id, ByteRange range, uint64_t read_size);

  const std::string name_;
  FragmentDisk& disk_;
  etcd::KeyValueStore& etcd_;
  store::PlacementCache& placement_;
  GroupRepair repair_;
  ChunkVerifier verifier_;
  IndexSummarizer summarizer_{name_, disk_};
  DeletionMonitor deletion_monitor_{SteadyClock::now()};
  // Held across a deletion, so that a check either sees it or makes it fail.
  Mutex fence_mutex_;
  uint64_t fence_version_ GUARDED_BY(fence_mutex_) = 0;
};

}  // namespace sparsefs::store_server
