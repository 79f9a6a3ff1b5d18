#include "store_server/index_loader.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <ranges>

namespace sparsefs::store_server {
namespace {

constexpr uint64_t kIndexReadSize = 4 * kMiB;
constexpr size_t kGroupShardCount = 256;
constexpr size_t kConcurrency = 8;
constexpr size_t kPrefetchDistance = 16 * kIndexEntrySize;

struct RecordExtent {
  uint64_t offset;
  uint32_t length;
  uint32_t slot;
};

class IndexLoader {
 public:
  IndexLoader(const File& file, uint64_t slot_count, ThreadPool& pool)
      : file_(file),
        pool_(pool),
        slot_states_(slot_count, SlotState::kFree),
        positions_(std::min(slot_count * kIndexEntrySize / kIndexReadSize + 1, kConcurrency),
                   std::vector<uint32_t>(store::kGroupCount)) {}

  Result<LoadedSpace> run(const std::array<uint64_t, kDataFileCount>& data_file_sizes, FragmentIndex& index) {
    TRY(pool_.run_parallel(positions_.size(), kConcurrency, [&](size_t part) { return count_entries(part); }));
    run_in_parallel(kGroupShardCount,
                    [&](size_t shard) { allocate_groups(store::get_group_shard(shard, kGroupShardCount)); });
    TRY(pool_.run_parallel(positions_.size(), kConcurrency, [&](size_t part) { return read_entries(part); }));
    run_in_parallel(kDataFileCount, [&](size_t file) {
      extents_[file] = collect_extents(file);
      reject_invalid_extents(extents_[file], data_file_sizes[file]);
    });
    run_in_parallel(kGroupShardCount,
                    [&](size_t shard) { load_groups(store::get_group_shard(shard, kGroupShardCount), index); });
    LoadedSpace space{.slot_allocator = ExtentAllocator(slot_states_.size())};
    run_in_parallel(kDataFileCount, [&](size_t file) { space.data_files[file] = measure_space(extents_[file]); });
    for (uint32_t slot = 0; slot < slot_states_.size(); ++slot) {
      if (slot_states_[slot] != SlotState::kUsed) space.slot_allocator.release({slot, 1});
      if (slot_states_[slot] == SlotState::kRejected) space.rejected_slots.push_back(slot);
    }
    return space;
  }

 private:
  enum class SlotState : uint8_t { kFree, kUsed, kRejected };

  void run_in_parallel(size_t count, const std::function<void(size_t)>& function) {
    std::ignore = pool_.run_parallel(count, positions_.size(), [&](size_t index) {
      function(index);
      return Status();
    });
  }

  // Calls visitor(slot, bytes, later_bytes) for each entry in one part of the file that is not all zeros.
  template <typename Visitor>
  Status visit_entries(size_t part, Visitor visitor) const {
    const Buffer buffer = Buffer::allocate(kIndexReadSize);
    const auto get_offset = [&](size_t index) {
      return slot_states_.size() * index / positions_.size() * kIndexEntrySize;
    };
    for (uint64_t start = get_offset(part), end = get_offset(part + 1); start < end; start += kIndexReadSize) {
      const auto block = buffer.span().first(std::min(kIndexReadSize, end - start));
      TRY(file_.read_at(start, block));
      for (size_t offset = 0; offset < block.size(); offset += kIndexEntrySize) {
        const ByteSpan bytes = block.subspan(offset, kIndexEntrySize);
        if (std::ranges::equal(bytes, kEmptyIndexEntry)) continue;
        visitor((start + offset) / kIndexEntrySize, bytes,
                block.subspan(std::min(offset + kPrefetchDistance, block.size() - kIndexEntrySize)));
      }
    }
    return {};
  }

  Status count_entries(size_t part) {
    return visit_entries(part,
                         [&](uint32_t, ByteSpan bytes, ByteSpan) { ++positions_[part][peek_placement_group(bytes)]; });
  }

