#pragma once

#include <vector>

#include "base/file.h"
#include "base/range_map.h"
#include "workload/data_generator.h"

// The benchmark's oracle. A benchmark file starts with a table of the steps applied to it, and every other byte is a
// function of that table, so any host can check any revision without a copy of the data.
namespace sparsefs::workload {

inline constexpr uint64_t kTableSize = 1 * kMiB;
inline constexpr uint64_t kMaxFileSize = 16384 * kGiB;
inline constexpr uint64_t kMaxDeltaCount = 100'000'000;

// One table entry, stored little-endian: a reproducible list of unaligned writes. Later deltas win where they overlap.
struct Step {
  uint64_t seed = 0;
  uint64_t delta_count = 0;
  uint64_t min_delta_size = 0;
  uint64_t max_delta_size = 0;
  uint64_t span = 0;         // The deltas lie within this many bytes after the table.
  uint32_t hot_percent = 0;  // The share of deltas aimed at four regions that make up 5% of the span.
  DataKind data_kind = DataKind::kRandom;
};

// A range of the file that holds the same range of the stream `seed`.
struct Delta {
  ByteRange range;
  uint64_t seed = 0;
  DataKind data_kind = DataKind::kRandom;

  // `output` has the length of `range`.
  void render_bytes(MutableByteSpan output) const { generate_bytes(seed, range.offset, output, data_kind); }
};

std::vector<Delta> plan_deltas(const Step& step);
// Returns the step that covers everything after the table.
Step make_fill_step(uint64_t seed, uint64_t file_size, DataKind data_kind);
// Fills `output`, which starts at file offset `offset`, from `pieces` (sorted, disjoint, within it) and zeros.
void render_pieces(const std::vector<Delta>& pieces, uint64_t offset, MutableByteSpan output);

// The start of the table, stored little-endian.
struct Header {
  static constexpr uint64_t kMagic = 0x68636e6562736673;  // "sfsbench"
  static constexpr uint64_t kVersion = 2;                 // Of a file that has a step with other than random data.

  uint64_t magic = kMagic;
  uint64_t version = 1;
  uint64_t file_size = 0;
  uint64_t step_count = 0;
  uint64_t digest = 0;  // Chains every step, so it identifies the contents.

  static Result<Header> read(const File& file);
  // Returns the header that follows `step`.
  Result<Header> append_step(const Step& step) const;
  // Stores this header and `last_step`.
  Status write(const File& file, const Step& last_step) const;
  std::string format_digest() const;
};

// The expected contents of a whole file. Memory follows the number of visible deltas, not the file size.
class FileModel {
 public:
  explicit FileModel(uint64_t file_size) : header_{.file_size = file_size} {}
  // Replays the table of `file`, and checks its digest and the file size.
  static Result<FileModel> load(const File& file);

  const Header& header() const { return header_; }
  // Returns the name of the data kind that all steps have, or "mixed".
  std::string_view describe_data() const;
  Status append_step(const Step& step);
  // Overlays one delta without a table entry.
  void apply_delta(const Delta& delta) { streams_.assign(delta.range, {delta.seed, delta.data_kind}); }
  std::vector<Delta> find_pieces(ByteRange range) const;
  void render(uint64_t offset, MutableByteSpan output) const;
  // Fails with the offset of the first byte of `actual` that differs from the model.
  Status check_bytes(uint64_t offset, ByteSpan actual) const;

 private:
  struct Stream {
    uint64_t seed;
    DataKind data_kind;

    Stream advance(uint64_t) const { return *this; }
    bool operator==(const Stream&) const = default;
  };

  Header header_;
  std::vector<Step> steps_;
  RangeMap<Stream> streams_;
};

// `actual` and `expected` have equal sizes and start at file offset `offset`.
Status compare_bytes(uint64_t offset, ByteSpan actual, ByteSpan expected);

}  // namespace sparsefs::workload
