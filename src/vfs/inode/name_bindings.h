#pragma once

#include "metadata/namespace/namespace.h"
#include "vfs/inode/inode_table_state.h"

namespace sparsefs::vfs {

// What a name referred to in the metadata at some instant after `fetch_time`.
struct FetchedEntry {
  std::optional<Inode> inode;
  SteadyClock::time_point fetch_time;
  InodeId open_inode_id = 0;   // The open file that the name led to on this host.
  InodeId moved_inode_id = 0;  // The same if that file now has another name.
};

// The names that lead to the nodes of InodeTable, whose conventions apply. Each description that a lookup returns
// counts until InodeTable::forget_node().
class NameBindings {
 public:
  explicit NameBindings(InodeTableState& table) : table_(table) {}

  // Returns the node that was opened by `name`, and keeps that name even if another host removes or replaces it.
  KernelInodePointer find_open_node(const EntryName& name) EXCLUDES(table_.mutex);
  // Returns the node that the last lookup of `name` returned if it is open, also by another name.
  KernelInodePointer find_bound_open_node(const EntryName& name) EXCLUDES(table_.mutex);
  KernelInodePointer find_bound_node(const EntryName& name) EXCLUDES(table_.mutex);
  // The ID is 0 if `name` is not bound.
  Inode find_bound_inode(const EntryName& name) EXCLUDES(table_.mutex);
  std::vector<EntryName> list_names(KernelInode& node) EXCLUDES(table_.mutex);
  // Where a commit goes if another host has removed the file: a name that it was opened by for writing, following
  // local renames. Empty if there is none.
  EntryName get_commit_name(KernelInode& node) EXCLUDES(table_.mutex);
  // The caller holds the name's mutex.
  InodeDescription lookup_name(const EntryName& name, const Inode& inode, SteadyClock::time_point fetch_time)
      EXCLUDES(table_.mutex);
  // Fails with kConflict unless `is_valid`, which must not block, returns true. It also does if the name
  // leads to an open file that `entry` says nothing about. Unless `reservation` is null, it receives that of the
  // result.
  Result<InodeDescription> lookup_fetched_name(const EntryName& name, const FetchedEntry& entry,
                                               const std::function<bool()>& is_valid,
                                               HandleSet::IdReservation* reservation) EXCLUDES(table_.mutex);
  // Returns nothing unless the name and its attributes were fetched within the cache timeout.
  std::optional<InodeDescription> lookup_cached_name(const EntryName& name) EXCLUDES(table_.mutex);
  // Extends the cache timeout of the name of an open file, and of its attributes.
  std::optional<InodeDescription> lookup_open_name(const EntryName& name) EXCLUDES(table_.mutex);
  // Whether this host may have changed directory `id` since InodeTable::get_change_count() returned `change_count`.
  bool has_changed_since(InodeId id, uint64_t change_count) EXCLUDES(table_.mutex);
  // Returns nothing if that holds for the directory or for `inode`. `change_count` is from before the listing.
  std::optional<InodeDescription> lookup_listed_name(const EntryName& name, const Inode& inode,
                                                     SteadyClock::time_point fetch_time, uint64_t change_count)
      EXCLUDES(table_.mutex);
  // The caller holds a reference. `name` is that of the open's lookup, if it had one. InodeState::Open describes
  // `replacement_id`.
  void record_open(KernelInode& node, const std::optional<EntryName>& name, NameUse use,
                   std::optional<InodeId> replacement_id) EXCLUDES(table_.mutex);
  // For each open for writing. `is_after_removal`: its name already led to another file in the metadata, or to none.
  void record_writer(KernelInode& node, uint32_t uid, std::vector<uint32_t> group_ids, bool is_after_removal)
      EXCLUDES(table_.mutex);
  // Makes the names of `node` resolve as the metadata says, although it stays open.
  void unbind_node(KernelInode& node) EXCLUDES(table_.mutex);
  // After a creation, the removal of a directory, or any change whose outcome is unknown. `linked_id` is the
  // inode of a new hard link.
  void record_name_change(const EntryName& name, std::optional<InodeId> linked_id = std::nullopt)
      EXCLUDES(table_.mutex);
  // `removed` is the result of the unlink in the metadata. Returns its error. After kNotFound, an open node loses
  // `name` all the same.
  Status record_unlink(const EntryName& name, const Result<Inode>& removed) EXCLUDES(table_.mutex);
  void record_rename(const EntryName& source, const EntryName& target, metadata::RenameMode mode,
                     const metadata::RenameResult& result) EXCLUDES(table_.mutex);

  // Directories that another host has moved. See DirectoryRelocator.
  bool has_outdated_parent(KernelInode& node) EXCLUDES(table_.mutex);
  void record_followed_moves(KernelInode& node, uint64_t move_count) EXCLUDES(table_.mutex);

 private:
  void record_entry_change(const EntryName& name) REQUIRES(table_.mutex);

  InodeTableState& table_;
};

}  // namespace sparsefs::vfs
