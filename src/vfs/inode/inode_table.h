#pragma once

#include "base/clock.h"
#include "base/state_codec.h"
#include "metadata/namespace/namespace.h"
#include "vfs/inode/inode_description.h"
#include "vfs/inode/node_index.h"
#include "vfs/options.h"

namespace sparsefs::vfs {

// What a name referred to in the metadata at some instant after `fetch_time`.
struct FetchedEntry {
  std::optional<Inode> inode;
  SteadyClock::time_point fetch_time;
  // The open file that the name led to on this host, if that file now has another name.
  InodeId moved_inode_id = 0;
};

// The inodes that the kernel knows, the names that lead to them, and the OpenFile of each open inode. Each method is
// one atomic step and does no I/O. A `fetch_time` is an instant before the metadata request was sent.
class InodeTable {
 public:
  // Called under the table's mutex, so it must not block.
  using FileFactory =
      std::function<std::shared_ptr<overlay::OpenFile>(const KernelInodePointer&, metadata::PinnedInode)>;

  InodeTable(const Inode& root, const Options& options, Clock& clock);

  // Adds the directories that the kernel knows from a crashed process, and numbers later nodes from `first_node_id`.
  // Their lookup counts are unknown, so they are never removed. Must precede every other call.
  void restore_directories(const std::map<KernelInodeId, InodeId>& directories, KernelInodeId first_node_id)
      EXCLUDES(mutex_);

  size_t count_nodes() EXCLUDES(mutex_);
  bool has_node(KernelInodeId id) EXCLUDES(mutex_);
  // The kernel sends only IDs that it has not forgotten.
  KernelInodePointer get_node(KernelInodeId id) EXCLUDES(mutex_);
  // Returns the node that was opened by `name`, and keeps that name even if another host removes or replaces it.
  KernelInodePointer find_open_node(const EntryName& name) EXCLUDES(mutex_);
  // Returns the current node of the file if it is open.
  KernelInodePointer find_open_node(InodeId id) EXCLUDES(mutex_);
  // Returns the node that the last lookup of `name` returned if it is open, also by another name.
  KernelInodePointer find_bound_open_node(const EntryName& name) EXCLUDES(mutex_);
  // The ID is 0 if `name` is not bound.
  Inode find_bound_inode(const EntryName& name) EXCLUDES(mutex_);
  std::vector<KernelInodePointer> list_open_nodes() EXCLUDES(mutex_);
  InodeState get_state(KernelInode& node) EXCLUDES(mutex_);
  Inode get_inode(KernelInode& node) EXCLUDES(mutex_);
  // Null unless the node is open.
  std::shared_ptr<overlay::OpenFile> get_file(KernelInode& node) EXCLUDES(mutex_);
  // Where a commit goes if another host has removed the file: a name that it was opened by for writing, following
  // local renames. Empty if there is none.
  EntryName get_commit_name(KernelInode& node) EXCLUDES(mutex_);
  bool is_superseded(KernelInode& node) EXCLUDES(mutex_);
  bool has_cached_attributes(KernelInode& node, Duration max_age) EXCLUDES(mutex_);
  InodeDescription describe_node(KernelInode& node) EXCLUDES(mutex_);

  // Lookups. Each description that these return counts until forget_node().
  InodeDescription lookup_node(KernelInode& node) EXCLUDES(mutex_);
  // The caller holds the name's mutex.
  InodeDescription lookup_name(const EntryName& name, const Inode& inode, SteadyClock::time_point fetch_time)
      EXCLUDES(mutex_);
  // Fails with kConflict unless `is_valid`, which must not block, returns true.
  Result<InodeDescription> lookup_fetched_name(const EntryName& name, const FetchedEntry& entry,
                                               const std::function<bool()>& is_valid) EXCLUDES(mutex_);
  // Returns nothing unless the name and its attributes were fetched within the cache timeout.
  std::optional<InodeDescription> lookup_cached_name(const EntryName& name) EXCLUDES(mutex_);
  // Treats the name of an open file, and its attributes, as just fetched.
  std::optional<InodeDescription> lookup_open_name(const EntryName& name) EXCLUDES(mutex_);
  // Returns a new node that is superseded from the start.
  InodeDescription lookup_alias(const Inode& inode, SteadyClock::time_point fetch_time) EXCLUDES(mutex_);
  // Returns nothing if the change count is no longer `change_count`, its value before the listing was fetched.
  std::optional<InodeDescription> lookup_listed_name(const EntryName& name, const Inode& inode,
                                                     SteadyClock::time_point fetch_time, uint64_t change_count)
      EXCLUDES(mutex_);
  std::optional<InodeDescription> lookup_open_node(KernelInodeId id) EXCLUDES(mutex_);
  InodeDescription lookup_virtual_node(KernelInodeKind kind, const Inode& inode) EXCLUDES(mutex_);
  void forget_node(KernelInodeId id, uint64_t lookup_count) EXCLUDES(mutex_);

