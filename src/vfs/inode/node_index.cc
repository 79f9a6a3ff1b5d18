#include "vfs/inode/node_index.h"

#include <sys/stat.h>

#include "base/metrics.h"
#include "vfs/flush/death_rules.h"
#include "vfs/flush/policy_rules.h"

namespace sparsefs::vfs {
namespace {

void report_node_count(size_t count) {
  static auto& gauge = get_gauge("kernel_inodes", "Files and directories that the kernel knows");
  gauge.Set(static_cast<double>(count));
}

}  // namespace

KernelInodePointer NodeIndex::find_node(KernelInodeId id) const {
  const auto found = nodes_.find(remove_generation(id));
  return found == nodes_.end() ? nullptr : found->second;
}

KernelInodePointer NodeIndex::get_or_create_node(KernelInodeKind kind, const Inode& inode) {
  KernelInodePointer& node = current_nodes_[make_key(kind, inode)];
  // A snapshot's directory that release 0.5.0 has handed over has no view, and takes that of its next lookup.
  if (!node && kind == KernelInodeKind::kSnapshotEntry && S_ISDIR(inode.mode)) {
    if (auto inherited = current_nodes_.extract({kind, inode.id, inode.head.sequence, 0})) {
      node = std::move(inherited.mapped());
      access_state(*node).inode.device = inode.device;
    }
  }
  if (!node) node = create_node(kind, inode);
  return node;
}

NodeIndex::NodeKey NodeIndex::make_key(KernelInodeKind kind, const Inode& inode) {
  return {kind, inode.id, has_fixed_sequence(kind) ? inode.head.sequence : 0,
          kind == KernelInodeKind::kSnapshotEntry ? inode.device : 0};
}

// An empty file that is being locked has no bytes to keep, and its users must all agree on which file has the name.
KernelInodePointer NodeIndex::find_by_open_name(const EntryName& name) {
  const NameTable::Binding* binding = names_.find_binding(name);
  if (binding == nullptr || binding->use == NameUse::kNone) return nullptr;
  const InodeState::Open& open = access_state(*binding->node).open;
  return open.has_lock_requests && open.file && open.file->get_state().size == 0 ? nullptr : binding->node;
}

KernelInodePointer NodeIndex::find_current_node(InodeId id) {
  const auto found = current_nodes_.find({KernelInodeKind::kInode, id, 0, 0});
  return found == current_nodes_.end() ? nullptr : found->second;
}

KernelInodePointer NodeIndex::create_node(KernelInodeKind kind, const Inode& inode) {
  auto node = std::make_shared<KernelInode>(next_node_id_++, kind);
  access_state(*node).inode = inode;
  node->has_set_id_bits_ = (inode.mode & (S_ISUID | S_ISGID)) != 0;
  node->mark_kernel_permissions_current();
  nodes_[node->get_id()] = node;
  report_node_count(nodes_.size());
  return node;
}

KernelInodePointer NodeIndex::bind_name(const EntryName& name, const Inode& inode, SteadyClock::time_point fetch_time) {
  KernelInodePointer node = find_by_open_name(name);
  const NameTable::Binding* binding = names_.find_binding(name);
  if (binding != nullptr && binding->fetch_time > fetch_time) node = binding->node;  // A later lookup finished first.
  if (!node) {
    node = find_current_node(inode.id);
    // A restore of the metadata has brought the file back. An unlinked OpenFile commits nothing, and stays with its
    // handles.
    if (node && access_state(*node).open.file && access_state(*node).open.file->get_state().is_unlinked) node = nullptr;
  }
  if (!node) make_current(node = create_node(KernelInodeKind::kInode, inode));
  update_inode(*node, inode, fetch_time);
  names_.bind_name(name, {node, fetch_time});
  InodeState& state = access_state(*node);
  state.last_name = name;
  if (state.inode.id != inode.id) return node;
  state.is_unlinked = false;
  if (S_ISDIR(inode.mode) || inode.link_count == 1) {
    for (const EntryName& other_name : names_.list_names(*node)) {
      const NameTable::Binding& other = *names_.find_binding(other_name);
      if (other.use == NameUse::kNone && other.fetch_time < fetch_time) names_.unbind_name(other_name);
    }
  }
  return node;
}

void NodeIndex::apply_open_visibility(const EntryName& name, const std::optional<Inode>& inode,
                                      SteadyClock::time_point fetch_time, uint64_t format_version) {
  // Each host has its own LMDB reader table. Its processes must share that, and one revision of its data file.
  if (format_version < metadata::kMinLockPolicyFormatVersion &&
      (is_reader_table_name(name.name) || is_reader_table_name(name.name + "-lock"))) {
    return;
  }
  const auto can_bypass = [&](KernelInode& node) {
    const InodeState& state = access_state(node);
    const metadata::Policy& policy = inode ? inode->policy : state.inode.policy;
    return has_open_visibility(policy) && policy.locks != metadata::LockPolicy::kLmdb && state.open.file &&
           !state.open.file->get_state().is_dirty;
  };
  const NameTable::Binding* binding = names_.find_binding(name);
  if (binding != nullptr && binding->fetch_time <= fetch_time && can_bypass(*binding->node) &&
      (!inode || inode->id != access_state(*binding->node).inode.id)) {
    names_.unbind_name(name);
  }
  const KernelInodePointer node = inode ? find_current_node(inode->id) : nullptr;
  if (node && inode->head.get_order() > access_state(*node).inode.head.get_order() && can_bypass(*node)) {
    supersede_node(*node);
  }
}

void NodeIndex::update_inode(KernelInode& node, const Inode& inode, SteadyClock::time_point fetch_time) {
  InodeState& state = access_state(node);
  if (inode.id != state.inode.id) return;
  const bool has_newer_head = inode.head.get_order() > state.inode.head.get_order();
  if (fetch_time < state.fetch_time && !has_newer_head) return;
  const Inode previous = state.inode;
  // The other fields of an earlier fetch may lack a change that this host has made.
  if (fetch_time >= state.fetch_time) state.inode = inode;
  state.inode.head = inode.head;
  state.inode.mtime = inode.mtime;
  state.inode.ctime = std::max(state.inode.ctime, inode.ctime);
  if (previous.parent != 0 && state.inode.parent != previous.parent) ++state.move_count;
  if (inode.head.get_order() < previous.head.get_order() || (has_newer_head && state.open.file)) {
    state.inode.head = previous.head;
    state.inode.mtime = previous.mtime;
  } else if (has_newer_head) {
    node.has_stale_kernel_cache_ = true;
    if (inode.head.revision.size != previous.head.revision.size) node.is_size_change_pending_ = true;
    // An open that follows this fetch must not join one that pinned an earlier head.
    if (has_open_visibility(inode.policy) && inode.head.get_order() > state.min_base_order) {
      state.min_base_order = inode.head.get_order();
      state.is_min_base_foreign = true;
    }
  } else {
    state.inode.head.is_synced |= previous.head.is_synced;
  }
  if (state.inode.get_permissions() != previous.get_permissions() || state.inode.link_count != previous.link_count) {
    node.has_current_kernel_permissions_ = false;
  }
  if (state.inode.get_permissions() != previous.get_permissions()) state.open.locally_set_permissions.reset();
  state.fetch_time = std::max(state.fetch_time, fetch_time);
  node.has_set_id_bits_ = (state.inode.mode & (S_ISUID | S_ISGID)) != 0;
}

void NodeIndex::update_current_node(const Inode& inode, SteadyClock::time_point fetch_time) {
  if (const KernelInodePointer node = find_current_node(inode.id)) update_inode(*node, inode, fetch_time);
}

void NodeIndex::update_view_directories(const Inode& inode, SteadyClock::time_point fetch_time) {
  for (const KernelInodeKind kind : kViewDirectoryKinds) {
    const auto found = current_nodes_.find(make_key(kind, inode));
    if (found != current_nodes_.end()) update_inode(*found->second, inode, fetch_time);
  }
}

// The commit has made `node` the head of that file, so it comes before a node that has the file open at an older base.
void NodeIndex::move_to_inode(const KernelInodePointer& node, InodeId inode_id) {
  remove_from_current(*node);
  Inode& inode = access_state(*node).inode;
  inode.id = inode_id;
  inode.link_count = 1;
  access_state(*node).change_time = access_state(*node).fetch_time;  // The attributes are those of the removed file.
  make_current(node);
}

void NodeIndex::record_removal(const EntryName& name, const std::optional<Inode>& removed,
                               SteadyClock::time_point fetch_time) {
  if (removed) update_current_node(*removed, fetch_time);
  const std::optional<NameTable::Binding> binding = names_.unbind_name(name);
  if (!binding) return;
  InodeState& state = access_state(*binding->node);
  // The kernel never reads a removed directory again, so one that a restore brings back needs another node.
  if (S_ISDIR(state.inode.mode)) return supersede_node(*binding->node);
  if (state.open.opened_name == name) state.open.opened_name = {};
  const bool is_own_inode = removed && removed->id == state.inode.id;
  if (is_own_inode ? removed->link_count > 0 : !names_.list_names(*binding->node, NameUse::kReading).empty()) return;
  state.is_unlinked = true;
  if (state.open.file && state.inode.link_count == 0) state.open.file->mark_unlinked();
}

bool NodeIndex::is_current(KernelInode& node) {
  const auto found = current_nodes_.find(make_key(node.get_kind(), access_state(node).inode));
  return found != current_nodes_.end() && found->second.get() == &node;
}

bool NodeIndex::has_outdated_parent(KernelInode& node) {
  const InodeState& state = access_state(node);
  return !node.is_virtual() && node.get_id() != kRootKernelInodeId && state.move_count > state.followed_move_count &&
         state.inode.link_count > 0 && is_current(node);
}

void NodeIndex::make_current(const KernelInodePointer& node) {
  KernelInodePointer& current = current_nodes_[make_key(node->get_kind(), access_state(*node).inode)];
  if (current && current != node) names_.unbind_node(*current);
  current = node;
}

void NodeIndex::supersede_node(KernelInode& node) {
  names_.unbind_node(node);
  remove_from_current(node);
}

void NodeIndex::remove_from_current(KernelInode& node) {
  if (is_current(node)) current_nodes_.erase(make_key(node.get_kind(), access_state(node).inode));
}

void NodeIndex::remove_if_unused(KernelInode& node) {
  if (access_state(node).lookup_count > 0 || access_state(node).open.file) return;
  supersede_node(node);
  nodes_.erase(node.get_id());
  report_node_count(nodes_.size());
}

}  // namespace sparsefs::vfs
