#include "vfs/kernel.h"

#include <unistd.h>

namespace sparsefs::vfs {
namespace {

std::set<CacheGeneration> list_generations(KernelInode& node) {
  std::set<CacheGeneration> generations = node.get_handles().list_retired_generations();
  generations.insert(node.get_handles().get_generation());
  return generations;
}

}  // namespace

Status KernelCache::set_backing_size(KernelInode& node, uint64_t size) {
  BackingCache* const backing = get_backing_cache();
  if (backing == nullptr) return {};
  for (const CacheGeneration generation : list_generations(node)) {
    TRY(backing->set_size(add_generation(node.get_id(), generation), size));
  }
  return {};
}

Status KernelCache::refresh_backing_size(KernelInode& node, overlay::OpenFile& file, const CallContext& context) {
  if (get_backing_cache() == nullptr) return {};
  const Status status = node.get_size_mutex().lock(context).and_then(
      [&](const TimedMutex::Ownership&) { return set_backing_size(node, file.get_state().size); });
  if (!status) node.mark_kernel_cache_stale();
  return status;
}

void KernelCache::invalidate_attributes(KernelInode& node) {
  send_attribute_invalidation(node.get_current_id());
  for (const CacheGeneration generation : node.get_handles().list_retired_generations()) {
    send_attribute_invalidation(add_generation(node.get_id(), generation));
  }
}

void KernelCache::invalidate_pages(KernelInode& node, ByteRange range) {
  send_page_invalidation(node.get_current_id(), range);
  node.get_tail_readers().record_page_drop();
  invalidate_retired_pages(node, range);
}

void KernelCache::invalidate_stored_page(KernelInode& node, uint64_t size) {
  const ByteRange last_byte{size - 1, 1};
  send_page_invalidation(node.get_current_id(), last_byte);
  invalidate_retired_pages(node, last_byte);
  // A reader gets that page only after a request, unless it has just that byte.
  if (size % getpagesize() == 1 || node.get_page_cache().may_have_cached_pages(last_byte)) {
    node.get_tail_readers().record_page_drop();
  }
}

void KernelCache::invalidate_retired_pages(KernelInode& node, ByteRange range) {
  for (const CacheGeneration generation : node.get_handles().list_retired_generations()) {
    send_page_invalidation(add_generation(node.get_id(), generation), range);
  }
}

void KernelCache::raise_size(KernelInode& node, uint64_t size, uint8_t last_byte) {
  const Buffer bytes = Buffer::copy_from({&last_byte, 1});
  for (const CacheGeneration generation : list_generations(node)) {
    // After a failure the kernel has raised its size already, has no such inode, or has closed the connection.
    std::ignore = store_pages(add_generation(node.get_id(), generation), size - 1, bytes);
  }
}

}  // namespace sparsefs::vfs
