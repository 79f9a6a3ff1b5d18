#include "vfs/names/lookup_history.h"

namespace sparsefs::vfs {

LookupHistory::LookupHistory(const Environment& environment)
    : options_(environment.options),
      clock_(environment.services.clock),
      expiry_thread_([this](const std::stop_token& stop_token) {
        while (sleep_unless_stopped(options_.anonymous_lookup_record_timeout / 2, stop_token)) remove_expired_entries();
      }) {}

void LookupHistory::add_record(ThreadId thread_id, Record record) {
  const Key key = make_key(thread_id, record.inode_id);
  MutexLock lock(mutex_);
  records_[key] = {std::move(record), make_expiry(thread_id)};
  // However long this lookup has waited for the metadata, the retry is still running.
  if (const auto retry = retries_.find(key); retry != retries_.end()) retry->second.expiry = make_expiry(thread_id);
}

std::optional<LookupHistory::Record> LookupHistory::take_record(ThreadId thread_id, KernelInodeId node_id,
                                                                InodeId inode_id) {
  MutexLock lock(mutex_);
  const auto found = records_.find(make_key(thread_id, inode_id));
  if (found == records_.end() || remove_generation(found->second.value.node_id) != node_id) return std::nullopt;
  if (thread_id != kUnknownThread) return std::move(records_.extract(found).mapped().value);
  // Other callers may need the record too, and a pin can serve only one.
  Record record = found->second.value;
  found->second.value.pinned_head.reset();
  return record;
}

bool LookupHistory::is_rename_source(ThreadId thread_id, InodeId inode_id, const EntryName& name) {
  MutexLock lock(mutex_);
  const auto found = records_.find(make_key(thread_id, inode_id));
  if (found == records_.end()) return false;
  const Record& record = found->second.value;
  return record.may_be_rename_source && record.inode_id == inode_id && record.name != name;
}

void LookupHistory::record_rename(InodeId inode_id) {
  MutexLock lock(mutex_);
  std::erase_if(records_, [&](const auto& entry) {
    return entry.second.value.inode_id == inode_id && entry.second.value.may_be_rename_source;
  });
}

void LookupHistory::add_retry(ThreadId thread_id, KernelInodeId node_id) {
  MutexLock lock(mutex_);
  retries_[make_key(thread_id, node_id)] = {node_id, make_expiry(thread_id)};
}

bool LookupHistory::is_retrying(ThreadId thread_id) {
  MutexLock lock(mutex_);
  const auto found = retries_.lower_bound({thread_id, 0});
  return found != retries_.end() && found->first.first == thread_id;
}

bool LookupHistory::finish_retry(ThreadId thread_id, KernelInodeId node_id) {
  MutexLock lock(mutex_);
  const auto retry = retries_.extract(make_key(thread_id, node_id));
  return retry && retry.mapped().value == node_id;
}

LookupHistory::Key LookupHistory::make_key(ThreadId thread_id, uint64_t file_id) {
  return {thread_id, thread_id == kUnknownThread ? file_id : 0};
}

Deadline LookupHistory::make_expiry(ThreadId thread_id) const {
  return clock_.now() +
         (thread_id == kUnknownThread ? options_.anonymous_lookup_record_timeout : options_.lookup_record_timeout);
}

void LookupHistory::remove_expired_entries() {
  const auto is_expired = [now = clock_.now()](const auto& entry) { return entry.second.expiry <= now; };
  MutexLock lock(mutex_);
  std::erase_if(records_, is_expired);
  std::erase_if(retries_, is_expired);
}

}  // namespace sparsefs::vfs
