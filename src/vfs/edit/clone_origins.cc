#include "vfs/edit/clone_origins.h"

#include "metadata/keys.h"
#include "vfs/edit/part_committer.h"
#include "vfs/flush/file_committer.h"
#include "vfs/flush/first_save.h"

namespace sparsefs::vfs {

Result<bool> can_share_origin(const EditCall& call, KernelInodeKind kind, const Inode& source) {
  if (call.etcd.get_format_version() < metadata::kMinEditFormatVersion || !source.head.revision.root) return false;
  if (kind != KernelInodeKind::kInode) return kind == KernelInodeKind::kRevisionFile;
  const KernelInodePointer node = call.mount.inodes.find_open_node(source.id);
  const auto file = node ? call.mount.inodes.get_file(*node) : nullptr;
  if (!file || file->get_state().is_dirty || !call.mount.committer.list_writable_nodes(source.id).empty()) return false;
  if (TRY(has_edit_of_first_save(call.etcd, source, call.make_context()))) return false;  // Its copy fails.
  const Result<Inode> current = call.directory_tree.get_inode(source.id, call.make_context());
  return !has_error_code(current, ErrorCode::kNotFound) && TRY(current).head.sequence == source.head.sequence;
}

Status set_origin(const EditCall& call, InodeId clone_id, const metadata::Origin& origin) {
  if (call.etcd.get_format_version() < metadata::kMinEditFormatVersion) return {};
  const auto check = [&](const Inode& clone) {
    return clone.uid == call.caller.uid ? Status() : call.check_access(clone, S_IWOTH, "the clone");
  };
  const metadata::ExtendedAttributeChange change{metadata::kOriginAttribute, metadata::encode_origin(origin)};
  TRY(call.directory_tree.set_attributes(clone_id, {.extended_attribute = change}, call.make_context(), check));
  return {};
}

Status share_origin(const EditCall& call, KernelInodeKind kind, const Inode& source, InodeId clone_id) {
  metadata::Session& session = call.services.session;
  metadata::PinnedInode clone = TRY(session.pin_head(clone_id, {}, call.make_context()));
  const metadata::Origin origin = metadata::find_origin(clone.inode).value_or(metadata::Origin());
  const auto make_refusal = [&] {
    return make_error(ErrorCode::kPermissionDenied, "inode {} is no new clone of inode {} by uid {}", clone_id,
                      source.id, call.caller.uid);
  };
  if (clone.inode.uid != call.caller.uid || origin.inode_id != source.id ||
      !clone.pin->get_state().history_key.empty() ||
      (kind != KernelInodeKind::kInode && kind != KernelInodeKind::kRevisionFile)) {
    return make_refusal();
  }
  // The base of the handle may have moved since. A revision of a replaced file has other permissions.
  const metadata::PinnedInode revision = TRY(session.pin_history(source.id, origin.sequence, call.make_context()));
  const std::string own_prefix = metadata::keys::format_prefix(metadata::keys::kHistories, source.id);
  if (origin.sequence != source.head.sequence &&
      (kind != KernelInodeKind::kInode || !revision.pin->get_state().history_key.starts_with(own_prefix))) {
    return make_refusal();
  }
  const metadata::CommitRequest request{.commit_id = generate_random_id(),
                                        .base_pin = clone.pin,
                                        .revision = revision.inode.head.revision,
                                        .mtime = get_wall_time(),
                                        .source_pins = {revision.pin},
                                        .kind = metadata::CommitKind::kSync,
                                        .author = call.author};
  show_commit(call, clone.inode, request, TRY(session.commit(request, call.make_context())));
  return {};
}

}  // namespace sparsefs::vfs
