#include "store_server/fragment_index.h"

#include <algorithm>
#include <ranges>

namespace sparsefs::store_server {
namespace {

uint16_t get_tag(const format::ChunkKey& key) { return key.id.bytes[2] << 8 | key.id.bytes[3]; }
uint32_t get_tag_cell(uint16_t tag) { return tag >> 10; }

FragmentShape get_shape(const store::FragmentId& id) {
  return {id.layout.scheme, static_cast<uint8_t>((id.layout.chunk.length - 1) / format::kBlockSize + 1), id.index};
}

store::StoredFragment describe_fragment(const IndexedFragment& fragment, SteadyClock::time_point now) {
  const SteadyClock::time_point write_time = fragment.location.write_time;
  return {fragment.get_id(), fragment.location.is_damaged,
          write_time == SteadyClock::time_point() ? Duration::max()
                                                  : std::chrono::floor<Duration>(now - std::min(now, write_time))};
}

void sort_fragments(std::span<store::StoredFragment> fragments) {
  std::ranges::sort(fragments, std::less(), &store::StoredFragment::id);
}

// Doubling would waste gigabytes on a large node.
template <typename Element>
void append_with_small_growth(std::vector<Element>& elements, const Element& element) {
  if (elements.size() == elements.capacity()) elements.reserve(elements.size() + elements.size() / 8 + 1);
  elements.push_back(element);
}

template <typename Element>
void erase_unordered(std::vector<Element>& elements, size_t position) {
  elements[position] = elements.back();
  elements.pop_back();
  if (elements.size() < elements.capacity() / 2) elements.shrink_to_fit();
}

// Returns the positions of `fragments` in the order of FragmentId, the intact one of two equal IDs first.
std::vector<uint32_t> sort_positions(std::span<const IndexedFragment> fragments) {
  std::vector<std::pair<uint16_t, uint32_t>> order;
  order.reserve(fragments.size());
  for (const IndexedFragment& fragment : fragments) order.emplace_back(get_tag(fragment.key), order.size());
  std::ranges::sort(order, [&](const auto& left, const auto& right) {
    if (left.first != right.first) return left.first < right.first;
    const IndexedFragment& first = fragments[left.second];
    const IndexedFragment& second = fragments[right.second];
    return first.get_id() == second.get_id() ? first.location.is_damaged < second.location.is_damaged
                                             : first.get_id() < second.get_id();
  });
  const auto positions = order | std::views::values;
  return {positions.begin(), positions.end()};
}

}  // namespace

ByteRange IndexedFragment::get_extent() const {
  return {location.offset, (get_id().get_record_size() + kPageSize - 1) / kPageSize * kPageSize};
}

size_t FragmentIndex::Group::find_chunk(const format::ChunkKey& key, size_t start) const {
  for (size_t position = start;; ++position) {
    position = std::find(tags.begin() + position, tags.end(), get_tag(key)) - tags.begin();
    if (position == tags.size() || fragments[position].key == key) return position;
  }
}

std::optional<size_t> FragmentIndex::Group::find_fragment(const store::FragmentId& id) const {
  const format::ChunkKey& key = id.layout.chunk.key;
  for (size_t position = find_chunk(key, 0); position < tags.size(); position = find_chunk(key, position + 1)) {
    if (fragments[position].get_id() == id) return position;
  }
  return std::nullopt;
}

std::vector<store::StoredFragment> FragmentIndex::Group::list_chunk(const format::ChunkKey& key) const {
  std::vector<store::StoredFragment> output;
  for (size_t position = find_chunk(key, 0); position < tags.size(); position = find_chunk(key, position + 1)) {
    output.push_back(describe_fragment(fragments[position], SteadyClock::now()));
  }
  sort_fragments(output);
  return output;
}

void FragmentIndex::Group::append_cells(uint64_t cell_mask, std::vector<store::StoredFragment>& output) const {
  const SteadyClock::time_point now = SteadyClock::now();
  for (size_t position = 0; position < tags.size(); ++position) {
    if (cell_mask >> get_tag_cell(tags[position]) & 1) output.push_back(describe_fragment(fragments[position], now));
  }
}

void FragmentIndex::Group::count_shape(const store::FragmentId& id, int change) {
  const FragmentShape shape = get_shape(id);
  auto entry = std::ranges::find(shape_counts, shape, &std::pair<FragmentShape, uint32_t>::first);
  if (entry == shape_counts.end()) entry = shape_counts.insert(entry, {shape, 0});
  entry->second += change;
  if (entry->second == 0) shape_counts.erase(entry);
}

template <typename Change>
uint64_t FragmentIndex::change_chunk(Group& group, const format::ChunkKey& key, Change change) {
  const uint64_t old_digest = store::compute_group_digest(group.list_chunk(key));
  change();
  const uint64_t difference = old_digest - store::compute_group_digest(group.list_chunk(key));
  group.digest -= difference;
  ++counters_.change_count;
  return difference;
}

template <typename Visitor>
void FragmentIndex::visit_sweeps(uint32_t group, uint64_t sweep_cutoff, Visitor visitor) const {
  for (auto sweep = sweeps_.lower_bound(sweep_cutoff); sweep != sweeps_.end(); ++sweep) {
    if (const auto swept = sweep->second.find(group); swept != sweep->second.end()) visitor(swept->second);
  }
}

std::vector<IndexedFragment> FragmentIndex::load_group(uint32_t group, std::vector<IndexedFragment> fragments) {
  std::vector<IndexedFragment> surplus;
  if (fragments.empty()) return surplus;
  const std::vector<IndexedFragment> unsorted = fragments;
  auto loaded = std::make_unique<Group>(std::move(fragments));
  loaded->fragments.clear();
  loaded->tags.reserve(unsorted.size());
  std::vector<store::StoredFragment> sorted;
  sorted.reserve(unsorted.size());
  Counters counters;
  for (const uint32_t position : sort_positions(unsorted)) {
    const IndexedFragment& fragment = unsorted[position];
    if (!sorted.empty() && sorted.back().id == fragment.get_id()) {
      surplus.push_back(fragment);
      continue;
    }
    sorted.push_back(describe_fragment(fragment, {}));
    loaded->fragments.push_back(fragment);
    loaded->tags.push_back(get_tag(fragment.key));
    loaded->count_shape(sorted.back().id, 1);
    counters.damaged_count += fragment.location.is_damaged;
    counters.has_chunks_without_parity |= fragment.scheme.parity_fragments == 0;
  }
  loaded->digest = store::compute_group_digest(sorted);
  MutexLock lock(mutex_);
  groups_[group] = std::move(loaded);
  counters_.damaged_count += counters.damaged_count;
  counters_.has_chunks_without_parity |= counters.has_chunks_without_parity;
  return surplus;
}

std::optional<IndexedFragment> FragmentIndex::insert(const IndexedFragment& fragment) {
  MutexLock lock(mutex_);
  std::unique_ptr<Group>& group = groups_[store::get_placement_group(fragment.key.id)];
  if (!group) group = std::make_unique<Group>();
  std::optional<IndexedFragment> replaced;
  change_chunk(*group, fragment.key, [&] {
    if (const std::optional<size_t> position = group->find_fragment(fragment.get_id())) {
      replaced = std::exchange(group->fragments[*position], fragment);
      return;
    }
    append_with_small_growth(group->fragments, fragment);
    append_with_small_growth(group->tags, get_tag(fragment.key));
    group->count_shape(fragment.get_id(), 1);
  });
  counters_.damaged_count += fragment.location.is_damaged;
  counters_.damaged_count -= replaced && replaced->location.is_damaged;
  counters_.has_chunks_without_parity |= fragment.scheme.parity_fragments == 0;
  return replaced;
}

std::optional<IndexedFragment> FragmentIndex::erase(const store::FragmentId& id, uint64_t sweep_sequence) {
  const format::ChunkKey& key = id.layout.chunk.key;
  MutexLock lock(mutex_);
  std::unique_ptr<Group>& group = groups_[store::get_placement_group(key.id)];
  const std::optional<size_t> found = group ? group->find_fragment(id) : std::nullopt;
  if (!found) return std::nullopt;
  const size_t position = *found;
  const IndexedFragment fragment = group->fragments[position];
  const uint64_t digest = change_chunk(*group, key, [&] {
    erase_unordered(group->fragments, position);
    erase_unordered(group->tags, position);
    group->count_shape(id, -1);
  });
  if (group->fragments.empty()) group.reset();
  counters_.damaged_count -= fragment.location.is_damaged;
  if (sweep_sequence != 0) {
    SweptGroup& swept = sweeps_[sweep_sequence][store::get_placement_group(key.id)];
    append_with_small_growth(swept.tombstones, {store::hash_swept_key(key), digest});
    swept.digest += digest;
    if (sweeps_.size() > store::kRememberedSweepCount) sweeps_.erase(sweeps_.begin());
  }
  return fragment;
}

bool FragmentIndex::mark_damaged(const store::FragmentId& id, SteadyClock::time_point write_time) {
  MutexLock lock(mutex_);
  Group* group = find_group(id.layout.chunk.key);
  const std::optional<size_t> position = group ? group->find_fragment(id) : std::nullopt;
  if (!position) return false;
  Location& location = group->fragments[*position].location;
  if (location.write_time != write_time || location.is_damaged) return false;
  change_chunk(*group, id.layout.chunk.key, [&] { location.is_damaged = true; });
  ++counters_.damaged_count;
  return true;
}

std::optional<Location> FragmentIndex::find(const store::FragmentId& id) const {
  MutexLock lock(mutex_);
  const Group* group = find_group(id.layout.chunk.key);
  const std::optional<size_t> position = group ? group->find_fragment(id) : std::nullopt;
  if (!position) return std::nullopt;
  return group->fragments[*position].location;
}

std::vector<store::StoredFragment> FragmentIndex::locate_chunk(const format::ChunkKey& key) const {
  MutexLock lock(mutex_);
  const Group* group = find_group(key);
  return group ? group->list_chunk(key) : std::vector<store::StoredFragment>();
}

std::vector<store::StoredFragment> FragmentIndex::list_groups(store::GroupRange groups) const {
  std::vector<store::StoredFragment> output;
  for (uint32_t group = groups.begin; group < std::min(groups.end, store::kGroupCount); ++group) {
    std::vector<IndexedFragment> fragments;
    if (MutexLock lock(mutex_); groups_[group]) fragments = groups_[group]->fragments;
    if (fragments.empty()) continue;
    const SteadyClock::time_point now = SteadyClock::now();
    for (const uint32_t position : sort_positions(fragments))
      output.push_back(describe_fragment(fragments[position], now));
  }
  return output;
}

void FragmentIndex::append_cells(store::GroupCells cells, uint64_t sweep_cutoff, store::CellListing& listing) const {
  MutexLock lock(mutex_);
  if (groups_[cells.group]) groups_[cells.group]->append_cells(cells.cell_mask, listing.fragments);
  visit_sweeps(cells.group, sweep_cutoff, [&](const SweptGroup& swept) {
    for (const auto [key_hash, digest] : swept.tombstones) {
      if (cells.cell_mask >> store::get_swept_key_cell(key_hash) & 1) listing.swept_keys.push_back(key_hash);
    }
  });
}

IndexSummary FragmentIndex::summarize_group(uint32_t group, std::span<const uint64_t> sweep_cutoffs) const {
  IndexSummary summary;
  MutexLock lock(mutex_);
  if (groups_[group]) {
    std::fill_n(summary.digests.begin(), sweep_cutoffs.size() + 1, groups_[group]->digest);
    const auto shapes = groups_[group]->shape_counts | std::views::keys;
    summary.shapes.assign(shapes.begin(), shapes.end());
  }
  for (size_t index = 0; index < sweep_cutoffs.size(); ++index) {
    visit_sweeps(group, sweep_cutoffs[index],
                 [&](const SweptGroup& swept) { summary.digests[index + 1] += swept.digest; });
  }
  return summary;
}

std::vector<IndexSummary> FragmentIndex::summarize_cells(uint32_t group,
                                                         std::span<const uint64_t> sweep_cutoffs) const {
  std::vector<IndexSummary> summaries(store::kCellsPerGroup);
  const auto get_cell = [](const store::StoredFragment& fragment) {
    return store::get_group_cell(fragment.id.layout.chunk.key.id);
  };
  const auto have_same_cell = [&](const auto& left, const auto& right) { return get_cell(left) == get_cell(right); };
  // A fragment that is swept between this listing and the lock below counts twice, which only unbalances its cell.
  const std::vector<store::StoredFragment> fragments = list_groups({group, group + 1});
  for (const auto cell_fragments : fragments | std::views::chunk_by(have_same_cell)) {
    IndexSummary& summary = summaries[get_cell(cell_fragments.front())];
    std::fill_n(summary.digests.begin(), sweep_cutoffs.size() + 1, store::compute_group_digest(cell_fragments));
    for (const store::StoredFragment& fragment : cell_fragments) {
      const FragmentShape shape = get_shape(fragment.id);
      if (!std::ranges::contains(summary.shapes, shape)) summary.shapes.push_back(shape);
    }
  }
  MutexLock lock(mutex_);
  for (size_t index = 0; index < sweep_cutoffs.size(); ++index) {
    visit_sweeps(group, sweep_cutoffs[index], [&](const SweptGroup& swept) {
      for (const auto [key_hash, digest] : swept.tombstones)
        summaries[store::get_swept_key_cell(key_hash)].digests[index + 1] += digest;
    });
  }
  return summaries;
}

FragmentIndex::Counters FragmentIndex::get_counters() const {
  MutexLock lock(mutex_);
  return counters_;
}

std::vector<uint64_t> FragmentIndex::list_sweep_sequences() const {
  MutexLock lock(mutex_);
  const auto sequences = sweeps_ | std::views::keys;
  return {sequences.begin(), sequences.end()};
}

}  // namespace sparsefs::store_server
