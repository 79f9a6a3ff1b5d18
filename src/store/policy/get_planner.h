#pragma once

#include "store/cluster/protocol.h"
#include "store/policy/node_health.h"
#include "store/policy/request_progress.h"

namespace sparsefs::store {

// Decides the requests of one round of reading a range of a chunk. It asks both candidates of each data fragment, falls
// back on parity if a fragment's node is suspect, late or failed, and asks other nodes what they hold if that is not
// enough. It has no bytes, does no I/O and never waits. For one thread.
class GetPlanner {
 public:
  // The actions are the round's requests, in the order of their IDs.
  struct Action {
    Operation operation;  // kGet of `range` of the payload of `id`, or kLocate of its chunk.
    NodeIndex node;
    FragmentId id;
    ByteRange range;
    bool is_hedge = false;
    bool is_second_candidate = false;  // The preceding action asks the other candidate for the same bytes.
  };
  // A range of the payload of one fragment.
  struct Slice {
    uint8_t index;
    ByteRange range;
  };
  struct ReceivedSlice : Slice {
    RequestId request = 0;  // Meaningless for an empty range.
    uint64_t reply_offset = 0;
  };
  // How the replies yield the range, which is `received_slices` and `missing_slices` in the order of their indexes.
  struct Assembly {
    std::vector<ReceivedSlice> received_slices;
    std::vector<Slice> missing_slices;
    ByteRange window;                   // The payload range to decode, which contains each missing slice.
    std::vector<ReceivedSlice> inputs;  // `window` of as many fragments as decoding needs.
  };

  // The scheme of `layout` is a guess. `range` is whole blocks of the chunk. `map` must outlive the planner.
  GetPlanner(NodeHealth& health, const PlacementMap& map, const ChunkLayout& layout, ByteRange range);

  // Adds a node known to hold a fragment, such as one from the reply to kLocate.
  void add_source(const FragmentId& id, NodeIndex node);
  // For a caller that has added every holder: asks no other node, so it never waits for one that is down.
  void use_only_known_sources();
  void exclude_node(NodeIndex node) { excluded_node_ = node; }
  void update_request(RequestId id, RequestProgress progress) { requests_.at(id).progress = progress; }
  // Call it after each event, and periodically, since the hedge budget changes without one.
  std::vector<Action> plan_requests();
  bool should_wait() const { return !assembly_; }
  // True if one candidate of a fragment has delivered it, and the other's reply is not late yet.
  bool expects_candidate_reply() const;

  // Set by the plan_requests() that finds the replies sufficient.
  const std::optional<Assembly>& assembly() const { return assembly_; }
  // For a round without an assembly. Returns kNotFound or kCorrupt only if every possible holder has answered.
  ErrorCode classify_failure() const;
  // Returns the first request that ended with no statement about the node's fragments, or has not ended.
  std::optional<RequestId> find_unanswered_request() const;
  std::vector<NodeIndex> list_delivering_nodes() const;
  // Has the scheme that the chunk turned out to have.
  const ChunkLayout& layout() const { return layout_; }

 private:
  struct Source {
    FragmentId id;
    NodeIndex node;
    bool is_confirmed;
  };
  struct Request : Action {
    RequestProgress progress;

    bool is_get_of(const FragmentId& fragment) const;
  };
  enum class SourceFilter { kHealthyNodes, kLiveNodes, kAllNodes };

  std::vector<Slice> list_data_slices() const;
  Slice clip_window(uint8_t index, ByteRange window) const;
  ByteRange compute_window(std::span<const Slice> slices) const;
  bool covers(const Request& request, const Slice& slice) const;
  std::optional<ReceivedSlice> find_received(const Slice& slice) const;
  bool passes_filter(NodeIndex node, SourceFilter filter) const;
  bool is_expected(const Slice& slice, SourceFilter filter) const;
  bool is_exhausted(const Source& source, const Slice& slice) const;
  std::vector<NodeIndex> select_sources(const Slice& slice, SourceFilter filter) const;
  void add_gets(const Slice& slice, std::span<const NodeIndex> nodes);
  bool request_missing_slices(SourceFilter filter);
  uint64_t sum_requested_bytes(RequestId first) const;
  void limit_hedges(RequestId first);
  bool is_absent(const FragmentId& id) const;
  bool has_absent_fragment() const;
  bool has_failed_get() const;
  void widen_search();
  bool select_scheme();
  std::optional<Assembly> plan_assembly() const;

  NodeHealth& health_;
  const PlacementMap& map_;
  ChunkLayout layout_;
  const ByteRange range_;
  const Placement placement_;
  NodeIndex excluded_node_ = kNoNode;
  bool knows_all_sources_ = false;
  std::vector<Source> sources_;    // The confirmed ones first.
  std::vector<Request> requests_;  // By request ID.
  std::map<NodeIndex, RequestId> locate_requests_;
  std::optional<Assembly> assembly_;
};

}  // namespace sparsefs::store
