#include "vfs/edit/interrupted_writers.h"

#include "metadata/edit/lost_writes.h"
#include "vfs/flush/file_committer.h"

namespace sparsefs::vfs {

InterruptedWriters::InterruptedWriters(InodeTable& inodes, FileCommitter& committer) : inodes_(inodes) {
  const auto is_writable = [](const FileHandlePointer& handle) {
    return is_open_for_writing(handle->get_open_flags());
  };
  for (const KernelInodePointer& node : inodes.list_open_nodes()) {
    const Inode inode = inodes.get_inode(*node);
    if ((metadata::find_reference_directory(inode) || metadata::find_origin(inode)) &&
        std::ranges::any_of(committer.list_handles(*node), is_writable) && inodes.try_add_reference(*node)) {
      nodes_.push_back(node);
    }
  }
}

InterruptedWriters::~InterruptedWriters() {
  for (const KernelInodePointer& node : nodes_) inodes_.remove_reference(*node);
}

Status InterruptedWriters::record_lost_writes(const Services& services, const CallContext& context) const {
  std::set<InodeId> ids;
  for (const KernelInodePointer& node : nodes_) ids.insert(inodes_.get_inode(*node).id);
  return metadata::record_lost_writes(services.directory_tree.get_etcd(), std::vector(ids.begin(), ids.end()),
                                      services.host_name, context);
}

}  // namespace sparsefs::vfs
