#include "metadata/history/revision_replacement.h"
#include "metadata/session/host_fencing.h"
#include "support/etcd_fixture.h"
#include "support/memory_key_value_store.h"

namespace sparsefs::metadata {
namespace {

// The host's next revision builds on the tree that it committed, whose chunks the compaction has given up.
TEST(CommitRecoveryTest, FencedHostCannotRenewALostCommitThatWasCompacted) {
  MemoryKeyValueStore etcd;
  const CallContext context = make_context();
  const auto directory_tree = unwrap(Namespace::open(etcd, context));
  const InodeId id = unwrap(directory_tree->create({kRootInodeId, "model"}, {.mode = S_IFREG | 0644}, context)).id;
  const auto session = unwrap(start_session(etcd, {"host", "", std::chrono::hours(1)}, context));
  const CommitRequest request{.commit_id = generate_random_id(),
                              .base_pin = unwrap(session->pin_head(id, {}, context)).pin,
                              .revision = make_revision(1)};
  etcd.set_fault_hook([](const etcd::Transaction&) { return MemoryKeyValueStore::Fault::kReplyLost; });
  EXPECT_ERROR(session->commit(request, context), kUnavailable);
  etcd.set_fault_hook(nullptr);

  const Head head = unwrap(directory_tree->get_inode(id, context)).head;
  ASSERT_EQ(head.revision, request.revision);
  format::Revision compacted = request.revision;
  compacted.root = make_revision(2).root;
  ASSERT_TRUE(replace_head_revision(etcd, id, head, compacted, {}, context));
  ASSERT_TRUE(unwrap(fence_host(etcd, unwrap(list_hosts(etcd, context)).at(0), context)));

  EXPECT_EQ(unwrap(session->commit(request, context)).sequence, head.sequence);
  EXPECT_ERROR(session->renew_pin(*request.base_pin, context), kFenced);
}

}  // namespace
}  // namespace sparsefs::metadata
