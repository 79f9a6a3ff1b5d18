#include "store/cluster/chunk_finder.h"

#include "base/thread_pool.h"
#include "store/cluster/chunk_check.h"

namespace sparsefs::store {
namespace {

// The best-ranked nodes of a group are candidates under every scheme, so they are asked first, one at a time. Each
// holds a fragment of at least half of the chunks.
constexpr size_t kRankedRoundCount = 8;
// The second search of all nodes covers a fragment that moved during the first.
constexpr size_t kBroadcastRoundCount = 2;
constexpr size_t kConcurrency = 16;

Result<std::vector<FragmentHolder>> list_holders(NodeClient& client, const std::shared_ptr<const PlacementMap>& map,
                                                 const format::ChunkRef& chunk, std::span<const NodeIndex> nodes,
                                                 const CallContext& context) {
  LocatedFragments located = locate_fragments(client, map, chunk, nodes, context);
  if (!located.errors.empty()) return make_error(ErrorCode::kUnavailable, "cannot locate a chunk{}", located.errors);
  return std::move(located.holders);
}

class ChunkFinder {
 public:
  ChunkFinder(NodeClient& client, std::vector<format::ChunkRef> chunks, CallContext context)
      : client_(client), chunks_(std::move(chunks)), context_(std::move(context)) {}

  Result<std::vector<format::ChunkRef>> run() && {
    std::ranges::sort(chunks_, {}, [](const format::ChunkRef& chunk) { return get_placement_group(chunk.key.id); });
    for (size_t rank = 0; rank < std::min(kRankedRoundCount, map_->count_active_nodes()); ++rank) {
      TRY(drop_found_chunks(assign_to_ranked_nodes(rank)));
    }
    for (size_t round = 0; round < kBroadcastRoundCount; ++round) {
      for (const NodeIndex node : map_->list_serving_nodes()) TRY(drop_found_chunks(std::vector(chunks_.size(), node)));
    }
    std::ranges::sort(chunks_);
    return std::move(chunks_);
  }

 private:
  struct Query {
    NodeIndex node = kNoNode;
    std::vector<size_t> chunk_indexes;
  };

  std::vector<NodeIndex> assign_to_ranked_nodes(size_t rank) const {
    std::vector<NodeIndex> nodes;
    uint32_t group = kGroupCount;
    NodeIndex node = kNoNode;
    for (const format::ChunkRef& chunk : chunks_) {
      if (get_placement_group(chunk.key.id) != group) {
        group = get_placement_group(chunk.key.id);
        const Placement placement = map_->place_chunk(chunk.key.id, 1);
        node = rank == 0 ? placement.primary_nodes.front() : placement.fallback_nodes.at(rank - 1);
      }
      nodes.push_back(node);
    }
    return nodes;
  }

  // Asks nodes[i] for chunks_[i].
  Status drop_found_chunks(const std::vector<NodeIndex>& nodes) {
    std::deque<Query> queries;
    std::vector<Query*> open_queries(map_->members().size());
    for (size_t index = 0; index < nodes.size(); ++index) {
      Query*& query = open_queries[nodes[index]];
      if (query == nullptr || query->chunk_indexes.size() == kMaxFindKeyCount)
        query = &queries.emplace_back(nodes[index]);
      query->chunk_indexes.push_back(index);
    }
    std::vector<uint8_t> is_found(chunks_.size());
    TRY(pool_.run_parallel(queries.size(), kConcurrency, [&](size_t index) {
      const Status status = send_find(queries[index], is_found);
      return has_error_code(status, ErrorCode::kUnsupported) ? send_locates(queries[index], is_found) : status;
    }));
    std::vector<format::ChunkRef> remaining;
    for (size_t index = 0; index < chunks_.size(); ++index) {
      if (!is_found[index]) remaining.push_back(chunks_[index]);
    }
    chunks_ = std::move(remaining);
    return {};
  }

  Status send_find(const Query& query, std::vector<uint8_t>& is_found) {
    std::vector<format::ChunkKey> keys;
    keys.reserve(query.chunk_indexes.size());
    for (const size_t index : query.chunk_indexes) keys.push_back(chunks_[index].key);
    const auto parse_reply = [&](const Buffer& reply) -> Status {
      const std::vector<uint8_t> flags = TRY(decode_integer_reply<uint8_t>(reply, keys.size()));
      for (size_t index = 0; index < flags.size(); ++index) is_found[query.chunk_indexes[index]] = flags[index];
      return {};
    };
    return call_node(client_, map_, {query.node, Operation::kFind, {encode_key_list(keys)}, 0, parse_reply}, context_);
  }

  // For a node of release 0.2.0, which lacks `find`.
  Status send_locates(const Query& query, std::vector<uint8_t>& is_found) {
    return pool_.run_parallel(query.chunk_indexes.size(), kConcurrency, [&](size_t position) -> Status {
      const size_t index = query.chunk_indexes[position];
      is_found[index] = !TRY(list_holders(client_, map_, chunks_[index], {&query.node, 1}, context_)).empty();
      return {};
    });
  }

  NodeClient& client_;
  const std::shared_ptr<const PlacementMap> map_ = client_.placement().get_map();
  std::vector<format::ChunkRef> chunks_;  // Not found so far, in the order of their groups.
  const CallContext context_;
  ThreadPool pool_{"store-find", kConcurrency};
};

}  // namespace

Result<std::vector<format::ChunkRef>> find_absent_chunks(NodeClient& client, std::vector<format::ChunkRef> chunks,
                                                         const CallContext& context) {
  return ChunkFinder(client, std::move(chunks), context).run();
}

Result<std::vector<format::ChunkRef>> find_unreadable_chunks(NodeClient& client,
                                                             std::span<const format::ChunkRef> chunks,
                                                             const CallContext& context) {
  const auto map = client.placement().get_map();
  std::vector<format::ChunkRef> unreadable_chunks;
  for (const format::ChunkRef& chunk : chunks) {
    const std::vector<FragmentHolder> holders =
        TRY(list_holders(client, map, chunk, map->list_serving_nodes(), context));
    if (holders.empty() || !assess_redundancy(holders).is_readable()) unreadable_chunks.push_back(chunk);
  }
  return unreadable_chunks;
}

}  // namespace sparsefs::store
