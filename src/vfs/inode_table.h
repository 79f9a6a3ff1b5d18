#pragma once

#include <map>
#include <unordered_map>

#include "base/clock.h"
#include "metadata/namespace.h"
#include "vfs/inode_description.h"
#include "vfs/options.h"

namespace sparsefs::vfs {

// The inodes that the kernel knows, the names that lead to regular files, and the OpenFile of each open inode. Each
// method is one atomic step and does no I/O. A `fetch_time` is an instant before the metadata request was sent.
class InodeTable {
 public:
  // Called under the table's mutex, so it must not block.
  using FileFactory =
      std::function<std::shared_ptr<overlay::OpenFile>(const KernelInodePointer&, metadata::PinnedInode)>;

  InodeTable(const Inode& root, const Options& options, Clock& clock);

  // The kernel sends only IDs that it has not forgotten.
  KernelInodePointer get_node(KernelInodeId id) EXCLUDES(mutex_);
  // Returns the node that `name` must resolve to because it is open, whatever other hosts did to the name.
  KernelInodePointer find_open_node(const EntryName& name) EXCLUDES(mutex_);
  std::vector<KernelInodePointer> list_open_nodes() EXCLUDES(mutex_);
  InodeState get_state(KernelInode& node) EXCLUDES(mutex_);
  Inode get_inode(KernelInode& node) EXCLUDES(mutex_);
  // Null unless the node is open.
  std::shared_ptr<overlay::OpenFile> get_file(KernelInode& node) EXCLUDES(mutex_);
  InodeDescription describe_node(KernelInode& node) EXCLUDES(mutex_);

  // Lookups. Each description that these return counts until forget_node().
  InodeDescription lookup_node(KernelInode& node) EXCLUDES(mutex_);
  InodeDescription lookup_name(const EntryName& name, const Inode& inode, SteadyClock::time_point fetch_time)
      EXCLUDES(mutex_);
  // Returns nothing if the change count is no longer `change_count`, its value before the listing was fetched.
  std::optional<InodeDescription> lookup_listed_name(const EntryName& name, const Inode& inode,
                                                     SteadyClock::time_point fetch_time, uint64_t change_count)
      EXCLUDES(mutex_);
  std::optional<InodeDescription> lookup_open_name(const EntryName& name) EXCLUDES(mutex_);
  std::optional<InodeDescription> lookup_open_node(KernelInodeId id) EXCLUDES(mutex_);
  InodeDescription lookup_virtual_node(KernelInodeKind kind, const Inode& inode) EXCLUDES(mutex_);
  void forget_node(KernelInodeId id, uint64_t lookup_count) EXCLUDES(mutex_);

  // References. The first gives a node its OpenFile, and removing the last abandons that file.
  // Fails if the node is not open, or is displaced.
  bool try_add_reference(KernelInode& node) EXCLUDES(mutex_);
  // The caller already holds one.
  void copy_reference(KernelInode& node) EXCLUDES(mutex_);
  // Returns null, and adds none, if no open node has `name`.
  KernelInodePointer add_reference_by_name(const EntryName& name) EXCLUDES(mutex_);
  // `base` is the result of pinning the node's head. Fails with kStale if that is another revision than the node's.
  Status open_node(const KernelInodePointer& node, Result<metadata::PinnedInode> base,
                   SteadyClock::time_point fetch_time, const FileFactory& create_file) EXCLUDES(mutex_);
  // Returns null, and adds no reference, if a newer revision than `base` is known.
  KernelInodePointer open_name(const EntryName& name, metadata::PinnedInode base, SteadyClock::time_point fetch_time,
                               const FileFactory& create_file) EXCLUDES(mutex_);
  void open_revision(const KernelInodePointer& node, metadata::PinnedInode base, const FileFactory& create_file)
      EXCLUDES(mutex_);
  void remove_reference(KernelInode& node) EXCLUDES(mutex_);
  // Returns false if the node still has references, and no active handle, at `deadline`.
  bool wait_for_release(KernelInode& node, Deadline deadline) EXCLUDES(mutex_);

