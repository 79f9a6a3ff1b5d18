// Ages the extent map of one file under delta cycles, and compares designs of compaction by the bytes that they rewrite
// and store. It models no I/O, and shares no code with the product, so that it can model designs that the product
// lacks. `python -m bench aging` measures the same quantities on a live cluster; see journal/compaction-cost.md.
//
// Usage: compaction_simulator FILE_MIB DISTRIBUTION DESIGN... Without arguments it lists the names.
#include <algorithm>
#include <cmath>
#include <cstdint>
#include <deque>
#include <map>
#include <print>
#include <random>
#include <ranges>
#include <span>
#include <string>
#include <utility>
#include <vector>

namespace {

constexpr int64_t kKiB = 1024;
constexpr int64_t kMiB = 1024 * kKiB;
constexpr int64_t kBlockSize = 64 * kKiB;
constexpr int64_t kWindowSize = 4 * kMiB;
constexpr int64_t kDataFragmentCount = 12;
constexpr int64_t kParityFragmentCount = 3;
constexpr double kCycleRatio = 0.03;
constexpr size_t kRetainedRevisionCount = 8;
constexpr int kWarmupCycleCount = 200;
constexpr int kMeasuredCycleCount = 200;

struct Distribution {
  double min_mib = 1;
  double max_mib = 16;
  bool is_logarithmic = false;
  double hot_write_ratio = 0;  // Of the deltas, those that go to the hot regions: 5% of the file, in runs of 256 MiB.
};

enum class Unit { kNone, kWindow, kChunk };
// What estimates how long the live bytes of a chunk would stay alive.
enum class Lifetime { kConstant, kChunkAge, kRegionAge };

struct Design {
  Unit unit = Unit::kChunk;
  double max_garbage_ratio = 0.45;
  double target_garbage_ratio = 0.38;
  Lifetime lifetime = Lifetime::kConstant;
  int64_t pack_size = 0;  // Moved extents share chunks of up to this size.
  int64_t chunk_size = kWindowSize;
  bool cuts_from_delta_start = false;  // Otherwise at multiples of `chunk_size` in the file.
  int64_t region_size = 64 * kMiB;
};

const std::map<std::string, Distribution> kDistributions = {
    {"uniform-1-16", {1, 16}},     {"log-1-16", {1, 16, true}},          {"4", {4, 4}},
    {"uniform-1-4", {1, 4}},       {"hot-log-1-16", {1, 16, true, 0.5}}, {"1", {1, 1}},
    {"hot-1", {1, 1, false, 0.5}}, {"very-hot-1", {1, 1, false, 0.9}}};

const std::map<std::string, Design> kDesigns = {
    {"none", {Unit::kNone}},
    {"windows", {Unit::kWindow}},
    {"windows-75", {Unit::kWindow, 0.75, 0.68}},
    {"none-1MiB", {.unit = Unit::kNone, .chunk_size = kMiB}},
    {"none-768KiB", {.unit = Unit::kNone, .chunk_size = 768 * kKiB, .cuts_from_delta_start = true}},
    {"chunks", {}},
    {"packed-384KiB", {.pack_size = 384 * kKiB}},
    {"packed-768KiB", {.pack_size = 768 * kKiB}},
    {"packed-4MiB", {.pack_size = 4 * kMiB}},
    {"chunk-age", {.lifetime = Lifetime::kChunkAge, .pack_size = 768 * kKiB}},
    {"region-age", {.lifetime = Lifetime::kRegionAge, .pack_size = 768 * kKiB}},
    {"product", {Unit::kChunk, 0.50, 0.45, Lifetime::kRegionAge, 768 * kKiB}},
    {"product-3MiB", {Unit::kChunk, 0.50, 0.45, Lifetime::kRegionAge, 768 * kKiB, 3 * kMiB}},
    {"product-1536KiB", {Unit::kChunk, 0.50, 0.45, Lifetime::kRegionAge, 768 * kKiB, 1536 * kKiB}},
    {"region-age-75", {Unit::kChunk, 0.75, 0.70, Lifetime::kRegionAge, 768 * kKiB}},
};

int64_t divide_rounding_up(int64_t value, int64_t divisor) { return (value + divisor - 1) / divisor; }

// A parity fragment is as long as the longest data fragment, which is a run of whole blocks.
int64_t add_parity(int64_t length) {
  const int64_t fragment_length = divide_rounding_up(length, kBlockSize * kDataFragmentCount) * kBlockSize;
  return length + kParityFragmentCount * std::min(length, fragment_length);
}

struct Totals {
  double written_bytes = 0;
  double rewritten_bytes = 0;
  double put_bytes = 0;  // With parity, like `freed_bytes`.
  double freed_bytes = 0;
  double put_count = 0;
};

class SimulatedFile {
 public:
  SimulatedFile(int64_t size, const Design& design) : size_(size), design_(design) { write_delta(0, size); }

