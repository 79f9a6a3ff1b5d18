#include "vfs/flush/discard_table.h"

#include <spdlog/spdlog.h>

#include "metadata/history/unsynced_writes.h"

namespace sparsefs::vfs {
namespace {

DiscardFacts get_caller_facts(const DiscardEntry& entry, ProcessId process_id) {
  DiscardFacts facts = entry.facts;
  facts.caller_started_after_death = !entry.survivors.contains(process_id);
  facts.caller_has_seen_failure = entry.informed_processes.contains(process_id);
  return facts;
}

// The result applies to each call that either entry applies to.
DiscardEntry merge_entries(const DiscardEntry& earlier, DiscardEntry later) {
  std::erase_if(later.informed_processes,
                [&](ProcessId process_id) { return must_report_discard(get_caller_facts(earlier, process_id)); });
  later.death_time = std::max(later.death_time, earlier.death_time);
  later.survivors = earlier.survivors;
  later.ranges_after_sync.clear();
  later.facts = merge_discard_facts(earlier.facts, later.facts);
  return later;
}

std::unexpected<Error> make_discard_error(InodeId inode_id) {
  return make_error(ErrorCode::kIo,
                    "acknowledged writes to inode {} were discarded: their writer or the mount had ended, or their "
                    "close had failed or needed an fsync",
                    inode_id);
}

}  // namespace

DiscardTable::DiscardTable(const Environment& environment)
    : max_entry_count_(environment.options.max_discard_record_count),
      processes_(environment.services.processes),
      directory_tree_(environment.services.directory_tree),
      log_(environment.services.discard_log_path) {
  // Writes nothing, because the previous process still owns the file during a handover.
  for (auto& [inode_id, record] : log_.read_records()) {
    if (record.entry) entries_[inode_id] = *std::move(record.entry);
    if (!record.dirty_directory_id) continue;
    add_entry(inode_id, {.death_time = processes_.get_current_time(),
                         .facts = {.was_written_since = record.is_journal, .is_reported_by_close = true},
                         .directory_id = *record.dirty_directory_id});
  }
}

DiscardTable::DraftCallback DiscardTable::record_discard(InodeId inode_id, DiscardEntry entry) {
  entry.has_unsynced_key = metadata::has_unsynced_write_keys(directory_tree_.get_etcd());
  MutexLock lock(mutex_);
  const bool lacks_earlier_writes = entries_.contains(inode_id);
  const uint64_t close_number = entry.close_number = ++unsynced_close_count_;
  add_entry(inode_id, std::move(entry));
  store_record(inode_id);
  if (entries_.size() > max_entry_count_) {
    const auto oldest =
        std::ranges::min_element(entries_, {}, [](const auto& other) { return other.second.death_time; });
    const InodeId oldest_id = entries_.extract(oldest).key();
    spdlog::warn("no call will report the discard of inode {}: {} later ones are pending", oldest_id, entries_.size());
    store_record(oldest_id);
  }
  if (lacks_earlier_writes) return nullptr;
  return [this, inode_id, close_number](etcd::Sequence sequence) {
    update_entry(inode_id, [&](DiscardEntry& saved) {
      if (saved.close_number != close_number) return false;
      saved.draft_sequence = sequence;
      saved.facts.has_saved_draft = true;
      return true;
    });
  };
}

void DiscardTable::add_dirty_file(InodeId inode_id, InodeId directory_id, bool is_journal) {
  MutexLock lock(mutex_);
  DirtyFile& file = dirty_files_[inode_id];
  file = {directory_id, file.node_count + 1, is_journal};
  store_record(inode_id);
}

void DiscardTable::remove_dirty_file(InodeId inode_id) {
  MutexLock lock(mutex_);
  if (--dirty_files_.at(inode_id).node_count > 0) return;
  dirty_files_.erase(inode_id);
  store_record(inode_id);
}

std::optional<DiscardEntry> DiscardTable::find_entry(InodeId inode_id) {
  MutexLock lock(mutex_);
  const auto found = entries_.find(inode_id);
  return found == entries_.end() ? std::nullopt : std::optional(found->second);
}

std::map<InodeId, InodeId> DiscardTable::list_files() {
  MutexLock lock(mutex_);
  std::map<InodeId, InodeId> files;
  for (const auto& [inode_id, entry] : entries_) files[inode_id] = entry.directory_id;
  return files;
}

void DiscardTable::remove_entry(InodeId inode_id) {
  MutexLock lock(mutex_);
  if (entries_.erase(inode_id) > 0) store_record(inode_id);
}

void DiscardTable::record_publication(InodeId inode_id, uint64_t close_number) {
  MutexLock lock(mutex_);
  const auto found = entries_.find(inode_id);
  if (found == entries_.end() || found->second.close_number != close_number) return;
  entries_.erase(found);
  store_record(inode_id);
}

void DiscardTable::record_move(InodeId inode_id, InodeId directory_id) {
  update_entry(inode_id,
               [&](DiscardEntry& entry) { return std::exchange(entry.directory_id, directory_id) != directory_id; });
}

void DiscardTable::record_write(InodeId inode_id, bool has_empty_base) {
  update_entry(inode_id, [&](DiscardEntry& entry) {
    const DiscardFacts previous = entry.facts;
    entry.facts.was_written_since = true;
    entry.facts.has_empty_base &= has_empty_base;
    return entry.facts != previous;
  });
}

void DiscardTable::record_writer(InodeId inode_id, ProcessId process_id) {
  if (!has_entry(inode_id)) return;
  const std::optional<ProcessTime> start_time = processes_.get_start_time(process_id);
  update_entry(inode_id, [&](DiscardEntry& entry) {
    if (start_time && *start_time > entry.death_time) {
      entry.survivors.erase(process_id);  // The ID was reused.
      entry.informed_processes.erase(process_id);
    } else {
      entry.survivors.insert(process_id);
    }
    return false;
  });
}

Status DiscardTable::take_error(InodeId inode_id, ThreadId thread_id) {
  if (!has_entry(inode_id)) return {};
  const ProcessId process_id = processes_.get_process_status(thread_id).id;
  record_writer(inode_id, process_id);
  MutexLock lock(mutex_);
  const auto found = entries_.find(inode_id);
  if (found == entries_.end() || !must_report_discard(get_caller_facts(found->second, process_id))) return {};
  entries_.erase(found);
  store_record(inode_id);
  return make_discard_error(inode_id);
}

Status DiscardTable::check_close(InodeId inode_id, ProcessId process_id, ProcessPhase phase, bool is_repeated) {
  Status status;
  update_entry(inode_id, [&](DiscardEntry& entry) {
    DiscardFacts facts = get_caller_facts(entry, process_id);
    facts.is_reported_by_close &= !is_repeated;
    if (!must_fail_close(facts)) return false;
    status = make_discard_error(inode_id);
    return phase == ProcessPhase::kRunning && !std::exchange(entry.facts.is_reported_by_close, true);
  });
  return status;
}

void DiscardTable::add_entry(InodeId inode_id, DiscardEntry entry) {
  if (const auto earlier = entries_.extract(inode_id)) entry = merge_entries(earlier.mapped(), std::move(entry));
  entries_[inode_id] = std::move(entry);
}

bool DiscardTable::has_entry(InodeId inode_id) {
  MutexLock lock(mutex_);
  return entries_.contains(inode_id);
}

void DiscardTable::update_entry(InodeId inode_id, const std::function<bool(DiscardEntry&)>& update) {
  MutexLock lock(mutex_);
  const auto found = entries_.find(inode_id);
  if (found != entries_.end() && update(found->second)) store_record(inode_id);
}

DiscardLog::Record DiscardTable::make_record(InodeId inode_id) {
  DiscardLog::Record record;
  if (entries_.contains(inode_id)) record.entry = entries_.at(inode_id);
  if (const auto found = dirty_files_.find(inode_id); found != dirty_files_.end()) {
    record.dirty_directory_id = found->second.directory_id;
    record.is_journal = found->second.is_journal;
  }
  return record;
}

void DiscardTable::store_record(InodeId inode_id) {
  log_.append_record(inode_id, make_record(inode_id));
  if (log_.needs_rewrite(entries_.size() + dirty_files_.size())) store_all_records();
}

void DiscardTable::store_all_records() {
  DiscardLog::Records records;
  for (const auto& [inode_id, entry] : entries_) records[inode_id] = make_record(inode_id);
  for (const auto& [inode_id, file] : dirty_files_) records[inode_id] = make_record(inode_id);
  log_.replace_records(records);
}

}  // namespace sparsefs::vfs
