#pragma once

#include "vfs/inode/inode_lock_table.h"
#include "vfs/inode/name_bindings.h"
#include "vfs/options.h"

namespace sparsefs::vfs {

struct ObjectTables;
struct SavedInodeTable;
struct SavedNode;

// A node that the kernel knows from a crashed process. `inode` holds until the first fetch that finds it.
struct RestoredNode {
  Inode inode;
  bool is_superseded = false;
};

// The inodes that the kernel knows, their attributes, and the OpenFile of each open inode. Each method is
// one atomic step and does no I/O. A `fetch_time` is an instant before the metadata request was sent.
class InodeTable {
 public:
  // Called under the table's mutex, so it must not block.
  using FileFactory =
      std::function<std::shared_ptr<overlay::OpenFile>(const KernelInodePointer&, metadata::PinnedInode)>;

  InodeTable(const Inode& root, const Options& options, Clock& clock, std::function<uint64_t()> get_format_version);

  // Adds `nodes`, and numbers later ones from `first_node_id`. Their lookup counts are unknown, so they are never
  // removed. Must precede every other call.
  void restore_nodes(const std::map<KernelInodeId, RestoredNode>& nodes, KernelInodeId first_node_id)
      EXCLUDES(table_.mutex);

  NameBindings& get_names() { return names_; }
  InodeLockTable& get_locks() { return locks_; }

  size_t count_nodes() EXCLUDES(table_.mutex);
  bool has_node(KernelInodeId id) EXCLUDES(table_.mutex);
  // The kernel sends only IDs that it has not forgotten.
  KernelInodePointer get_node(KernelInodeId id) EXCLUDES(table_.mutex);
  // Returns null if the inode has no current node.
  KernelInodePointer find_current_node(InodeId id) EXCLUDES(table_.mutex);
  // Returns the current node of the file if it is open.
  KernelInodePointer find_open_node(InodeId id) EXCLUDES(table_.mutex);
  std::vector<KernelInodePointer> list_nodes() EXCLUDES(table_.mutex);
  std::vector<KernelInodePointer> list_open_nodes() EXCLUDES(table_.mutex);
  InodeState get_state(KernelInode& node) EXCLUDES(table_.mutex);
  Inode get_inode(KernelInode& node) EXCLUDES(table_.mutex);
  // Null unless the node is open.
  std::shared_ptr<overlay::OpenFile> get_file(KernelInode& node) EXCLUDES(table_.mutex);
  bool may_have_outdated_kernel_permissions(KernelInode& node) EXCLUDES(table_.mutex);
  bool is_superseded(KernelInode& node) EXCLUDES(table_.mutex);
  bool has_cached_attributes(KernelInode& node, Duration max_age) EXCLUDES(table_.mutex);
  std::optional<SteadyClock::time_point> find_fetch_time_if_closed(KernelInode& node) EXCLUDES(table_.mutex);
  InodeDescription describe_node(KernelInode& node) EXCLUDES(table_.mutex);

  // Lookups. Each description that these return counts until forget_node().
  InodeDescription lookup_node(KernelInode& node) EXCLUDES(table_.mutex);
  // Returns a new node that is superseded from the start.
  InodeDescription lookup_alias(const Inode& inode, SteadyClock::time_point fetch_time) EXCLUDES(table_.mutex);
  std::optional<InodeDescription> lookup_open_node(KernelInodeId id) EXCLUDES(table_.mutex);
  InodeDescription lookup_virtual_node(KernelInodeKind kind, const Inode& inode,
                                       SteadyClock::time_point fetch_time = {}) EXCLUDES(table_.mutex);
  void forget_node(KernelInodeId id, uint64_t lookup_count) EXCLUDES(table_.mutex);

