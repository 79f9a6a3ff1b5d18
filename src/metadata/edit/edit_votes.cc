#include "metadata/edit/edit_votes.h"

#include <array>

#include "etcd/etcd_gateway.h"

namespace sparsefs::metadata {

Result<std::string> cast_vote(etcd::KeyValueStore& etcd, const Edit& edit, std::string_view ballot,
                              const std::string& value, const CallContext& context) {
  constexpr std::array<std::string_view, 3> kBallots{"join", "block", "publish"};
  if (!std::ranges::contains(kBallots, ballot)) return make_error(ErrorCode::kInvalidArgument, "unknown ballot");
  const std::string key = std::format("{}vote/{}", edit.get_key_prefix(), ballot);
  // Most ranks only read.
  std::optional<etcd::KeyValue> first = TRY(etcd.get(key, context));
  if (!first) {
    TRY(etcd.execute({{etcd::require_present(edit.get_lease_key()), etcd::require_absent(key)},
                      {etcd::Put{key, etcd::Json{{"value", etcd::encode_base64(value)}}.dump()}}},
                     context));
    first = TRY(etcd.get(key, context));
  }
  if (!first) return make_error(ErrorCode::kNotFound, "{} has ended", format_edit_name(edit.id));
  return etcd::decode_json(first->value, key, [](const etcd::Json& vote) {
    return etcd::decode_base64(vote.at("value").get<std::string>());
  });
}

}  // namespace sparsefs::metadata
