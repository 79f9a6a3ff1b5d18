#include "maintenance/collection/collection.h"

#include <gtest/gtest.h>

#include "format/file_model.h"
#include "maintenance/audit/fsck.h"
#include "metadata/backup/backup.h"
#include "support/etcd_fixture.h"
#include "support/faulty_chunk_store.h"

namespace sparsefs::maintenance {
namespace {

// Three files with four retained revisions each, in deep trees; older revisions are garbage.
class RetainedFiles : public MetadataTest {
 protected:
  RetainedFiles() {
    for (const char* name : {"a", "b", "c"}) {
      const metadata::InodeId id = create(metadata::kRootInodeId, name).id;
      const auto host = start_host(etcd, "writer");
      const metadata::PinnedInode base = unwrap(host->pin_head(id, {}, context));
      format::ModelFile file;
      for (int number = 1; number <= 12; ++number) {
        file = model_.commit_random_edits(file, 1024);
        metadata::CommitRequest request = make_commit(base, number);
        request.revision = file.revision;
        const etcd::Sequence sequence = unwrap(host->commit(request, context)).sequence;
        const auto kind =
            number == 12 ? metadata::CollectionRoot::Kind::kHead : metadata::CollectionRoot::Kind::kHistory;
        if (number > 8) snapshot_.roots.push_back({kind, id, {file.revision, sequence}});
      }
    }
    for (const metadata::CollectionRoot& root : snapshot_.roots) {
      std::set<format::ChunkRef>& chunks = chunks_by_root_.emplace_back();
      if (root.head.revision.root) add_subtree(*root.head.revision.root, chunks);
      all_chunks_.insert(chunks.begin(), chunks.end());
    }
    for (const format::ChunkRef& chunk : all_chunks_) {
      store_.add_chunk(format::VerifiedBlocks::create_chunk(unwrap(model_.chunks.get_chunk(chunk))),
                       chunk.key.upload_id);
    }
  }

  void add_subtree(const format::ChunkRef& chunk, std::set<format::ChunkRef>& chunks) {
    chunks.insert(chunk);
    nodes_.insert(chunk);
    const format::TreeNode node = format::decode_node(model_.chunks.get_chunk(chunk).value().span()).value();
    for (const format::Extent& extent : node.extents) chunks.insert(extent.chunk);
    for (const format::Subtree& child : node.children) add_subtree(child.node, chunks);
  }

  Result<CollectionReport> run_collection(std::function<void(uint64_t, bool)> progress = {}) {
    return collect_garbage(unlogged_etcd_, store_,
                           {.retention = metadata::RetentionPolicy{4}, .progress = std::move(progress)}, contexts_);
  }

  Result<FsckReport> run_check() {
    return check_roots([this] { return snapshot_.roots; }, store_, contexts_, [](uint64_t, uint64_t) {});
  }

  void expect_damage_where_referenced(const format::ChunkRef& chunk, bool is_readable) {
    std::vector<std::tuple<metadata::InodeId, etcd::Sequence, bool>> expected;
    for (size_t index = 0; index < snapshot_.roots.size(); ++index) {
      const metadata::CollectionRoot& root = snapshot_.roots[index];
      if (chunks_by_root_[index].contains(chunk)) expected.emplace_back(root.inode_id, root.head.sequence, is_readable);
    }
    const FsckReport report = run_check().value();
    decltype(expected) actual;
    for (const DamagedRevision& damage : report.damaged_revisions) {
      actual.emplace_back(damage.root.inode_id, damage.root.head.sequence, damage.is_readable);
    }
    std::ranges::sort(expected);
    EXPECT_EQ(actual, expected);
  }

