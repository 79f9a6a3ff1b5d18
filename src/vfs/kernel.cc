#include "vfs/kernel.h"

namespace sparsefs::vfs {

void KernelCache::invalidate_attributes(KernelInode& node) {
  send_attribute_invalidation(node.get_current_id());
  for (const CacheGeneration generation : node.get_handles().list_retired_generations()) {
    send_attribute_invalidation(add_generation(node.get_id(), generation));
  }
}

void KernelCache::invalidate_pages(KernelInode& node, ByteRange range) {
  send_page_invalidation(node.get_current_id(), range);
  invalidate_retired_pages(node, range);
}

void KernelCache::invalidate_retired_pages(KernelInode& node, ByteRange range) {
  for (const CacheGeneration generation : node.get_handles().list_retired_generations()) {
    send_page_invalidation(add_generation(node.get_id(), generation), range);
  }
}

void KernelCache::raise_size(KernelInode& node, uint64_t size, uint8_t last_byte) {
  const Buffer bytes = Buffer::copy_from({&last_byte, 1});
  std::set<CacheGeneration> generations = node.get_handles().list_retired_generations();
  generations.insert(node.get_handles().get_generation());
  for (const CacheGeneration generation : generations) {
    // After a failure the kernel has raised its size already, has no such inode, or has closed the connection.
    std::ignore = store_pages(add_generation(node.get_id(), generation), size - 1, bytes);
  }
  invalidate_pages(node, {size - 1, 1});  // PageCacheGuard has no record of that page.
}

}  // namespace sparsefs::vfs
