#include "workload/file_model.h"

#include <sys/stat.h>

#include <array>
#include <bit>
#include <cstring>

namespace sparsefs::workload {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr uint64_t kMaxStepCount = (kTableSize - sizeof(Header)) / sizeof(Step);
constexpr uint64_t kWordSize = sizeof(uint64_t);
constexpr uint64_t kHotRegionCount = 4;
constexpr uint64_t kHotSpanDivisor = 20;

template <typename T>
MutableByteSpan get_storage(T* values, size_t count = 1) {
  return {reinterpret_cast<uint8_t*>(values), sizeof(T) * count};
}

template <typename T>
ByteSpan get_storage(const T* values, size_t count = 1) {
  return {reinterpret_cast<const uint8_t*>(values), sizeof(T) * count};
}

// Copies the overlap of `source`, which starts at file offset `source_offset`, into `output`, which starts at `offset`.
void copy_overlap(uint64_t source_offset, ByteSpan source, uint64_t offset, MutableByteSpan output) {
  const uint64_t begin = std::max(source_offset, offset);
  const uint64_t end = std::min(source_offset + source.size(), offset + output.size());
  if (begin < end) std::memcpy(&output[begin - offset], &source[begin - source_offset], end - begin);
}

}  // namespace

std::vector<Delta> plan_deltas(const Step& step) {
  uint64_t draw_count = 0;
  const auto draw_below = [&](uint64_t limit) { return mix_seed(step.seed, draw_count++) % limit; };
  std::vector<Delta> deltas(step.delta_count);
  for (Delta& delta : deltas) {
    const uint64_t length = step.min_delta_size + draw_below(step.max_delta_size - step.min_delta_size + 1);
    const uint64_t offset_count = step.span - length + 1;
    uint64_t offset = draw_below(offset_count);
    if (draw_below(100) < step.hot_percent) {
      const uint64_t region_stride = offset_count / kHotRegionCount;
      offset = draw_below(kHotRegionCount) * region_stride + offset % (region_stride / kHotSpanDivisor + 1);
    }
    delta = {{kTableSize + offset, length}, draw_below(UINT64_MAX), step.data_kind};
  }
  return deltas;
}

Step make_fill_step(uint64_t seed, uint64_t file_size, DataKind data_kind) {
  const uint64_t span = file_size - kTableSize;
  return {.seed = seed,
          .delta_count = 1,
          .min_delta_size = span,
          .max_delta_size = span,
          .span = span,
          .data_kind = data_kind};
}

void render_pieces(const std::vector<Delta>& pieces, uint64_t offset, MutableByteSpan output) {
  uint64_t position = 0;
  for (const Delta& piece : pieces) {
    std::ranges::fill(output.subspan(position, piece.range.offset - offset - position), uint8_t{0});
    piece.render_bytes(output.subspan(piece.range.offset - offset, piece.range.length));
    position = piece.range.end() - offset;
  }
  std::ranges::fill(output.subspan(position), uint8_t{0});
}

Status compare_bytes(uint64_t offset, ByteSpan actual, ByteSpan expected) {
  if (std::memcmp(actual.data(), expected.data(), actual.size()) == 0) return {};
  const auto [actual_byte, expected_byte] = std::ranges::mismatch(actual, expected);
  return make_error(ErrorCode::kCorrupt, "wrong byte at offset {}: read {:#04x}, expected {:#04x}",
                    offset + (actual_byte - actual.begin()), *actual_byte, *expected_byte);
}

Result<Header> Header::read(const File& file) {
  struct stat attributes{};
  if (::fstat(file.descriptor(), &attributes) != 0) return make_system_error("fstat");
  const uint64_t actual_size = attributes.st_size;
  Header header{.magic = 0};
  if (actual_size > kTableSize) TRY(file.read_at(0, get_storage(&header)));
  if (header.magic != kMagic) return make_error(ErrorCode::kInvalidArgument, "not a file made by sparsefs bench");
  if (header.version == 0 || header.version > kVersion) {
    return make_error(ErrorCode::kUnsupported, "table version {} is not from 1 to {}", header.version, kVersion);
  }
  if (header.file_size != actual_size) {
    return make_error(ErrorCode::kCorrupt, "file size is {}, expected {}", actual_size, header.file_size);
  }
  if (header.step_count > kMaxStepCount) {
    return make_error(ErrorCode::kCorrupt, "step count {} exceeds {}", header.step_count, kMaxStepCount);
  }
  return header;
}