  // Names.
  // Makes `name` the one that a commit goes to if another host removes the file.
  void prefer_open_name(KernelInode& node, const EntryName& name) EXCLUDES(mutex_);
  // Unbinds `name` from `node`, unless the file was opened by it.
  void remove_listed_name(KernelInode& node, const EntryName& name) EXCLUDES(mutex_);
  // Unbinds every name of `node`, so that they can name a new file while it stays open.
  void displace_node(KernelInode& node) EXCLUDES(mutex_);
  // `removed` is the result of the unlink in the metadata. Its kNotFound is no failure if an open node has `name`.
  Status record_unlink(const EntryName& name, const Result<Inode>& removed) EXCLUDES(mutex_);
  void record_rename(const EntryName& source, const EntryName& target, metadata::RenameMode mode,
                     const metadata::RenameResult& result) EXCLUDES(mutex_);

  // Attributes and commits.
  // `inode` is absent if it was removed. `change_count` is the change count before the fetch.
  void record_fetch(KernelInode& node, const std::optional<Inode>& inode, SteadyClock::time_point fetch_time,
                    uint64_t change_count) EXCLUDES(mutex_);
  // Treats the cached attributes as just fetched.
  void extend_attributes(KernelInode& node) EXCLUDES(mutex_);
  // `inode` is the result of applying `change` in the metadata.
  Status record_attribute_change(KernelInode& node, const metadata::AttributeChange& change, Result<Inode> inode)
      EXCLUDES(mutex_);
  void record_commit(const KernelInodePointer& node, const metadata::CommitRequest& request,
                     const Result<metadata::CommitResult>& result) EXCLUDES(mutex_);

  // Counts this host's metadata changes, which make directory pages read before them unusable as lookups.
  uint64_t get_change_count() const { return change_count_; }
  void record_change() { ++change_count_; }

 private:
  // A revision file also has its sequence.
  using NodeKey = std::tuple<KernelInodeKind, InodeId, etcd::Sequence>;

  static NodeKey make_key(KernelInodeKind kind, const Inode& inode);
  InodeState& access_state(KernelInode& node) REQUIRES(mutex_) { return node.state_; }
  InodeDescription make_description(KernelInode& node) REQUIRES(mutex_);
  InodeDescription count_lookup(KernelInode& node) REQUIRES(mutex_);
  KernelInodePointer find_by_open_name(const EntryName& name) REQUIRES(mutex_);
  KernelInodePointer find_current_node(InodeId id) REQUIRES(mutex_);
  KernelInodePointer create_node(KernelInodeKind kind, const Inode& inode) REQUIRES(mutex_);
  // The caller must count a lookup of the result, add a reference, or pass it to remove_if_unused().
  KernelInodePointer bind_name(const EntryName& name, const Inode& inode, SteadyClock::time_point fetch_time)
      REQUIRES(mutex_);
  void add_reference(const KernelInodePointer& node, metadata::PinnedInode base, const FileFactory& create_file)
      REQUIRES(mutex_);
  // Takes newer attributes. The contents of an open file stay local.
  void update_inode(KernelInode& node, const Inode& inode, SteadyClock::time_point fetch_time) REQUIRES(mutex_);
  void update_current_node(const Inode& inode) REQUIRES(mutex_);
  void move_to_inode(const KernelInodePointer& node, InodeId inode_id) REQUIRES(mutex_);
  void add_name(const KernelInodePointer& node, const EntryName& name, bool is_open_name) REQUIRES(mutex_);
  // Returns the node that had the name, if any.
  KernelInodePointer remove_name(const EntryName& name) REQUIRES(mutex_);
  void remove_names(KernelInode& node) REQUIRES(mutex_);
  // `removed` is the inode that had `name` in the metadata. If another host replaced it, that is not the node's inode.
  void record_removal(const EntryName& name, const std::optional<Inode>& removed) REQUIRES(mutex_);
  void remove_from_current(KernelInode& node) REQUIRES(mutex_);
  void remove_if_unused(KernelInode& node) REQUIRES(mutex_);

  const Duration cache_timeout_;
  Clock& clock_;
  std::atomic<uint64_t> change_count_ = 0;
  Mutex mutex_;
  ConditionVariable node_closed_;
  KernelInodeId next_node_id_ GUARDED_BY(mutex_) = kRootKernelInodeId;
  std::unordered_map<KernelInodeId, KernelInodePointer> nodes_ GUARDED_BY(mutex_);
  std::map<NodeKey, KernelInodePointer> current_nodes_ GUARDED_BY(mutex_);
  std::map<EntryName, KernelInodePointer> named_nodes_ GUARDED_BY(mutex_);
};

inline std::unexpected<Error> make_outdated_error() {
  return make_error(ErrorCode::kStale, "the kernel inode is outdated");
}

}  // namespace sparsefs::vfs
