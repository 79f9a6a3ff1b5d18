#pragma once

#include <memory>
#include <optional>

#include "base/buffer_list.h"
#include "base/call_context.h"
#include "format/revision.h"
#include "metadata/inode.h"

namespace sparsefs::cache {

// What a caller that loads a file ahead of its readers needs to know.
struct ScanAdvice {
  uint64_t window = 0;  // How many bytes of the file may be prefetched and unread.
  // Where a loader has begun to visit the tensors of the file. It will probably read all that follow.
  std::optional<uint64_t> load_offset;
  bool has_cached_pages = false;  // The page cache seems to have most of the file.
};

// Reads the chunks of one open file through the host's block cache, and follows the file's access pattern to read
// ahead. Destruction cancels its read-ahead and does not block. Thread-safe.
class FileChunkReader {
 public:
  virtual ~FileChunkReader() = default;

  // Fills `output`, which holds the file's bytes from `offset` on, wherever one of `extents` covers it, and leaves the
  // rest untouched. The extents are disjoint, sorted and inside `output`; they are fetched in parallel. Read-ahead
  // continues in `revision`, which is only a hint.
  virtual Status read(const format::Revision& revision, std::span<const format::Extent> extents, uint64_t offset,
                      MutableByteSpan output, const CallContext& context) = 0;

  // Reads one extent as a whole request. The result may share the cache's memory, which saves a copy; do not modify it.
  virtual Result<Buffer> read_extent(const format::Revision& revision, const format::Extent& extent,
                                     const CallContext& context) {
    Buffer output = Buffer::allocate(extent.range.length);
    TRY(read(revision, {&extent, 1}, extent.range.offset, output.span(), context));
    return output;
  }

  // Hints that page faults read this file. Read-ahead then starts sooner, unless the mapping may be that of an edit.
  virtual void mark_mapped(bool /*is_writable*/) {}
  // Hints that the page cache has `ranges`, which are sorted and disjoint. Read-ahead then skips them, until reads show
  // that they are gone. It has an effect only before the first read.
  virtual void set_cached_ranges(std::span<const ByteRange> /*ranges*/) {}
  // Hints that the next read at `range.offset` is the first of several that cover `range`.
  virtual void announce_read(ByteRange /*range*/) {}
  // Whether read-ahead has been started for part of `range`, which has not been read since.
  virtual bool is_read_ahead(ByteRange /*range*/) { return false; }
  // Starts to fetch `range`, which the caller will read, in the revision of the last read.
  virtual void prefetch_range(ByteRange /*range*/) {}
  virtual ScanAdvice get_scan_advice() { return {}; }
};

class ChunkReader {
 public:
  virtual ~ChunkReader() = default;

  // Does no I/O.
  virtual std::unique_ptr<FileChunkReader> open_file(metadata::InodeId id) = 0;
  // Offers the plain bytes of a chunk that this host has uploaded, for later reads. `data` must not change, and keeps
  // `memory_size` bytes allocated.
  virtual void add_written_chunk(const format::ChunkRef& /*chunk*/, const BufferList& /*data*/,
                                 uint64_t /*memory_size*/) {}
};

}  // namespace sparsefs::cache
