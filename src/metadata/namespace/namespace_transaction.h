#pragma once

#include <map>
#include <set>

#include "metadata/history/history.h"
#include "metadata/namespace/commit_ordering.h"
#include "metadata/namespace/entry_hints.h"
#include "metadata/session/update_applier.h"

namespace sparsefs::metadata {

Status validate_name(const std::string& name);

// Plans one namespace update optimistically: all reads see one revision, and the update is conditional on the entries
// and attributes that were read. Heads and mtimes are not among those conditions.
class NamespaceTransaction {
 public:
  NamespaceTransaction(etcd::KeyValueStore& etcd, EntryHints& hints, const CallContext& context)
      : etcd_(etcd), hints_(hints), context_(context) {}

  // Reads the entries and the inodes, those not read yet, in one round trip. It also reads the inode of each entry
  // whose hint is right.
  Status prefetch(const std::vector<EntryName>& names, const std::vector<InodeId>& ids = {});
  // Instead of reading them, assumes that the attributes of `id` are as this host last knew them, if it does. The
  // update is conditional on that, so the plan must not fail because of their values. Call it before any read.
  void assume_attributes(InodeId id);
  // Likewise for the parent of `name`, and then also assumes that `name` does not exist.
  Status assume_free_name(const EntryName& name);
  Result<std::optional<EntryRecord>> find_entry(const EntryName& name);
  Result<Inode> get_inode(InodeId id);
  Result<Inode> get_named_inode(const EntryName& name);
  // Checks that `name` does not exist and that its parent is a directory, which it returns.
  Result<Inode> require_free_name(const EntryName& name);
  // Checks that `directory` is not `destination` or one of its ancestors. Returns the edit that has `destination`, or
  // 0.
  Result<InodeId> require_outside(InodeId directory, InodeId destination);

  Timestamp get_time() const { return time_; }
  // Creates or replaces the entry.
  void put_entry(const EntryName& name, const Inode& inode);
  void delete_entry(const EntryName& name);
  // Must precede put_attributes(). Changes no regular file, whose commits store their locks.
  void set_guard_locks(Inode& inode, std::span<const GuardLock> held_locks) const;
  // Stores the attributes, and sets ctime.
  void put_attributes(Inode& inode);
  // Removes one link, and the inode with its last link. A directory must be empty. If `successor_id` is not 0, that
  // regular file takes the name, and with it the history.
  Status drop_link(Inode& inode, InodeId successor_id = 0, const EntryName& name = {});
  // Continues the history of file `id`, which this transaction has read, in that of another, and leaves it as it is.
  Status copy_history(InodeId id, InodeId successor_id, const std::optional<Permissions>& permissions,
                      uint64_t name_hash = 0);
  // Keeps a delayed copy of the update from taking a name of `inode` after a later commit to it.
  void order_before_commits(const Inode& inode) {
    if (S_ISREG(inode.mode)) ordered_file_ids_.push_back(inode.id);
  }
  // If one of `held_locks` is on `inode`, requires that no write lock on it is from after this transaction's reads.
  void require_no_new_holder(const Inode& inode, std::span<const GuardLock> held_locks);
  // For an inode that a user changes in place. A directory whose entries change needs no such call.
  void record_inode_change(InodeId id) { changed_inodes_.insert(id); }
  // Requires that none of those has a mark (metadata/edit/replacement_marks.h). With `revokes_marks`, reads them first.
  Status require_no_replacement(bool revokes_marks);
  OrderedFiles get_ordered_files() const { return {ordered_file_ids_, revision_}; }
  // See etcd::Transaction::is_removal.
  void mark_as_removal() { is_removal_ = true; }
  void set_final_read(etcd::Get get) { final_read_ = std::move(get); }
  void add_condition(etcd::Compare condition) { conditions_.push_back(std::move(condition)); }
  void add_write(etcd::Operation write) { writes_.push_back(std::move(write)); }

  // Also updates the mtime of each directory whose entries changed.
  Update take_update();
  // The update has applied at `sequence`. Lets later plans assume the attributes that it wrote.
  void record_success(etcd::Sequence sequence);

 private:
  Result<etcd::TransactionResult> read_snapshot(etcd::Transaction read);
  Status add_inode(InodeId id, std::span<const etcd::KeyValue> inode_keys);
  void add_stored_inode(StoredInode stored);
  Status require_empty_directory(InodeId id);
  // Returns the file's first kMaxMovedLinkCount + 1 links.
  Result<std::vector<etcd::KeyValue>> get_history_links(InodeId id);
  Status delete_history(InodeId id);
  Status link_history(InodeId id, InodeId successor_id, const std::optional<Permissions>& permissions,
                      uint64_t name_hash);

  etcd::KeyValueStore& etcd_;
  EntryHints& hints_;
  const CallContext& context_;
  const Timestamp time_ = get_wall_time();
  etcd::Sequence revision_ = 0;
  std::map<EntryName, std::optional<EntryRecord>> entries_;
  std::map<InodeId, Inode> inodes_;
  std::map<InodeId, std::vector<etcd::KeyValue>> history_links_;
  std::set<InodeId> changed_directories_;
  std::set<InodeId> changed_inodes_;
  std::vector<etcd::Compare> conditions_;
  std::vector<etcd::Operation> writes_;
  std::optional<etcd::Get> final_read_;
  bool is_removal_ = false;
  std::vector<Inode> written_inodes_;
  std::vector<InodeId> ordered_file_ids_;
};

}  // namespace sparsefs::metadata
