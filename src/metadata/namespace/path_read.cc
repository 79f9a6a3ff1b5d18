#include "metadata/namespace/path_read.h"

#include "metadata/keys.h"

namespace sparsefs::metadata {

PathRead::PathRead(etcd::Transaction& transaction, std::span<const PathStep> steps, EntryHints& hints,
                   bool is_in_update)
    : steps_(steps), hints_(hints) {
  for (const PathStep& step : steps) {
    StepGets& gets = gets_.emplace_back(transaction.add_get({keys::format_entry(step.name)}));
    if (step.inode_id != 0) gets.inode_keys = transaction.add_get(make_inode_get(step.inode_id));
    if (step.is_directory && !is_in_update) {
      gets.subdirectories = transaction.add_get(make_subdirectory_count(step.inode_id));
    }
  }
}

std::vector<std::optional<Inode>> PathRead::decode_result(etcd::KeyValueStore& etcd,
                                                          const etcd::TransactionResult& result,
                                                          const CallContext& context) const {
  std::vector<std::optional<Inode>> inodes;
  for (size_t index = 0; index < steps_.size(); ++index) {
    const etcd::KeyValue* key = result.find_key(gets_[index].entry);
    if (key == nullptr) {
      hints_.remove_hint(steps_[index].name);
      inodes.emplace_back();
      break;
    }
    const Result<EntryRecord> entry = decode_entry(*key);
    if (!entry) break;
    if (entry->id != steps_[index].inode_id) {
      hints_.set_hint(steps_[index].name, EntryHint{*entry, !entry->is_directory});
      break;
    }
    Result<Inode> inode = decode_step_inode(etcd, index, result, context);
    if (!inode) break;
    hints_.set_hint(steps_[index].name, *inode);
    inodes.emplace_back(*std::move(inode));
  }
  return inodes;
}

Result<Inode> PathRead::decode_step_inode(etcd::KeyValueStore& etcd, size_t index,
                                          const etcd::TransactionResult& result, const CallContext& context) const {
  const InodeId id = steps_[index].inode_id;
  const StepGets& gets = gets_[index];
  const std::vector<etcd::KeyValue>& inode_keys = result.get_keys(gets.inode_keys);
  if (!steps_[index].is_directory || inode_keys.empty()) return TRY(decode_inode(id, inode_keys, 0)).inode;

  // Every transaction that changes an entry of a directory also writes its mtime, the last of its keys.
  const etcd::Sequence mtime_revision = inode_keys.back().mod_revision;
  std::optional<uint64_t> count =
      gets.subdirectories ? result.get_count(*gets.subdirectories) : hints_.find_subdirectory_count(id, mtime_revision);
  if (!count) {
    etcd::Transaction read;
    const auto subdirectories = read.add_get(make_subdirectory_count(id, result.revision));
    count = TRY(etcd.execute(read, context)).get_count(subdirectories);
  }
  hints_.set_subdirectory_count(id, mtime_revision, *count);
  return TRY(decode_inode(id, inode_keys, *count)).inode;
}

}  // namespace sparsefs::metadata
