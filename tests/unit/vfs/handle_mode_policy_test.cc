#include "vfs/file_committer_fixture.h"

namespace sparsefs::vfs {
namespace {

constexpr uint64_t kMinSize = 4;  // That of "base".

class HandleModePolicyTest : public FileCommitterTest {
 protected:
  HandleModePolicyTest() { start_mount({.direct_read_min_size = kMinSize}); }

  void start_mount(const Options& options) {
    mount.emplace(*names, *session, locks, store, options, kOverlayOptions);
    writer = mount->start_process();
  }

  HandleMode open_reader(ProcessId process) { return unwrap(mount->open_file(process, name, O_RDONLY))->get_mode(); }
  HandleMode open_reader() { return open_reader(mount->start_process()); }

  void write_and_close(int flags, uint64_t offset, std::string_view text) {
    const FileHandlePointer handle = unwrap(mount->open_file(writer, name, flags));
    ASSERT_TRUE(text.empty() || mount->write_text(writer, handle, offset, text));
    ASSERT_TRUE(mount->close_descriptor(writer, handle));
    mount->deliver_releases();
  }

  std::optional<SimulatedHost> mount;
  ProcessId writer = kUnknownProcess;
};

TEST_F(HandleModePolicyTest, OnlyAnEditInPlaceMakesReadersDirect) {
  write_and_close(O_WRONLY | O_TRUNC, 0, "whole");
  write_and_close(O_WRONLY | O_APPEND, 5, "tail");
  write_and_close(O_RDWR, 0, "");
  EXPECT_EQ(open_reader(), HandleMode::kPageCache);
  write_and_close(O_RDWR, 1, "X");
  EXPECT_EQ(open_reader(), HandleMode::kDirect);
  EXPECT_EQ(open_reader(mount->start_process(/*is_in_namespace=*/false)), HandleMode::kPageCache);
}

TEST_F(HandleModePolicyTest, SmallFilesOldEditsAndDisabledMountsKeepThePageCache) {
  for (const Options& options : {Options{.direct_read_min_size = kMinSize + 1}, Options{.direct_read_min_size = 0},
                                 Options{.direct_read_min_size = kMinSize, .edit_record_timeout = Duration{0}}}) {
    start_mount(options);
    write_and_close(O_RDWR, 1, "X");
    EXPECT_EQ(open_reader(), HandleMode::kPageCache);
  }
}

TEST_F(HandleModePolicyTest, OldestEditIsForgottenFirst) {
  start_mount({.direct_read_min_size = kMinSize, .max_edited_file_count = 1});
  const std::string first_name = name;
  write_and_close(O_RDWR, 1, "X");
  create_file();
  write_and_close(O_RDWR, 1, "X");
  EXPECT_EQ(open_reader(), HandleMode::kDirect);
  name = first_name;
  EXPECT_EQ(open_reader(), HandleMode::kPageCache);
}

TEST_F(HandleModePolicyTest, AllFilesOptionNeedsNoEdit) {
  start_mount({.direct_read_min_size = kMinSize, .direct_read_all_files = true});
  EXPECT_EQ(open_reader(), HandleMode::kDirect);
}

TEST_F(HandleModePolicyTest, ProcessThatIsWritingKeepsThePageCache) {
  const FileHandlePointer handle = unwrap(mount->open_file(writer, name, O_RDWR));
  EXPECT_EQ(open_reader(writer), HandleMode::kDirect);
  ASSERT_TRUE(mount->write_text(writer, handle, 0, "X"));
  EXPECT_EQ(open_reader(writer), HandleMode::kPageCache);
  EXPECT_EQ(open_reader(), HandleMode::kDirect);
}

TEST_F(HandleModePolicyTest, ReaderBesideAWritableMappingKeepsThePageCache) {
  const FileHandlePointer handle = unwrap(mount->open_file(writer, name, O_RDWR));
  DataPath& data_path = mount->get_filesystem().get_data_path();
  ASSERT_TRUE(data_path.read_range(*handle, {0, kPageSize}, IoPath::kPageCache, mount->make_caller(writer)));
  EXPECT_EQ(open_reader(), HandleMode::kPageCache);
}

}  // namespace
}  // namespace sparsefs::vfs
