#include "store_server/index_loader.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>

namespace sparsefs::store_server {
namespace {

constexpr uint64_t kIndexReadSize = 4 * kMiB;
constexpr size_t kGroupShardCount = 256;
constexpr size_t kConcurrency = 8;

struct RecordExtent {
  uint64_t offset;
  uint32_t length;
  uint32_t slot;
};

class IndexLoader {
 public:
  IndexLoader(const File& file, uint64_t slot_count, ThreadPool& pool)
      : file_(file), pool_(pool), slot_states_(slot_count, SlotState::kFree) {}

  Result<LoadedSpace> run(const std::array<uint64_t, kDataFileCount>& data_file_sizes, FragmentIndex& index) {
    TRY(reserve_groups());
    TRY(read_entries());
    run_in_parallel(kDataFileCount,
                    [&](size_t file) { reject_invalid_extents(extents_[file], data_file_sizes[file]); });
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
    const size_t concurrency = slot_states_.size() * kIndexEntrySize > kIndexReadSize ? kConcurrency : 1;
    std::ignore = pool_.run_parallel(count, concurrency, [&](size_t index) {
      function(index);
      return Status();
    });
  }

  // Calls visitor(slot, bytes) for each entry that is not all zeros.
  template <typename Visitor>
  Status visit_entries(Visitor visitor) const {
    const Buffer buffer = Buffer::allocate(kIndexReadSize);
    const uint64_t size = slot_states_.size() * kIndexEntrySize;
    for (uint64_t offset = 0; offset < size; offset += kIndexEntrySize) {
      if (offset % kIndexReadSize == 0)
        TRY(file_.read_at(offset, buffer.span().first(std::min(kIndexReadSize, size - offset))));
      const ByteSpan bytes = buffer.span().subspan(offset % kIndexReadSize, kIndexEntrySize);
      if (!std::ranges::equal(bytes, kEmptyIndexEntry)) visitor(offset / kIndexEntrySize, bytes);
    }
    return {};
  }

  // Growing the groups instead would fragment the heap, and nearly double the node's memory.
  Status reserve_groups() {
    std::vector<uint32_t> counts(store::kGroupCount);
    TRY(visit_entries([&](uint32_t, ByteSpan bytes) { ++counts[peek_placement_group(bytes)]; }));
    for (uint32_t group = 0; group < store::kGroupCount; ++group) groups_[group].reserve(counts[group]);
    return {};
  }

  Status read_entries() {
    return visit_entries([&](uint32_t slot, ByteSpan bytes) {
      const std::optional<IndexEntry> entry = decode_index_entry(bytes);
      if (!entry) {
        spdlog::warn("entry {} of the fragment index is damaged; repair will rebuild its fragment", slot);
        return;
      }
      const IndexedFragment fragment(entry->id, {entry->offset, {}, slot, entry->file_index, entry->is_damaged});
      groups_[store::get_placement_group(fragment.key.id)].push_back(fragment);
      extents_[entry->file_index].emplace_back(entry->offset, fragment.get_extent().length, slot);
      slot_states_[slot] = SlotState::kUsed;
    });
  }

  // An entry past the end of its file belongs to a data file that was deleted or truncated.
  void reject_invalid_extents(std::vector<RecordExtent>& extents, uint64_t file_size) {
    std::ranges::sort(extents, {}, &RecordExtent::offset);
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
        return slot_states_[fragment.location.slot] == SlotState::kRejected;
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
  std::vector<SlotState> slot_states_;  // In each parallel step, an element is accessed by one thread.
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
