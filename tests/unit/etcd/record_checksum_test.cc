#include "etcd/record_checksum.h"

#include "etcd/etcd_gateway.h"
#include "support/etcd_fixture.h"

namespace sparsefs::etcd {
namespace {

constexpr const char* kKey = "sparsefs/inode/0000000000000002/head";
constexpr const char* kValue = R"({"size":3145728})";

TEST(RecordChecksumTest, StoredFormIsJsonWithOneMoreField) {
  const std::string stored = add_record_checksum(kKey, kValue);
  EXPECT_EQ(stored, R"({"size":3145728,"crc32c":"53449c8a"})");
  EXPECT_EQ(unwrap(verify_record_checksum(kKey, stored)), kValue);
  EXPECT_EQ(unwrap(verify_record_checksum(kKey, kValue)), kValue);
  EXPECT_ERROR(verify_record_checksum("sparsefs/inode/0000000000000003/head", stored), kCorrupt);
}

TEST(RecordChecksumTest, OtherValuesAreStoredUnchanged) {
  const std::vector<Put> puts = {
      {kKey, ""}, {kKey, "{}"}, {kKey, R"(text,"crc32c":"00000000"})"}, {"sparsefs-epoch", kValue}};
  for (const auto& [key, value] : puts) {
    EXPECT_EQ(add_record_checksum(key, value), value);
    EXPECT_EQ(unwrap(verify_record_checksum(key, value)), value);
  }
}

TEST(RecordChecksumTest, NoFlippedBitChangesADecodedField) {
  const std::string stored = add_record_checksum(kKey, kValue);
  for (size_t bit_index = 0; bit_index < 8 * stored.size(); ++bit_index) {
    std::string corrupt = stored;
    corrupt[bit_index / 8] = static_cast<char>(corrupt[bit_index / 8] ^ (1 << bit_index % 8));
    const auto value = verify_record_checksum(kKey, corrupt);
    if (!value) continue;
    const auto size = decode_json(*value, kKey, [](const Json& json) { return json.value("size", 0); });
    EXPECT_EQ(size.value_or(3145728), 3145728) << corrupt;
  }
}

}  // namespace
}  // namespace sparsefs::etcd