  void write_delta(int64_t begin, int64_t end) {
    totals.written_bytes += static_cast<double>(end - begin);
    const int64_t origin = design_.cuts_from_delta_start ? begin : 0;
    while (begin < end) {
      const int64_t cut = std::min(end, origin + ((begin - origin) / design_.chunk_size + 1) * design_.chunk_size);
      assign_range(begin, cut, create_chunk(cut - begin));
      begin = cut;
    }
  }

  void finish_cycle() {
    if (design_.unit == Unit::kWindow) compact_windows();
    if (design_.unit == Unit::kChunk) compact_chunks();
    ++cycle_;
  }

  double get_garbage_ratio() const { return static_cast<double>(stored_bytes_ - size_) / static_cast<double>(size_); }
  size_t count_extents() const { return extents_.size(); }

  Totals totals;

 private:
  struct Chunk {
    int64_t length = 0;
    int64_t live_bytes = 0;
    int cycle = 0;
  };
  struct Extent {
    int64_t end = 0;
    size_t chunk_index = 0;
  };

  size_t create_chunk(int64_t length) {
    chunks_.push_back({length, 0, cycle_});
    stored_bytes_ += length;
    totals.put_bytes += static_cast<double>(add_parity(length));
    ++totals.put_count;
    return chunks_.size() - 1;
  }

  void split_extent(int64_t offset) {
    const auto next = extents_.upper_bound(offset);
    if (next == extents_.begin()) return;
    auto& [begin, extent] = *std::prev(next);
    if (begin == offset || extent.end <= offset) return;
    extents_.emplace_hint(next, offset, extent);
    extent.end = offset;
  }

  void assign_range(int64_t begin, int64_t end, size_t chunk_index) {
    split_extent(begin);
    split_extent(end);
    auto entry = extents_.lower_bound(begin);
    for (; entry != extents_.end() && entry->first < end; entry = extents_.erase(entry)) {
      Chunk& chunk = chunks_[entry->second.chunk_index];
      chunk.live_bytes -= entry->second.end - entry->first;
      if (chunk.live_bytes > 0) continue;
      stored_bytes_ -= chunk.length;
      totals.freed_bytes += static_cast<double>(add_parity(chunk.length));
    }
    extents_.emplace_hint(entry, begin, Extent{end, chunk_index});
    chunks_[chunk_index].live_bytes += end - begin;
  }

