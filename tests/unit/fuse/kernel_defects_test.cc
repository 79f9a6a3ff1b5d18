#include "fuse/kernel_defects.h"

#include <gtest/gtest.h>

namespace sparsefs::fuse {
namespace {

TEST(KernelDefects, ReleasesBeforeTheStableFixLoseDirectMappingStores) {
  for (const char* release : {"6.6.0", "6.6.3", "6.6.13+bpo-amd64", "6.6.23-lts", "6.7.0-rc1", "6.7.2", "6.7.11",
                              "6.8.0-31-generic", "6.8.1", "6.8.2-arch2-1"}) {
    EXPECT_TRUE(loses_direct_mapping_stores(release)) << release;
  }
}

TEST(KernelDefects, OtherReleasesKeepDirectMappingStores) {
  for (const char* release : {"", "5.14.0-503.el9.x86_64", "6.1.0-61-amd64", "6.5.13", "6.6.24", "6.6.24-lts",
                              "6.6.100", "6.6.87.2-microsoft-standard-WSL2", "6.7.12+bpo-amd64", "6.8.3",
                              "6.8.12-4-pve", "6.9.0", "6.12.0", "6.60.0", "7.6.0"}) {
    EXPECT_FALSE(loses_direct_mapping_stores(release)) << release;
  }
}

TEST(KernelDefects, FirstReleasesWithPassthroughLoseItsExtensions) {
  for (const char* release : {"6.9.0", "6.9.12-200.fc40", "6.10.14-arch1-1", "6.11.0", "6.11.5", "6.12.0-rc4"}) {
    EXPECT_TRUE(loses_passthrough_extensions(release)) << release;
  }
  for (const char* release : {"", "5.14.0-503.el9.x86_64", "6.8.12", "6.11.6", "6.11.11-2-pve", "6.12.0", "6.12.0-rc5",
                              "6.12.0-55.el10_0", "6.12.124", "7.3.0"}) {
    EXPECT_FALSE(loses_passthrough_extensions(release)) << release;
  }
}

}  // namespace
}  // namespace sparsefs::fuse
