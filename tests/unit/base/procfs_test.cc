#include "base/procfs.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <bit>
#include <thread>

namespace sparsefs::procfs {
namespace {

TaskId get_thread_id() { return static_cast<TaskId>(syscall(SYS_gettid)); }

TEST(ProcfsTest, ThreadNameCannotPoseAsAField) {
  std::jthread([] {
    const uint64_t start_time = read_statistics(get_thread_id()).value().start_time;
    for (const char* name : {"\nTgid:\t1\n", "Tgid: 1", ") Z 1 2 (", "State: Z"}) {
      prctl(PR_SET_NAME, name);
      const TaskStatus status = read_status(get_thread_id()).value();
      EXPECT_EQ(status.process_id, static_cast<TaskId>(getpid()));
      EXPECT_TRUE(status.has_address_space && !status.is_zombie);
      EXPECT_EQ(read_statistics(get_thread_id()).value().start_time, start_time);
    }
  }).join();
}

TEST(ProcfsTest, DescriptorAndMappingNameTheSameFile) {
  constexpr size_t kLength = 64 * kKiB;
  const File file(memfd_create("name with\nnewline", MFD_CLOEXEC));
  lseek(file.descriptor(), 77, SEEK_SET);
  void* address = mmap(nullptr, kLength, PROT_WRITE, MAP_SHARED, file.descriptor(), kMiB);
  const Mapping mapping = list_mappings(kSelf, std::bit_cast<uint64_t>(address) + 1).value().back();
  munmap(address, kLength);
  EXPECT_EQ(mapping.addresses, (ByteRange{std::bit_cast<uint64_t>(address), kLength}));
  EXPECT_TRUE(mapping.is_shared && mapping.is_writable);
  EXPECT_EQ(mapping.file_offset, kMiB);
  EXPECT_TRUE(std::ranges::contains(list_open_files(kSelf).value(), mapping.file));
  const DescriptorState state = read_descriptor_state(kSelf, file.descriptor()).value();
  EXPECT_EQ(state.position, 77U);
  EXPECT_EQ(state.open_flags & (O_ACCMODE | O_CLOEXEC), O_RDWR | O_CLOEXEC);
  EXPECT_TRUE(std::ranges::contains(list_descriptors(kSelf).value(), file.descriptor()));
}

TEST(ProcfsTest, RegistersOfAKernelWorkerAreNoSystemCall) {
  const SystemCall call = parse_system_call("262 0xffffff9c 0x10 0x20 0x0 0x0 0x5 0x7ffc0 0x7f001\n").value();
  EXPECT_EQ(call.number, 262);
  EXPECT_EQ(call.arguments, (std::array<uint64_t, 6>{0xffffff9c, 0x10, 0x20, 0, 0, 5}));
  EXPECT_EQ(parse_system_call("262 0xffffff9c 0x10 0x20 0x0 0x0 0x5 0x0 0x0\n")->number, SystemCall::kKernelWorker);
  EXPECT_EQ(parse_system_call("-1 0x0 0x0\n")->number, SystemCall::kKernelWorker);
  EXPECT_EQ(parse_system_call("-1 0x7ffc0 0x7f001\n")->number, SystemCall::kNone);
}

TEST(ProcfsTest, MalformedTextGivesNothing) {
  for (const char* text : {"", "running\n", "262 0x1", "1 (name) S 1", "2000-1000 rw-s 0 00:01 7", "pos:\t0\n"}) {
    EXPECT_FALSE(parse_status(text) || parse_statistics(text) || parse_descriptor_state(text) || parse_mapping(text) ||
                 parse_system_call(text) || !parse_mounts(text).empty())
        << text;
  }
}

TEST(ProcfsTest, DeviceNumbersAreHexadecimalOnlyInMappings) {
  EXPECT_EQ(parse_mapping("1000-3000 r--p 00000000 103:2a 7 /a b")->file, (FileIdentity{makedev(259, 42), 7}));
  EXPECT_EQ(parse_mounts("5 1 259:42 / /mnt rw - ext4 /dev/a rw\n").at(0).device, makedev(259, 42));
}

}  // namespace
}  // namespace sparsefs::procfs
