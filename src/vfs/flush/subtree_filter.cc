#include "vfs/flush/subtree_filter.h"

namespace sparsefs::vfs {
namespace {

// The rename of a directory holds the kernel's locks while this many entries are read.
constexpr size_t kMaxListedEntryCount = 16384;

}  // namespace

Result<bool> SubtreeFilter::contains_file(metadata::InodeId id, metadata::InodeId directory_id,
                                          const CallContext& context) {
  const metadata::SubtreeFiles* files = TRY(list_files(context));
  if (files->ids.contains(id)) return true;
  return files->is_complete ? false : contains_directory(directory_id, context);
}

Result<std::vector<metadata::UnsyncedWrite>> SubtreeFilter::list_unsynced_writes(const CallContext& context) {
  etcd::KeyValueStore& etcd = directory_tree_.get_etcd();
  std::vector<metadata::UnsyncedWrite> writes;
  if (!TRY(metadata::has_unsynced_writes(etcd, context))) return writes;
  const metadata::SubtreeFiles* files = TRY(list_files(context));
  if (files->is_complete) {
    std::set<metadata::InodeId> ids = files->directory_ids;  // They can have the mark of a rollback.
    ids.insert(files->ids.begin(), files->ids.end());
    return metadata::list_unsynced_writes(etcd, ids, context);
  }
  for (metadata::UnsyncedWrite& write : TRY(metadata::list_all_unsynced_writes(etcd, context))) {
    if (TRY(contains_file(write.inode_id, write.directory_id, context))) writes.push_back(std::move(write));
  }
  return writes;
}

Result<const metadata::SubtreeFiles*> SubtreeFilter::list_files(const CallContext& context) {
  if (!files_)
    files_ = TRY(metadata::list_subtree_files(directory_tree_.get_etcd(), top_id_, kMaxListedEntryCount, context));
  return &*files_;
}

Result<bool> SubtreeFilter::contains_directory(metadata::InodeId id, const CallContext& context) {
  std::vector<metadata::InodeId> visited_ids;
  while (!results_.contains(id)) {
    visited_ids.push_back(id);
    const Result<metadata::Inode> directory = directory_tree_.get_inode(id, context);
    id = has_error_code(directory, ErrorCode::kNotFound) ? 0 : TRY(directory).parent;
  }
  for (const metadata::InodeId visited_id : visited_ids) results_[visited_id] = results_[id];
  return results_[id];
}

}  // namespace sparsefs::vfs