  // The rules of release 0.4.0.
  void compact_windows() {
    constexpr size_t kMaxChunkCount = 8;
    std::vector<std::pair<double, int64_t>> windows;
    for (int64_t offset = 0; offset < size_; offset += kWindowSize) {
      double garbage_bytes = 0;
      std::vector<size_t> indexes;
      for (auto entry = extents_.find(offset); entry != extents_.end() && entry->first < offset + kWindowSize;
           ++entry) {
        if (!std::ranges::contains(indexes, entry->second.chunk_index)) indexes.push_back(entry->second.chunk_index);
      }
      for (const size_t index : indexes) garbage_bytes += chunks_[index].length - chunks_[index].live_bytes;
      if (indexes.size() > kMaxChunkCount) {
        rewrite_window(offset);
      } else {
        windows.emplace_back(-garbage_bytes, offset);
      }
    }
    if (get_garbage_ratio() <= design_.max_garbage_ratio) return;
    std::ranges::sort(windows);
    for (const int64_t offset : windows | std::views::values) {
      if (get_garbage_ratio() <= design_.target_garbage_ratio) break;
      rewrite_window(offset);
    }
  }

  void rewrite_window(int64_t offset) {
    assign_range(offset, offset + kWindowSize, create_chunk(kWindowSize));
    totals.rewritten_bytes += kWindowSize;
  }

  // Returns the victims, by chunk index.
  std::vector<bool> select_chunks() const {
    std::vector<double> region_ages(divide_rounding_up(size_, design_.region_size));
    for (const auto& [begin, extent] : extents_) {
      region_ages[begin / design_.region_size] +=
          (extent.end - begin) * (cycle_ - chunks_[extent.chunk_index].cycle + 1);
    }
    std::vector<bool> is_seen(chunks_.size());
    std::vector<std::pair<double, size_t>> candidates;
    for (const auto& [begin, extent] : extents_) {
      const Chunk& chunk = chunks_[extent.chunk_index];
      if (is_seen[extent.chunk_index] || chunk.live_bytes == chunk.length) continue;
      is_seen[extent.chunk_index] = true;
      double lifetime = 1;
      if (design_.lifetime == Lifetime::kChunkAge) lifetime = cycle_ - chunk.cycle + 1;
      if (design_.lifetime == Lifetime::kRegionAge) lifetime = region_ages[begin / design_.region_size];
      candidates.emplace_back(-lifetime * (chunk.length - chunk.live_bytes) / chunk.live_bytes, extent.chunk_index);
    }
    std::ranges::sort(candidates);
    std::vector<bool> is_victim(chunks_.size());
    double excess_bytes = (get_garbage_ratio() - design_.target_garbage_ratio) * size_;
    for (const size_t index : candidates | std::views::values) {
      if (excess_bytes <= 0) break;
      is_victim[index] = true;
      excess_bytes -= chunks_[index].length - chunks_[index].live_bytes;
    }
    return is_victim;
  }

  void compact_chunks() {
    if (get_garbage_ratio() <= design_.max_garbage_ratio) return;
    const std::vector<bool> is_victim = select_chunks();
    std::vector<std::pair<int64_t, int64_t>> ranges;
    for (const auto& [begin, extent] : extents_) {
      if (is_victim[extent.chunk_index]) ranges.emplace_back(begin, extent.end);
    }
    std::vector<std::pair<int64_t, int64_t>> pack;
    int64_t pack_length = 0;
    for (const auto& range : ranges) {
      const int64_t length = range.second - range.first;
      if (length * 3 >= design_.pack_size * 2) {
        move_ranges({&range, 1}, length);
        continue;
      }
      if (pack_length + length > design_.pack_size) move_ranges(std::exchange(pack, {}), std::exchange(pack_length, 0));
      pack.push_back(range);
      pack_length += length;
    }
    if (pack_length > 0) move_ranges(pack, pack_length);
  }

  void move_ranges(std::span<const std::pair<int64_t, int64_t>> ranges, int64_t length) {
    const size_t chunk_index = create_chunk(length);
    for (const auto& [begin, end] : ranges) assign_range(begin, end, chunk_index);
    totals.rewritten_bytes += static_cast<double>(length);
  }

