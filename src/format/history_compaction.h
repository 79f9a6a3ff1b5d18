#pragma once

#include <map>
#include <unordered_set>

#include "base/thread_pool.h"
#include "format/compaction.h"

// Stores each older revision of a file as its differences from a newer one. Compaction of the head copies bytes that
// the older revisions go on referencing in the old chunks, and so without this step a history can hold one copy of the
// file per entry. It compares bytes where no origin shows that they are a copy. It has no I/O of its own.
namespace sparsefs::format {

struct HistoryPolicy {
  // A history is rewritten if its chunks exceed this multiple of its distinct bytes by more than `min_saving_bytes`,
  // or if its duplicates do so for `max_duplicate_ratio`.
  double max_storage_ratio = 1.55;
  double max_duplicate_ratio = 0.5;
  uint64_t min_saving_bytes = 4 * kKiB;
  // A revision keeps a chunk of its own that it uses to this degree; from any other, its bytes are copied.
  double min_chunk_utilization = 0.75;
  uint64_t window_size = kMaxChunkSize;
  size_t max_revision_range_count = 4000000;  // Bounds the memory of a rewrite.
};

struct RetainedRevision {
  Revision revision;
  size_t reference_index = 0;  // An earlier element that it probably resembles. Unused in the first, the head.
};

// How a revision differs from its reference, judged by the extents alone.
struct RevisionDifference {
  std::vector<ByteRange> ranges;
  std::vector<Extent> extents;  // The revision's own, within `ranges`.
  // The parts of `ranges` that have equal content IDs, and the parts of `extents` outside them.
  std::vector<ByteRange> moved_ranges;
  std::vector<Extent> changed_extents;
  double duplicate_ratio = 0;  // Of the changed bytes, estimated: how many equal the reference's nevertheless.
};

// Sampled values of RevisionDifference::duplicate_ratio, by the root nodes of the revision and of its reference.
using DuplicateRatios = std::map<std::pair<std::optional<ChunkRef>, std::optional<ChunkRef>>, double>;

struct RevisionRewrite {
  std::vector<RangeEdit> edits;        // Turn the reference into the revision, once `copied_extents` are added.
  std::vector<Extent> copied_extents;  // To be moved to new chunks.
  uint64_t copied_bytes = 0;
  bool saves_space = false;
};

// One pass over one history. Call is_rewrite_needed() first, and then, for each revision after the head in order,
// either keep_revision(), or plan_rewrite() and apply_rewrite(). Not thread-safe.
class HistoryRewriter {
 public:
  HistoryRewriter(ExtentTrees& trees, BlockReader reader, ThreadPool& pool, std::vector<RetainedRevision> history,
                  const HistoryPolicy& policy, CallContext context)
      : trees_(trees),
        reader_(std::move(reader)),
        pool_(pool),
        history_(std::move(history)),
        policy_(policy),
        context_(std::move(context)) {}

  // Reads the head's tree, the nodes in which the others differ, and a bounded sample of data for each pair that
  // `known_ratios` lacks. Leaves the pairs of this history in `known_ratios`.
  Result<bool> is_rewrite_needed(DuplicateRatios& known_ratios);

  void keep_revision(size_t index);
  Result<RevisionRewrite> plan_rewrite(size_t index);
  // Returns a revision with the bytes and holes of revision `index`. It references only chunks of that revision, of
  // `reference`, which is what has become of its reference, and new ones under `upload_id`.
  Result<Revision> apply_rewrite(size_t index, RevisionRewrite rewrite, const Revision& reference, UploadId upload_id,
                                 const TreeNodeWriter& writer, const DataChunkWriter& data_writer);

 private:
  const Revision& get_reference(size_t index) const { return history_[history_[index].reference_index].revision; }
  Result<double> sample_duplicate_ratio(size_t index);
  // Returns the ranges of revision `index` that can use the extents of its reference.
  Result<std::vector<ByteRange>> find_duplicate_ranges(size_t index);

  ExtentTrees& trees_;
  const BlockReader reader_;
  ThreadPool& pool_;
  const std::vector<RetainedRevision> history_;
  const HistoryPolicy policy_;
  const CallContext context_;
  std::vector<RevisionDifference> differences_;   // By index.
  std::unordered_set<ChunkKey> retained_chunks_;  // Those of the revisions that are done.
};

}  // namespace sparsefs::format
