#include "vfs/inode/inode_table_state.h"

namespace sparsefs::vfs {

SteadyClock::time_point InodeTableState::get_cache_expiry(KernelInode& node) {
  const InodeState& state = access_state(node);
  const auto start_time = std::max(state.fetch_time, state.extension_time);
  return start_time > state.change_time ? start_time + cache_timeout : SteadyClock::time_point();
}

InodeDescription InodeTableState::make_description(KernelInode& node) {
  const InodeState& state = access_state(node);
  // The lookup that made an alias may have been that of a stat, which must describe the open file.
  if (state.is_alias && !state.open.file) {
    const KernelInodePointer current_node = index.find_current_node(state.inode.id);
    if (current_node && access_state(*current_node).open.file)
      return {node.get_current_id(), make_description(*current_node).attributes};
  }
  const bool has_open_name = state.open.file && !index.get_names().list_names(node, NameUse::kReading).empty();
  const struct stat attributes = make_attributes(node, state, has_open_name);
  // A chmod of the real inode does not invalidate the kernel's attributes of its views.
  if (node.is_virtual()) return {node.get_current_id(), attributes};
  // The next GETATTR corrects the parent.
  if (index.has_outdated_parent(node)) return {node.get_current_id(), attributes};
  // This must follow the read of the size.
  if (const std::optional<uint64_t> previous_size = node.get_size_before_extension()) {
    return {.id = node.get_current_id(), .attributes = attributes, .size_before_extension = previous_size};
  }
  if (can_replace_sizes && node.should_withhold_attributes()) {
    node.was_size_withheld_ = true;
    return {.id = node.get_current_id(), .attributes = attributes, .is_withheld = true};
  }
  InodeDescription description{
      .id = node.get_current_id(), .attributes = attributes, .may_change_size = node.is_size_change_pending_};
  if (node.get_tail_readers().needs_announcements()) return description;
  // The kernel applies the reply to a waiter's O_TRUNC even if an invalidation of the link count has overtaken it.
  if (state.open.has_lock_requests && attributes.st_size == 0) return description;
  description.cache_timeout = std::max(get_cache_expiry(node) - clock.now(), SteadyClock::duration{});
  return description;
}

InodeDescription InodeTableState::count_lookup(KernelInode& node) {
  if (node.get_id() != kRootKernelInodeId) ++access_state(node).lookup_count;
  return make_description(node);
}

void InodeTableState::record_fetch(KernelInode& node, const std::optional<Inode>& inode,
                                   SteadyClock::time_point fetch_time) {
  Inode removed = access_state(node).inode;
  removed.link_count = 0;
  NodeIndex::update_inode(node, inode.value_or(removed), fetch_time);
}

}  // namespace sparsefs::vfs