  const int64_t size_;
  const Design design_;
  std::map<int64_t, Extent> extents_;
  std::vector<Chunk> chunks_;
  int64_t stored_bytes_ = 0;
  int cycle_ = 0;
};

void write_cycle(SimulatedFile& file, int64_t size, const Distribution& distribution, std::mt19937_64& random) {
  constexpr int64_t kHotStride = 20 * 256 * kMiB;
  const auto draw_ratio = [&] { return std::uniform_real_distribution<>()(random); };
  const auto [min_mib, max_mib, is_logarithmic, hot_write_ratio] = distribution;
  for (int64_t written_bytes = 0; written_bytes < kCycleRatio * size;) {
    const double mib = is_logarithmic ? min_mib * std::pow(max_mib / min_mib, draw_ratio())
                                      : min_mib + draw_ratio() * (max_mib - min_mib);
    const auto length = static_cast<int64_t>(mib * kMiB);
    auto offset = static_cast<int64_t>(draw_ratio() * (size - length));
    if (draw_ratio() < hot_write_ratio) offset -= offset % kHotStride * 19 / 20;
    file.write_delta(offset, offset + length);
    written_bytes += length;
  }
}

void simulate_design(int64_t size, const std::string& distribution_name, const std::string& design_name) {
  SimulatedFile file(size, kDesigns.at(design_name));
  std::mt19937_64 random(1);  // NOLINT(cert-msc51-cpp): every design gets the same deltas.
  std::deque<double> freed_totals;
  Totals start;
  double garbage_sum = 0;
  double stored_sum = 0;
  for (int cycle = 0; cycle < kWarmupCycleCount + kMeasuredCycleCount; ++cycle) {
    if (cycle == kWarmupCycleCount) start = file.totals;
    write_cycle(file, size, kDistributions.at(distribution_name), random);
    file.finish_cycle();
    // A chunk that the head has dropped stays until the last revision that references it has expired.
    freed_totals.push_back(file.totals.freed_bytes);
    if (freed_totals.size() > kRetainedRevisionCount) freed_totals.pop_front();
    if (cycle < kWarmupCycleCount) continue;
    garbage_sum += file.get_garbage_ratio();
    stored_sum += file.totals.put_bytes - freed_totals.front();
  }
  const Totals& end = file.totals;
  const double written_bytes = end.written_bytes - start.written_bytes;
  std::println(
      "{:13} {:15} rewritten {:.3f}  put {:.3f}  puts/GiB {:4.0f}  head {:.2f}  stored {:.2f}  extents/4MiB {:.1f}",
      distribution_name, design_name, (end.rewritten_bytes - start.rewritten_bytes) / written_bytes,
      (end.put_bytes - start.put_bytes) / written_bytes,
      (end.put_count - start.put_count) / written_bytes * 1024 * kMiB, 1 + garbage_sum / kMeasuredCycleCount,
      stored_sum / kMeasuredCycleCount / size, 1.0 * file.count_extents() * kWindowSize / size);
}

}  // namespace

int main(int argument_count, char** argument_values) {
  const std::vector<std::string> arguments(argument_values + 1, argument_values + argument_count);
  const auto is_design = [](const std::string& name) { return kDesigns.contains(name); };
  const int64_t file_mib = arguments.empty() ? 0 : std::strtoll(arguments[0].c_str(), nullptr, 10);
  if (arguments.size() < 3 || file_mib < 64 || !kDistributions.contains(arguments[1]) ||
      !std::ranges::all_of(arguments | std::views::drop(2), is_design)) {
    std::println(stderr, "usage: compaction_simulator FILE_MIB DISTRIBUTION DESIGN...; FILE_MIB is at least 64");
    for (const std::string& name : kDistributions | std::views::keys) std::println(stderr, "distribution {}", name);
    for (const std::string& name : kDesigns | std::views::keys) std::println(stderr, "design {}", name);
    return 2;
  }
  const int64_t size = file_mib * kMiB / kWindowSize * kWindowSize;
  for (const std::string& name : arguments | std::views::drop(2)) simulate_design(size, arguments[1], name);
}
