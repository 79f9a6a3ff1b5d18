#pragma once

#include <algorithm>
#include <concepts>
#include <map>
#include <optional>
#include <vector>

#include "base/units.h"

namespace sparsefs {

// A value that describes consecutive bytes: advance(n) describes the same bytes without the first n.
template <typename T>
concept RangeValue = std::equality_comparable<T> && requires(const T value, uint64_t count) {
  { value.advance(count) } -> std::same_as<T>;
};

// Maps disjoint byte ranges to values. Adjacent ranges merge when one value continues the other. An update takes
// O(log n) time plus the time to drop the ranges that it replaces. Not thread-safe.
template <RangeValue Value>
class RangeMap {
 public:
  void assign(ByteRange range, Value value) {
    if (range.length == 0) return;
    const auto next = erase_and_find_next(range);
    auto current = ranges_.emplace_hint(next, range.offset, Slot{range.length, std::move(value)});
    byte_count_ += range.length;
    merge_with_next(current);
    if (current != ranges_.begin()) merge_with_next(std::prev(current));
  }

  void erase(ByteRange range) {
    if (range.length > 0) erase_and_find_next(range);
  }

  // Calls visitor(ByteRange, Value) for the mapped parts of `range`, clipped to it, in offset order.
  template <typename Visitor>
  void visit(ByteRange range, Visitor visitor) const {
    if (range.length == 0) return;
    for (auto it = find_first_overlap(range.offset); it != ranges_.end() && it->first < range.end(); ++it) {
      const uint64_t begin = std::max(it->first, range.offset);
      const uint64_t end = std::min(get_end(*it), range.end());
      visitor(ByteRange{begin, end - begin}, it->second.value.advance(begin - it->first));
    }
  }

  // Returns the unmapped parts of `range` in offset order.
  std::vector<ByteRange> find_gaps(ByteRange range) const {
    std::vector<ByteRange> gaps;
    uint64_t position = range.offset;
    visit(range, [&](ByteRange mapped, const Value&) {
      if (mapped.offset > position) gaps.push_back({position, mapped.offset - position});
      position = mapped.end();
    });
    if (position < range.end()) gaps.push_back({position, range.end() - position});
    return gaps;
  }

  bool overlaps(ByteRange range) const {
    const auto it = find_first_overlap(range.offset);
    return range.length > 0 && it != ranges_.end() && it->first < range.end();
  }

  // Returns the first mapped range that ends after `offset`, without its part before `offset`.
  std::optional<ByteRange> find_next_range(uint64_t offset) const {
    const auto it = find_first_overlap(offset);
    if (it == ranges_.end()) return std::nullopt;
    const uint64_t begin = std::max(it->first, offset);
    return ByteRange{begin, get_end(*it) - begin};
  }

  bool empty() const { return ranges_.empty(); }
  size_t range_count() const { return ranges_.size(); }
  uint64_t byte_count() const { return byte_count_; }

 private:
  struct Slot {
    uint64_t length;
    Value value;
  };
  using Ranges = std::map<uint64_t, Slot>;

  static uint64_t get_end(const Ranges::value_type& entry) { return entry.first + entry.second.length; }

  // Returns the first range that ends after `offset`.
  Ranges::const_iterator find_first_overlap(uint64_t offset) const {
    const auto next = ranges_.upper_bound(offset);
    return next != ranges_.begin() && get_end(*std::prev(next)) > offset ? std::prev(next) : next;
  }

  // Makes `offset` a boundary, and returns the first range that starts at or after it.
  Ranges::iterator split_at(uint64_t offset) {
    const auto next = ranges_.lower_bound(offset);
    if (next == ranges_.begin() || get_end(*std::prev(next)) <= offset) return next;
    auto& [start, slot] = *std::prev(next);
    const uint64_t head_length = offset - start;
    Slot tail{slot.length - head_length, slot.value.advance(head_length)};
    slot.length = head_length;
    return ranges_.emplace_hint(next, offset, std::move(tail));
  }

  Ranges::iterator erase_and_find_next(ByteRange range) {
    const auto first = split_at(range.offset);
    if (first == ranges_.end() || first->first >= range.end()) return first;
    const auto last = split_at(range.end());
    for (auto it = first; it != last; ++it) byte_count_ -= it->second.length;
    return ranges_.erase(first, last);
  }

  void merge_with_next(Ranges::iterator current) {
    const auto next = std::next(current);
    if (next == ranges_.end() || get_end(*current) != next->first) return;
    if (current->second.value.advance(current->second.length) != next->second.value) return;
    current->second.length += next->second.length;
    ranges_.erase(next);
  }

  Ranges ranges_;
  uint64_t byte_count_ = 0;
};

// The value of a map that only records membership.
struct Covered {
  Covered advance(uint64_t) const { return {}; }
  bool operator==(const Covered&) const = default;
};
using RangeSet = RangeMap<Covered>;

}  // namespace sparsefs
