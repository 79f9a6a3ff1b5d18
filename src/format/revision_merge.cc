#include "format/revision_merge.h"

#include <set>

#include "base/mutex.h"
#include "format/compaction.h"

namespace sparsefs::format {
namespace {

constexpr size_t kConcurrency = 16;
constexpr uint64_t kComparisonSize = kMiB;
// Bounds the memory of the changes, of their overlaps, and of the result.
constexpr size_t kMaxEditCount = 4'000'000;

struct Change {
  RangeEdit edit;
  size_t part_index = 0;

  // Equal for two changes that have the same bytes wherever they overlap.
  auto get_source() const {
    const ChunkRef chunk = edit.chunk.value_or(ChunkRef());
    return std::tuple(chunk.key.id.bytes, chunk.encoding, edit.chunk ? edit.range.offset - edit.chunk_offset : 0);
  }
  bool operator<(const Change& other) const {
    const auto range = std::pair(edit.range.offset, edit.range.length);
    const auto other_range = std::pair(other.edit.range.offset, other.edit.range.length);
    return range != other_range ? range < other_range : get_source() < other.get_source();
  }
};

// A range whose bytes must be compared. Each change covers all of it.
struct Overlap {
  ByteRange range;
  std::vector<const Change*> changes;
};

RangeEdit clip_edit(const RangeEdit& edit, ByteRange range) {
  if (!edit.chunk) return {range};
  return {range, edit.chunk, static_cast<uint32_t>(edit.chunk_offset + range.offset - edit.range.offset), edit.origin};
}

Status check_edit_count(size_t count) {
  if (count <= kMaxEditCount) return {};
  return make_error(ErrorCode::kTooLarge, "the merge has more than {} separate ranges", kMaxEditCount);
}

class Merger {
 public:
  Merger(ExtentTrees& trees, const Revision& base, std::span<const MergePart> parts, const ExtentReader& reader,
         const CallContext& context)
      : trees_(trees), base_(base), parts_(parts), reader_(reader), context_(context) {}

  Result<MergedChanges> merge_parts(ThreadPool& pool) EXCLUDES(mutex_) {
    TRY(choose_size());
    TRY(pool.run_parallel(parts_.size(), kConcurrency, std::bind_front(&Merger::add_changes, this)));
    std::set<Change> changes;
    {
      const MutexLock lock(mutex_);
      changes.swap(changes_);
    }
    const std::vector<Overlap> overlaps = TRY(separate_changes(changes));
    TRY(pool.run_parallel(overlaps.size(), kConcurrency,
                          [&](size_t index) { return resolve_overlap(overlaps[index]); }));
    const MutexLock lock(mutex_);
    std::ranges::sort(edits_, {}, [](const RangeEdit& edit) { return edit.range.offset; });
    return MergedChanges{std::move(edits_), size_};
  }

 private:
  Status choose_size() {
    for (const MergePart& part : parts_) {
      const uint64_t size = part.revision.size;
      if (size == base_.size || size == size_) continue;
      if (resizing_part_ != nullptr && std::min(size, size_) < base_.size) {
        return make_error(ErrorCode::kConflict, "{} and {} change the size from {} to {} and to {}",
                          resizing_part_->name, part.name, base_.size, size_, size);
      }
      if (resizing_part_ != nullptr && size < size_) continue;
      resizing_part_ = &part;
      size_ = size;
    }
    return {};
  }

  // If the base has been compacted, every part has the same former extents, which the set stores once.
  Status add_changes(size_t part_index) EXCLUDES(mutex_) {
    const auto edits = TRY(list_change_edits(trees_, base_, parts_[part_index].revision, context_));
    const MutexLock lock(mutex_);
    for (const RangeEdit& edit : edits) changes_.insert({edit, part_index});
    return check_edit_count(changes_.size());
  }

  Status add_edits(std::span<const RangeEdit> edits) EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    edits_.insert(edits_.end(), edits.begin(), edits.end());
    return check_edit_count(edits_.size());
  }

