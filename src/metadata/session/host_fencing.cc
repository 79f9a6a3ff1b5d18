#include "metadata/session/host_fencing.h"

#include <ranges>

#include "metadata/edit/edit_names.h"
#include "metadata/edit/lost_writes.h"
#include "metadata/keys.h"
#include "metadata/session/pin_registry.h"

namespace sparsefs::metadata {

Result<std::vector<HostRegistration>> list_hosts(etcd::KeyValueStore& etcd, const CallContext& context) {
  std::vector<HostRegistration> hosts;
  const auto add_host = [&](const etcd::KeyValue& key) -> Status {
    const HostInfo host = TRY(decode_host(key));
    Heartbeat heartbeat = TRY(decode_heartbeat(key));
    hosts.push_back({key.key.substr(keys::kHosts.size()), host.name, host.peer_address, key.mod_revision,
                     heartbeat.time, heartbeat.role, std::move(heartbeat.problems), heartbeat.parity_count});
    return {};
  };
  TRY(etcd.scan(std::string(keys::kHosts), 0, add_host, context));
  return hosts;
}

Result<bool> fence_host(etcd::KeyValueStore& etcd, const HostRegistration& host, const CallContext& context) {
  if (host.role == Role::kMount && etcd.get_format_version() >= kMinEditFormatVersion) {
    std::map<InodeId, etcd::Sequence> pin_sequences;
    const auto add_pin = [&](const etcd::KeyValue& key) -> Status {
      if (!key.key.ends_with("/base")) return {};
      etcd::Sequence& sequence = pin_sequences[TRY(decode_base_pin(key)).inode_id];
      sequence = std::max(sequence, key.mod_revision);
      return {};
    };
    TRY(etcd.scan(keys::format_session_pins(host.session_id), 0, add_pin, context));
    const auto ids = pin_sequences | std::views::keys | std::ranges::to<std::vector>();
    TRY(record_lost_writes(etcd, ids, host.name, context, pin_sequences));
  }
  return delete_registration(etcd, host.session_id,
                             {etcd::require_mod_revision(keys::format_host(host.session_id), host.heartbeat)}, context);
}

Result<std::vector<ImageRoot>> cancel_pending_image_roots(etcd::KeyValueStore& etcd,
                                                          std::span<const HostRegistration> hosts,
                                                          const CallContext& context) {
  std::vector<ImageRoot> cancelled_roots;
  if (hosts.empty()) return cancelled_roots;
  std::vector<ImageRoot> roots = TRY(list_image_roots(etcd, "", context)).roots;
  std::erase_if(roots, [](const ImageRoot& root) { return root.image.has_value(); });
  const auto check_pin = [&](const etcd::KeyValue& key) -> Status {
    const auto root = std::ranges::find(roots, key.create_revision, &ImageRoot::upload_id);
    const auto is_owner = [&](const HostRegistration& host) {
      return key.key.starts_with(keys::format_session_pins(host.session_id));
    };
    if (root == roots.end() || std::ranges::none_of(hosts, is_owner)) return {};
    cancelled_roots.push_back(*root);
    return delete_image_root(etcd, *root, context);
  };
  if (!roots.empty()) TRY(etcd.scan(std::string(keys::kPins), 0, check_pin, context));
  return cancelled_roots;
}

}  // namespace sparsefs::metadata
