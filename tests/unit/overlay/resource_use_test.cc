// The store space and memory that open files use.
#include "overlay/open_file_fixture.h"

namespace sparsefs::overlay {
namespace {

constexpr uint64_t kFileSize = 16 * kSmallLimits.chunk_size;

void wait_for_uploads(const OpenFileFixture& fixture) {
  wait_until([&] { return fixture.overlay->get_staging().get_used_bytes() == 0; });
}

void wait_for_stored_bytes(OpenFileFixture& fixture, uint64_t max_bytes) {
  wait_until([&] {
    fixture.backend.collect_garbage();
    return fixture.backend.store.count_stored_bytes() <= max_bytes;
  });
}

// Writes one byte at every fourth offset, in a scattered order.
void write_scattered_bytes(OpenFileFixture& fixture, uint64_t write_count) {
  for (uint64_t index = 0; index < write_count; ++index) {
    fixture.write(index * 7919 % write_count * 4, fixture.generate_bytes(1));
  }
}

TEST(ResourceUseTest, OverwritesWithoutAFlushReleaseTheirChunks) {
  for (const bool is_unlinked : {false, true}) {
    OverlayOptions options = kSmallLimits;
    options.max_uploaded_range_count = 100000;
    OpenFileFixture fixture(1, options);
    if (is_unlinked) {
      fixture.backend.session.remove_inode(kInodeId);
      fixture.file->mark_unlinked();
    }
    for (int pass = 0; pass < 40; ++pass) {
      fixture.write(0, fixture.generate_bytes(kFileSize));
      wait_for_uploads(fixture);
    }
    wait_for_stored_bytes(fixture, 3 * kFileSize);
    fixture.check_read({0, kFileSize});
    ASSERT_TRUE(fixture.flush());
    EXPECT_EQ(fixture.get_history(), std::vector<Bytes>(is_unlinked ? 0 : 1, fixture.model));
  }
}

TEST(ResourceUseTest, FoldsOfScatteredWritesKeepLinearSpace) {
  constexpr uint64_t kWriteCount = 4000;
  OpenFileFixture fixture(2);
  fixture.backend.session.after_request = nullptr;
  write_scattered_bytes(fixture, kWriteCount);
  fixture.check_read({0, kMaxModelSize});
  fixture.backend.collect_garbage();
  const uint64_t uncommitted_bytes = fixture.backend.store.count_stored_bytes();
  ASSERT_TRUE(fixture.flush());
  fixture.backend.collect_garbage();
  const uint64_t committed_bytes = fixture.backend.store.count_stored_bytes();
  EXPECT_LT(uncommitted_bytes, 3 * committed_bytes);
  EXPECT_EQ(fixture.get_history(), std::vector<Bytes>{fixture.model});
}

TEST(ResourceUseTest, FencedUncommittedTreeIsNeverCommitted) {
  OpenFileFixture fixture(3);
  write_scattered_bytes(fixture, kSmallLimits.max_uploaded_range_count);
  wait_until([&] {
    const MemorySession::Roots roots = fixture.backend.session.list_roots();
    return roots.revisions.size() == 3 && roots.pinned_upload_ids.empty();
  });
  fixture.backend.session.fence();
  EXPECT_FALSE(fixture.flush());
  EXPECT_TRUE(fixture.get_history().empty());
}

TEST(ResourceUseTest, FilesShareOneMemoryBudget) {
  constexpr size_t kFileCount = 16;
  constexpr uint64_t kWriteCount = 300;
  OverlayOptions options = kSmallLimits;
  options.max_uploaded_range_count = 100000;
  options.write_memory_size = 400 * MemoryBudget::kBytesPerRange;
  OpenFileFixture fixture(4, options);
  fixture.backend.session.after_request = nullptr;
  std::vector<std::shared_ptr<OpenFile>> files(kFileCount);
  for (size_t index = 0; index < kFileCount; ++index) files[index] = fixture.open_inode(index);
  uint64_t peak_bytes = 0;
  for (uint64_t index = 0; index < kWriteCount; ++index) {
    const Bytes byte = fixture.generate_bytes(1);
    for (const auto& file : files) {
      fixture.file = file;
      fixture.write(index * 7919 % kWriteCount * 4, byte);
      peak_bytes = std::max(peak_bytes, fixture.overlay->get_budget().get_used_bytes());
    }
  }
  EXPECT_GT(peak_bytes, options.write_memory_size / 2);
  EXPECT_LE(peak_bytes, 2 * options.write_memory_size);
  for (size_t index = 0; index < kFileCount; ++index) {
    ASSERT_TRUE(files[index]->flush(files[index]->take_cut()));
    EXPECT_EQ(fixture.backend.get_history(index), std::vector<Bytes>{fixture.model});
  }
}

TEST(ResourceUseTest, BudgetStopsOnlyFilesAboveTheirShare) {
  MemoryBudget budget({.write_memory_size = 1000 * MemoryBudget::kBytesPerRange});
  MemoryBudget::Account small_file(budget);
  small_file.set_range_count(10);
  {
    MemoryBudget::Account large_file(budget);
    large_file.set_range_count(800);
    EXPECT_EQ(budget.get_limits().fold_count, 250);
    EXPECT_EQ(budget.get_limits().wait_count, SIZE_MAX);
    large_file.set_range_count(990);
    EXPECT_EQ(budget.get_limits().wait_count, 500);
  }
  EXPECT_EQ(budget.get_used_bytes(), 10 * MemoryBudget::kBytesPerRange);
  EXPECT_EQ(budget.get_limits().fold_count, OverlayOptions().max_uploaded_range_count);
}

TEST(ResourceUseTest, CloneOfAFragmentedFileProceedsInBoundedSteps) {
  OpenFileFixture fixture(5);
  for (uint64_t index = 0; index < 200; ++index) fixture.write(index * 450, fixture.generate_bytes(1 + index));
  ASSERT_TRUE(fixture.flush());
  const auto target = fixture.open_inode(kInodeId + 1);
  const Bytes expected = fixture.model;
  PreparedClone clone = target->prepare_clone(*fixture.file, {0, kMaxModelSize}).value();
  fixture.write(0, fixture.generate_bytes(kMaxModelSize));
  ASSERT_TRUE(fixture.flush());
  while (true) {
    ASSERT_LE(clone.extents.size(), kSmallLimits.max_layer_range_count);
    ASSERT_TRUE(target->apply_clone(clone, clone.range.offset));
    if (clone.remaining_length == 0) break;
    ASSERT_FALSE(target->try_take_cut(1));
    clone = target->prepare_clone_remainder(clone).value();
  }
  ASSERT_TRUE(target->flush(target->take_cut()));
  EXPECT_EQ(fixture.backend.get_history(kInodeId + 1), std::vector<Bytes>{expected});
}

}  // namespace
}  // namespace sparsefs::overlay
