#include "base/metrics.h"
#include "etcd/etcd_gateway.h"
#include "metadata/collection_roots.h"
#include "metadata/history/history_trimmer.h"
#include "metadata/history/revision_replacement.h"
#include "metadata/keys.h"
#include "metadata/namespace/inode_paths.h"
#include "metadata/session/host_fencing.h"
#include "support/etcd_fixture.h"

namespace sparsefs::metadata {
namespace {

// Gives each transaction the deadline of make_context(). For a cluster that has had no restore.
class DeadlineExtendingStore final : public etcd::KeyValueStore {
 public:
  explicit DeadlineExtendingStore(KeyValueStore& store) : store_(store) {}

  Result<etcd::TransactionResult> execute(const etcd::Transaction& transaction, const CallContext& context) override {
    return store_.execute(transaction, {make_context().deadline, context.priority, context.stop_token});
  }
  Status check_sequence(etcd::Sequence sequence, const CallContext& context) override {
    return store_.check_sequence(sequence, context);
  }
  uint64_t get_format_version() override { return store_.get_format_version(); }

 private:
  etcd::Sequence get_sequence_offset() override { return 0; }

  KeyValueStore& store_;
};

class SessionTest : public MetadataTest {
 protected:
  PinnedInode pin_head(Session& session) { return unwrap(session.pin_head(id, {}, context)); }
  std::vector<HistoryEntry> list_history() { return unwrap(names->list_history(id, context)); }
  format::Revision get_head_revision() { return get_inode(id).head.revision; }

  void fence(const std::string& name) {
    wait_until([&] {
      const auto hosts = unwrap(list_hosts(etcd, context));
      return unwrap(
          fence_host(etcd, hosts.at(std::ranges::find(hosts, name, &HostRegistration::name) - hosts.begin()), context));
    });
  }

  // A session's destructor has 2 s to delete its keys, which a pause of this process can use up.
  void restart_hosts_without_shutdown_timeout() {
    host_a.reset();
    host_b.reset();
    for (const HostRegistration& host : unwrap(list_hosts(etcd, context))) unwrap(fence_host(etcd, host, context));
    host_a = start_host(deadline_extending_etcd, "a");
    host_b = start_host(deadline_extending_etcd, "b");
  }

  // Returns the sizes, which make_revision() sets to the revision number, of the roots of one kind.
  std::multiset<uint64_t> list_roots(CollectionRoot::Kind kind) {
    std::multiset<uint64_t> sizes;
    for (const CollectionRoot& root : unwrap(read_root_snapshot(etcd, context)).roots) {
      if (root.kind == kind) sizes.insert(root.head.revision.size);
    }
    return sizes;
  }

  // Discards every revision of etcd but the current one.
  void compact_etcd() {
    const auto call = [&](const std::string& target, const etcd::Json& request) {
      return etcd::Json::parse(
          unwrap(etcd::call_gateway(*server.http, server.options.client_address, target, request, context)));
    };
    const etcd::Json status = call("/v3/maintenance/status", etcd::Json::object());
    call("/v3/kv/compaction", {{"revision", status.at("header").at("revision")}});
  }

  // Applies `request` but leaves its outcome unknown to host A.
  void commit_without_reply(const CommitRequest& request) {
    proxy.drops_all_replies = true;
    wait_until([&] {
      std::ignore = host_a->commit(request, make_context(Duration(300)));
      return proxy.dropped_reply_count > 0 && get_head_revision() == request.revision;
    });
    proxy.drops_all_replies = false;
  }

