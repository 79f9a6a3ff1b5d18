#include "vfs/file_committer_fixture.h"

namespace sparsefs::vfs {
namespace {

using FileOpenerTest = FileCommitterTest;

TEST_F(FileOpenerTest, RepeatedOpenSucceedsIfTheReaderOfAReplacedFileClosesAfterItsLookup) {
  const auto replace_file = [&] {
    create(metadata::kRootInodeId, "replacement");
    unwrap(names->rename({metadata::kRootInodeId, "replacement"}, {metadata::kRootInodeId, name},
                         metadata::RenameMode::kReplace, context));
  };
  Filesystem& filesystem = host.get_filesystem();
  const Caller caller = host.make_caller(host.start_process());
  const auto lookup_file = [&] {
    return unwrap(filesystem.get_name_resolver().lookup_entry(kRootKernelInodeId, name, caller)).id;
  };
  const KernelInodeId first_id = lookup_file();
  replace_file();
  ASSERT_TRUE(has_error_code(filesystem.open_file(first_id, O_RDONLY, caller), ErrorCode::kStale));

  publish_text("second");
  const ProcessId reader = host.start_process();
  unwrap(host.open_file(reader, name, O_RDONLY));
  replace_file();
  const KernelInodeId second_id = lookup_file();
  host.end_process(reader, ProcessPhase::kExiting);
  host.deliver_releases();
  const FileHandlePointer handle = unwrap(filesystem.open_file(second_id, O_RDONLY, caller));
  EXPECT_EQ(unwrap(host.read_text(handle)), "second");
  filesystem.release_handle(*handle);
}

TEST_F(FileOpenerTest, OpenSucceedsIfADiscardFollowsEachOfItsLookups) {
  // With a reader, a discard retires the cache generation. Without one, it supersedes the node.
  for (const bool has_reader : {false, true}) {
    create_file();
    if (has_reader) unwrap(host.open_file(host.start_process(), name, O_RDONLY));
    Filesystem& filesystem = host.get_filesystem();
    const Caller caller = host.make_caller(host.start_process());
    ProcessId writer = host.start_process();
    open_and_write(writer, 0, "X");
    const auto open_after_discard = [&] {
      const KernelInodeId id = unwrap(filesystem.get_name_resolver().lookup_entry(kRootKernelInodeId, name, caller)).id;
      host.end_process(writer, ProcessPhase::kKilled);
      writer = host.start_process();
      open_and_write(writer, 0, "Y");
      return filesystem.open_file(id, O_RDWR, caller);
    };
    ASSERT_TRUE(has_error_code(open_after_discard(), ErrorCode::kStale));
    const FileHandlePointer handle = unwrap(open_after_discard());
    EXPECT_EQ(unwrap(host.read_text(handle)), "Yase");
    filesystem.release_handle(*handle);
  }
}

}  // namespace
}  // namespace sparsefs::vfs
