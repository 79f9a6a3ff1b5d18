#pragma once

#include <map>
#include <unordered_map>

#include "vfs/names/name_table.h"

namespace sparsefs::vfs {

struct SavedNodeIndex;
struct ObjectTables;

// Which kernel inode a node ID, a file and a name lead to. No I/O and no mutex: it is a member of InodeTable, whose
// mutex also guards the InodeState of each node.
class NodeIndex {
 public:
  const std::unordered_map<KernelInodeId, KernelInodePointer>& get_nodes() const { return nodes_; }
  // Binds current nodes only.
  NameTable& get_names() { return names_; }

  // These three return null if there is no such node. `id` may include a cache generation.
  KernelInodePointer find_node(KernelInodeId id) const;
  KernelInodePointer find_current_node(InodeId id);
  KernelInodePointer find_by_open_name(const EntryName& name);
  bool is_current(KernelInode& node);
  // Whether the node is a directory that the kernel may have under a parent which it has left.
  bool has_outdated_parent(KernelInode& node);

  // The result is not current.
  KernelInodePointer create_node(KernelInodeKind kind, const Inode& inode);
  // For the nodes that a crashed process gave to the kernel. IDs only increase.
  void skip_to_node_id(KernelInodeId id) { next_node_id_ = std::max(next_node_id_, id); }
  KernelInodePointer get_or_create_node(KernelInodeKind kind, const Inode& inode);
  // The caller must count a lookup of the result.
  KernelInodePointer bind_name(const EntryName& name, const Inode& inode, SteadyClock::time_point fetch_time);
  // For files with `visibility=open`: makes `name` lead to `inode`, which is absent if it does not exist, and not to a
  // clean open node that is behind it.
  void apply_open_visibility(const EntryName& name, const std::optional<Inode>& inode,
                             SteadyClock::time_point fetch_time, uint64_t format_version);
  // Takes newer attributes. The contents of an open file stay local.
  static void update_inode(KernelInode& node, const Inode& inode, SteadyClock::time_point fetch_time);
  void update_current_node(const Inode& inode, SteadyClock::time_point fetch_time);
  void update_view_directories(const Inode& inode, SteadyClock::time_point fetch_time);
  // `removed` is the inode that had `name` in the metadata. If another host replaced it, that is not the node's inode.
  void record_removal(const EntryName& name, const std::optional<Inode>& removed, SteadyClock::time_point fetch_time);

  void make_current(const KernelInodePointer& node);
  void move_to_inode(const KernelInodePointer& node, InodeId inode_id);
  void supersede_node(KernelInode& node);
  void remove_if_unused(KernelInode& node);

  // For a handover.
  SavedNodeIndex export_state(ObjectTables& tables) const;
  void import_state(const SavedNodeIndex& saved, const ObjectTables& tables);

 private:
  // A revision file also has its sequence, and a snapshot's entry its view (SnapshotView).
  using NodeKey = std::tuple<KernelInodeKind, InodeId, etcd::Sequence, uint64_t>;

  static NodeKey make_key(KernelInodeKind kind, const Inode& inode);
  static InodeState& access_state(KernelInode& node) { return node.state_; }
  void remove_from_current(KernelInode& node);

  KernelInodeId next_node_id_ = kRootKernelInodeId;
  std::unordered_map<KernelInodeId, KernelInodePointer> nodes_;
  std::map<NodeKey, KernelInodePointer> current_nodes_;
  NameTable names_;
};

}  // namespace sparsefs::vfs
