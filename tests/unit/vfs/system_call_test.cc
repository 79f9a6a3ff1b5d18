#include "vfs/process/system_call.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/syscall.h>

namespace sparsefs::vfs {
namespace {

constexpr uint64_t kAddress = 0x8000;

SystemCall make_call(long number, std::array<uint64_t, 6> arguments = {}) {
  return {number, arguments, uint64_t{1} << 40};
}

TEST(SystemCallTest, KernelWorkerIsInNoKnownCall) {
  const SystemCall call{SystemCall::kKernelWorker};
  EXPECT_EQ(classify_path_call(call), PathCall::kUnknown);
  EXPECT_FALSE(is_truncation_by_path(call) || find_open_flags(call) || decode_read_call(call) ||
               decode_write_call(call) || is_exec_call(call));
}

TEST(SystemCallTest, DecodesNativeTransfers) {
  EXPECT_EQ(decode_read_call(make_call(SYS_read, {3, kAddress, 10, 99})), (TransferCall{3, kAddress, 10}));
  EXPECT_EQ(decode_write_call(make_call(SYS_pwrite64, {3, kAddress, 10, 5 * kGiB, 99})),
            (TransferCall{3, kAddress, 10, 5 * kGiB}));
  EXPECT_EQ(decode_read_call(make_call(SYS_preadv2, {3, kAddress, 2, UINT64_MAX})),
            (TransferCall{3, kAddress, 2, std::nullopt, 8}));
  EXPECT_FALSE(decode_read_call(make_call(SYS_write)) || decode_write_call(make_call(SYS_read)));
}

#ifdef __x86_64__
TEST(SystemCallTest, DecodesTheI386Abi) {
  constexpr long kOpen = 5;
  constexpr long kMount = 21;
  constexpr long kRename = 38;
  constexpr long kPread64 = 180;
  constexpr long kTruncate64 = 193;
  constexpr long kPreadv2 = 378;
  EXPECT_EQ(classify_path_call(make_call(kRename)), PathCall::kRename);
  EXPECT_EQ(classify_path_call(make_call(kMount, {kAddress, kAddress})), PathCall::kOther);
  EXPECT_EQ(classify_path_call(make_call(SYS_access, {kAddress, W_OK})), PathCall::kAttributeRead);
  EXPECT_TRUE(is_truncation_by_path(make_call(kTruncate64)));
  EXPECT_FALSE(is_truncation_by_path(make_call(kOpen)));
  EXPECT_EQ(find_open_flags(make_call(kOpen, {kAddress, O_RDWR, 0666})), O_RDWR);
  // The kernel ignores the upper half of each register, and an offset takes two.
  constexpr uint64_t kUpperHalf = uint64_t{0xabc} << 32;
  EXPECT_EQ(decode_read_call(make_call(kPread64, {3, kUpperHalf | kAddress, 10, kUpperHalf | 7, kUpperHalf | 1})),
            (TransferCall{3, kAddress, 10, 4 * kGiB + 7}));
  EXPECT_EQ(decode_read_call(make_call(kPreadv2, {3, kAddress, 2, UINT32_MAX, UINT32_MAX})),
            (TransferCall{3, kAddress, 2, std::nullopt, 4}));
}

TEST(SystemCallTest, CallOfTheX32AbiIsUnknown) {
  EXPECT_EQ(classify_path_call(make_call(0x40000000 | SYS_rename)), PathCall::kUnknown);
}
#endif

}  // namespace
}  // namespace sparsefs::vfs
