#include "maintenance/compaction/source_reader.h"

#include "maintenance/compaction/head_compactor.h"
#include "maintenance/compaction/history_compactor.h"
#include "maintenance/memory_cluster.h"
#include "metadata/session/host_fencing.h"
#include "support/random_chunk.h"

namespace sparsefs::maintenance {
namespace {

using namespace std::chrono_literals;

class SourceReaderTest : public testing::Test {
 protected:
  Result<bool> run_stalled_read(const SourceReader::RetentionCheck& is_retained) {
    store.stalls_gets = true;
    return reader.run_unpinned_job({1min, Priority::kMaintenance}, is_retained, [&](const ContextFactory& contexts) {
      const auto blocks = reader.read_chunk(chunk, {0, chunk.length}, contexts.make_context());
      is_cancelled = contexts.get_stop_token().stop_requested();
      return blocks.transform([](const format::VerifiedBlocks& /*blocks*/) {});
    });
  }

  FaultyChunkStore store;
  const format::ChunkRef chunk = store.add_chunk(store::make_random_chunk(100, 1), 1);
  SourceReader reader{store, 1ms};
  bool is_cancelled = false;
};

TEST_F(SourceReaderTest, StalledReadOfADroppedRevisionCancelsItsJob) {
  EXPECT_FALSE(unwrap(run_stalled_read([] { return false; })));
  EXPECT_TRUE(is_cancelled);
  EXPECT_EQ(store.get_count, 1);
}

TEST_F(SourceReaderTest, StalledReadOfARetainedRevisionContinues) {
  EXPECT_TRUE(unwrap(run_stalled_read([&] { return store.stalls_gets.exchange(false); })));
  EXPECT_FALSE(is_cancelled);
}

// The parameter is the store's error for a chunk that it lacks. It is kUnavailable while a store node is down.
class MissingSourceTest : public testing::TestWithParam<ErrorCode>, protected MemoryCluster {
 protected:
  MissingSourceTest() {
    overwrite_file(id, 100);
    std::vector<FileWrite> writes(20);
    for (uint64_t index = 0; index < writes.size(); ++index) writes[index] = {{2 * index, 1}, "a"};
    commit_writes(unwrap(session->pin_head(id, {}, context)), writes, 100);
    head = unwrap(names->get_inode(id, context)).head;
  }

  // `before_error` runs once, and may use the store.
  void fail_reads(const std::function<void()>& before_error = [] {}) {
    store.before_request = [this, before_error]() -> Status {
      const std::scoped_lock lock(request_mutex_);
      if (is_in_callback_) return {};
      is_in_callback_ = !std::exchange(has_failed_, true);
      if (is_in_callback_) before_error();
      is_in_callback_ = false;
      return make_error(GetParam(), "injected");
    };
  }
  Result<HeadExamination> examine_head() {
    etcd::Sequence last_branch_sequence = 0;
    return HeadCompactor(cold_services_).examine_head(id, head, last_branch_sequence);
  }
  Result<BatchResult> run_batch() { return HeadCompactor(cold_services_).run_batch(id, 0); }
  Result<CompactionOutcome> examine_history() {
    format::DuplicateRatios ratios;
    return compact_history(cold_services_, id, ratios);
  }

  const metadata::InodeId id = create_file("file");
  metadata::Head head;

 private:
  std::recursive_mutex request_mutex_;
  bool is_in_callback_ = false;
  bool has_failed_ = false;
  CompactionServices cold_services_{etcd, *session, store, contexts};
};

TEST_P(MissingSourceTest, ReplacedHeadIsExaminedAgain) {
  fail_reads([&] { overwrite_file(id, 100); });
  EXPECT_TRUE(unwrap(examine_head()).is_outdated);
}

TEST_P(MissingSourceTest, TrimmedHistoryIsExaminedAgain) {
  fail_reads([&] { collect_unpinned_garbage({.retention = metadata::RetentionPolicy{1}}); });
  EXPECT_EQ(unwrap(examine_history()), CompactionOutcome::kRewritten);
}

TEST_P(MissingSourceTest, LossInARetainedRevisionIsAFailure) {
  fail_reads();
  const ErrorCode expected_code = GetParam() == ErrorCode::kUnavailable ? GetParam() : ErrorCode::kCorrupt;
  EXPECT_TRUE(has_error_code(examine_head(), expected_code));
  EXPECT_TRUE(has_error_code(examine_history(), expected_code));
  EXPECT_TRUE(has_error_code(run_batch(), expected_code));
}

TEST_P(MissingSourceTest, BatchOfAFencedProcessReportsNoLoss) {
  fail_reads([&] {
    while (!unwrap(metadata::fence_host(etcd, unwrap(metadata::list_hosts(etcd, context)).at(0), context))) continue;
  });
  EXPECT_TRUE(has_error_code(run_batch(), GetParam() == ErrorCode::kUnavailable ? GetParam() : ErrorCode::kFenced));
}

INSTANTIATE_TEST_SUITE_P(StoreErrors, MissingSourceTest,
                         testing::Values(ErrorCode::kNotFound, ErrorCode::kCorrupt, ErrorCode::kUnavailable));

}  // namespace
}  // namespace sparsefs::maintenance
