#include "vfs/file_committer_fixture.h"

namespace sparsefs::vfs {
namespace {

using TruncationByPathTest = FileCommitterTest;

TEST_F(TruncationByPathTest, FailureDiscardsTheChangesIfOnlyAnInheritorHoldsTheFile) {
  const ProcessId shell = host.start_process();
  const FileHandlePointer handle = unwrap(host.open_file(shell, name, O_WRONLY | O_TRUNC));
  const ProcessId command = host.fork_process(shell);
  host.end_process(shell, ProcessPhase::kExiting);
  handle->get_file()->refuse_commits({ErrorCode::kIo, "injected fault"});
  ASSERT_FALSE(
      host.get_filesystem().truncate_file(handle->get_node()->get_id(), nullptr, 9, host.make_caller(command)));
  host.wait_until_settled();
  EXPECT_FALSE(host.write_text(command, handle, 0, "x"));
  EXPECT_EQ(read_head(), "base");
}

}  // namespace
}  // namespace sparsefs::vfs
