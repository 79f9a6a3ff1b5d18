#pragma once

#include <map>
#include <unordered_map>

#include "base/mutex.h"
#include "store/cluster/group_summary.h"

namespace sparsefs::store_server {

struct Location {
  uint64_t offset = 0;
  // Differs between two writes of one fragment. The clock's epoch for an entry that was loaded at the start.
  SteadyClock::time_point write_time;
  uint32_t slot = 0;  // In the index file.
  uint8_t file_index = 0;
  bool is_damaged = false;
};

// A fragment ID and its location, without the padding and the unused fields of a FragmentId.
struct IndexedFragment {
  IndexedFragment(const store::FragmentId& id, const Location& initial_location)
      : key(id.layout.chunk.key),
        chunk_length(id.layout.chunk.length),
        scheme(id.layout.scheme),
        index(id.index),
        location(initial_location) {}

  store::FragmentId get_id() const { return {{{key, chunk_length}, scheme}, index}; }
  // The pages of the data file that the record occupies.
  ByteRange get_extent() const;

  format::ChunkKey key;
  uint32_t chunk_length;
  store::ErasureScheme scheme;
  uint8_t index;
  Location location;
};

// With its placement group, this determines where a fragment belongs.
struct FragmentShape {
  store::ErasureScheme scheme;
  uint8_t block_count = 0;  // Counts the blocks of the whole chunk.
  uint8_t index = 0;

  bool operator==(const FragmentShape&) const = default;
};

// Describes a placement group or one of its cells.
struct IndexSummary {
  store::Digests digests{};
  std::vector<FragmentShape> shapes;  // Distinct.
};

// The fragments of one node in memory, by placement group. Each group's summary is updated with every change. No I/O.
// Thread-safe; no call holds the lock for more than one group.
class FragmentIndex {
 public:
  // Sets the fragments of an empty group. Returns the surplus ones if an ID repeats, and keeps an intact one.
  std::vector<IndexedFragment> load_group(uint32_t group, std::vector<IndexedFragment> fragments) EXCLUDES(mutex_);
  // Returns the entry that `fragment` replaces.
  std::optional<IndexedFragment> insert(const IndexedFragment& fragment) EXCLUDES(mutex_);
  // Leaves a tombstone unless `sweep_sequence` is 0.
  std::optional<IndexedFragment> erase(const store::FragmentId& id, uint64_t sweep_sequence) EXCLUDES(mutex_);
  // Returns false if the fragment is absent, has another `write_time`, or is marked already.
  bool mark_damaged(const store::FragmentId& id, SteadyClock::time_point write_time) EXCLUDES(mutex_);

  std::optional<Location> find(const store::FragmentId& id) const EXCLUDES(mutex_);
  // These two return the fragments in the order of FragmentId.
  std::vector<store::StoredFragment> locate_chunk(const format::ChunkKey& key) const EXCLUDES(mutex_);
  std::vector<store::StoredFragment> list_groups(store::GroupRange groups) const EXCLUDES(mutex_);
  void append_cells(store::GroupCells cells, uint64_t sweep_cutoff, store::CellListing& listing) const EXCLUDES(mutex_);

  // Takes constant time. `sweep_cutoffs` are as in SummaryRequest.
  IndexSummary summarize_group(uint32_t group, std::span<const uint64_t> sweep_cutoffs) const EXCLUDES(mutex_);
  // Scans the group, and returns one summary for each cell.
  std::vector<IndexSummary> summarize_cells(uint32_t group, std::span<const uint64_t> sweep_cutoffs) const
      EXCLUDES(mutex_);

  struct Counters {
    uint64_t damaged_count = 0;
    uint64_t change_count = 0;
    bool has_chunks_without_parity = false;  // At any time.
  };
  Counters get_counters() const EXCLUDES(mutex_);
  // Returns the sequences of the sweeps whose tombstones are kept.
  std::vector<uint64_t> list_sweep_sequences() const EXCLUDES(mutex_);

 private:
  // Unsorted, so that neither an insertion nor a deletion moves other entries. A lookup scans the tags.
  struct Group {
    std::vector<IndexedFragment> fragments;
    std::vector<uint16_t> tags;  // By position in `fragments`: two bytes of the chunk ID.
    std::vector<std::pair<FragmentShape, uint32_t>> shape_counts;
    uint64_t digest = 0;

    // Returns the position of the chunk's next fragment from `start` on, or fragments.size().
    size_t find_chunk(const format::ChunkKey& key, size_t start) const;
    std::optional<size_t> find_fragment(const store::FragmentId& id) const;
    std::vector<store::StoredFragment> list_chunk(const format::ChunkKey& key) const;
    void append_cells(uint64_t cell_mask, std::vector<store::StoredFragment>& output) const;
    void count_shape(const store::FragmentId& id, int change);
  };
  struct Tombstone {
    uint64_t key_hash;
    uint64_t digest;  // What the deletion subtracted from the group's digest.
  };
  struct SweptGroup {
    std::vector<Tombstone> tombstones;
    uint64_t digest = 0;  // Their sum.
  };

  // Runs `change`, which affects only the chunk `key`, and returns what that subtracted from the group's digest.
  template <typename Change>
  uint64_t change_chunk(Group& group, const format::ChunkKey& key, Change change) REQUIRES(mutex_);
  // Calls `visitor` with what each sweep from `sweep_cutoff` on has deleted in `group`.
  template <typename Visitor>
  void visit_sweeps(uint32_t group, uint64_t sweep_cutoff, Visitor visitor) const REQUIRES(mutex_);
  Group* find_group(const format::ChunkKey& key) const REQUIRES(mutex_) {
    return groups_[store::get_placement_group(key.id)].get();
  }

  mutable Mutex mutex_;
  std::vector<std::unique_ptr<Group>> groups_ GUARDED_BY(mutex_){store::kGroupCount};       // Null if empty.
  std::map<uint64_t, std::unordered_map<uint32_t, SweptGroup>> sweeps_ GUARDED_BY(mutex_);  // By sequence and group.
  Counters counters_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::store_server
