#pragma once

#include "base/context_factory.h"
#include "base/thread_pool.h"
#include "metadata/edit/tree_state.h"
#include "metadata/namespace/namespace.h"
#include "metadata/records.h"
#include "metadata/session/update_applier.h"

namespace sparsefs::metadata {

// Adds the keys of a new inode and its entry. A regular file gets `commit` as its head, or else an empty one.
void add_creation_writes(const EntryName& name, const Inode& inode, std::vector<etcd::Operation>& writes,
                         const CommitRecord* commit = nullptr);

struct CloneRequest {
  // Its inodes have the attributes that the clones get. The cloner chooses link counts and inherited policies.
  TreeState tree;
  EntryName name;  // Free, and in a directory that no user can change.
  Policy parent_policy;
  InodeId top_id = 0;  // The ID of the top's clone.
  // The tree that the clone is to replace, or an empty one. Each file continues the history of its match there.
  TreeState predecessor;
  // Each new commit gets its own transaction. A history has one revision for each sequence, so a rename of one clone
  // over another of the same transaction would drop the replaced revision.
  bool needs_distinct_sequences = false;
};

// Creates copies of trees that share the chunks of their sources, with many inodes in each etcd transaction. It never
// leaves an inode without an entry. Thread-safe.
class TreeCloner {
 public:
  TreeCloner(Namespace& directory_tree, ThreadPool& pool) : directory_tree_(directory_tree), pool_(pool) {}

  // Each update is conditional on `lease_key`. Each file whose source has a commit gets a synced one, with the host and
  // author of `commit`, unless that source is an unchanged clone of its predecessor: it then takes over the
  // predecessor's head, with its sequence, its synced mark and the keys of its unsynced writes.
  Status clone_trees(std::span<const CloneRequest> requests, const std::string& lease_key, const HistoryEntry& commit,
                     const ContextFactory& contexts);

 private:
  Namespace& directory_tree_;
  ThreadPool& pool_;
  UpdateApplier applier_{directory_tree_.get_etcd()};
};

}  // namespace sparsefs::metadata
