#include "vfs/control/rank_queries.h"

#include <nlohmann/json.hpp>

#include "metadata/edit/edit_votes.h"

namespace sparsefs::vfs {

Result<nlohmann::json> answer_vote(etcd::KeyValueStore& etcd, InodeId inode_id, const nlohmann::json& query,
                                   const Caller& caller, const CallContext& context) {
  const nlohmann::json edit_id = query.value("edit", nlohmann::json());
  const nlohmann::json ballot = query.value("ballot", nlohmann::json());
  const nlohmann::json value = query.value("value", nlohmann::json());
  if (!edit_id.is_number_unsigned() || !ballot.is_string() || !value.is_string()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a vote needs the number 'edit' and the strings 'ballot' and 'value'");
  }
  const metadata::Edit edit = TRY(metadata::read_edit(etcd, edit_id, context));
  if (caller.uid != edit.uid || inode_id != edit.get_lease_id()) {
    return make_error(ErrorCode::kPermissionDenied, "a vote needs the edit's user and a handle of its lease");
  }
  return nlohmann::json{
      {"value", TRY(metadata::cast_vote(etcd, edit, ballot.get<std::string>(), value.get<std::string>(), context))}};
}

Status refresh_file(const Environment& environment, InodeTable& inodes, FileCommitter& committer, KernelInode& node,
                    const CallContext& context) {
  const Inode open_inode = inodes.get_inode(node);
  if (node.is_virtual() || !S_ISREG(open_inode.mode)) return {};
  const Result<Inode> inode = environment.services.directory_tree.get_inode(open_inode.id, context);
  if (!has_error_code(inode, ErrorCode::kNotFound)) {
    if (TRY(inode).head.get_order() <= open_inode.head.get_order()) return {};
    inodes.record_publication(*inode);
  }
  if (committer.list_writable_nodes(open_inode.id).empty()) inodes.supersede_read_node(node);
  environment.services.kernel_cache.invalidate_attributes(node);
  return {};
}

}  // namespace sparsefs::vfs
