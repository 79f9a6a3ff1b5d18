#include "store/cluster/chunk_check.h"

namespace sparsefs::store {
namespace {

// Sends the same request to each of `nodes`, and returns the fragments of all replies.
std::vector<FragmentHolder> collect_holders(RequestGroup& group, Operation operation, const Buffer& body,
                                            std::span<const NodeIndex> nodes) {
  std::vector<FragmentHolder> holders;
  for (const NodeIndex node : nodes) {
    group.start({node, operation, {body}, 0, [&holders, node](const Buffer& reply) -> Status {
                   for (const StoredFragment& fragment : TRY(decode_fragment_list(reply)))
                     holders.push_back({fragment, node});
                   return {};
                 }});
  }
  group.wait_for_all();
  sort_holders(holders);
  return holders;
}

}  // namespace

LocatedFragments locate_fragments(NodeClient& client, const std::shared_ptr<const PlacementMap>& map,
                                  const format::ChunkRef& chunk, std::span<const NodeIndex> nodes,
                                  const CallContext& context) {
  RequestGroup group(client, map, context);
  LocatedFragments located{collect_holders(group, Operation::kLocate, encode_fragment_request({{{chunk}}}), nodes)};
  std::erase_if(located.holders,
                [&](const FragmentHolder& holder) { return holder.fragment.id.layout.chunk != chunk; });
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (const Status status = group.get_status(index); !status) located.errors += "; " + status.error().message;
  }
  return located;
}

std::expected<void, std::string> check_redundancy(NodeClient& client, const std::shared_ptr<const PlacementMap>& map,
                                                  const format::ChunkRef& chunk, size_t parity_count,
                                                  std::span<const NodeIndex> nodes, const CallContext& context) {
  auto [holders, reasons] = locate_fragments(client, map, chunk, nodes, context);
  RequestGroup checks(client, map, context);
  for (const auto& [fragment, node] : holders) {
    checks.start({node, Operation::kCheck, {encode_fragment_request({fragment.id})}, fragment.id.get_payload_size()});
  }
  checks.wait_for_all();
  for (size_t index = 0; index < holders.size(); ++index) {
    const Status status = checks.get_status(index);
    holders[index].fragment.is_damaged = !status;
    if (!status) reasons += "; " + status.error().message;
  }
  if (holders.empty()) return std::unexpected("no fragment was found" + reasons);
  const Redundancy redundancy = assess_redundancy(holders);
  if (redundancy.tolerates_losses(parity_count)) {
    if (depends_on_one_rack(*map, holders)) return std::unexpected("it would not survive the loss of a rack");
    return {};
  }
  if (redundancy.is_full()) {
    return std::unexpected(std::format("it has {} parity fragments, and store.parity_fragments is {}{}",
                                       redundancy.layout.scheme.parity_fragments, parity_count, reasons));
  }
  return std::unexpected(std::format("{} of {} fragments are intact on distinct nodes{}", redundancy.intact_count,
                                     redundancy.layout.count_fragments(), reasons));
}

}  // namespace sparsefs::store
