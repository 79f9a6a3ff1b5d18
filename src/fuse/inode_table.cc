#include "fuse/inode_table.h"

#include <sys/stat.h>

namespace sparsefs::fuse {

InodeTable::InodeTable(const metadata::Inode& root) {
  MutexLock lock(mutex);
  create_node(KernelInodeKind::kInode, root)->lookup_count = UINT64_MAX;
}

KernelInodePointer InodeTable::get_node(KernelInodeId id) {
  const auto found = nodes_.find(id);
  return found == nodes_.end() ? nullptr : found->second;
}

KernelInodePointer InodeTable::find_open_node(const metadata::EntryName& name) {
  const auto found = named_nodes_.find(name);
  return found != named_nodes_.end() && found->second->open.has_name(name) ? found->second : nullptr;
}

KernelInodePointer InodeTable::find_current_node(metadata::InodeId id) {
  const auto found = current_nodes_.find({KernelInodeKind::kInode, id, 0});
  return found == current_nodes_.end() ? nullptr : found->second;
}

std::vector<KernelInodePointer> InodeTable::list_open_nodes() {
  std::vector<KernelInodePointer> open_nodes;
  for (const auto& [id, node] : nodes_) {
    if (node->file) open_nodes.push_back(node);
  }
  return open_nodes;
}

KernelInodePointer InodeTable::bind_name(const metadata::EntryName& name, const metadata::Inode& inode,
                                         SteadyClock::time_point fetch_time) {
  KernelInodePointer node = find_open_node(name);
  if (node && node->inode.id != inode.id) return node;
  if (!node) node = find_current_node(inode.id);
  if (node) update_inode(*node, inode, fetch_time);
  if (!node || node->is_outdated) {
    // An outdated node may already know a later commit than the one just fetched.
    const bool is_node_newer = node && node->inode.head.sequence > inode.head.sequence;
    node = create_node(KernelInodeKind::kInode, is_node_newer ? metadata::Inode(node->inode) : inode);
    node->fetch_time = fetch_time;
  }
  if (S_ISREG(inode.mode)) {
    add_name(node, name, false);
  } else {
    remove_name(name);
  }
  return node;
}

KernelInodePointer InodeTable::bind_virtual_node(KernelInodeKind kind, const metadata::Inode& inode) {
  const auto found = current_nodes_.find(make_key(kind, inode));
  if (found == current_nodes_.end()) return create_node(kind, inode);
  found->second->inode = inode;
  return found->second;
}

void InodeTable::update_inode(KernelInode& node, const metadata::Inode& inode, SteadyClock::time_point fetch_time) {
  if (inode.id != node.inode.id) return;
  const bool has_newer_head = inode.head.sequence > node.inode.head.sequence;
  if (fetch_time < node.fetch_time && !has_newer_head) return;
  const metadata::Inode previous = std::exchange(node.inode, inode);
  if (inode.head.sequence < previous.head.sequence || (has_newer_head && node.file)) {
    node.inode.head = previous.head;
    node.inode.mtime = previous.mtime;
  } else if (has_newer_head) {
    node.is_outdated = true;
  }
  node.fetch_time = std::max(node.fetch_time, fetch_time);
  node.has_set_id_bits = (inode.mode & (S_ISUID | S_ISGID)) != 0;
}

void InodeTable::move_to_inode(const KernelInodePointer& node, metadata::InodeId inode_id) {
  remove_from_current(*node);
  node->inode.id = inode_id;
  node->inode.link_count = 1;
  const KernelInodePointer current = find_current_node(inode_id);
  if (current && current->file) return;
  if (current) current->is_outdated = true;
  current_nodes_[make_key(node->kind, node->inode)] = node;
}

void InodeTable::add_name(const KernelInodePointer& node, const metadata::EntryName& name, bool is_open_name) {
  if (!node->names.contains(name)) remove_name(name);
  if (is_open_name && !node->open.has_name(name)) node->open.names.push_back(name);
  named_nodes_[name] = node;
  node->names.insert(name);
  node->last_name = name;
  node->is_unlinked = false;
}

KernelInodePointer InodeTable::remove_name(const metadata::EntryName& name) {
  auto entry = named_nodes_.extract(name);
  if (!entry) return nullptr;
  entry.mapped()->names.erase(name);
  std::erase(entry.mapped()->open.names, name);
  return entry.mapped();
}

void InodeTable::remove_names(KernelInode& node) {
  node.open.names.clear();
  for (const metadata::EntryName& name : std::exchange(node.names, {})) named_nodes_.erase(name);
}

void InodeTable::remove_if_unused(KernelInode& node) {
  if (node.lookup_count > 0 || node.file) return;
  remove_names(node);
  remove_from_current(node);
  nodes_.erase(node.id);
}

Mutex& InodeTable::get_name_mutex(const metadata::EntryName& name) {
  return name_mutexes_[(std::hash<std::string>{}(name.name) + name.parent) % name_mutexes_.size()];
}

InodeTable::KernelInodeKey InodeTable::make_key(KernelInodeKind kind, const metadata::Inode& inode) {
  return {kind, inode.id, kind == KernelInodeKind::kRevisionFile ? inode.head.sequence : 0};
}

KernelInodePointer InodeTable::create_node(KernelInodeKind kind, const metadata::Inode& inode) {
  auto node = std::make_shared<KernelInode>(next_node_id_++, kind);
  node->inode = inode;
  node->has_set_id_bits = (inode.mode & (S_ISUID | S_ISGID)) != 0;
  nodes_[node->id] = node;
  current_nodes_[make_key(kind, inode)] = node;
  return node;
}

void InodeTable::remove_from_current(const KernelInode& node) {
  const auto found = current_nodes_.find(make_key(node.kind, node.inode));
  if (found != current_nodes_.end() && found->second.get() == &node) current_nodes_.erase(found);
}

}  // namespace sparsefs::fuse