Result<Header> Header::append_step(const Step& step) const {
  if (step_count == kMaxStepCount) {
    return make_error(ErrorCode::kTooLarge, "the step table is full at {} steps; use a new file", kMaxStepCount);
  }
  if (step.delta_count > kMaxDeltaCount || step.min_delta_size == 0 || step.min_delta_size > step.max_delta_size ||
      step.max_delta_size > step.span || step.span > file_size - kTableSize) {
    return make_error(ErrorCode::kInvalidArgument, "{} deltas of {} to {} bytes do not fit a span of {} in {} bytes",
                      step.delta_count, step.min_delta_size, step.max_delta_size, step.span, file_size);
  }
  if (static_cast<size_t>(step.data_kind) >= kDataKindNames.size()) {
    return make_error(ErrorCode::kCorrupt, "data kind {} is unknown", static_cast<size_t>(step.data_kind));
  }
  Header next = *this;
  if (step.data_kind != DataKind::kRandom) next.version = kVersion;
  ++next.step_count;
  for (const uint64_t field : std::bit_cast<std::array<uint64_t, sizeof step / kWordSize>>(step)) {
    next.digest = mix_seed(next.digest, field);
  }
  return next;
}

Status Header::write(const File& file, const Step& last_step) const {
  TRY(file.write_at(sizeof(Header) + (step_count - 1) * sizeof(Step), get_storage(&last_step)));
  return file.write_at(0, get_storage(this));
}

std::string Header::format_digest() const { return std::format("{:016x}", digest); }

Result<FileModel> FileModel::load(const File& file) {
  const Header stored = TRY(Header::read(file));
  std::vector<Step> steps(stored.step_count);
  TRY(file.read_at(sizeof(Header), get_storage(steps.data(), steps.size())));
  // The digest is checked first because replaying a corrupt delta count could exhaust memory.
  Header replayed{.file_size = stored.file_size};
  for (const Step& step : steps) replayed = TRY(replayed.append_step(step));
  if (replayed.digest != stored.digest) {
    return make_error(ErrorCode::kCorrupt, "the step table has digest {}, expected {}", replayed.format_digest(),
                      stored.format_digest());
  }
  FileModel model(stored.file_size);
  for (const Step& step : steps) TRY(model.append_step(step));
  return model;
}

std::string_view FileModel::describe_data() const {
  const DataKind kind = steps_.empty() ? DataKind::kRandom : steps_.front().data_kind;
  const bool is_uniform = std::ranges::all_of(steps_, [&](const Step& step) { return step.data_kind == kind; });
  return is_uniform ? get_data_kind_name(kind) : "mixed";
}

Status FileModel::append_step(const Step& step) {
  header_ = TRY(header_.append_step(step));
  steps_.push_back(step);
  for (const Delta& delta : plan_deltas(step)) apply_delta(delta);
  return {};
}

std::vector<Delta> FileModel::find_pieces(ByteRange range) const {
  std::vector<Delta> pieces;
  streams_.visit(range,
                 [&](ByteRange piece, Stream stream) { pieces.push_back({piece, stream.seed, stream.data_kind}); });
  return pieces;
}

void FileModel::render(uint64_t offset, MutableByteSpan output) const {
  render_pieces(find_pieces({offset, output.size()}), offset, output);
  copy_overlap(0, get_storage(&header_), offset, output);
  copy_overlap(sizeof(Header), get_storage(steps_.data(), steps_.size()), offset, output);
}

Status FileModel::check_bytes(uint64_t offset, ByteSpan actual) const {
  std::array<uint8_t, 64 * kKiB> expected;
  for (size_t position = 0; position < actual.size(); position += expected.size()) {
    const size_t length = std::min(expected.size(), actual.size() - position);
    render(offset + position, {expected.data(), length});
    TRY(compare_bytes(offset + position, actual.subspan(position, length), {expected.data(), length}));
  }
  return {};
}

}  // namespace sparsefs::workload
