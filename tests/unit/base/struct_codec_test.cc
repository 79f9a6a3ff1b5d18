#include "base/struct_codec.h"

#include <gtest/gtest.h>

#include <map>

namespace sparsefs {
namespace codec_test {  // Field names need types with linkage.

struct OldRecord {
  int64_t first = 0;
  std::string last;
};

struct NewRecord {
  int64_t first = 0;
  int added = 7;
  std::string last;
};

struct Table {
  std::vector<OldRecord> records;
  std::map<std::string, std::optional<Duration>> timeouts;
  RangeSet ranges;
  std::shared_ptr<int> pointer;
  std::vector<std::shared_ptr<int>> pointers;
};

}  // namespace codec_test

namespace {

using namespace codec_test;
using namespace std::string_literals;

Table make_table() {
  Table table{{{INT64_MIN, "a\0\xff"s}}, {{"set", Duration(5)}, {"unset", std::nullopt}}};
  table.ranges.assign({kGiB, INT64_MAX - kGiB}, {});
  return table;
}

TEST(StructCodecTest, KeepsValues) {
  const Table table = decode_struct<Table>(encode_struct(make_table()).value()).value();
  EXPECT_EQ(table.records.at(0).first, INT64_MIN);
  EXPECT_EQ(table.records.at(0).last, "a\0\xff"s);
  EXPECT_EQ(table.timeouts, make_table().timeouts);
  EXPECT_EQ(table.ranges.byte_count(), INT64_MAX - kGiB);
}

// The files of GrantDirectory have this encoding too, and outlive an upgrade.
TEST(StructCodecTest, EncodingIsStable) {
  using Value = std::pair<std::vector<OldRecord>, std::optional<Duration>>;
  EXPECT_EQ(encode_struct(Value{{{300, "z"}, {1, ""}}, Duration(5)}).value(),
            "\2\0\5first\254\2\1\4last\1z\2\0"
            "\0\1\1\0\2"
            "\1\5"s);
}

TEST(StructCodecTest, FieldThatTheEncoderLacksKeepsItsDefault) {
  const NewRecord record = decode_struct<NewRecord>(encode_struct(OldRecord{1, "z"}).value()).value();
  EXPECT_EQ(std::tie(record.first, record.added, record.last), std::tuple(1, 7, "z"));
}

TEST(StructCodecTest, FieldThatTheDecoderLacksIsRefused) {
  const auto record = decode_struct<OldRecord>(encode_struct(NewRecord{}).value());
  ASSERT_FALSE(record);
  EXPECT_TRUE(record.error().message.contains("'added'"));
}

TEST(StructCodecTest, PointerIsRefused) {
  EXPECT_FALSE(encode_struct(Table{.pointer = std::make_shared<int>()}));
  EXPECT_FALSE(encode_struct(Table{.pointers = {std::make_shared<int>()}}));
}

TEST(StructCodecTest, RefusesTruncatedInputAndSurvivesCorruptInput) {
  const std::string input = encode_struct(make_table()).value();
  for (size_t size = 0; size < input.size(); ++size) EXPECT_FALSE(decode_struct<Table>(input.substr(0, size))) << size;
  EXPECT_FALSE(decode_struct<Table>(input + '\0'));
  for (size_t index = 0; index < input.size() * 256; ++index) {
    std::string corrupt = input;
    corrupt[index / 256] = static_cast<char>(index);
    std::ignore = decode_struct<Table>(corrupt);
  }
}

}  // namespace
}  // namespace sparsefs
