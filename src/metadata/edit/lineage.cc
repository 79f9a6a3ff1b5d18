#include "metadata/edit/lineage.h"

#include <set>

#include "etcd/compaction_retry.h"
#include "metadata/edit/replacement_marks.h"
#include "metadata/keys.h"
#include "metadata/records.h"

namespace sparsefs::metadata {
namespace {

constexpr std::string_view kLineages = "sparsefs/lineage/";
constexpr const char* kLineageAttribute = "system.sparsefs.lineage";

// All reads are of one sequence, so that an exchange between them cannot hide both of its inodes.
Result<std::vector<Inode>> read_present_inodes(etcd::KeyValueStore& etcd, const Inode& inode,
                                               const CallContext& context) {
  const std::string prefix = keys::format_prefix(kLineages, get_lineage_id(inode));
  const auto result = TRY(etcd.execute({.on_success = {etcd::make_prefix_get(prefix)}}, context));
  std::set<InodeId> ids{inode.id};
  for (const etcd::KeyValue& key : result.results.at(0)) ids.insert(TRY(keys::parse_number(key.key, prefix)));
  std::vector<Inode> inodes;
  for (const InodeId id : ids) {
    const Result<StoredInode> stored = read_inode(etcd, id, result.revision, context);
    if (has_error_code(stored, ErrorCode::kNotFound) || TRY(is_replaced(etcd, id, result.revision, context))) continue;
    inodes.push_back(TRY(stored).inode);
  }
  return inodes;
}

}  // namespace

InodeId get_lineage_id(const Inode& inode) {
  const auto found = inode.extended_attributes.find(kLineageAttribute);
  return found == inode.extended_attributes.end() ? inode.id : keys::parse_number(found->second, "").value_or(inode.id);
}

void set_lineage_id(Inode& inode, InodeId lineage_id) {
  inode.extended_attributes[kLineageAttribute] = std::format("{:016x}", lineage_id);
}

void clear_lineage_id(Inode& inode) { inode.extended_attributes.erase(kLineageAttribute); }

std::optional<std::string> format_lineage_key(const Inode& inode) {
  if (get_lineage_id(inode) == inode.id) return std::nullopt;
  return std::format("{}{:016x}", keys::format_prefix(kLineages, get_lineage_id(inode)), inode.id);
}

Result<std::vector<Inode>> list_present_inodes(etcd::KeyValueStore& etcd, const Inode& inode,
                                               const CallContext& context) {
  return etcd::retry_while_compacted(context, [&] { return read_present_inodes(etcd, inode, context); });
}

}  // namespace sparsefs::metadata
