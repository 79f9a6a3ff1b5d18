#include "vfs/handover/object_tables.h"
#include "vfs/handover/state_transfer.h"

namespace sparsefs::vfs {

// Each table is saved after all that can add to it. Not carried, because they have no state while the mount is idle:
// name_locks_, commit_router_, close_detector_, opener_, publisher_, copy_guard_, empty_files_, attributes_, history_,
// resolver_, names_, lock_validator_, control_queries_, authors_. snapshots_ and prefetcher_ are caches.
Result<SavedFilesystem> Filesystem::export_state(const OpenHandles& handles, ObjectTables& tables) {
  SavedFilesystem saved;
  for (const auto& [id, handle] : handles.files) saved.open_file_handles[id] = tables.handles.add_object(handle);
  for (const auto& [id, handle] : handles.directories) saved.open_directory_handles[id] = handle->export_state(tables);
  saved.inodes = inodes_.export_state(tables);
  saved.committer = TRY(committer_.export_state(tables));
  saved.data_path = data_path_.export_state(tables);
  saved.locks = export_locks(file_locks_, environment_.services.cluster_locks, tables);
  saved.lookups = lookups_.export_state(tables);
  for (const auto& handle : tables.handles.list_objects()) saved.file_handles.push_back(handle->export_state(tables));
  for (const auto& node : tables.nodes.list_objects()) saved.nodes.push_back(inodes_.export_node(node, tables));
  for (const auto& file : tables.files.list_objects()) {
    overlay::SavedFile contents = TRY(file->export_state(tables));
    saved.files.push_back({tables.file_nodes[saved.files.size()], std::move(contents)});
  }
  if (tables.handles.has_missed()) return make_error(ErrorCode::kUnsupported, "a table refers to a released handle");
  saved.overlay = overlay::export_overlay(tables);
  return saved;
}

OpenHandles Filesystem::import_state(const SavedFilesystem& saved, ObjectTables& tables) {
  overlay::import_overlay(saved.overlay, tables);
  for (const SavedNode& node : saved.nodes) tables.nodes.add_object(std::make_shared<KernelInode>(node.id, node.kind));
  for (const auto& [node, contents] : saved.files) {
    const auto file =
        environment_.services.overlay.open_file({.inode = {.id = contents.record.base_commit.inode_id}},
                                                commit_router_.make_commit_function(tables.nodes.get_object(node)));
    file->import_state(contents, tables);
    tables.files.add_object(file);
  }
  for (const SavedFileHandle& handle : saved.file_handles)
    tables.handles.add_object(std::make_shared<FileHandle>(handle, tables));
  for (size_t index = 0; index < saved.nodes.size(); ++index)
    inodes_.import_node(*tables.nodes.list_objects()[index], saved.nodes[index], tables);
  inodes_.import_state(saved.inodes, tables);
  committer_.import_state(saved.committer, tables);
  data_path_.import_state(saved.data_path, tables);
  import_locks(saved.locks, file_locks_, environment_.services.cluster_locks, tables);
  lookups_.import_state(saved.lookups, inodes_, tables);

  OpenHandles handles;
  for (const auto& [id, index] : saved.open_file_handles) handles.files[id] = tables.handles.get_object(index);
  for (const auto& [id, handle] : saved.open_directory_handles) {
    handles.directories[id] =
        std::make_shared<DirectoryHandle>(environment_, inodes_, history_, tables.nodes.get_object(handle.node));
    handles.directories[id]->import_state(handle);
  }
  return handles;
}

}  // namespace sparsefs::vfs
