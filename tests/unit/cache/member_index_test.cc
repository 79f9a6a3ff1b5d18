#include "cache/member_index.h"

#include <gtest/gtest.h>

#include <random>

#include "cache/coverage_map.h"

namespace sparsefs::cache {
namespace {

using Offsets = std::vector<uint64_t>;

constexpr uint64_t kFileSize = 6 * kGiB;

std::string encode_integer(uint64_t value, size_t size) { return {reinterpret_cast<const char*>(&value), size}; }

// The file has `head`, zeros, and `tail`.
MemberIndex load_index(const std::string& head, const std::string& tail = "", uint64_t file_size = kFileSize) {
  const auto read = [&](ByteRange range) -> Result<Buffer> {
    EXPECT_TRUE(range.offset < file_size && range.end() <= file_size && range.length <= MemberIndex::kMaxDirectorySize);
    std::string bytes(range.length, '\0');
    if (range.offset < head.size()) head.copy(bytes.data(), bytes.size(), range.offset);
    const ByteRange part = intersect_ranges(range, {file_size - tail.size(), tail.size()});
    if (part.length > 0)
      tail.copy(&bytes[part.offset - range.offset], part.length, part.offset + tail.size() - file_size);
    return Buffer::copy_from(as_byte_span(bytes));
  };
  return MemberIndex::load(file_size, read).value();
}

std::string make_safetensors_header(const std::string& json) { return encode_integer(json.size(), 8) + json; }

std::string make_zip_entry(uint64_t offset) {
  std::string extra;
  if (offset >= UINT32_MAX)
    extra = encode_integer(7, 4) + encode_integer(0x180001, 4) + std::string(16, 's') + encode_integer(offset, 8);
  return "PK\1\2" + std::string(16, '\0') + encode_integer(extra.empty() ? 0 : UINT64_MAX, 8) + encode_integer(4, 2) +
         encode_integer(extra.size(), 2) + std::string(10, '\0') +
         encode_integer(std::min<uint64_t>(offset, UINT32_MAX), 4) + "name" + extra;
}

std::string make_zip64_tail() {
  const std::string directory = make_zip_entry(5 * kGiB) + make_zip_entry(0);
  return directory + "PK\6\6" + std::string(36, '\0') + encode_integer(directory.size(), 8) +
         encode_integer(kFileSize - 98 - directory.size(), 8) + std::string(20, '\0') + "PK\5\6" +
         std::string(18, '\xff');
}

TEST(MemberIndexTest, ListsTheTensorsOfSafetensorsInFileOrder) {
  const std::string header = make_safetensors_header(
      R"({"b":{"data_offsets": [70, 90]},"a":{"data_offsets":[0,70]},"past":{"data_offsets":[99999999999,0]}})");
  EXPECT_EQ(load_index(header).get_offsets(), (Offsets{header.size(), header.size() + 70}));
}

TEST(MemberIndexTest, ListsTheEntriesOfZipAndZip64) {
  EXPECT_EQ(load_index("PK\3\4", make_zip64_tail()).get_offsets(), (Offsets{0, 5 * kGiB}));
  const std::string directory = make_zip_entry(0) + make_zip_entry(500);
  const std::string end_record = "PK\5\6" + std::string(8, '\0') + encode_integer(directory.size(), 4) +
                                 encode_integer(kMiB - 22 - directory.size(), 6);
  EXPECT_EQ(load_index("PK\3\4", directory + end_record, kMiB).get_offsets(), (Offsets{0, 500}));
}

TEST(MemberIndexTest, DamagedFilesCauseNoReadOutsideTheLimits) {
  EXPECT_TRUE(load_index("another format").get_offsets().empty());
  EXPECT_TRUE(load_index(encode_integer(UINT64_MAX, 8) + "{\"").get_offsets().empty());
  std::mt19937 generator(1);
  for (int index = 0; index < 1000; ++index) {
    std::string tail = make_zip64_tail();
    tail[generator() % tail.size()] = static_cast<char>(generator());
    const MemberIndex members = load_index("PK\3\4", tail);
    for (const uint64_t offset : members.get_offsets()) EXPECT_LT(offset, kFileSize);
  }
}

// Member i starts at 1 + 8 * i MiB.
MemberIndex load_uniform_index() {
  std::string json = "{";
  for (uint64_t index = 0; index < 100; ++index)
    json += std::format(R"("t":{{"data_offsets":[{},0]}},)", index * 8 * kMiB);
  json.resize(kMiB - 8, ' ');
  return load_index(make_safetensors_header(json));
}

// Returns the MiB at which a walk began, given those of the requests of a mapping.
std::optional<uint64_t> detect_walk(const Offsets& request_offsets_mib) {
  MemberIndex members = load_uniform_index();
  for (const uint64_t offset_mib : request_offsets_mib) {
    if (const auto offset = members.detect_walk({offset_mib * kMiB, kMiB}, true)) return *offset / kMiB;
  }
  return std::nullopt;
}

TEST(MemberIndexTest, JumpsToConsecutiveMembersAreAWalk) {
  EXPECT_EQ(detect_walk({9, 17}), 0);
  EXPECT_EQ(detect_walk({401, 402, 410, 409, 417}), 401);
}

TEST(MemberIndexTest, ScansAndRandomReadsAreNoWalk) {
  EXPECT_FALSE(detect_walk({8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26}));
  EXPECT_FALSE(detect_walk({401, 405, 409, 413, 417}));
  EXPECT_FALSE(detect_walk({401, 601, 201, 9, 721}));
  Offsets late_walk(MemberIndex::kMaxWalkRequestCount, 5);
  late_walk.insert(late_walk.end(), {9, 17, 25});
  EXPECT_FALSE(detect_walk(late_walk));
}

TEST(MemberIndexTest, OnlyVisitsToConsecutiveMembersPredictTheNextOnes) {
  MemberIndex members = load_uniform_index();
  const auto visit_member = [&](uint64_t index) {
    return members.predict_requests({kMiB + index * 8 * kMiB, kMiB}, true);
  };
  EXPECT_TRUE(visit_member(90).empty());
  EXPECT_TRUE(visit_member(20).empty());
  EXPECT_TRUE(members.predict_requests({164 * kMiB, kMiB}, true).empty());
  const auto requests = visit_member(21);
  ASSERT_EQ(requests.size(), MemberIndex::kGrowthFactor);
  EXPECT_EQ(requests.front(), (ByteRange{176 * kMiB, 2 * kMiB}));
  size_t predicted_count = requests.size();
  for (uint64_t index = 22; index < 40; ++index) predicted_count += visit_member(index).size();
  EXPECT_EQ(predicted_count, 18 + MemberIndex::kMaxPredictedCount);
}

}  // namespace
}  // namespace sparsefs::cache
