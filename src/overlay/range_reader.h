#pragma once

#include "overlay/layer_stack.h"

namespace sparsefs::overlay {

// Reads what a ResolvedRange describes: staged bytes, stored chunks and trees. Thread-safe.
class RangeReader {
 public:
  RangeReader(const OverlayServices& services, metadata::InodeId inode_id)
      : trees_(services.trees), chunk_reader_(services.reader.open_file(inode_id)) {}

  // `resolution` is that of `range`, which lies inside the file. The result may share the memory of the cache.
  Result<Buffer> read(ResolvedRange& resolution, ByteRange range, const CallContext& context) const;
  // Returns the ranges that have data within `window`, which `resolution` is that of. Shortens `window` so that it
  // loads at most `max_extent_count` extents of each tree.
  Result<RangeSet> find_data_ranges(ResolvedRange& resolution, ByteRange& window, size_t max_extent_count,
                                    const CallContext& context) const;
  void mark_mapped(bool is_writable) const { chunk_reader_->mark_mapped(is_writable); }
  void set_cached_ranges(std::span<const ByteRange> ranges) const { chunk_reader_->set_cached_ranges(ranges); }
  void announce_read(ByteRange range) const { chunk_reader_->announce_read(range); }
  bool is_read_ahead(ByteRange range) const { return chunk_reader_->is_read_ahead(range); }
  void prefetch_range(ByteRange range) const { chunk_reader_->prefetch_range(range); }
  cache::ScanAdvice get_scan_advice() const { return chunk_reader_->get_scan_advice(); }

 private:
  // Moves the tree ranges into the extents.
  Status resolve_trees(ResolvedRange& resolution, const CallContext& context) const;

  format::ExtentTrees& trees_;
  const std::unique_ptr<cache::FileChunkReader> chunk_reader_;
};

}  // namespace sparsefs::overlay
