#include "metadata/history/revision_replacement.h"

#include "metadata/keys.h"

namespace sparsefs::metadata {
namespace {

void require_valid_pins(etcd::Transaction& transaction, std::span<const std::shared_ptr<UploadPin>> pins) {
  for (const auto& pin : pins) transaction.conditions.push_back(pin->make_condition());
  if (pins.empty()) return;
  // The first put of an upload verifies its S3 prefix, and the cluster may have left that since.
  const format::UploadId oldest_id = std::ranges::min(pins, {}, &UploadPin::get_upload_id)->get_upload_id();
  transaction.conditions.push_back(etcd::require_unchanged_since(keys::kS3Location, oldest_id));
}

}  // namespace

Status replace_head_revision(etcd::KeyValueStore& etcd, InodeId id, const Head& expected,
                             const format::Revision& replacement,
                             std::span<const std::shared_ptr<UploadPin>> upload_pins, const CallContext& context) {
  const std::string head_key = keys::format_head(id);
  // A failure may be the success of a resent copy. An attempt is repeated only if the head was marked as synced.
  for (etcd::Sequence attempted_revision = 0;;) {
    const auto stored = TRY(etcd.get(head_key, context));
    if (!stored) break;
    CommitRecord commit = TRY(decode_commit(*stored));
    Head& head = commit.entry.head;
    if (head.sequence == expected.sequence && head.revision == replacement) return {};
    if (head.sequence != expected.sequence || head.revision != expected.revision || commit.commit_id.empty()) break;
    if (std::exchange(attempted_revision, stored->mod_revision) == stored->mod_revision)
      return make_error(ErrorCode::kFenced,
                        "an upload pin of the compaction of inode {} is invalid, or the S3 location has changed", id);

    head.revision = replacement;
    const std::string value = encode_commit(commit);
    etcd::Transaction transaction{
        {etcd::require_mod_revision(head_key, stored->mod_revision)},
        {etcd::Put{head_key, value}, etcd::Put{keys::format_history_entry(id, commit.commit_id), value}}};
    require_valid_pins(transaction, upload_pins);
    if (TRY(etcd.execute(transaction, context)).succeeded) return {};
  }
  return make_error(ErrorCode::kConflict, "the head of inode {} is no longer commit {}", id, expected.sequence);
}

Status replace_history_revision(etcd::KeyValueStore& etcd, StoredHistoryEntry& stored,
                                const format::Revision& replacement, const StoredHistoryEntry& reference,
                                std::span<const std::shared_ptr<UploadPin>> upload_pins, const CallContext& context) {
  if (const std::optional<etcd::KeyValue> key = TRY(etcd.get(stored.key, context))) {
    CommitRecord commit = TRY(decode_commit(*key));
    commit.entry.head.revision = replacement;
    const std::string value = encode_commit(commit);
    etcd::Transaction transaction{{etcd::require_mod_revision(stored.key, stored.mod_revision),
                                   etcd::require_mod_revision(reference.key, reference.mod_revision)},
                                  {etcd::Put{stored.key, value}}};
    require_valid_pins(transaction, upload_pins);
    const auto current = transaction.add_get({stored.key}, etcd::Branch::kBoth);
    const auto result = TRY(etcd.execute(transaction, context));
    if (const etcd::KeyValue* replaced = result.find_key(current); replaced != nullptr && replaced->value == value) {
      stored.entry.head.revision = replacement;
      stored.mod_revision = replaced->mod_revision;
      return {};
    }
  }
  return make_error(ErrorCode::kConflict,
                    "commit {} or {} or the S3 location has changed, or the upload pin is invalid",
                    stored.entry.head.sequence, reference.entry.head.sequence);
}

}  // namespace sparsefs::metadata
