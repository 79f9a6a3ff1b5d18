#include "metadata/edit/lost_writes.h"

#include <sys/stat.h>

#include <ranges>

#include "metadata/edit/edit_names.h"
#include "metadata/keys.h"
#include "metadata/records.h"
#include "metadata/session/pins.h"

namespace sparsefs::metadata {
namespace {

constexpr size_t kInodesPerTransaction = 32;
// Its value is format_head_prefix(), and then the name of the host.
constexpr const char* kLostCloneWriteAttribute = "system.sparsefs.lost_clone_write";

std::string format_head_prefix(const Inode& inode) { return encode_origin({inode.id, inode.head.sequence}); }

// Returns whether it has changed `inode`.
bool add_record(Inode& inode, const std::string& host_name, const std::map<InodeId, etcd::Sequence>& pin_sequences) {
  if (find_reference_directory(inode)) return inode.extended_attributes.emplace(kLostWriteAttribute, host_name).second;
  const auto pin = pin_sequences.find(inode.id);
  if (!find_origin(inode) || (pin != pin_sequences.end() && pin->second < inode.head.sequence)) return false;
  std::string& value = inode.extended_attributes[kLostCloneWriteAttribute];
  if (value.starts_with(format_head_prefix(inode))) return false;
  value = format_head_prefix(inode) + host_name;
  return true;
}

// Returns false if the attributes of a file have changed meanwhile.
Result<bool> try_record_batch(etcd::KeyValueStore& etcd, std::span<const InodeId> ids, const std::string& host_name,
                              const std::map<InodeId, etcd::Sequence>& pin_sequences, const CallContext& context) {
  etcd::Transaction read;
  for (const InodeId id : ids) read.add_get(make_inode_get(id));
  const auto result = TRY(etcd.execute(read, context));
  etcd::Transaction update;
  for (const auto& [id, inode_keys] : std::views::zip(ids, result.results)) {
    // A damaged inode fails its edit by itself, and must not keep its host from being fenced.
    Result<StoredInode> stored = decode_inode(id, inode_keys, 0);
    if (!stored || !S_ISREG(stored->inode.mode) || !add_record(stored->inode, host_name, pin_sequences)) continue;
    update.conditions.push_back(etcd::require_mod_revision(keys::format_attributes(id), stored->attributes_revision));
    update.on_success.emplace_back(make_attributes_put(stored->inode));
  }
  return update.on_success.empty() || TRY(etcd.execute(update, context)).succeeded;
}

}  // namespace

Status record_lost_writes(etcd::KeyValueStore& etcd, std::span<const InodeId> ids, const std::string& host_name,
                          const CallContext& context, const std::map<InodeId, etcd::Sequence>& pin_sequences) {
  for (const auto batch : ids | std::views::chunk(kInodesPerTransaction)) {
    while (!TRY(try_record_batch(etcd, batch, host_name, pin_sequences, context))) {
      TRY(check_context(context, "recording the lost writes of an edit"));
    }
  }
  return {};
}

Status check_no_lost_write(const Inode& inode) {
  const auto found = inode.extended_attributes.find(kLostWriteAttribute);
  if (found == inode.extended_attributes.end()) return {};
  return make_error(ErrorCode::kIo,
                    "host {} has discarded writes to inode {}, or was fenced or stopped while it had it open",
                    quote_name(found->second), inode.id);
}

Status check_no_lost_clone_write(const Inode& clone, std::string_view description) {
  const auto found = clone.extended_attributes.find(kLostCloneWriteAttribute);
  const std::string prefix = format_head_prefix(clone);
  if (found == clone.extended_attributes.end() || !found->second.starts_with(prefix)) return {};
  return make_error(ErrorCode::kIo, "host {} was fenced or stopped while it had {} open: write that clone again",
                    quote_name(found->second.substr(prefix.size())), description);
}

}  // namespace sparsefs::metadata
