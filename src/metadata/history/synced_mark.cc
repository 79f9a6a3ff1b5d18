#include "metadata/history/synced_mark.h"

#include "metadata/keys.h"
#include "metadata/records.h"

namespace sparsefs::metadata {

// Both puts are conditional on the value that they replace, so they undo no compaction, commit or trim.
Result<SyncedMark> mark_commit_synced(etcd::KeyValueStore& etcd, InodeId id, etcd::KeyValue entry,
                                      const CallContext& context) {
  const std::string head_key = keys::format_head(id);
  std::optional<etcd::Sequence> head_revision = entry.mod_revision;  // Absent if the head is another commit.
  while (true) {
    // A failure can show that the commit is marked already.
    etcd::Transaction transaction{.confirmed_branch = etcd::Branch::kBoth};
    const auto entry_get = transaction.add_get({entry.key}, etcd::Branch::kFailure);
    const auto head_get = transaction.add_get({head_key}, etcd::Branch::kFailure);
    if (entry.value.empty()) {
      transaction.conditions = {etcd::require_absent(entry.key)};
    } else {
      CommitRecord commit = TRY(decode_commit(entry));
      commit.entry.head.is_synced = true;
      const std::string value = encode_commit(commit);
      transaction.conditions = {etcd::require_mod_revision(entry.key, entry.mod_revision)};
      transaction.on_success = {etcd::Put{entry.key, value}, etcd::Put{keys::format_change(id)}};
      if (head_revision) {
        transaction.conditions.push_back(etcd::require_mod_revision(head_key, *head_revision));
        transaction.on_success.emplace_back(etcd::Put{head_key, value});
      }
    }
    const auto result = TRY(etcd.execute(transaction, context));
    if (result.succeeded || result.find_key(entry_get) == nullptr)
      return SyncedMark{result.revision, result.succeeded && !entry.value.empty()};

    entry = *result.find_key(entry_get);
    const CommitRecord commit = TRY(decode_commit(entry));
    if (commit.entry.head.is_synced) return SyncedMark{result.revision};
    const etcd::KeyValue* head = result.find_key(head_get);
    head_revision.reset();
    if (head != nullptr && TRY(decode_commit(*head)).commit_id == commit.commit_id) head_revision = head->mod_revision;
    TRY(check_context(context, "marking a revision as synced"));
  }
}

Status check_commit_not_undone(etcd::KeyValueStore& etcd, InodeId id, const Head& commit, const CallContext& context) {
  if (const auto stored = TRY(etcd.get(keys::format_head(id), context))) {
    const Head head = TRY(decode_commit(*stored)).entry.head;
    // A restore creates every key anew. A commit that an edit has inherited is older than its key.
    if (head.sequence == commit.sequence || stored->create_revision < commit.sequence ||
        stored->create_revision == commit.key_creation_sequence)
      return {};
  }
  return make_error(ErrorCode::kFenced,
                    "commit {} of inode {} is gone: the metadata was restored, or the file was removed",
                    commit.sequence, id);
}

}  // namespace sparsefs::metadata