  // Turns the counts in `positions_` into the positions at which each part's entries begin.
  void allocate_groups(store::GroupRange groups) {
    for (uint32_t group = groups.begin; group < groups.end; ++group) {
      uint32_t size = 0;
      for (std::vector<uint32_t>& positions : positions_) size += std::exchange(positions[group], size);
      groups_[group].assign(size, IndexedFragment({}, {.file_index = kDataFileCount}));
    }
  }

  Status read_entries(size_t part) {
    std::vector<uint32_t>& positions = positions_[part];
    return visit_entries(part, [&](uint32_t slot, ByteSpan bytes, ByteSpan later_bytes) {
      // Consecutive entries go to unrelated pages.
      const uint32_t later_group = peek_placement_group(later_bytes);
      __builtin_prefetch(groups_[later_group].data() + positions[later_group], 1);
      const std::optional<IndexEntry> entry = decode_index_entry(bytes);
      if (!entry) {
        spdlog::warn("entry {} of the fragment index is damaged; repair will rebuild its fragment", slot);
        return;
      }
      const uint32_t group = peek_placement_group(bytes);
      groups_[group].at(positions[group]++) = {entry->id,
                                               {entry->offset, {}, slot, entry->file_index, entry->is_damaged}};
      slot_states_[slot] = SlotState::kUsed;
    });
  }

  std::vector<RecordExtent> collect_extents(size_t file_index) const {
    std::vector<RecordExtent> extents;
    for (const IndexedFragment& fragment : groups_ | std::views::join) {
      const Location& location = fragment.location;
      if (location.file_index == file_index)
        extents.emplace_back(location.offset, fragment.get_extent().length, location.slot);
    }
    std::ranges::sort(extents, {}, &RecordExtent::offset);
    return extents;
  }

  // An entry past the end of its file belongs to a data file that was deleted or truncated.
  void reject_invalid_extents(std::span<const RecordExtent> extents, uint64_t file_size) {
    uint64_t end = 0;
    for (const auto [offset, length, slot] : extents) {
      if (offset < end || offset + length > file_size) {
        slot_states_[slot] = SlotState::kRejected;
      } else {
        end = offset + length;
      }
    }
  }

  // A crash while a fragment is being replaced leaves two entries.
  void load_groups(store::GroupRange groups, FragmentIndex& index) {
    for (uint32_t group = groups.begin; group < groups.end; ++group) {
      std::erase_if(groups_[group], [&](const IndexedFragment& fragment) {
        return fragment.location.file_index == kDataFileCount ||
               slot_states_[fragment.location.slot] == SlotState::kRejected;
      });
      for (const IndexedFragment& surplus : index.load_group(group, std::move(groups_[group])))
        slot_states_[surplus.location.slot] = SlotState::kRejected;
    }
  }

  LoadedSpace::DataFile measure_space(std::span<const RecordExtent> extents) const {
    LoadedSpace::DataFile file;
    for (const auto [offset, length, slot] : extents) {
      if (slot_states_[slot] == SlotState::kRejected) continue;
      if (offset > file.end) file.gaps.push_back({file.end, offset - file.end});
      file.end = offset + length;
      file.used_bytes += length;
      ++file.record_count;
    }
    return file;
  }

  const File& file_;
  ThreadPool& pool_;
  std::vector<SlotState> slot_states_;            // In each parallel step, an element is accessed by one thread.
  std::vector<std::vector<uint32_t>> positions_;  // In `groups_`, by part of the file and group.
  // The element of a damaged entry keeps the file index kDataFileCount.
  std::vector<std::vector<IndexedFragment>> groups_{store::kGroupCount};
  std::array<std::vector<RecordExtent>, kDataFileCount> extents_;
};

}  // namespace

Result<LoadedSpace> load_index(const File& index_file, const std::array<uint64_t, kDataFileCount>& data_file_sizes,
                               ThreadPool& pool, FragmentIndex& index) {
  const off_t file_size = ::lseek(index_file.descriptor(), 0, SEEK_END);
  if (file_size < 0) return make_system_error("cannot get the size of the fragment index");
  return IndexLoader(index_file, file_size / kIndexEntrySize, pool).run(data_file_sizes, index);
}

}  // namespace sparsefs::store_server
