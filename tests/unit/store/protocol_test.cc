#include "store/cluster/protocol.h"

#include <gtest/gtest.h>

namespace sparsefs::store {
namespace {

Result<RepairRequest> decode_repair_request(std::string_view text) {
  return decode_json_message<RepairRequest>(Buffer::copy_from(as_byte_span(text)));
}

TEST(ProtocolTest, RefusesAFloatInAnIntegerField) {
  for (const char* text :
       {R"({"groups": {"end": 6.5e31}})", R"({"placement_version": -1.5})", R"({"dead_nodes": [1e99]})"}) {
    EXPECT_TRUE(has_error_code(decode_repair_request(text), ErrorCode::kInvalidArgument)) << text;
  }
}

TEST(ProtocolTest, IgnoresAFloatUnderAnUnknownKey) {
  const auto request = decode_repair_request(R"({"later_key": 0.5, "placement_version": 7})");
  ASSERT_TRUE(request);
  EXPECT_EQ(request->placement_version, 7U);
}

}  // namespace
}  // namespace sparsefs::store