  const EntryName name{kRootInodeId, "file"};
  const InodeId id = create(kRootInodeId, "file").id;
  DeadlineExtendingStore deadline_extending_etcd{etcd};
  std::unique_ptr<Session> host_a = start_host(proxied_etcd, "a");
  std::unique_ptr<Session> host_b = start_host(etcd, "b");
};

using enum CollectionRoot::Kind;
using Sizes = std::multiset<uint64_t>;

TEST_F(SessionTest, EachUploadPinOfRepeatedSyncsIsNewAndProtectsItsChunks) {
  const auto writer = start_host(etcd, "writer");
  const PinnedInode base = pin_head(*writer);
  format::UploadId previous_id = 0;
  for (uint64_t number = 1; number <= 5; ++number) {
    CommitRequest request = make_commit(base, number);
    request.kind = CommitKind::kSync;
    request.upload_pins = {unwrap(writer->create_upload_pin(context))};
    const format::UploadId upload_id = request.upload_pins.front()->get_upload_id();
    EXPECT_GT(upload_id, previous_id);
    previous_id = upload_id;
    EXPECT_TRUE(unwrap(read_root_snapshot(etcd, context)).pinned_upload_ids.contains(upload_id));
    unwrap(writer->commit(request, context));
  }
  wait_until([&] { return unwrap(read_root_snapshot(etcd, context)).pinned_upload_ids.empty(); });
}

TEST_F(SessionTest, CommitReplacesWhateverHeadThereIs) {
  const PinnedInode base = unwrap(host_a->pin_head(id, {&name, 1}, context));
  CommitRequest request = make_commit(base, 1);
  request.upload_pins = {unwrap(host_a->create_upload_pin(context))};
  const CommitResult other = commit_revision(*host_b, id, 2);
  unwrap(names->set_attributes(id, {.permissions = 0600}, context));
  const CommitResult result = unwrap(host_a->commit(request, context));

  const Inode inode = get_inode(id);
  EXPECT_EQ(std::tuple(inode.head.sequence, inode.mtime, inode.mode),
            std::tuple(result.sequence, request.mtime, S_IFREG | 0600U));
  EXPECT_EQ(inode.head.revision, make_revision(1));
  const HistoryEntry newest = list_history().at(0);
  EXPECT_EQ(std::tuple(newest.host, newest.base_sequence, newest.replaced_sequence),
            std::tuple("a", base.inode.head.sequence, other.sequence));
  EXPECT_FALSE(
      unwrap(read_root_snapshot(etcd, context)).pinned_upload_ids.contains(request.upload_pins[0]->get_upload_id()));
}

TEST_F(SessionTest, CommitAppliesOnceUnderLostRepliesAndDuplicates) {
  proxy.drops_first_reply = true;
  const PinnedInode base = pin_head(*host_a);
  CommitRequest request = make_commit(base, 1);
  request.upload_pins = {unwrap(host_a->create_upload_pin(context))};
  EXPECT_TRUE(
      unwrap(read_root_snapshot(etcd, context)).pinned_upload_ids.contains(request.upload_pins[0]->get_upload_id()));
  commit_without_reply(request);
  const etcd::Sequence sequence = get_inode(id).head.sequence;
  commit_revision(*host_b, id, 2);
  unwrap(trim_history(etcd, {1}, context));
  EXPECT_EQ(unwrap(host_a->commit(request, context)).sequence, sequence);
  EXPECT_EQ(unwrap(host_a->commit(request, context)).sequence, sequence);
  EXPECT_EQ(get_head_revision(), make_revision(2));

  unwrap(host_a->commit(make_commit(base, 3), context));
  proxy.replay_writes();
  EXPECT_EQ(get_head_revision(), make_revision(3));
  EXPECT_EQ(list_history().size(), 2);
  EXPECT_EQ(list_history()[0].base_sequence, sequence);
}

TEST_F(SessionTest, CommitIsRecognizedAfterFencing) {
  const PinnedInode base = pin_head(*host_a);
  const CommitRequest request = make_commit(base, 1);
  commit_without_reply(request);
  commit_revision(*host_b, id, 2);
  fence("a");
  EXPECT_EQ(unwrap(host_a->commit(request, context)).sequence, list_history().at(1).head.sequence);
  EXPECT_ERROR(host_a->commit(make_commit(base, 3), context), kFenced);
  unwrap(host_a->renew_pin(*base.pin, context));
  EXPECT_TRUE(list_roots(kBasePin).contains(1));
  unwrap(host_a->commit(make_commit(base, 3), context));
  EXPECT_EQ(list_history().size(), 3);
}

TEST_F(SessionTest, CommitFollowsTheInodeAndThenTheName) {
  const PinnedInode base = pin_head(*host_a);
  const auto commit_to_name = [&](uint64_t number) {
    CommitRequest request = make_commit(base, number);
    request.fallback_name = name;
    request.fallback_permissions = {base.inode.get_permissions()};
    return host_a->commit(request, context);
  };
  unwrap(names->rename(name, {kRootInodeId, "moved"}, RenameMode::kReplace, context));
  const InodeId replacement = create(kRootInodeId, "file").id;
  EXPECT_ERROR(host_a->pin_head(id, {&name, 1}, context), kStale);
  EXPECT_EQ(unwrap(commit_to_name(1)).inode_id, id);
  unwrap(names->unlink({kRootInodeId, "moved"}, context));
  proxy.drops_first_reply = true;
  EXPECT_EQ(unwrap(commit_to_name(2)).inode_id, replacement);
  EXPECT_EQ(get_inode(replacement).head.revision, make_revision(2));
  EXPECT_EQ(unwrap(list_inode_hosts(etcd, replacement, context)).at(0).peer_address, "a:1");
  EXPECT_TRUE(unwrap(list_inode_hosts(etcd, id, context)).empty());

  unwrap(names->unlink(name, context));
  EXPECT_ERROR(commit_to_name(3), kStale);
  create(kRootInodeId, "file", S_IFDIR);
  EXPECT_ERROR(commit_to_name(3), kStale);
  EXPECT_TRUE(read_keys(keys::kHistories).empty());
  EXPECT_EQ(list_roots(kBasePin), Sizes{2});
}

TEST_F(SessionTest, DraftEntersOnlyTheHistoryAndOnlyOnce) {
  const etcd::Sequence head_sequence = commit_revision(*host_b, id, 1).sequence;
  const PinnedInode base = pin_head(*host_a);
  CommitRequest draft = make_commit(base, 2);
  draft.is_draft = true;
  draft.upload_pins = {unwrap(host_a->create_upload_pin(context))};
  proxy.drops_first_reply = true;
  const etcd::Sequence sequence = unwrap(host_a->commit(draft, context)).sequence;
  EXPECT_EQ(unwrap(host_a->commit(draft, context)).sequence, sequence);
  proxy.replay_writes();
  EXPECT_EQ(std::tuple(get_inode(id).head.sequence, get_inode(id).mtime), std::tuple(head_sequence, base.inode.mtime));
  ASSERT_EQ(list_history().size(), 2);
  EXPECT_FALSE(list_history()[0].was_head);
  EXPECT_EQ(unwrap(host_b->pin_history(id, sequence, context)).inode.head.revision, make_revision(2));

  CommitRequest request = make_commit(base, 3);
  request.upload_pins = draft.upload_pins;
  unwrap(host_a->commit(request, context));
  EXPECT_EQ(std::tuple(list_history()[0].base_sequence, list_history()[0].replaced_sequence),
            std::tuple(head_sequence, head_sequence));

  unwrap(names->rename({kRootInodeId, "file"}, {kRootInodeId, "moved"}, RenameMode::kReplace, context));
  unwrap(names->unlink({kRootInodeId, "moved"}, context));
  create(kRootInodeId, "file");
  draft = make_commit(base, 4);
  draft.is_draft = true;
  draft.fallback_name = name;
  EXPECT_ERROR(host_a->commit(draft, context), kStale);
}

TEST_F(SessionTest, CreationPinsTheFileUnlessAnAssumptionIsWrong) {
  const auto directory_tree = unwrap(Namespace::open(proxied_etcd, context));
  const auto create_file = [&](const std::string& file_name) {
    return directory_tree->create_and_pin({kRootInodeId, file_name}, {.mode = S_IFREG}, *host_a, context);
  };
  unwrap(names->set_attributes(kRootInodeId, {.permissions = 0755, .gid = 7}, context));
  proxy.drops_first_reply = true;
  const PinnedInode first = unwrap(create_file("first"));
  EXPECT_EQ(list_roots(kBasePin), Sizes{0});
  CommitRequest request = make_commit(first, 1);
  request.upload_pins = {unwrap(host_a->create_upload_pin(context))};
  unwrap(host_a->commit(request, context));
  EXPECT_EQ(unwrap(names->list_history(first.inode.id, context)).at(0).base_sequence, first.inode.head.sequence);

  // The hint of the parent is outdated, and must not decide the group.
  unwrap(names->set_attributes(kRootInodeId, {.permissions = 02755}, context));
  EXPECT_EQ(unwrap(create_file("second")).inode.gid, 7);
  EXPECT_ERROR(create_file("file"), kExists);
  EXPECT_NE(unwrap(create_file("third")).pin, nullptr);
  fence("a");
  EXPECT_EQ(unwrap(create_file("fourth")).pin, nullptr);
}

TEST_F(SessionTest, CancellationReturnsAnAppliedCommit) {
  const PinnedInode base = pin_head(*host_a);
  const CommitRequest request = make_commit(base, 1);
  commit_without_reply(request);
  for (int call = 0; call < 2; ++call) {
    EXPECT_EQ(unwrap(host_a->cancel_commit(request, context)).value().sequence, get_inode(id).head.sequence);
  }
  commit_without_reply(make_commit(base, 2));
  EXPECT_ERROR(host_a->commit(make_commit(base, 3), context), kConflict);
  EXPECT_EQ(get_head_revision(), make_revision(2));
}

TEST_F(SessionTest, CommitRequiresItsLockButADraftDoesNot) {
  CommitRequest request = make_commit(pin_head(*host_b), 1);
  request.lock_key = "sparsefs/test-lock";
  unwrap(etcd.execute({.on_success = {etcd::Put{request.lock_key}}}, context));
  unwrap(host_b->commit(request, context));
  unwrap(etcd.execute({.on_success = {etcd::Delete{request.lock_key}}}, context));
  request.commit_id = "second";
  EXPECT_ERROR(host_b->commit(request, context), kStale);
  request.commit_id = "draft";
  request.is_draft = true;
  unwrap(host_b->commit(request, context));
  EXPECT_EQ(list_history().size(), 2);
}

TEST_F(SessionTest, UncommittedRevisionIsARootUntilFencing) {
  const PinnedInode base = pin_head(*host_a);
  const RevisionPinRequest request{base.pin, {}, make_revision(5), {unwrap(host_a->create_upload_pin(context))}};
  const auto pin = unwrap(host_a->pin_uncommitted_revision(request, context));
  EXPECT_EQ(list_roots(kBasePin), (Sizes{0, 5}));
  EXPECT_ERROR(host_a->pin_uncommitted_revision({base.pin, make_revision(1), make_revision(6)}, context), kConflict);
  fence("a");
  unwrap(host_a->renew_pin(*base.pin, context));
  EXPECT_ERROR(host_a->renew_pin(*pin, context), kFenced);
  EXPECT_ERROR(host_a->pin_uncommitted_revision(request, context), kConflict);
}

TEST_F(SessionTest, CommitThatDropsChangesIsCountedAlsoAfterALostReply) {
  const auto count_conflicts = [start = collect_metric_totals().at("conflicting_commits")] {
    return collect_metric_totals().at("conflicting_commits") - start;
  };
  const PinnedInode base = pin_head(*host_a);
  unwrap(host_a->commit(make_commit(base, 1), context));
  commit_revision(*host_b, id, 2);
  EXPECT_EQ(count_conflicts(), 0);
  unwrap(host_a->commit(make_commit(base, 3), context));
  EXPECT_EQ(count_conflicts(), 1);
  commit_revision(*host_b, id, 4);
  proxy.drops_first_reply = true;
  unwrap(host_a->commit(make_commit(base, 5), context));
  EXPECT_EQ(count_conflicts(), 2);
  commit_revision(*host_b, id, 6);
  unwrap(host_a->commit(make_commit(base, 6), context));
  EXPECT_EQ(count_conflicts(), 2);
}

TEST_F(SessionTest, CommitCarriesMorePinsThanATransactionHasOperations) {
  commit_revision(*host_b, id, 1);
  CommitRequest request = make_commit(pin_head(*host_b), 2);
  for (int index = 0; index < 150; ++index) {
    request.source_pins.push_back(unwrap(host_b->copy_pin(*request.base_pin, make_revision(1), context)));
    request.upload_pins.push_back(unwrap(host_b->create_upload_pin(context)));
  }
  unwrap(host_b->commit(request, context));
  EXPECT_ERROR(host_b->copy_pin(*request.base_pin, make_revision(1), context), kConflict);
  request = {};
  wait_until([&] { return read_keys(keys::kPins).empty() && read_keys(keys::kReaders).empty(); });
}

TEST_F(SessionTest, FencingInvalidatesEveryKindOfPin) {
  commit_revision(*host_b, id, 1);
  const PinnedInode base = pin_head(*host_a);
  const PinnedInode source = pin_head(*host_a);
  const auto upload = unwrap(host_a->create_upload_pin(context));
  fence("a");
  EXPECT_ERROR(host_a->commit(make_commit(base, 2), context), kFenced);
  unwrap(host_a->renew_pin(*base.pin, context));
  CommitRequest request = make_commit(base, 2);
  request.upload_pins = {upload};
  EXPECT_ERROR(host_a->commit(request, context), kFenced);
  request = make_commit(base, 2);
  request.source_pins = {source.pin};
  EXPECT_ERROR(host_a->commit(request, context), kFenced);
  EXPECT_ERROR(host_a->copy_pin(*source.pin, make_revision(1), context), kConflict);

  unwrap(host_a->commit(make_commit(base, 2), context));
  unwrap(trim_history(etcd, {1}, context));
  EXPECT_ERROR(host_a->renew_pin(*source.pin, context), kFenced);
  EXPECT_ERROR(host_a->pin_history(id, source.inode.head.sequence, context), kNotFound);
}

TEST_F(SessionTest, HeartbeatsPreventFencingAndRenewPinsAfterIt) {
  host_a.reset();
  commit_revision(*host_b, id, 1);
  host_b.reset();
  const auto host = start_host(etcd, "c", Duration(200));
  const PinnedInode base = pin_head(*host);
  const HostRegistration outdated = unwrap(list_hosts(etcd, context)).at(0);
  wait_until([&] { return unwrap(list_hosts(etcd, context)).at(0).heartbeat != outdated.heartbeat; });
  EXPECT_FALSE(unwrap(fence_host(etcd, outdated, context)));
  fence("c");
  wait_until([&] { return list_roots(kBasePin) == Sizes{1}; });
  EXPECT_TRUE(host->commit(make_commit(base, 2), context));
}

TEST_F(SessionTest, PinsThatADuplicateCreatesAgainAreReconciled) {
  const auto host = start_host(proxied_etcd, "c", Duration(50));
  const PinnedInode held = pin_head(*host);
  const auto has_upload_pin = [&] { return !unwrap(read_root_snapshot(etcd, context)).pinned_upload_ids.empty(); };
  wait_until([&] { return !has_upload_pin(); });
  unwrap(host->create_upload_pin(context));
  wait_until([&] { return !has_upload_pin(); });
  wait_until([&] {
    proxy.replay_writes(false);
    return has_upload_pin();
  });
  wait_until([&] { return !has_upload_pin(); });
  // The heartbeat has also written the revision into the pin.
  wait_until([&] { return read_keys(keys::kPins).begin()->second.contains("head"); });
  EXPECT_EQ(list_roots(kBasePin), Sizes{0});
}

TEST_F(SessionTest, PinOutlivesTheHistoryAndTheFile) {
  restart_hosts_without_shutdown_timeout();
  commit_revision(*host_b, id, 1);
  const PinnedInode unresolved = pin_head(*host_a);
  const etcd::Sequence second = commit_revision(*host_b, id, 2).sequence;
  commit_revision(*host_b, id, 3);
  host_b.reset();
  const PinnedInode historic = unwrap(host_a->pin_history(id, second, context));
  EXPECT_EQ(historic.inode.head.revision, make_revision(2));
  EXPECT_EQ(list_roots(kHead), Sizes{3});
  EXPECT_EQ(list_roots(kHistory), (Sizes{1, 2}));
  EXPECT_EQ(unwrap(find_inode_paths(etcd, {id, 5}, context)), (std::map<InodeId, std::string>{{id, "/file"}}));
  unwrap(names->unlink(name, context));
  EXPECT_EQ(unwrap(read_root_snapshot(etcd, context)).roots.size(), 2);
  EXPECT_EQ(list_roots(kBasePin), (Sizes{1, 2}));
  host_a.reset();
  for (const auto table : {keys::kPins, keys::kReaders, keys::kHosts}) EXPECT_TRUE(read_keys(table).empty());
}

TEST_F(SessionTest, UnresolvedPinThatEtcdHasCompactedProtectsEveryOlderUpload) {
  const etcd::Sequence pinned_commit = commit_revision(*host_b, id, 1).sequence;
  host_b.reset();
  const PinnedInode unresolved = pin_head(*host_a);
  const auto host = start_host(etcd, "c");
  const format::UploadId later_upload = unwrap(host->create_upload_pin(context))->get_upload_id();
  commit_revision(*host, id, 2);
  wait_until([&] { return read_keys(keys::kReaders).size() == 1; });
  compact_etcd();

  const RootSnapshot snapshot = unwrap(read_root_snapshot(etcd, context));
  EXPECT_GT(snapshot.min_upload_id, pinned_commit);
  EXPECT_LE(snapshot.min_upload_id, later_upload);
  fence("a");
  EXPECT_EQ(unwrap(read_root_snapshot(etcd, context)).min_upload_id, 0);
}

TEST_F(SessionTest, CompactionIsPendingFromTheCommitThatUndoesItToTheOneThatKeepsIt) {
  commit_revision(*host_a, id, 1);
  const PinnedInode base = pin_head(*host_a);
  const auto compact_head = [&] {
    unwrap(replace_head_revision(etcd, id, get_inode(id).head, make_revision(100), {}, context));
  };
  commit_revision(*host_b, id, 2);
  unwrap(host_a->commit(make_commit(base, 3), context));
  EXPECT_FALSE(host_a->is_compaction_pending(id));

  compact_head();
  unwrap(host_a->commit(make_commit(base, 4), context));
  const etcd::Sequence sequence = unwrap(host_a->commit(make_commit(base, 5), context)).sequence;
  EXPECT_TRUE(host_a->is_compaction_pending(id));

  compact_head();
  CommitRequest rebased = make_commit(base, 6);
  rebased.source_pins = {unwrap(host_a->pin_history(id, sequence, context)).pin};
  unwrap(host_a->commit(rebased, context));
  EXPECT_FALSE(host_a->is_compaction_pending(id));
}

TEST_F(SessionTest, ConcurrentCommitsAllSucceedAndTrimmingKeepsTheNewest) {
  {
    std::vector<std::jthread> threads;
    threads.reserve(20);
    for (int host = 0; host < 20; ++host) {
      threads.emplace_back([&, host] {
        const auto session = start_host(etcd, std::to_string(host));
        for (int index = 1; index <= 15; ++index) commit_revision(*session, id, host * 100 + index);
      });
    }
  }
  const std::vector<HistoryEntry> before = list_history();
  ASSERT_EQ(before.size(), 300);
  EXPECT_EQ(unwrap(trim_history(etcd, {8}, context)).total.revision_count, 292);
  const std::vector<HistoryEntry> after = list_history();
  ASSERT_EQ(after.size(), 8);
  EXPECT_EQ(after.front().head.revision, get_head_revision());
  EXPECT_EQ(after.back().replaced_sequence, before[8].head.sequence);
}

TEST_F(SessionTest, CompactionReplacesOnlyTheRevisionOfTheExpectedHead) {
  commit_revision(*host_b, id, 1);
  const PinnedInode base = pin_head(*host_b);
  const std::vector uploads = {unwrap(host_a->create_upload_pin(context))};
  proxy.drops_first_reply = true;
  unwrap(replace_head_revision(proxied_etcd, id, base.inode.head, make_revision(2), uploads, context));
  const Inode compacted = get_inode(id);
  EXPECT_EQ(std::tuple(compacted.head.sequence, compacted.mtime, compacted.ctime),
            std::tuple(base.inode.head.sequence, base.inode.mtime, base.inode.ctime));
  EXPECT_EQ(list_roots(kHead), Sizes{2});
  EXPECT_EQ(list_roots(kHistory), Sizes{});
  EXPECT_ERROR(replace_head_revision(etcd, id, base.inode.head, make_revision(3), uploads, context), kConflict);
  fence("a");
  EXPECT_ERROR(replace_head_revision(etcd, id, compacted.head, make_revision(3), uploads, context), kFenced);
}

}  // namespace
}  // namespace sparsefs::metadata