  // Adds the edits of the ranges that have one source, and returns the other ranges.
  Result<std::vector<Overlap>> separate_changes(const std::set<Change>& changes) EXCLUDES(mutex_) {
    std::vector<Overlap> overlaps;
    std::vector<const Change*> active;
    size_t overlapping_count = 0;
    uint64_t offset = 0;
    for (auto next = changes.begin(); next != changes.end() || !active.empty();) {
      if (active.empty()) offset = next->edit.range.offset;
      for (; next != changes.end() && next->edit.range.offset == offset; ++next) active.push_back(&*next);
      uint64_t end =
          std::min(next == changes.end() ? UINT64_MAX : next->edit.range.offset, offset < size_ ? size_ : UINT64_MAX);
      std::vector<const Change*> distinct;
      for (const Change* change : active) {
        end = std::min(end, change->edit.range.end());
        if (!std::ranges::contains(distinct, change->get_source(), &Change::get_source)) distinct.push_back(change);
      }
      if (distinct.size() == 1 && offset < size_) {
        TRY(add_edits(std::array{clip_edit(distinct.front()->edit, {offset, end - offset})}));
      } else {
        end = std::min(end, offset + kComparisonSize);
        TRY(check_edit_count(overlapping_count += distinct.size()));
        overlaps.push_back({{offset, end - offset}, std::move(distinct)});
      }
      offset = end;
      std::erase_if(active, [&](const Change* change) { return change->edit.range.end() == offset; });
    }
    return overlaps;
  }

  Result<std::vector<uint8_t>> read_range(std::span<const Extent> extents, ByteRange range) const {
    std::vector<uint8_t> bytes(range.length);
    if (!extents.empty()) TRY(reader_(extents, range.offset, bytes));
    return bytes;
  }

  // Returns for each byte the change that gives it a new value, or null.
  Result<std::vector<const Change*>> find_writers(const Overlap& overlap) const {
    const ByteRange range = overlap.range;
    const auto base_bytes = TRY(read_range(TRY(trees_.find_extents(base_, range, context_)), range));
    auto merged_bytes = base_bytes;
    std::vector<const Change*> writers(range.length);
    for (const Change* change : overlap.changes) {
      const RangeEdit edit = clip_edit(change->edit, range);
      std::vector<Extent> extents;
      if (edit.chunk) extents.push_back({range, *edit.chunk, edit.chunk_offset});
      const auto bytes = TRY(read_range(extents, range));
      for (size_t index = 0; index < range.length; ++index) {
        if (bytes[index] == base_bytes[index] || bytes[index] == merged_bytes[index]) continue;
        if (writers[index] != nullptr || range.offset >= size_) {
          const MergePart& other = writers[index] != nullptr ? parts_[writers[index]->part_index] : *resizing_part_;
          return make_error(ErrorCode::kConflict, "{} and {} change the byte at offset {} differently", other.name,
                            parts_[change->part_index].name, range.offset + index);
        }
        writers[index] = change;
        merged_bytes[index] = bytes[index];
      }
    }
    return writers;
  }

  // Every change has the right value of a byte without a writer, so that byte joins the run before it.
  Status resolve_overlap(const Overlap& overlap) EXCLUDES(mutex_) {
    const std::vector<const Change*> writers = TRY(find_writers(overlap));
    std::vector<RangeEdit> edits;
    const auto is_set = [](const Change* writer) { return writer != nullptr; };
    auto begin = writers.begin();
    for (auto first = std::ranges::find_if(writers, is_set); first != writers.end(); begin = first) {
      const Change* writer = *first;
      first = std::find_if(first, writers.end(), [&](const Change* other) { return is_set(other) && other != writer; });
      const uint64_t offset = overlap.range.offset + (begin - writers.begin());
      edits.push_back(clip_edit(writer->edit, {offset, static_cast<uint64_t>(first - begin)}));
    }
    return add_edits(edits);
  }

  ExtentTrees& trees_;
  const Revision& base_;
  const std::span<const MergePart> parts_;
  const ExtentReader& reader_;
  const CallContext& context_;
  uint64_t size_ = base_.size;
  const MergePart* resizing_part_ = nullptr;  // The part that has `size_`, unless the base has.
  Mutex mutex_;
  std::set<Change> changes_ GUARDED_BY(mutex_);
  std::vector<RangeEdit> edits_ GUARDED_BY(mutex_);
};

}  // namespace

Result<MergedChanges> merge_revisions(ExtentTrees& trees, const Revision& base, std::span<const MergePart> parts,
                                      const ExtentReader& reader, ThreadPool& pool, const CallContext& context) {
  return Merger(trees, base, parts, reader, context).merge_parts(pool);
}

}  // namespace sparsefs::format
