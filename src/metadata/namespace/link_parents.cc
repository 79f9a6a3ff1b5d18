#include "metadata/namespace/link_parents.h"

#include <sys/stat.h>

#include "metadata/namespace/namespace_transaction.h"

namespace sparsefs::metadata {

Status add_link_parent(NamespaceTransaction& transaction, Inode& inode, const EntryName& existing_name,
                       InodeId parent_id) {
  std::vector<InodeId>& parent_ids = inode.link_parents;
  if (S_ISREG(inode.mode) && inode.link_count == 2 && !existing_name.name.empty()) {
    const auto entry = TRY(transaction.find_entry(existing_name));
    if (entry && entry->id == inode.id) parent_ids = {existing_name.parent};
  }
  parent_ids.push_back(parent_id);
  if (parent_ids.size() != inode.link_count || parent_ids.size() > kMaxLinkParentCount) parent_ids.clear();
  return {};
}

Status replace_link_parent(NamespaceTransaction& transaction, Inode& inode, InodeId parent_id, InodeId new_parent_id) {
  std::vector<InodeId>& parent_ids = inode.link_parents;
  const auto link = std::ranges::find(parent_ids, parent_id);
  if (link == parent_ids.end() || parent_id == new_parent_id) return {};
  parent_ids.erase(link);
  if (new_parent_id != 0) parent_ids.push_back(new_parent_id);
  TRY(drop_unset_policy_keys(transaction, inode));
  if (parent_ids.size() == 1) parent_ids.clear();
  return {};
}

Status drop_unset_policy_keys(NamespaceTransaction& transaction, Inode& inode) {
  if (inode.link_parents.empty() || inode.policy == Policy()) return {};
  TRY(transaction.prefetch({}, inode.link_parents));
  const PolicyValues previous_values = format_policy_values(inode.policy);
  PolicyValues values;
  for (const InodeId parent_id : inode.link_parents) {
    for (const auto& setting : format_policy_values(TRY(transaction.get_inode(parent_id)).policy)) {
      if (!values.contains(setting.first) || std::ranges::contains(previous_values, setting))
        values[setting.first] = setting.second;
    }
  }
  inode.policy = TRY(assign_policy_values({}, values));
  return {};
}

}  // namespace sparsefs::metadata
