// Measurements for journal/extent-tree.md, collection.md and compaction.md. Trees are real and in memory; data chunks
// exist only as references. Run one at a time:
//   micro_benchmarks --gtest_filter='*ScaleBenchmark.Mark*'

#include <gtest/gtest.h>
#include <malloc.h>

#include <fstream>
#include <print>
#include <random>
#include <thread>

#include "base/range_map.h"
#include "cache/cache_options.h"
#include "format/compaction.h"
#include "format/memory_chunks.h"
#include "maintenance/collection/mark.h"

namespace sparsefs::maintenance {
namespace {

template <typename Function>
double measure_milliseconds(Function function) {
  const auto start = SteadyClock::now();
  function();
  return std::chrono::duration<double, std::milli>(SteadyClock::now() - start).count();
}

uint64_t read_status_mib(const std::string& field) {
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word && word != field;) {
  }
  uint64_t kibibytes = 0;
  status >> kibibytes;
  return kibibytes / 1024;
}

class ScaleBenchmark : public testing::Test {
 protected:
  format::ChunkRef make_data_chunk(uint64_t length) {
    const uint64_t number = random_();
    return {{upload_id_, compute_hash({{reinterpret_cast<const uint8_t*>(&number), sizeof number}})},
            static_cast<uint32_t>(length)};
  }

  std::vector<ByteRange> draw_ranges(uint64_t size, size_t count, uint64_t min_length, uint64_t max_length) {
    RangeSet dirty;
    for (; count > 0; --count) {
      const uint64_t length = min_length + random_() % (max_length - min_length + 1);
      dirty.assign({random_() % (size - length), length}, {});
    }
    std::vector<ByteRange> ranges;
    dirty.visit({0, size}, [&](ByteRange range, Covered) { ranges.push_back(range); });
    return ranges;
  }

  // One chunk for each piece between multiples of the chunk size.
  std::vector<format::RangeEdit> make_large_edits(const std::vector<ByteRange>& ranges) {
    std::vector<format::RangeEdit> edits;
    for (const ByteRange range : ranges) {
      for (uint64_t offset = range.offset; offset < range.end(); offset = edits.back().range.end()) {
        const uint64_t length = std::min(range.end() - offset, format::kMaxChunkSize - offset % format::kMaxChunkSize);
        edits.push_back({{offset, length}, make_data_chunk(length)});
      }
    }
    return edits;
  }

  std::vector<format::RangeEdit> make_packed_edits(const std::vector<ByteRange>& ranges) {
    std::vector<format::RangeEdit> edits;
    format::ChunkRef chunk;
    uint64_t chunk_offset = 0;
    for (const ByteRange range : ranges) {
      if (chunk_offset + range.length > chunk.length)
        std::tie(chunk, chunk_offset) = std::pair(make_data_chunk(format::kMaxChunkSize), 0);
      edits.push_back({range, chunk, static_cast<uint32_t>(chunk_offset)});
      chunk_offset += range.length;
    }
    return edits;
  }

  format::Revision commit_edits(format::ExtentTrees& trees, const format::Revision& base,
                                const std::vector<format::RangeEdit>& edits, uint64_t size) {
    ++upload_id_;
    return trees.compose(base, edits, size, upload_id_, chunks_.make_writer(upload_id_), context_).value();
  }

  format::Revision publish_file(format::ExtentTrees& trees, uint64_t size) {
    return commit_edits(trees, {}, make_large_edits({{0, size}}), size);
  }

  // Deltas of 1 to 16 MiB that add up to `fraction` of the file.
  format::Revision run_cycle(format::ExtentTrees& trees, const format::Revision& base, double fraction) {
    const size_t count = base.size * fraction / (8.5 * kMiB);
    return commit_edits(trees, base, make_large_edits(draw_ranges(base.size, count, kMiB, 16 * kMiB)), base.size);
  }

