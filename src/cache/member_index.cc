#include "cache/member_index.h"

#include <algorithm>
#include <charconv>

namespace sparsefs::cache {
namespace {

using Offsets = std::vector<uint64_t>;

// The end of a ZIP archive without a comment: the ZIP64 end record and its locator, if present, and the end record.
constexpr size_t kZipEndSize = 22;
constexpr size_t kZip64TailSize = 56 + 20 + kZipEndSize;
// Visits to cached pages cause no request.
constexpr size_t kMaxSkippedCount = 8;

std::string_view skip_bytes(std::string_view bytes, size_t count) {
  return bytes.substr(std::min(count, bytes.size()));
}

// Little-endian. Bytes past the end count as zeros.
uint64_t load_integer(std::string_view bytes, size_t offset, size_t size) {
  uint64_t value = 0;
  skip_bytes(bytes, offset).copy(reinterpret_cast<char*>(&value), size);
  return value;
}

// Searches the JSON header for the one field that matters, which is far cheaper than building its document.
Result<Offsets> list_tensor_offsets(ByteRange header_range, const MemberIndex::ReadFunction& read) {
  constexpr std::string_view kKey = "\"data_offsets\"";
  const Buffer header = TRY(read(header_range));
  Offsets offsets;
  for (std::string_view text = as_string_view(header.span()); !text.empty();) {
    text = skip_bytes(skip_bytes(text, text.find(kKey)), kKey.size());
    text = skip_bytes(text, text.find_first_not_of(" :["));
    uint64_t offset = 0;
    if (std::from_chars(text.begin(), text.end(), offset).ec == std::errc())
      offsets.push_back(header_range.end() + offset);
  }
  return offsets;
}

// `entry` is a central directory header. A field with all bits set has its value in the ZIP64 extra field.
uint64_t find_local_header(std::string_view entry, std::string_view extra_fields) {
  constexpr uint64_t kZip64FieldId = 1;
  const auto is_extended = [&](size_t offset) { return load_integer(entry, offset, 4) == UINT32_MAX; };
  if (!is_extended(42)) return load_integer(entry, 42, 4);
  while (!extra_fields.empty() && load_integer(extra_fields, 0, 2) != kZip64FieldId) {
    extra_fields = skip_bytes(extra_fields, 4 + load_integer(extra_fields, 2, 2));
  }
  // The two sizes precede the offset.
  return load_integer(extra_fields, 4 + (is_extended(20) ? 8 : 0) + (is_extended(24) ? 8 : 0), 8);
}

Result<Offsets> list_zip_offsets(uint64_t file_size, const MemberIndex::ReadFunction& read) {
  constexpr size_t kEntrySize = 46;
  const Buffer tail_bytes = TRY(read({file_size - kZip64TailSize, kZip64TailSize}));
  const std::string_view tail = as_string_view(tail_bytes.span());
  const std::string_view end_record = skip_bytes(tail, kZip64TailSize - kZipEndSize);
  if (!end_record.starts_with("PK\5\6")) return Offsets{};
  const Buffer directory = TRY(read(tail.starts_with("PK\6\6")
                                        ? ByteRange{load_integer(tail, 48, 8), load_integer(tail, 40, 8)}
                                        : ByteRange{load_integer(end_record, 16, 4), load_integer(end_record, 12, 4)}));
  Offsets offsets;
  for (std::string_view entry = as_string_view(directory.span()); entry.starts_with("PK\1\2");) {
    const std::string_view after_name = skip_bytes(entry, kEntrySize + load_integer(entry, 28, 2));
    const size_t extra_size = load_integer(entry, 30, 2);
    offsets.push_back(find_local_header(entry, after_name.substr(0, extra_size)));
    entry = skip_bytes(after_name, extra_size + load_integer(entry, 32, 2));
  }
  return offsets;
}

}  // namespace

Result<MemberIndex> MemberIndex::load(uint64_t file_size, const ReadFunction& read) {
  constexpr size_t kLengthSize = 8;
  MemberIndex index;
  if (file_size < kZip64TailSize) return index;
  const ReadFunction read_if_valid = [&](ByteRange range) -> Result<Buffer> {
    const bool is_valid = range.length > 0 && range.length <= kMaxDirectorySize && range.offset < file_size &&
                          range.length <= file_size - range.offset;
    return is_valid ? read(range) : Buffer();
  };
  const Buffer prefix_bytes = TRY(read({0, kLengthSize + 2}));
  const std::string_view prefix = as_string_view(prefix_bytes.span());
  if (prefix.starts_with("PK\3\4")) {
    index.offsets_ = TRY(list_zip_offsets(file_size, read_if_valid));
  } else if (prefix.ends_with("{\"")) {
    index.offsets_ = TRY(list_tensor_offsets({kLengthSize, load_integer(prefix, 0, kLengthSize)}, read_if_valid));
  }
  std::erase_if(index.offsets_, [&](uint64_t offset) { return offset >= file_size; });
  std::ranges::sort(index.offsets_);
  index.offsets_.erase(std::ranges::unique(index.offsets_).begin(), index.offsets_.end());
  return index;
}

std::vector<ByteRange> MemberIndex::predict_requests(ByteRange request, bool is_mapped) {
  // The most that the kernel reads on each side of a page fault, and that a loader buffers for one header.
  const uint64_t max_visit_length = is_mapped ? kMiB : 256 * kKiB;
  const size_t first_index = count_members_before(request.offset);
  const size_t end_index = count_members_before(request.end());
  if (first_index == end_index) return {};
  // The requests of one visit can arrive in any order.
  const bool is_near = std::max(first_index, next_index_) - std::min(first_index, next_index_) <= kMaxSkippedCount;
  visit_count_ = is_near ? visit_count_ + 1 : 0;
  visit_length_ = std::min(std::max(is_near ? visit_length_ : 0, request.length + kPageSize), max_visit_length);
  next_index_ = end_index;
  const size_t limit =
      std::min(end_index + std::min(kGrowthFactor * visit_count_, kMaxPredictedCount), offsets_.size());
  std::vector<ByteRange> requests;
  for (size_t index = std::max(predicted_end_index_, end_index); index < limit; predicted_end_index_ = ++index) {
    const uint64_t page_offset = offsets_[index] / kPageSize * kPageSize;
    const uint64_t preceding_length = is_mapped ? std::min(page_offset, visit_length_) : 0;
    requests.push_back({page_offset - preceding_length, preceding_length + visit_length_});
  }
  return requests;
}

std::optional<uint64_t> MemberIndex::detect_walk(ByteRange request, bool is_mapped) {
  if (++request_count_ > kMaxWalkRequestCount || jump_count_ == kWalkJumpCount) return std::nullopt;
  // One page fault can cause two requests, in either order.
  const uint64_t margin = is_mapped ? request.length : 0;
  const bool is_jump = request.offset > walk_.end();
  const size_t first_index = count_members_before(request.offset - std::min(request.offset, margin));
  const bool is_visit = first_index < count_members_before(request.end() + margin) &&
                        first_index <= count_members_before(walk_.end()) + kMaxSkippedCount;
  if (is_jump ? !is_visit : request.end() + margin < walk_.end()) {
    walk_ = request;
    jump_count_ = 0;
    return std::nullopt;
  }
  walk_.length = std::max(walk_.end(), request.end()) - walk_.offset;
  return is_jump && ++jump_count_ == kWalkJumpCount ? std::optional(walk_.offset) : std::nullopt;
}

size_t MemberIndex::count_members_before(uint64_t offset) const {
  return std::ranges::lower_bound(offsets_, offset) - offsets_.begin();
}

}  // namespace sparsefs::cache
