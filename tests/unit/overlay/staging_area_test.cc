#include <fcntl.h>
#include <unistd.h>

#include "overlay/open_file_fixture.h"

namespace sparsefs::overlay {
namespace {

// Opens the unlinked staging files of this process that hold data.
std::vector<File> open_staging_files() {
  std::vector<std::filesystem::path> paths;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::error_code error;
    const std::string name = std::filesystem::read_symlink(entry, error).filename();
    const bool is_staging_file =
        name.starts_with("#") && (fcntl(std::stoi(entry.path().filename()), F_GETFL) & O_NOATIME);
    if (is_staging_file && entry.file_size() > 0) paths.push_back(entry);
  }
  std::vector<File> files(paths.size());
  std::ranges::transform(paths, files.begin(), [](const auto& path) { return File::open(path, O_RDWR).value(); });
  EXPECT_FALSE(files.empty());
  return files;
}

void flip_staged_bit(uint64_t offset) {
  for (const File& file : open_staging_files()) {
    Bytes byte(1);
    ASSERT_TRUE(file.read_at(offset, byte));
    byte[0] ^= 1;
    ASSERT_TRUE(file.write_at(offset, byte));
  }
}

class StagingAreaTest : public testing::Test {
 protected:
  static Bytes generate_bytes(size_t length, uint32_t seed) {
    Bytes bytes(length);
    std::ranges::generate(bytes, std::mt19937(seed));
    return bytes;
  }

  static Result<Bytes> read_staged(StagedBytes staged, ByteRange range) {
    Bytes bytes(range.length);
    staged.offset += range.offset;
    TRY(staged.read(bytes));
    return bytes;
  }

  const std::unique_ptr<StagingArea> area = StagingArea::create(testing::TempDir(), 8 * kMiB, 0).value();
};

TEST_F(StagingAreaTest, ConcurrentWritersReadBackAnyPartOfTheirBytes) {
  const auto area = StagingArea::create(testing::TempDir(), 8 * kMiB, 2 * kMiB).value();
  std::vector<std::jthread> writers(6);
  for (uint32_t seed = 0; seed < writers.size(); ++seed) {
    writers[seed] = std::jthread([&, seed] {
      std::mt19937 random(seed);
      for (int step = 0; step < 300; ++step) {
        const Bytes bytes = generate_bytes(1 + random() % (step % 50 == 0 ? kMiB : 9000), random());
        const StagedBytes staged = area->write_when_free(bytes, std::chrono::minutes(1), {}).value();
        const uint64_t offset = random() % bytes.size();
        const uint64_t length = 1 + random() % (bytes.size() - offset);
        ASSERT_TRUE(read_staged(staged, {offset, length}).value() == Bytes(&bytes[offset], &bytes[offset] + length));
      }
    });
  }
}

TEST_F(StagingAreaTest, FlippedBitFailsExactlyTheReadsOfItsPage) {
  std::vector<StagedBytes> pieces(10);
  for (StagedBytes& piece : pieces) piece = area->try_write(generate_bytes(1000, 1)).value();
  for (const uint64_t flipped_offset : {0, 4095, 4096, 8191, 8192, 9999}) {
    flip_staged_bit(flipped_offset);
    for (const StagedBytes& piece : pieces) {
      const uint64_t page = flipped_offset / 4096;
      const bool is_affected = piece.offset / 4096 <= page && page <= (piece.offset + 999) / 4096;
      EXPECT_EQ(has_error_code(read_staged(piece, {0, 1000}), ErrorCode::kIo), is_affected) << piece.offset;
    }
    flip_staged_bit(flipped_offset);
  }
}

TEST_F(StagingAreaTest, LaterAppendDoesNotHideDamageInItsPage) {
  const StagedBytes first = area->try_write(generate_bytes(10, 1)).value();
  flip_staged_bit(0);
  const StagedBytes second = area->try_write(generate_bytes(10, 2)).value();
  EXPECT_EQ(second.segment, first.segment);
  EXPECT_FALSE(read_staged(first, {0, 10}));
}

TEST_F(StagingAreaTest, EarlierContentsOfAReusedSegmentAreRefused) {
  const Bytes earlier = generate_bytes(kMiB, 1);
  ASSERT_TRUE(area->try_write(earlier));
  const StagedBytes staged = area->try_write(generate_bytes(kMiB, 2)).value();
  for (const File& file : open_staging_files()) ASSERT_TRUE(file.write_at(0, earlier));
  EXPECT_TRUE(has_error_code(read_staged(staged, {0, kMiB}), ErrorCode::kIo));
}

TEST_F(StagingAreaTest, TruncatedFileIsRefused) {
  const StagedBytes staged = area->try_write(Bytes(10000)).value();
  for (const File& file : open_staging_files()) ASSERT_EQ(ftruncate(file.descriptor(), 5000), 0);
  EXPECT_TRUE(has_error_code(read_staged(staged, {0, 10000}), ErrorCode::kIo));
}

TEST_F(StagingAreaTest, WaitForAFullAreaEndsWithATimeoutOrAStop) {
  std::vector<StagedBytes> pieces(8);
  for (StagedBytes& piece : pieces) piece = area->try_write(Bytes(kMiB)).value();
  EXPECT_TRUE(has_error_code(area->write_when_free(Bytes(1), Duration(1), {}), ErrorCode::kUnavailable));
  std::stop_source stop_source;
  stop_source.request_stop();
  EXPECT_TRUE(has_error_code(area->write_when_free(Bytes(1), std::chrono::hours(1), stop_source.get_token()),
                             ErrorCode::kCancelled));
}

TEST_F(StagingAreaTest, MemoryKeepsALargeBufferAndTheFilesTakeTheRest) {
  const auto area = StagingArea::create(testing::TempDir(), 8 * kMiB, 2 * kMiB).value();
  std::vector<StagedBytes> pieces(8);
  for (uint32_t index = 0; index < pieces.size(); ++index) {
    const Buffer buffer = Buffer::copy_from(generate_bytes(kMiB - index, index));
    pieces[index] = area->write_when_free(WriteData(buffer), std::chrono::minutes(1), {}).value();
    EXPECT_EQ(pieces[index].load(buffer.size()).value().data() == buffer.data(), index < 2);
  }
  EXPECT_EQ(open_staging_files().size(), 6);
  EXPECT_TRUE(has_error_code(area->try_write(Bytes(1)), ErrorCode::kNoSpace));
  for (uint32_t index = 0; index < pieces.size(); ++index) {
    EXPECT_TRUE(read_staged(pieces[index], {0, kMiB - index}).value() == generate_bytes(kMiB - index, index));
  }
}

TEST(OpenFileTest, DamagedStagingFileIsNeitherReadNorCommitted) {
  OverlayOptions options = kSmallLimits;
  options.staging_memory_size = 0;
  OpenFileFixture fixture(1, options);
  const StagedBytes staged = fixture.file->stage_bytes(fixture.generate_bytes(100)).value();
  flip_staged_bit(50);
  ASSERT_TRUE(fixture.file->apply_write({{0, 100}, staged}, 1));
  EXPECT_TRUE(has_error_code(fixture.file->read({0, 100}), ErrorCode::kIo));
  EXPECT_TRUE(has_error_code(fixture.flush(), ErrorCode::kIo));
  EXPECT_FALSE(fixture.file->discard_changes()->save_draft(make_test_context()));
  EXPECT_TRUE(fixture.get_history().empty());
  EXPECT_TRUE(fixture.get_drafts().empty());
}

}  // namespace
}  // namespace sparsefs::overlay
