#pragma once

#include "vfs/handover/saved_filesystem.h"

namespace sparsefs::vfs {

// The objects that the indexes of a SavedFilesystem stand for. An export adds those that it meets, and an import those
// that it creates.
struct ObjectTables : overlay::FileTables {
  ObjectTable<KernelInode> nodes;
  ObjectTable<overlay::OpenFile> files;
  ObjectTable<FileHandle> handles;
  std::vector<ObjectIndex> file_nodes;  // In an export: SavedOpenFile::node of each of `files`.

  ObjectIndex add_file(const std::shared_ptr<overlay::OpenFile>& file, const KernelInodePointer& node) {
    const ObjectIndex index = files.add_object(file);
    if (index > file_nodes.size()) file_nodes.push_back(nodes.add_object(node));
    return index;
  }
};

SavedLocks export_locks(FileLocks& file_locks, metadata::ClusterLocks& cluster_locks, ObjectTables& tables);
void import_locks(const SavedLocks& saved, FileLocks& file_locks, metadata::ClusterLocks& cluster_locks,
                  const ObjectTables& tables);

}  // namespace sparsefs::vfs
