#pragma once

#include "store/cluster/group_summary.h"
#include "store/cluster/request_group.h"
#include "store/policy/repair_plan.h"

namespace sparsefs::store {

// Returns the sequences of the latest sweeps of which a node has tombstones, in ascending order. A sweep from before a
// metadata restore is left out, because what it deleted may be retained again.
Result<std::vector<uint64_t>> select_sweep_cutoffs(std::span<const NodeReport> reports, etcd::KeyValueStore& etcd,
                                                   const CallContext& context);

// Narrows the indexes of some nodes down to the chunks that may need attention: first to groups, then to cells, and
// then to a listing. A part is suspect if none of its digests adds up to zero, or if it has one of `suspect_flags`. For
// one thread.
class IndexComparison {
 public:
  struct Options {
    SummaryRequest request;  // Its `groups`, `is_by_cell` and `placement_version` are ignored.
    uint8_t suspect_flags = 0;
    bool has_summaries = false;  // False if a node runs release 0.2.0. Everything is then suspect.
  };

  IndexComparison(NodeClient& client, std::shared_ptr<const PlacementMap> map, std::vector<NodeIndex> nodes,
                  Options options)
      : client_(client), map_(std::move(map)), nodes_(std::move(nodes)), options_(std::move(options)) {}

  // `fragment_count` is that of all nodes. All lists of groups and cells are sorted.
  std::vector<uint16_t> find_suspect_groups(uint64_t fragment_count, const CallContext& context);
  std::vector<GroupCells> find_suspect_cells(std::span<const uint16_t> groups, const CallContext& context);
  // Returns at least the fragments of `cells`, sorted by sort_holders(). Omits a chunk that a sweep has begun to
  // delete.
  std::vector<FragmentHolder> list_cells(std::span<const GroupCells> cells, const CallContext& context);

  // Those that failed to answer a request. They are asked no more, and count as empty.
  const std::vector<NodeIndex>& failed_nodes() const { return failed_nodes_; }
  // The union of the flags of all summaries so far.
  uint8_t get_seen_flags() const { return seen_flags_; }

 private:
  void query_nodes(Operation operation, const Buffer& body,
                   const std::function<Status(NodeIndex, const Buffer&)>& parse_reply, const CallContext& context);
  // Returns whether each group, or each cell of each group, is suspect.
  std::vector<bool> compare_summaries(std::span<const uint16_t> groups, bool is_by_cell, const CallContext& context);

  NodeClient& client_;
  const std::shared_ptr<const PlacementMap> map_;
  std::vector<NodeIndex> nodes_;
  const Options options_;
  std::vector<NodeIndex> failed_nodes_;
  uint8_t seen_flags_ = 0;
};

IndexComparison::Options make_repair_comparison_options(const RepairRequest& request);

}  // namespace sparsefs::store