  format::FileModel model_{7, 4, 16 * kMiB};
  FaultyChunkStore store_;
  // Writes no log records, since `store_` has no metadata log.
  etcd::EtcdClient unlogged_etcd_{*server.http, {.endpoints = {server.options.client_address}, .is_restorer = true}};
  const ContextFactory contexts_{std::chrono::minutes(5), Priority::kMaintenance};
  metadata::RootSnapshot snapshot_;
  std::vector<std::set<format::ChunkRef>> chunks_by_root_;
  std::set<format::ChunkRef> all_chunks_;
  std::set<format::ChunkRef> nodes_;
};

TEST_F(RetainedFiles, CollectionMarksExactlyTheReachableChunksAndReadsEachNodeOnce) {
  ASSERT_GT(nodes_.size(), 50);
  const auto host = start_host(etcd, "uploader");
  const auto pin = unwrap(host->create_upload_pin(context));
  ASSERT_TRUE(run_collection());
  ASSERT_EQ(store_.sweeps.size(), 1);
  const store::SweepRequest& request = store_.sweeps.front();
  EXPECT_EQ(request.min_upload_id, 0);
  EXPECT_GT(request.max_upload_id, pin->get_upload_id());
  EXPECT_LT(request.max_upload_id, unwrap(host->create_upload_pin(context))->get_upload_id());
  EXPECT_EQ(request.pinned_upload_ids, std::vector{pin->get_upload_id()});
  std::set<format::ChunkKey> expected;
  for (const format::ChunkRef& chunk : all_chunks_) expected.insert(chunk.key);
  EXPECT_EQ(std::set(request.marked_keys.begin(), request.marked_keys.end()), expected);
  // A root can also be a child in another revision.
  EXPECT_LE(store_.get_count, nodes_.size() + snapshot_.roots.size());
}

TEST_F(RetainedFiles, CollectionSweepsNothingIfOneNodeIsUnreadable) {
  store_.read_error = ErrorCode::kUnavailable;
  size_t index = 0;
  for (const format::ChunkRef& node : nodes_) {
    if (++index % 8 != 0) continue;
    store_.unreadable_chunk = node;
    ASSERT_FALSE(run_collection());
  }
  EXPECT_TRUE(store_.sweeps.empty());
}

TEST_F(RetainedFiles, CollectionSweepsNothingIfTheMetadataIsRestoredDuringTheMark) {
  const std::filesystem::path path = server.directory / "backup";
  unwrap(metadata::write_backup(etcd, path, context));
  unwrap(names->unlink({metadata::kRootInodeId, "a"}, context));
  const auto restore_before_sweep = [&](uint64_t, bool is_sweeping) {
    if (is_sweeping)
      unwrap(metadata::restore_backup(*server.http, {{server.options.client_address}}, path, true, context));
  };
  EXPECT_ERROR(run_collection(restore_before_sweep), kConflict);
  EXPECT_TRUE(store_.sweeps.empty());
  EXPECT_EQ(unwrap(run_collection()).root_count, snapshot_.roots.size());
}

TEST_F(RetainedFiles, MarkTraversesANodeThatIsAlsoFileData) {
  const format::Revision target = std::ranges::max(snapshot_.roots, {}, [](const metadata::CollectionRoot& root) {
                                    return root.head.revision.extent_count;
                                  }).head.revision;
  const format::ChunkRef node =
      format::decode_node(model_.chunks.get_chunk(*target.root).value().span()).value().children.at(0).node;
  const format::Revision copy_of_node = model_.commit_edits({}, {{{0, node.length}, node}}, node.length).revision;
  std::set<format::ChunkRef> expected{*copy_of_node.root};
  add_subtree(*target.root, expected);
  Marker marker(model_.chunks.make_loader(), model_.context);
  const std::vector<format::ChunkRef> marked = marker.mark_revisions(std::array{copy_of_node, target}).value();
  EXPECT_EQ(std::set(marked.begin(), marked.end()), expected);
}

TEST_F(RetainedFiles, FsckVerifiesEachChunkOnce) {
  snapshot_.roots.push_back({metadata::CollectionRoot::Kind::kHead, 100, snapshot_.roots.back().head});
  const FsckReport report = run_check().value();
  EXPECT_TRUE(report.damaged_revisions.empty());
  EXPECT_EQ(report.file_count, 4);
  EXPECT_EQ(store_.verify_count, all_chunks_.size());
}

TEST_F(RetainedFiles, FsckNamesExactlyTheRevisionsThatReferenceADamagedChunk) {
  size_t index = 0;
  for (const format::ChunkRef& chunk : all_chunks_) {
    if (nodes_.contains(chunk) && ++index % 64 != 0) continue;
    store_.degraded_chunk = chunk;
    expect_damage_where_referenced(chunk, true);
    store_.unreadable_chunk = chunk;
    expect_damage_where_referenced(chunk, false);
    store_.unreadable_chunk.reset();
  }
}

TEST_F(RetainedFiles, FsckFailsIfTheStoreIsUnreachable) {
  store_.unreadable_chunk = *nodes_.begin();
  store_.read_error = ErrorCode::kUnavailable;
  EXPECT_TRUE(has_error_code(run_check(), ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace sparsefs::maintenance
