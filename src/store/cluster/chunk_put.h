#pragma once

#include "store/cluster/request_group.h"

namespace sparsefs::store {

// Stores the fragments of one chunk on distinct nodes, over one or more rounds.
class ChunkPut {
 public:
  ChunkPut(NodeHealth& health, const ChunkLayout& layout, const format::VerifiedBlocks& chunk);

  // Tries each node at most once for the fragments that are still missing. Succeeds with every fragment, or, if no
  // responsive node is left for the rest, with at least one more than a read needs.
  Status run_round(RequestGroup& group);

 private:
  struct Attempt {
    size_t index;
    NodeIndex node;
    RequestGroup::RequestId request;
  };

  size_t count_stored_fragments() const;
  void start_missing_fragments(RequestGroup& group);
  NodeIndex select_node(const PlacementMap& map, size_t index, const std::function<bool(NodeIndex)>& is_eligible) const;
  Status describe_failure(const RequestGroup& group) const;

  NodeHealth& health_;
  const ChunkLayout layout_;
  const std::vector<FragmentRecord> records_;
  const size_t required_count_;
  std::vector<NodeIndex> stored_nodes_;  // By fragment index.
  bool is_first_round_ = true;

  Placement placement_;
  std::vector<NodeIndex> target_nodes_;  // By fragment index: where it is stored or was last sent, or else its home.
  std::vector<Attempt> attempts_;
};

}  // namespace sparsefs::store
