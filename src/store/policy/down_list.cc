#include "store/policy/down_list.h"

#include <algorithm>
#include <charconv>
#include <ranges>

namespace sparsefs::store {
namespace {

Result<std::vector<NodeIndex>> parse_nodes(std::string_view text) {
  std::vector<NodeIndex> nodes;
  for (const auto field : std::views::split(text, ',')) {
    const auto [end, error] = std::from_chars(field.begin(), field.end(), nodes.emplace_back());
    if (error != std::errc() || end != field.end() || nodes.size() > DownList::kMaxNodeCount) {
      return make_error(ErrorCode::kInvalidArgument, "down list: expected at most {} comma-separated node indexes",
                        DownList::kMaxNodeCount);
    }
  }
  return nodes;
}

std::string format_nodes(std::span<const NodeIndex> nodes) {
  std::string text;
  for (const NodeIndex node : nodes) text += std::format("{}{}", text.empty() ? "" : ",", node);
  return text;
}

}  // namespace

Result<DownList> DownList::parse(std::string_view text) {
  const size_t separator = text.find(';');
  if (separator == std::string_view::npos) return make_error(ErrorCode::kInvalidArgument, "down list: expected a ';'");
  DownList list;
  list.down_nodes = TRY(parse_nodes(text.substr(0, separator)));
  list.slow_nodes = TRY(parse_nodes(text.substr(separator + 1)));
  return list;
}

std::string DownList::serialize() const { return format_nodes(down_nodes) + ";" + format_nodes(slow_nodes); }

bool DownList::contains(NodeIndex node) const {
  return std::ranges::contains(down_nodes, node) || std::ranges::contains(slow_nodes, node);
}

}  // namespace sparsefs::store
