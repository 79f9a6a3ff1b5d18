#include "vfs/data/seek.h"

namespace sparsefs::vfs {
namespace {

constexpr uint64_t kSeekBlockSize = 4 * kKiB;

uint64_t round_down_to_block(uint64_t offset) { return offset / kSeekBlockSize * kSeekBlockSize; }
uint64_t round_up_to_block(uint64_t offset) { return round_down_to_block(offset + kSeekBlockSize - 1); }

// The next two functions return the start of a block from `offset`, itself such a start, on; or at least the size.

// Stores to a mapping are unknown until their pages are written back, and forcing that would drop pinned pages. So the
// cached pages of a mappable file count as data.
Result<uint64_t> find_data_block(FileHandle& handle, uint64_t offset, bool is_mappable,
                                 const std::stop_token& stop_token) {
  KernelInode& node = *handle.get_node();
  const uint64_t cached_offset = is_mappable ? node.get_page_cache().find_cached_offset(offset) : INT64_MAX;
  const auto file = handle.get_file();
  const uint64_t size = file->get_state().size;
  const uint64_t data_offset = std::min(cached_offset, TRY(file->find_data(offset, stop_token)));
  return data_offset < size ? round_down_to_block(data_offset) : INT64_MAX;
}

Result<uint64_t> find_hole_block(FileHandle& handle, uint64_t offset, bool is_mappable,
                                 const std::stop_token& stop_token) {
  KernelInode& node = *handle.get_node();
  const auto file = handle.get_file();
  for (;; offset += kSeekBlockSize) {
    if (stop_token.stop_requested()) return make_error(ErrorCode::kCancelled, "SEEK_HOLE was cancelled");
    if (is_mappable) offset = node.get_page_cache().find_uncached_offset(offset);
    if (offset >= file->get_state().size) return offset;
    offset = round_up_to_block(std::max(offset, TRY(file->find_hole(offset, stop_token))));
    if (TRY(find_data_block(handle, offset, is_mappable, stop_token)) > offset) return offset;
  }
}

}  // namespace

Result<std::optional<uint64_t>> find_seek_offset(FileHandle& handle, uint64_t start, SeekTarget target,
                                                 bool is_mappable, const std::stop_token& stop_token) {
  const uint64_t size = handle.get_file()->get_state().size;
  if (start >= size) return std::nullopt;
  const auto find_block = target == SeekTarget::kData ? find_data_block : find_hole_block;
  const uint64_t offset = TRY(find_block(handle, round_down_to_block(start), is_mappable, stop_token));
  if (target == SeekTarget::kData && offset >= size) return std::nullopt;
  return std::clamp(offset, start, size);
}

}  // namespace sparsefs::vfs
