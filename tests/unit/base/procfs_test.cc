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

TEST(ProcfsTest, SystemCallIsCurrentAtEachReadAndAbsentAfterTheExit) {
  if (is_attach_restricted()) GTEST_SKIP() << "kernel.yama.ptrace_scope forbids the read";
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  const File read_end(descriptors[0]);
  const File write_end(descriptors[1]);
  const size_t initial_descriptor_count = list_descriptors(get_thread_id()).value().size();
  for (int thread_index = 0; thread_index < 150; ++thread_index) {  // More threads than files stay open.
    std::atomic<TaskId> id = 0;
    std::jthread reader([&] {
      id = get_thread_id();
      id.notify_one();
      std::array<char, 2> bytes{};
      for (const size_t size : {1, 2}) EXPECT_EQ(read(read_end.descriptor(), bytes.data(), size), 1);
    });
    id.wait(0);
    for (const size_t size : {1, 2}) {
      for (SystemCall call; call.number != SYS_read || call.arguments[2] != size;) {
        call = read_recurring_system_call(id, std::chrono::minutes(1)).value();
      }
      EXPECT_EQ(write(write_end.descriptor(), "x", 1), 1);
    }
    reader.join();
    while (!is_absent(id)) std::this_thread::yield();
    EXPECT_TRUE(has_error_code(read_recurring_system_call(id, {}), ErrorCode::kNotFound));
  }
  EXPECT_LE(list_descriptors(get_thread_id()).value().size(), initial_descriptor_count + 1);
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
