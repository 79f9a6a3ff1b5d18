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

}  // namespace sparsefs::vfs
