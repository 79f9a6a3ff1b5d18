#include "vfs/flush/retained_chunks.h"

#include <cstring>

namespace sparsefs::vfs {
namespace {

constexpr size_t kExtentPageSize = 16384;
constexpr size_t kMaxChunkCount = size_t{1} << 22;

uint64_t compute_fingerprint(const format::ChunkKey& key) {
  uint64_t id_prefix = 0;
  std::memcpy(&id_prefix, key.id.bytes.data(), sizeof id_prefix);
  return id_prefix ^ static_cast<uint64_t>(key.upload_id);
}

Status add_range_chunks(const Environment& environment, const format::Revision& revision, ByteRange range,
                        const Caller& caller, ChunkLengths& chunks) {
  for (uint64_t offset = range.offset; offset < range.end();) {
    const CallContext context = environment.contexts.make_caller_context(caller.stop_token);
    const auto extents = TRY(
        environment.services.trees.find_extents(revision, {offset, range.end() - offset}, context, kExtentPageSize));
    for (const format::Extent& extent : extents) chunks[compute_fingerprint(extent.chunk.key)] = extent.chunk.length;
    if (chunks.size() > kMaxChunkCount) {
      return make_error(ErrorCode::kTooLarge, "the file has more than {} chunks", kMaxChunkCount);
    }
    if (extents.size() < kExtentPageSize) break;
    offset = extents.back().range.end();
  }
  return {};
}

}  // namespace

// Each revision is compared with the previous one, which skips the subtrees that they share.
Result<ChunkLengths> list_retained_chunks(const Environment& environment, metadata::InodeId id, const Caller& caller) {
  const Services& services = environment.services;
  const auto make_context = [&] { return environment.contexts.make_caller_context(caller.stop_token); };
  ChunkLengths chunks;
  metadata::PinnedInode previous;
  for (const metadata::HistoryEntry& entry : TRY(services.directory_tree.list_history(id, make_context()))) {
    auto pinned = services.session.pin_history(id, entry.head.sequence, make_context());
    if (has_error_code(pinned, ErrorCode::kNotFound)) continue;  // Collection has trimmed it since the listing.
    metadata::PinnedInode current = TRY(std::move(pinned));
    const format::Revision& revision = current.inode.head.revision;
    const auto ranges = TRY(services.trees.find_differences(previous.inode.head.revision, revision, make_context(),
                                                            format::ChunkEquality::kSameKey));
    for (const ByteRange range : ranges) TRY(add_range_chunks(environment, revision, range, caller, chunks));
    previous = std::move(current);
  }
  return chunks;
}

}  // namespace sparsefs::vfs
