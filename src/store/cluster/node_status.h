#pragma once

#include "etcd/etcd_client.h"
#include "store/policy/rebuild_reserve.h"

namespace sparsefs::store {

struct NodeStatus {
  uint64_t placement_version = 0;
  uint64_t capacity_bytes = 0;  // Without the rebuild reserve, as are `available_bytes` and `accepts_puts`.
  uint64_t used_bytes = 0;
  uint64_t available_bytes = 0;
  uint64_t fragment_count = 0;
  uint64_t damaged_fragment_count = 0;
  uint64_t active_request_count = 0;
  uint64_t queued_request_count = 0;
  bool accepts_puts = false;  // False if the node is full or draining, or has a `disk_error`.
  std::map<std::string, uint64_t> injected_fault_counts;  // By kind, since the node started.
  uint64_t change_token = 0;  // Changes with the set of fragments or their damage, and at a restart. 0 is unknown.
  std::string disk_error;     // Empty unless the disk has failed or is hung, or the data directory is gone.
  bool is_disk_hung = false;
  // While it stays the same, fragments leave the node's index only by a sweep or by repair. 0 is unknown.
  uint64_t continuity_token = 0;
  bool has_chunks_without_parity = false;  // At any time since the node started.
  bool has_summaries = false;  // Whether it knows the operations summary and list-cells, which release 0.2.0 lacks.
  std::vector<uint64_t> sweep_sequences;  // The sweeps whose tombstones the node has.
  uint64_t rebuild_reserve_bytes = 0;     // Free space that only repair may use.
  uint64_t scrub_age_seconds = 0;         // Every fragment has been written or read within this time.
  bool is_scrub_overdue = false;

  NodeSpace get_space() const {
    return {capacity_bytes + rebuild_reserve_bytes, available_bytes + rebuild_reserve_bytes};
  }
  // A drain, a rise of the parity count, and a rebuild that exceeds its reserve leave the last eighth to the hosts.
  uint64_t get_unreserved_capacity() const { return capacity_bytes - capacity_bytes / 8; }
};

struct NodeReport {
  StoreMember member;
  Result<NodeStatus> status;
};

// Queries every store node that has not been removed, in parallel and for at most 5 s.
Result<std::vector<NodeReport>> query_store_nodes(net::HttpClient& http, etcd::KeyValueStore& etcd,
                                                  const CallContext& context);

}  // namespace sparsefs::store
