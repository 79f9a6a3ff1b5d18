// The export and import of handles, and of the data path's tables of handles.

#include "vfs/handover/object_tables.h"

namespace sparsefs::vfs {
namespace {

using HandleAddressesByNode = std::map<KernelInodeId, std::set<const FileHandle*>>;

HandleIndexesByNode export_addresses(const HandleAddressesByNode& addresses, ObjectTables& tables) {
  HandleIndexesByNode saved;
  for (const auto& [node_id, handles] : addresses) {
    std::vector<ObjectIndex>& indexes = saved[node_id];
    for (const FileHandle* handle : handles) indexes.push_back(tables.handles.find_index(handle));
  }
  return saved;
}

HandleAddressesByNode import_addresses(const HandleIndexesByNode& saved, const ObjectTables& tables) {
  HandleAddressesByNode addresses;
  for (const auto& [node_id, indexes] : saved) {
    std::set<const FileHandle*>& handles = addresses[node_id];
    for (const ObjectIndex index : indexes) handles.insert(tables.handles.get_object(index).get());
  }
  return addresses;
}

}  // namespace

std::string Handle::export_control_reply() {
  const MutexLock lock(control_mutex_);
  return control_reply_;
}

void Handle::import_control_reply(const std::string& control_reply) {
  const MutexLock lock(control_mutex_);
  control_reply_ = control_reply;
}

// FileCommitter sets flush_controller_. Not carried: synchronous_writer_id_, which only saves time, and
// may_have_descriptor_, whose default leaves the answer to /proc.
SavedFileHandle FileHandle::export_state(ObjectTables& tables) {
  return {.node = tables.nodes.add_object(get_node()),
          .file = tables.add_file(file_, get_node()),
          .control_reply = export_control_reply(),
          .opener = opener_,
          .opener_facts = opener_facts_,
          .open_flags = open_flags_,
          .mode = mode_,
          .generation = generation_,
          .author = author_ ? std::optional(*author_) : std::nullopt,
          .has_accessed = has_accessed_,
          .is_appending = is_appending_,
          .is_active = is_active_,
          .has_read_pages = has_read_pages_,
          .is_mapped = is_mapped_,
          .has_requested_lock = has_requested_lock_,
          .has_taken_range_lock = has_taken_range_lock_,
          .has_taken_non_sqlite_lock = has_taken_non_sqlite_lock_,
          .is_revoked = is_revoked_,
          .has_lost_changes = has_lost_changes_,
          .may_lack_edit = may_lack_edit_};
}

FileHandle::FileHandle(const SavedFileHandle& saved, const ObjectTables& tables)
    : FileHandle(tables.nodes.get_object(saved.node), tables.files.get_object(saved.file), saved.opener,
                 saved.open_flags, saved.mode, saved.generation, saved.opener_facts) {
  import_control_reply(saved.control_reply);
  if (saved.author) author_ = std::make_shared<metadata::Author>(*saved.author);
  has_accessed_ = saved.has_accessed;
  is_appending_ = saved.is_appending;
  is_active_ = saved.is_active;  // SavedHandleSet counts it.
  has_read_pages_ = saved.has_read_pages;
  if (saved.is_mapped) mark_mapped();
  has_requested_lock_ = saved.has_requested_lock;
  has_taken_range_lock_ = saved.has_taken_range_lock;
  has_taken_non_sqlite_lock_ = saved.has_taken_non_sqlite_lock;
  is_revoked_ = saved.is_revoked;
  has_lost_changes_ = saved.has_lost_changes;
  may_lack_edit_ = saved.may_lack_edit;
}

// Not carried: prefetch_ is read again, and the next page sets page_memory_ and is_over_limit_. Without
// listed_entries_, a seek needs an unchanged directory.
SavedDirectoryHandle DirectoryHandle::export_state(ObjectTables& tables) {
  std::string control_reply = export_control_reply();
  const MutexLock lock(mutex_);
  return {.node = tables.nodes.add_object(get_node()),
          .control_reply = std::move(control_reply),
          .page = page_,
          .page_index = page_index_,
          .is_at_end = is_at_end_,
          .last_name = last_name_,
          .fetch_time = fetch_time_,
          .change_count = change_count_,
          .listing_ctime = listing_ctime_};
}

void DirectoryHandle::import_state(const SavedDirectoryHandle& saved) {
  import_control_reply(saved.control_reply);
  const MutexLock lock(mutex_);
  page_ = saved.page;
  page_index_ = saved.page_index;
  is_at_end_ = saved.is_at_end;
  last_name_ = saved.last_name;
  fetch_time_ = saved.fetch_time;
  change_count_ = saved.change_count;
  listing_ctime_ = saved.listing_ctime;
}

// Not carried: scans_ and suspended_plans_ are detected again; running_stores_, is_stopped_, is_paused_.
SavedPrefiller PagePrefiller::export_state(ObjectTables& tables) {
  const MutexLock lock(mutex_);
  return {export_addresses(writers_, tables)};
}

void PagePrefiller::import_state(const SavedPrefiller& saved, const ObjectTables& tables) {
  const MutexLock lock(mutex_);
  writers_ = import_addresses(saved.writers, tables);
}

// Not carried: cached_file_count_ is derived.
SavedMappableFiles MappableFileTable::export_state(ObjectTables& tables) {
  const MutexLock lock(mutex_);
  SavedMappableFiles saved{.cached_files = cached_files_};
  for (const auto& [node_id, handles] : handles_) saved.handles[node_id] = tables.handles.add_objects(handles);
  saved.clone_targets = export_addresses(clone_targets_, tables);
  return saved;
}

void MappableFileTable::import_state(const SavedMappableFiles& saved, const ObjectTables& tables) {
  const MutexLock lock(mutex_);
  for (const auto& [node_id, indexes] : saved.handles) handles_[node_id] = tables.handles.get_objects(indexes);
  cached_files_ = saved.cached_files;
  cached_file_count_ = cached_files_.size();
  clone_targets_ = import_addresses(saved.clone_targets, tables);
}

// Not carried, because they have no state: direct_writer_, cloner_, torn_writes_. page_copier_ only saves downloads.
SavedDataPath DataPath::export_state(ObjectTables& tables) {
  return {prefiller_.export_state(tables), mappable_files_.export_state(tables)};
}

void DataPath::import_state(const SavedDataPath& saved, const ObjectTables& tables) {
  prefiller_.import_state(saved.prefiller, tables);
  mappable_files_.import_state(saved.mappable_files, tables);
}

}  // namespace sparsefs::vfs