  // References. The first gives a node its OpenFile, and removing the last abandons that file.
  // Fails if the node is not open.
  bool try_add_reference(KernelInode& node) EXCLUDES(table_.mutex);
  // The caller already holds one.
  void copy_reference(KernelInode& node) EXCLUDES(table_.mutex);
  // Moves a closed node to `base`, and makes it current unless the current one is open. Fails, and adds no reference,
  // if this host has opened or committed a later head since `base` was pinned.
  bool open_node(const KernelInodePointer& node, metadata::PinnedInode base, SteadyClock::time_point fetch_time,
                 const FileFactory& create_file) EXCLUDES(table_.mutex);
  // Moves an open node and its handles to `base`. Fails if it is dirty, and as HandleSet::try_replace_file() does.
  bool try_replace_base(const KernelInodePointer& node, const metadata::PinnedInode& base,
                        const HandlePredicate& keeps_revision, const FileFactory& create_file) EXCLUDES(table_.mutex);
  void remove_reference(KernelInode& node) EXCLUDES(table_.mutex);
  // Returns the inode if the node is open, and its file and pages have the bytes of that head.
  std::optional<Inode> find_inode_of_pages(KernelInode& node) EXCLUDES(table_.mutex);
  // Returns and resets InodeState::page_head.
  std::optional<metadata::Head> take_page_head(KernelInode& node) EXCLUDES(table_.mutex);
  // Returns false if the node still has references, and no active handle, at `deadline`.
  bool wait_for_release(KernelInode& node, Deadline deadline) EXCLUDES(table_.mutex);
  // For a node whose handles have no descriptor left. Does nothing if it is dirty or in use, or if its open count is
  // no longer `open_count`.
  void supersede_closed_node(KernelInode& node, uint64_t open_count) EXCLUDES(table_.mutex);
  // Lets the next open of the file get its head beside the handles of `node`, unless it is dirty or locked.
  void supersede_read_node(KernelInode& node) EXCLUDES(table_.mutex);

  // Attributes and commits.
  // `inode` is absent if it was removed.
  void record_fetch(KernelInode& node, const std::optional<Inode>& inode, SteadyClock::time_point fetch_time)
      EXCLUDES(table_.mutex);
  // Extends the cache timeout of the attributes.
  void extend_attributes(KernelInode& node) EXCLUDES(table_.mutex);
  // Makes the next stat of every path read the metadata.
  void expire_cached_names() EXCLUDES(table_.mutex);
  // While this is false, as on a detached mount, no attributes are withheld from the kernel.
  void set_can_replace_sizes(bool can_replace_sizes) { table_.can_replace_sizes = can_replace_sizes; }
  // Must precede a reply that may change the kernel's size. Its recipient then truncates the page cache with no lock,
  // so FileOpener waits for it.
  void add_truncating_thread(KernelInode& node, ThreadId thread_id) EXCLUDES(table_.mutex);
  std::vector<ThreadId> list_truncating_threads(KernelInode& node) EXCLUDES(table_.mutex);
  void remove_truncating_threads(KernelInode& node, std::span<const ThreadId> thread_ids) EXCLUDES(table_.mutex);
  // `inode` is the result of applying `change` in the metadata, to the node's inode or to the file that has replaced
  // it.
  Status record_attribute_change(KernelInode& node, const metadata::AttributeChange& change, Result<Inode> inode)
      EXCLUDES(table_.mutex);
  void record_commit(const KernelInodePointer& node, const metadata::CommitRequest& request,
                     const Result<metadata::CommitResult>& result) EXCLUDES(table_.mutex);
  // This host has committed `inode.head` without an OpenFile. No later open gets an earlier base. Returns the current
  // node of the file, or null.
  KernelInodePointer record_publication(const Inode& inode) EXCLUDES(table_.mutex);
  // See InodeState::Open::conflict_policy, and the members after it.
  void record_writable_open(KernelInode& node, bool is_first) EXCLUDES(table_.mutex);
  void record_truncating_creation(KernelInode& node) EXCLUDES(table_.mutex);
  void record_truncation_to_zero(KernelInode& node) EXCLUDES(table_.mutex);
  void mark_base_synced(KernelInode& node, etcd::Sequence sequence) EXCLUDES(table_.mutex);

  // Counts this host's metadata changes, which make their inodes in earlier directory pages unusable as lookups.
  uint64_t get_change_count() const { return table_.change_count; }
  // Changes whenever a node of the inode gets a base or commits, and sometimes for other inodes.
  uint64_t get_base_version(InodeId id) { return access_base_version(id); }

  // For a handover.
  SavedInodeTable export_state(ObjectTables& tables) EXCLUDES(table_.mutex);
  void import_state(const SavedInodeTable& saved, const ObjectTables& tables) EXCLUDES(table_.mutex);
  SavedNode export_node(const KernelInodePointer& node, ObjectTables& tables) EXCLUDES(table_.mutex);
  void import_node(KernelInode& node, const SavedNode& saved, const ObjectTables& tables) EXCLUDES(table_.mutex);

 private:
  std::atomic<uint64_t>& access_base_version(InodeId id) { return base_versions_[id % base_versions_.size()]; }
  void set_base(KernelInode& node, const Inode& base) REQUIRES(table_.mutex);

  InodeTableState table_;
  NameBindings names_{table_};
  InodeLockTable locks_{table_};
  std::array<std::atomic<uint64_t>, 1024> base_versions_{};
};

}  // namespace sparsefs::vfs