  // References. The first gives a node its OpenFile, and removing the last abandons that file.
  // Fails if the node is not open.
  bool try_add_reference(KernelInode& node) EXCLUDES(mutex_);
  // The caller already holds one.
  void copy_reference(KernelInode& node) EXCLUDES(mutex_);
  // Moves a closed node to `base`, and makes it current unless the current one is open. Fails, and adds no reference,
  // if this host has opened or committed a later head since `base` was pinned.
  bool open_node(const KernelInodePointer& node, metadata::PinnedInode base, SteadyClock::time_point fetch_time,
                 const FileFactory& create_file) EXCLUDES(mutex_);
  // Moves an open node and its handles to `base`. Fails if it is dirty, and as HandleSet::try_replace_file() does.
  bool try_replace_base(const KernelInodePointer& node, const metadata::PinnedInode& base,
                        const HandlePredicate& keeps_revision, const FileFactory& create_file) EXCLUDES(mutex_);
  void remove_reference(KernelInode& node) EXCLUDES(mutex_);
  // Returns false if the node still has references, and no active handle, at `deadline`.
  bool wait_for_release(KernelInode& node, Deadline deadline) EXCLUDES(mutex_);
  // For a node whose handles have no descriptor left. Does nothing if it is dirty or in use, or if its open count is
  // no longer `open_count`.
  void supersede_closed_node(KernelInode& node, uint64_t open_count) EXCLUDES(mutex_);

  // Names.
  // The caller holds a reference. `name` is that of the open's lookup, if it had one. InodeState::Open describes
  // `replacement_id`.
  void record_open(KernelInode& node, const std::optional<EntryName>& name, NameUse use,
                   std::optional<InodeId> replacement_id) EXCLUDES(mutex_);
  // Makes the names of `node` resolve as the metadata says, although it stays open.
  void unbind_node(KernelInode& node) EXCLUDES(mutex_);
  // After a creation, the removal of a directory, or any change whose outcome is unknown.
  void record_name_change(const EntryName& name) EXCLUDES(mutex_);
  // `removed` is the result of the unlink in the metadata. Its kNotFound is no failure if an open node has `name`.
  Status record_unlink(const EntryName& name, const Result<Inode>& removed) EXCLUDES(mutex_);
  void record_rename(const EntryName& source, const EntryName& target, metadata::RenameMode mode,
                     const metadata::RenameResult& result) EXCLUDES(mutex_);

  // Attributes and commits.
  // `inode` is absent if it was removed.
  void record_fetch(KernelInode& node, const std::optional<Inode>& inode, SteadyClock::time_point fetch_time)
      EXCLUDES(mutex_);
  // Treats the cached attributes as just fetched.
  void extend_attributes(KernelInode& node) EXCLUDES(mutex_);
  // `inode` is the result of applying `change` in the metadata.
  Status record_attribute_change(KernelInode& node, const metadata::AttributeChange& change, Result<Inode> inode)
      EXCLUDES(mutex_);
  void record_commit(const KernelInodePointer& node, const metadata::CommitRequest& request,
                     const Result<metadata::CommitResult>& result) EXCLUDES(mutex_);
  void record_lock_request(KernelInode& node) EXCLUDES(mutex_);
  // `inode` was fetched under a new lock, and is absent if it was removed. Replies that were read earlier can no longer
  // hide an unlink or a rename by the previous holder.
  void record_lock_grant(KernelInode& node, const std::optional<Inode>& inode, SteadyClock::time_point fetch_time)
      EXCLUDES(mutex_);
  // A lock call has told its caller to reopen the file. That reaches the head only once every handle is closed, so
  // wait_for_reopen() holds back new opens for `timeout`.
  void record_stale_lock_request(KernelInode& node, Duration timeout) EXCLUDES(mutex_);
  // Returns when the node is closed, at the end of the last such timeout, or at `deadline`.
  void wait_for_reopen(KernelInode& node, Deadline deadline) EXCLUDES(mutex_);
  // See InodeState::Open::lock_key.
  void set_lock_key(KernelInode& node, std::string lock_key) EXCLUDES(mutex_);
  // The lock ends while the file is dirty. Its key stays until clear_released_lock_key().
  void record_lock_release(KernelInode& node) EXCLUDES(mutex_);
  void clear_released_lock_key(KernelInode& node) EXCLUDES(mutex_);
  void mark_base_synced(KernelInode& node, etcd::Sequence sequence) EXCLUDES(mutex_);

  // Counts this host's metadata changes, which make directory pages read before them unusable as lookups.
  uint64_t get_change_count() const { return change_count_; }
  // Changes whenever a node of the inode gets a base or commits, and sometimes for other inodes.
  uint64_t get_base_version(InodeId id) { return access_base_version(id); }

 private:
  friend StateCodec<InodeTable>;

  InodeState& access_state(KernelInode& node) REQUIRES(mutex_) { return node.state_; }
  std::atomic<uint64_t>& access_base_version(InodeId id) { return base_versions_[id % base_versions_.size()]; }
  SteadyClock::time_point get_cache_expiry(KernelInode& node) REQUIRES(mutex_);
  InodeDescription make_description(KernelInode& node) REQUIRES(mutex_);
  InodeDescription count_lookup(KernelInode& node) REQUIRES(mutex_);
  void set_base(KernelInode& node, const Inode& base) REQUIRES(mutex_);
  void record_entry_change(const EntryName& name) REQUIRES(mutex_);

  const Duration cache_timeout_;
  Clock& clock_;
  std::atomic<uint64_t> change_count_ = 0;
  std::array<std::atomic<uint64_t>, 1024> base_versions_{};
  Mutex mutex_;
  ConditionVariable node_closed_;
  NodeIndex index_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::vfs
