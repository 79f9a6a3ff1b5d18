#include "vfs/names/name_table.h"

namespace sparsefs::vfs {

NameTable::Binding* NameTable::find_binding(const EntryName& name) {
  const auto found = bindings_.find(name);
  return found == bindings_.end() ? nullptr : &found->second;
}

void NameTable::bind_name(const EntryName& name, Binding binding) {
  if (Binding* previous = find_binding(name); previous != nullptr && previous->node == binding.node) {
    previous->fetch_time = std::max(previous->fetch_time, binding.fetch_time);
    previous->use = std::max(previous->use, binding.use);
    return;
  }
  unbind_name(name);
  names_by_node_.emplace(binding.node->get_id(), name);
  bindings_[name] = std::move(binding);
}

std::optional<NameTable::Binding> NameTable::unbind_name(const EntryName& name) {
  auto entry = bindings_.extract(name);
  if (!entry) return std::nullopt;
  const auto [first, last] = names_by_node_.equal_range(entry.mapped().node->get_id());
  names_by_node_.erase(std::find_if(first, last, [&](const auto& named) { return named.second == name; }));
  return std::move(entry.mapped());
}

void NameTable::unbind_node(const KernelInode& node) {
  for (const EntryName& name : list_names(node)) bindings_.erase(name);
  names_by_node_.erase(node.get_id());
}

std::vector<EntryName> NameTable::list_names(const KernelInode& node, NameUse min_use) const {
  std::vector<EntryName> names;
  for (auto [named, last] = names_by_node_.equal_range(node.get_id()); named != last; ++named) {
    if (bindings_.at(named->second).use >= min_use) names.push_back(named->second);
  }
  return names;
}

}  // namespace sparsefs::vfs
