#include "base/memory_cgroup.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace sparsefs {
namespace {

class MemoryCgroupTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove_all(directory_); }

  void write_limit(const std::filesystem::path& path, std::string_view limit) const {
    std::filesystem::create_directories((directory_ / path).parent_path());
    std::ofstream(directory_ / path) << limit << '\n';
  }
  std::string find_cgroup(std::string_view control_groups, const std::string& type, const std::string& root) const {
    const std::array mounts{procfs::Mount{.root = root, .mount_point = directory_, .type = type}};
    return find_limited_cgroup(control_groups, mounts, /*memory_size=*/1000).value_or("none");
  }

  const std::filesystem::path directory_ = std::format("{}/memory-cgroup-{}", testing::TempDir(), getpid());
};

TEST_F(MemoryCgroupTest, FindsTheInnermostLimitBelowTheMemorySize) {
  write_limit("slice/service/memory.max", "max");
  write_limit("slice/memory.max", "1000");
  EXPECT_EQ(find_cgroup("0::/slice/service\n", "cgroup2", "/"), "none");
  write_limit("memory.max", "500");
  EXPECT_EQ(find_cgroup("0::/slice/service\n", "cgroup2", "/"), "/");
  write_limit("slice/memory.max", "999");
  EXPECT_EQ(find_cgroup("0::/slice/service\n", "cgroup2", "/"), "/slice");
  EXPECT_EQ(find_cgroup("", "cgroup2", "/"), "none");
}

TEST_F(MemoryCgroupTest, FindsTheLimitOfAContainerWithCgroupVersion1) {
  write_limit("memory.limit_in_bytes", "500");
  EXPECT_EQ(find_cgroup("5:pids:/other\n4:memory:/docker/a:b\n0::/\n", "cgroup", "/docker/a:b"), "/docker/a:b");
}

TEST_F(MemoryCgroupTest, CgroupContainsOnlyItsDescendants) {
  EXPECT_TRUE(is_in_memory_cgroup("0::/slice\n", "/slice"));
  EXPECT_TRUE(is_in_memory_cgroup("0::/slice/job\n", "/"));
  EXPECT_FALSE(is_in_memory_cgroup("0::/slice2\n", "/slice"));
  EXPECT_FALSE(is_in_memory_cgroup("0::/../job\n", "/"));
  EXPECT_FALSE(is_in_memory_cgroup("4:memory:/job\n0::/slice\n", "/slice"));
  EXPECT_FALSE(is_in_memory_cgroup("", "/"));
}

}  // namespace
}  // namespace sparsefs
