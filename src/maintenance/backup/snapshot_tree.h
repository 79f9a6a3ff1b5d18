#pragma once

#include <map>
#include <unordered_map>

#include "base/context_factory.h"
#include "metadata/backup/image_roots.h"
#include "metadata/namespace/namespace.h"
#include "store/chunk_store.h"

namespace sparsefs::maintenance {

// The decoded image of a snapshot. The link count of a file is that of its names in the tree. Immutable.
class SnapshotTree {
 public:
  using FileVisitor = std::function<void(const std::string& path, const metadata::Inode&)>;

  // `root` is a finished snapshot.
  static Result<std::shared_ptr<const SnapshotTree>> load(store::ChunkStore& store, const metadata::ImageRoot& root,
                                                          const ContextFactory& contexts);

  const metadata::ImageRoot& get_root() const { return root_; }
  size_t get_entry_count() const { return entries_.size(); }
  Result<metadata::Inode> get_inode(metadata::InodeId id) const;
  Result<metadata::Inode> lookup_entry(const metadata::EntryName& name) const;
  // Returns one name of inode `id`, or nothing for the top directory.
  std::optional<metadata::EntryName> find_name(metadata::InodeId id) const;
  // As Namespace::list_directory().
  std::vector<metadata::DirectoryEntry> list_directory(metadata::InodeId id, const std::string& after) const;
  // Visits each regular file at or below `id`, with its path from there: "/a/b", or empty for `id` itself.
  void visit_files(metadata::InodeId id, const FileVisitor& visitor) const;

 private:
  Status count_links();

  metadata::ImageRoot root_;
  std::unordered_map<metadata::InodeId, metadata::Inode> inodes_;
  std::map<metadata::EntryName, metadata::InodeId> entries_;
  std::unordered_map<metadata::InodeId, const metadata::EntryName*> names_;  // Keys of `entries_`.
};

}  // namespace sparsefs::maintenance