  format::Revision apply_plan(format::ExtentTrees& trees, format::Revision revision,
                              const format::CompactionPlan& plan) {
    std::vector<format::MovedExtent> moved;
    for (const std::vector<format::Extent>& extents : plan.moves) {
      const format::ChunkRef chunk = make_data_chunk(format::count_extent_bytes(extents));
      uint32_t offset = 0;
      for (const format::Extent& extent : extents)
        moved.push_back({extent, chunk, std::exchange(offset, offset + extent.range.length)});
    }
    std::ranges::sort(moved, {}, [](const format::MovedExtent& extent) { return extent.source.range.offset; });
    const auto edits = list_move_edits(trees, revision, moved, format::kMinOriginFormatVersion, context_).value();
    revision = commit_edits(trees, revision, edits, revision.size);
    return commit_edits(trees, revision, make_large_edits(plan.windows), revision.size);
  }

  const CallContext context_{make_deadline(std::chrono::hours(1))};
  format::MemoryChunks chunks_;
  std::mt19937_64 random_{1};  // NOLINT(bugprone-random-generator-seed): runs must be comparable.
  format::UploadId upload_id_ = 100000000;
};

TEST_F(ScaleBenchmark, NodeSizes) {
  constexpr uint64_t kSize = 800 * kGiB;
  for (const size_t max_entries : {1024, 256, 64}) {
    format::ExtentTrees trees(chunks_.make_loader(), kGiB, max_entries);
    format::Revision base = run_cycle(trees, publish_file(trees, kSize), 2);
    for (int cycle = 0; cycle < 40; ++cycle) base = run_cycle(trees, base, 0.03);
    for (const auto& [name, edits] :
         {std::pair("3000 deltas", make_large_edits(draw_ranges(kSize, 3000, kMiB, 16 * kMiB))),
          std::pair("one 4 KiB edit", make_large_edits(draw_ranges(kSize, 1, 4096, 4096))),
          std::pair("400000 tiny edits", make_packed_edits(draw_ranges(kSize, 400000, 1, 4096)))}) {
      for (const Duration latency : {Duration(0), Duration(20)}) {
        const auto add_latency = [latency](const auto& function) {
          return [latency, function](const auto&... arguments) {
            std::this_thread::sleep_for(latency);
            return function(arguments...);
          };
        };
        format::ExtentTrees cold_trees(add_latency(chunks_.make_loader()), kGiB, max_entries);
        chunks_.read_count = chunks_.write_count = chunks_.written_bytes = 0;
        const auto compose = [&] {
          EXPECT_TRUE(cold_trees.compose(base, edits, kSize, 1, add_latency(chunks_.make_writer(1)), context_));
        };
        const double cold_time = measure_milliseconds(compose);
        std::print("{} entries, {} extents, {}, {}: {} reads, {} writes of {} KiB, cold {:.1f} ms", max_entries,
                   base.extent_count, name, latency, chunks_.read_count.load(), chunks_.write_count.load(),
                   chunks_.written_bytes / kKiB, cold_time);
        std::println(", warm {:.1f} ms", measure_milliseconds(compose));
      }
    }
  }
}

// The product's planner on a file of 800 GiB, and the composition of a cycle with the mount's default cache.
TEST_F(ScaleBenchmark, CompactionUnderSmallDeltas) {
  constexpr uint64_t kSize = 800 * kGiB;
  constexpr size_t kDeltaCount = 24576;
  const auto make_cycle = [&](size_t count) {
    return make_large_edits(draw_ranges(kSize, count * kDeltaCount, kMiB, kMiB));
  };
  format::ExtentTrees trees(chunks_.make_loader(), kGiB);
  format::Revision revision = publish_file(trees, kSize);
  for (int round = 0; round < 40; ++round) {
    // Maintenance examines such a file about once in five cycles.
    revision = commit_edits(trees, revision, make_cycle(5), kSize);
    format::CompactionPlan plan;
    const format::CompactionPolicy policy{.max_batch_bytes = UINT64_MAX};
    const double plan_time =
        measure_milliseconds([&] { plan = plan_compaction(trees, revision, policy, context_).value(); });
    revision = apply_plan(trees, revision, plan);
    if (round % 10 != 9) continue;
    std::println("cycle {}: {} extents, plan in {:.0f} ms, {} merged windows, rewritten over written {:.3f}",
                 5 * round + 5, revision.extent_count, plan_time, plan.windows.size(),
                 1.0 * plan.batch_bytes / (5 * kDeltaCount * kMiB));
  }
  format::ExtentTrees mount_trees(chunks_.make_loader(), cache::CacheOptions().tree_memory_size);
  for (int cycle = 0; cycle < 4; ++cycle) {
    const auto edits = make_cycle(1);
    chunks_.read_bytes = chunks_.written_bytes = 0;
    const double time = measure_milliseconds([&] { revision = commit_edits(mount_trees, revision, edits, kSize); });
    std::println("compose: {:.0f} ms, {} MiB read, {} MiB written", time, chunks_.read_bytes / kMiB,
                 chunks_.written_bytes / kMiB);
  }
}

TEST_F(ScaleBenchmark, MarkOfAgedFiles) {
  std::vector<metadata::CollectionRoot> roots;
  uint64_t head_extent_count = 0;
  for (metadata::InodeId id = 2; head_extent_count < 10000000; ++id) {
    format::ExtentTrees trees(chunks_.make_loader(), 128 * kMiB);
    format::Revision revision = run_cycle(trees, run_cycle(trees, publish_file(trees, 800 * kGiB), 1), 1);
    for (int cycle = 0; cycle < 8; ++cycle) {
      revision = run_cycle(trees, revision, 0.03);
      roots.push_back({metadata::CollectionRoot::Kind::kHistory, id, {revision}});
    }
    head_extent_count += revision.extent_count;
  }
  for (int run = 0; run < 3; ++run) {
    malloc_trim(0);
    std::ofstream("/proc/self/clear_refs") << "5";  // Resets the peak resident set size.
    const uint64_t initial_mib = read_status_mib("VmRSS:");
    const std::clock_t initial_cpu_time = std::clock();
    chunks_.read_count = chunks_.read_bytes = 0;
    Marker marker(chunks_.make_loader(), context_);
    size_t key_count = 0;
    const double time = measure_milliseconds([&] { key_count = marker.mark_keys(roots).value().keys.size(); });
    std::println("{} revisions, {} head extents: {} keys, {} reads of {} MiB, {:.0f} ms, {:.1f} CPU s, {} MiB peak",
                 roots.size(), head_extent_count, key_count, chunks_.read_count.load(), chunks_.read_bytes / kMiB, time,
                 static_cast<double>(std::clock() - initial_cpu_time) / CLOCKS_PER_SEC,
                 read_status_mib("VmHWM:") - initial_mib);
  }
}

TEST_F(ScaleBenchmark, AgingUnderDeltas) {
  for (const auto& [size, has_compaction] :
       {std::pair(2 * kGiB, false), {2 * kGiB, true}, {40 * kGiB, false}, {40 * kGiB, true}}) {
    format::ExtentTrees trees(chunks_.make_loader(), kGiB);
    Marker marker(chunks_.make_loader(), context_);
    format::Revision revision = publish_file(trees, size);
    double max_ratio = 0;
    uint64_t rewritten_bytes = 0;
    for (int cycle = 0; cycle < 500; ++cycle) {
      revision = run_cycle(trees, revision, 0.03);
      if (has_compaction) {
        const format::CompactionPlan plan = format::plan_compaction(trees, revision, {}, context_).value();
        revision = apply_plan(trees, revision, plan);
        rewritten_bytes += plan.batch_bytes;
      }
      const auto marked = marker.mark_keys(std::array{metadata::CollectionRoot{.head = {revision}}}).value();
      max_ratio = std::max(max_ratio, static_cast<double>(marked.byte_count) / size);
    }
    std::println("{} GiB, compaction {}: {} extents, stored/size at most {:.3f}, rewritten/written {:.4f}", size / kGiB,
                 has_compaction, revision.extent_count, max_ratio, rewritten_bytes / (500 * 0.03 * size));
  }
}

}  // namespace
}  // namespace sparsefs::maintenance
