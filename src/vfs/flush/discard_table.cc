#include "vfs/flush/discard_table.h"

namespace sparsefs::vfs {

void DiscardTable::record_discard(InodeId inode_id, ProcessTime death_time) {
  MutexLock lock(mutex_);
  add_entry(inode_id, {.death_time = death_time});
}

std::function<void()> DiscardTable::record_unsynced_close(InodeId inode_id, InodeId directory_id,
                                                          const overlay::FileState& file, ProcessTime time) {
  if (file.size == 0 && file.committed_size == 0) return nullptr;  // No byte is lost.
  MutexLock lock(mutex_);
  const uint64_t close_number = ++unsynced_close_count_;
  const bool lacks_earlier_writes = was_left_empty(inode_id);
  const DiscardFacts facts{.is_unsynced_close = true, .has_empty_base = file.committed_size == 0};
  add_entry(inode_id, {time, facts, file.mtime, close_number, {}, directory_id});
  if (lacks_earlier_writes) return nullptr;
  return [this, inode_id, close_number] {
    MutexLock saved_lock(mutex_);
    const auto found = entries_.find(inode_id);
    if (found != entries_.end() && found->second.close_number == close_number)
      found->second.facts.has_saved_draft = true;
  };
}

bool DiscardTable::has_unsynced_close(InodeId inode_id) {
  MutexLock lock(mutex_);
  const auto found = entries_.find(inode_id);
  return found != entries_.end() && found->second.facts.is_unsynced_close;
}

std::map<InodeId, std::vector<InodeId>> DiscardTable::list_unsynced_closes() {
  MutexLock lock(mutex_);
  std::map<InodeId, std::vector<InodeId>> files;
  for (const auto& [inode_id, entry] : entries_) {
    if (entry.facts.is_unsynced_close) files[entry.directory_id].push_back(inode_id);
  }
  return files;
}

std::optional<Timestamp> DiscardTable::find_publishable_draft(InodeId inode_id) {
  MutexLock lock(mutex_);
  const auto found = entries_.find(inode_id);
  if (found == entries_.end() || !is_draft_publishable(found->second.facts)) return std::nullopt;
  return found->second.mtime;
}

void DiscardTable::remove_entry(InodeId inode_id) {
  MutexLock lock(mutex_);
  entries_.erase(inode_id);
}

void DiscardTable::add_entry(InodeId inode_id, Entry entry) {
  entries_[inode_id] = std::move(entry);
  if (entries_.size() <= max_entry_count_) return;
  entries_.erase(std::ranges::min_element(entries_, {}, [](const auto& other) { return other.second.death_time; }));
}

void DiscardTable::record_write(InodeId inode_id, bool has_empty_base) {
  MutexLock lock(mutex_);
  const auto found = entries_.find(inode_id);
  if (found == entries_.end()) return;
  found->second.facts.was_written_since = true;
  if (!has_empty_base) found->second.facts.has_empty_base = false;
}

void DiscardTable::record_truncation_to_zero(InodeId inode_id) {
  MutexLock lock(mutex_);
  if (was_left_empty(inode_id)) entries_.erase(inode_id);
}

bool DiscardTable::was_left_empty(InodeId inode_id) {
  const auto found = entries_.find(inode_id);
  return found != entries_.end() && found->second.facts.is_unsynced_close && found->second.facts.has_empty_base;
}

void DiscardTable::record_writer(InodeId inode_id, ProcessId process_id) {
  if (!has_entry(inode_id)) return;
  const std::optional<ProcessTime> start_time = processes_.get_start_time(process_id);
  MutexLock lock(mutex_);
  const auto found = entries_.find(inode_id);
  if (found == entries_.end()) return;
  Entry& entry = found->second;
  if (start_time && *start_time > entry.death_time) {
    entry.survivors.erase(process_id);  // The ID was reused.
  } else {
    entry.survivors.insert(process_id);
  }
}

Status DiscardTable::take_error(InodeId inode_id, ThreadId thread_id) {
  if (!has_entry(inode_id)) return {};
  const ProcessId process_id = processes_.get_process_status(thread_id).id;
  record_writer(inode_id, process_id);
  return take_writer_error(inode_id, process_id);
}

Status DiscardTable::take_writer_error(InodeId inode_id, ProcessId process_id, ProcessPhase phase) {
  MutexLock lock(mutex_);
  const auto found = entries_.find(inode_id);
  if (found == entries_.end()) return {};
  DiscardFacts facts = found->second.facts;
  facts.caller_started_after_death = !found->second.survivors.contains(process_id);
  if (!must_report_discard(facts)) return {};
  if (phase == ProcessPhase::kRunning) entries_.erase(found);
  return make_error(
      ErrorCode::kIo,
      "acknowledged writes to inode {} were discarded after their writer had ended, or had closed it without fsync",
      inode_id);
}

bool DiscardTable::has_entry(InodeId inode_id) {
  MutexLock lock(mutex_);
  return entries_.contains(inode_id);
}

}  // namespace sparsefs::vfs
