#include "vfs/flush/discard_table.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "metadata/history/unsynced_writes.h"
#include "vfs/process/ancestors.h"

namespace sparsefs::vfs {
namespace {

constexpr size_t kMaxWatchedCloserCount = 256;  // Each may hold a descriptor.
constexpr size_t kMaxClosedRangeCount = 64;     // Of DiscardEntry::closed_ranges.

DiscardFacts get_caller_facts(const DiscardEntry& entry, ProcessId process_id) {
  DiscardFacts facts = entry.facts;
  facts.caller_started_after_death = !entry.remaining_writers.contains(process_id);
  facts.caller_has_seen_failure = entry.informed_processes.contains(process_id);
  return facts;
}

// Sets the closed changes of `later` to those that a save must overwrite to replace the changes of both entries.
void merge_closed_changes(const DiscardEntry& earlier, DiscardEntry& later) {
  const auto has_unknown_changes = [](const DiscardEntry& entry) {
    return entry.facts.applies_to_later_processes && !entry.closed_size;
  };
  if (has_unknown_changes(earlier) || has_unknown_changes(later)) return later.closed_size.reset();
  if (!earlier.closed_size) return;
  const bool are_ranges_known = !earlier.closed_ranges.empty() && (!later.closed_size || !later.closed_ranges.empty());
  later.closed_size = std::max(*earlier.closed_size, later.closed_size.value_or(0));
  for (const ByteRange range : earlier.closed_ranges) {
    if (!std::ranges::contains(later.closed_ranges, range)) later.closed_ranges.push_back(range);
  }
  if (!are_ranges_known || later.closed_ranges.size() > kMaxClosedRangeCount) later.closed_ranges.clear();
}

// The result applies to each call that either entry applies to.
DiscardEntry merge_entries(const DiscardEntry& earlier, DiscardEntry later) {
  std::erase_if(later.informed_processes,
                [&](ProcessId process_id) { return must_report_discard(get_caller_facts(earlier, process_id)); });
  later.death_time = std::max(later.death_time, earlier.death_time);
  later.remaining_writers = earlier.remaining_writers;
  later.ranges_after_sync.clear();
  merge_closed_changes(earlier, later);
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
  struct stat attributes{};
  std::ignore = ::stat(environment.services.discard_log_path.c_str(), &attributes);
  const Timestamp log_time(std::chrono::seconds(attributes.st_mtim.tv_sec) +
                           std::chrono::nanoseconds(attributes.st_mtim.tv_nsec));
  // Writes nothing, because the previous process still owns the file during a handover.
  for (auto& [inode_id, record] : log_.read_records()) {
    if (record.entry) entries_[inode_id] = *std::move(record.entry);
    if (record.target) unchecked_names_[inode_id] = {*std::move(record.target), /*is_from_log=*/true};
    if (!record.dirty_directory_id) continue;
    crashed_files_[inode_id] = log_time;
    if (!record.entry && !record.mapped_node_ids.empty())
      crashed_mappings_[inode_id] = std::move(record.mapped_node_ids);
    add_entry(inode_id, {.death_time = processes_.get_current_time(),
                         .facts = {.was_written_since = record.is_journal, .is_reported_by_close = true},
                         .directory_id = *record.dirty_directory_id});
  }
}

DiscardTable::DraftCallback DiscardTable::record_discard(InodeId inode_id, DiscardEntry entry) {
  entry.discard_time = SteadyClock::now();
  MutexLock lock(mutex_);
  entry.has_unsynced_key = dirty_files_.contains(inode_id) && dirty_files_.at(inode_id).has_unsynced_key;
  const bool lacks_earlier_writes = entries_.contains(inode_id);
  const uint64_t close_number = entry.close_number = ++unsynced_close_count_;
  add_entry(inode_id, std::move(entry));
  store_record(inode_id);
  if (entries_.size() > max_entry_count_) {
    const auto oldest =
        std::ranges::min_element(entries_, {}, [](const auto& other) { return other.second.death_time; });
    const InodeId oldest_id = oldest->first;
    erase_entry(oldest_id);
    spdlog::warn("no call will report the discard of inode {}: {} later ones are pending", oldest_id, entries_.size());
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

void DiscardTable::watch_closer(InodeId inode_id, std::shared_ptr<const ExitWatch> closer) {
  MutexLock lock(mutex_);
  if (!entries_.contains(inode_id)) return;
  std::set<std::shared_ptr<const ExitWatch>> watches{std::move(closer)};
  // An earlier closer that still runs may be the shell of a later command.
  std::ranges::copy_if(list_closers(inode_id), std::inserter(watches, watches.end()),
                       [](const auto& watch) { return !watch->has_ended(); });
  classify_closers(inode_id);
  for (const auto& watch : watches) {
    if (closers_.size() == kMaxWatchedCloserCount) {
      const auto get_close_number = [&](const auto& other)
                                        REQUIRES(mutex_) { return entries_.at(other.first).close_number; };
      classify_closers(std::ranges::min_element(closers_, {}, get_close_number)->first);
    }
    closers_.emplace(inode_id, watch);
  }
}

std::vector<std::shared_ptr<const ExitWatch>> DiscardTable::copy_closers(InodeId inode_id) {
  MutexLock lock(mutex_);
  return list_closers(inode_id);
}

void DiscardTable::store_closer_results() {
  MutexLock lock(mutex_);
  std::set<InodeId> inode_ids;
  for (const auto& [inode_id, closer] : closers_) {
    if (closer->has_exited_successfully()) inode_ids.insert(inode_id);
  }
  for (const InodeId inode_id : inode_ids) classify_closers(inode_id);
}

void DiscardTable::forget_closers(InodeId inode_id) {
  MutexLock lock(mutex_);
  closers_.erase(inode_id);
  const auto found = entries_.find(inode_id);
  if (found == entries_.end()) return;
  found->second.closed_size.reset();
  if (std::exchange(found->second.facts.applies_to_later_processes, false)) store_record(inode_id);
}

void DiscardTable::record_failed_utime(InodeId inode_id) {
  update_entry(inode_id, [](DiscardEntry& entry) {
    entry.is_reported_by_utime = true;
    return false;
  });
}

void DiscardTable::record_target(InodeId inode_id, DiscardLog::Target target) {
  MutexLock lock(mutex_);
  if (!entries_.contains(inode_id)) return;
  unchecked_names_[inode_id] = {std::move(target)};
  store_record(inode_id);
}

Status DiscardTable::move_to_replacements(const std::optional<metadata::EntryName>& name, const CallContext& context) {
  std::vector<std::pair<InodeId, UncheckedTarget>> files;
  {
    MutexLock lock(mutex_);
    std::ranges::copy_if(unchecked_names_, std::back_inserter(files),
                         [&](const auto& file) { return !name || file.second.target.name == *name; });
  }
  for (const auto& [inode_id, unchecked] : files) {
    Result<metadata::Inode> target = directory_tree_.get_inode(inode_id, context);
    if (has_error_code(target, ErrorCode::kNotFound)) target = directory_tree_.lookup(unchecked.target.name, context);
    const bool is_replaced = !has_error_code(target, ErrorCode::kNotFound) && TRY(target).id != inode_id &&
                             S_ISREG(target->mode) &&
                             (!unchecked.is_from_log || target->ctime <= unchecked.target.change_time);
    MutexLock lock(mutex_);
    if (unchecked_names_.erase(inode_id) == 0 || !is_replaced) continue;
    DiscardEntry entry = entries_.at(inode_id);
    // The draft and the ranges belong to the removed file.
    entry.facts.has_empty_base = entry.facts.has_saved_draft = false;
    entry.ranges_after_sync.clear();
    add_entry(target->id, std::move(entry));
    store_record(target->id);
    erase_entry(inode_id);
  }
  return {};
}

void DiscardTable::move_entry(InodeId inode_id, InodeId successor_id, InodeId directory_id) {
  MutexLock lock(mutex_);
  if (!entries_.contains(inode_id)) return;
  DiscardEntry entry = entries_.at(inode_id);
  entry.directory_id = directory_id;
  add_entry(successor_id, std::move(entry));
  for (auto& closer : list_closers(inode_id)) closers_.emplace(successor_id, std::move(closer));
  store_record(successor_id);
  erase_entry(inode_id);
}

void DiscardTable::add_dirty_file(InodeId inode_id, InodeId directory_id, bool is_journal,
                                  std::optional<KernelInodeId> mapped_node_id,
                                  std::optional<DiscardLog::Target> target) {
  const bool has_keys = metadata::has_unsynced_write_keys(directory_tree_.get_etcd());
  MutexLock lock(mutex_);
  DirtyFile& file = dirty_files_[inode_id];
  file.directory_id = directory_id;
  file.is_journal = is_journal;
  if (file.node_count++ == 0) file.has_unsynced_key = has_keys;
  if (mapped_node_id) file.mapped_node_ids.insert(*mapped_node_id);
  if (target) file.target = std::move(target);
  store_record(inode_id);
}

void DiscardTable::update_dirty_file(InodeId inode_id, std::optional<DiscardLog::Target> target) {
  MutexLock lock(mutex_);
  DirtyFile& file = dirty_files_.at(inode_id);
  if (!file.target && !target) return;
  file.target = std::move(target);
  store_record(inode_id);
}

void DiscardTable::remove_dirty_file(InodeId inode_id, std::optional<KernelInodeId> mapped_node_id) {
  MutexLock lock(mutex_);
  DirtyFile& file = dirty_files_.at(inode_id);
  if (mapped_node_id) file.mapped_node_ids.erase(*mapped_node_id);
  if (--file.node_count == file.mapped_node_ids.size()) file.target.reset();
  if (file.node_count == 0) dirty_files_.erase(inode_id);
  store_record(inode_id);
}

void DiscardTable::resolve_crashed_mappings(const std::set<KernelInodeId>& clean_node_ids) {
  MutexLock lock(mutex_);
  if (crashed_mappings_.empty()) return;
  for (const auto& [inode_id, node_ids] : std::exchange(crashed_mappings_, {})) {
    if (!std::ranges::includes(clean_node_ids, node_ids)) continue;
    entries_.erase(inode_id);
    unchecked_names_.erase(inode_id);
  }
  store_all_records();  // After the next crash, those node IDs would mean other pages.
}

std::map<InodeId, Timestamp> DiscardTable::take_crashed_files() {
  MutexLock lock(mutex_);
  if (!crashed_files_.empty()) store_all_records();  // The next process must not take them for a second crash.
  return std::exchange(crashed_files_, {});
}

void DiscardTable::set_log_failure_callback(std::function<void()> on_failure) {
  MutexLock lock(mutex_);
  log_.set_failure_callback(std::move(on_failure));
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
  erase_entry(inode_id);
}

void DiscardTable::record_publication(InodeId inode_id, uint64_t close_number) {
  MutexLock lock(mutex_);
  const auto found = entries_.find(inode_id);
  if (found == entries_.end() || found->second.close_number != close_number) return;
  erase_entry(inode_id);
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
      entry.remaining_writers.erase(process_id);  // The ID was reused.
      entry.informed_processes.erase(process_id);
    } else {
      entry.remaining_writers.insert(process_id);
    }
    return false;
  });
}

void DiscardTable::record_lock_holder(InodeId inode_id, ThreadId thread_id, ProcessTime grant_time) {
  if (!has_entry(inode_id)) return;
  const ProcessId process_id = processes_.get_process_status(thread_id).id;
  update_entry(inode_id, [&](DiscardEntry& entry) {
    if (grant_time >= entry.death_time && entry.remaining_writers.contains(process_id))
      entry.later_lock_holders.insert(process_id);
    return false;
  });
}

Status DiscardTable::take_error(InodeId inode_id, ThreadId thread_id) {
  if (!has_entry(inode_id)) return {};
  const ProcessId process_id = processes_.get_process_status(thread_id).id;
  record_writer(inode_id, process_id);
  const bool is_next_command = is_descendant_of_closer(inode_id, thread_id);
  MutexLock lock(mutex_);
  classify_closers(inode_id);
  const auto found = entries_.find(inode_id);
  if (found == entries_.end()) return {};
  if (!is_next_command && !must_report_discard(get_caller_facts(found->second, process_id))) return {};
  erase_entry(inode_id);
  return make_discard_error(inode_id);
}

Status DiscardTable::check_close(InodeId inode_id, ProcessId process_id, ProcessPhase phase, bool is_repeated) {
  Status status;
  update_entry(inode_id, [&](DiscardEntry& entry) {
    DiscardFacts facts = get_caller_facts(entry, process_id);
    facts.is_reported_by_close &= !is_repeated;
    if (!must_fail_close(facts)) return false;
    // An exit cannot receive the error, and this update is a later critical section. Any next fsync or rename gets it.
    if (phase != ProcessPhase::kRunning && entry.later_lock_holders.contains(process_id)) {
      return !std::exchange(entry.facts.applies_to_later_processes, true);
    }
    status = make_discard_error(inode_id);
    return phase == ProcessPhase::kRunning && !std::exchange(entry.facts.is_reported_by_close, true);
  });
  return status;
}

Status DiscardTable::check_unlock(InodeId inode_id, ThreadId thread_id, SteadyClock::time_point lock_time,
                                  bool has_written) {
  if (!has_entry(inode_id)) return {};
  const ProcessId process_id = processes_.get_process_status(thread_id).id;
  record_writer(inode_id, process_id);
  Status status;
  update_entry(inode_id, [&](DiscardEntry& entry) {
    const DiscardFacts facts = get_caller_facts(entry, process_id);
    const bool is_lost_close =
        (facts.is_unsynced_close && entry.ranges_after_sync.empty()) || facts.applies_to_later_processes;
    const bool concerns_holder = entry.discard_time >= lock_time || (has_written && facts.has_empty_base);
    if (is_lost_close && concerns_holder && must_report_discard(facts) &&
        !std::exchange(entry.is_reported_by_unlock, true)) {
      status = make_discard_error(inode_id);
    }
    return false;
  });
  return status;
}

void DiscardTable::add_entry(InodeId inode_id, DiscardEntry entry) {
  if (const auto earlier = entries_.extract(inode_id)) entry = merge_entries(earlier.mapped(), std::move(entry));
  entries_[inode_id] = std::move(entry);
}

void DiscardTable::erase_entry(InodeId inode_id) {
  closers_.erase(inode_id);
  unchecked_names_.erase(inode_id);
  if (entries_.erase(inode_id) > 0) store_record(inode_id);
}

std::vector<std::shared_ptr<const ExitWatch>> DiscardTable::list_closers(InodeId inode_id) {
  std::vector<std::shared_ptr<const ExitWatch>> closers;
  for (auto [closer, end] = closers_.equal_range(inode_id); closer != end; ++closer) closers.push_back(closer->second);
  return closers;
}

void DiscardTable::classify_closers(InodeId inode_id) {
  const bool has_finished_closer = std::ranges::any_of(list_closers(inode_id), &ExitWatch::has_exited_successfully);
  closers_.erase(inode_id);
  if (!has_finished_closer) return;
  entries_.at(inode_id).facts.applies_to_later_processes = true;
  store_record(inode_id);
}

// A running process has one watch.
bool DiscardTable::is_descendant_of_closer(InodeId inode_id, ThreadId thread_id) {
  std::vector<std::shared_ptr<const ExitWatch>> closers;
  {
    MutexLock lock(mutex_);
    closers = list_closers(inode_id);
  }
  if (std::ranges::all_of(closers, &ExitWatch::has_ended)) return false;
  return std::ranges::any_of(list_process_and_ancestors(processes_, thread_id), [&](ProcessId process_id) {
    return std::ranges::contains(closers, processes_.watch_exit(process_id));
  });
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
  if (unchecked_names_.contains(inode_id)) record.target = unchecked_names_.at(inode_id).target;
  if (const auto found = dirty_files_.find(inode_id); found != dirty_files_.end()) {
    if (found->second.target) record.target = found->second.target;
    record.dirty_directory_id = found->second.directory_id;
    record.is_journal = found->second.is_journal;
    if (found->second.node_count == found->second.mapped_node_ids.size())
      record.mapped_node_ids = found->second.mapped_node_ids;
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
