#include "vfs/flush/discard_recorder.h"

#include "vfs/flush/policy_rules.h"

namespace sparsefs::vfs {
namespace {

// A process past this limit gets one more error.
constexpr size_t kMaxInformedProcessCount = 256;
constexpr size_t kMaxRangeCount = 16;  // Of DiscardEntry::ranges_after_sync.
constexpr Duration kChangeLogInterval{1000};

}  // namespace

void DiscardRecorder::record_change() {
  const Timestamp now = std::chrono::system_clock::now();
  if (changes_.inode_id == 0) {
    changes_ = {.is_journal = is_database_journal(), .logged_time = now};
    changes_.inode_id = add_dirty_file(/*mapped_node_id=*/std::nullopt, find_target());
  } else if (std::chrono::abs(now - changes_.logged_time) >= kChangeLogInterval) {
    changes_.logged_time = now;
    table_.update_dirty_file(changes_.inode_id, find_target());
  }
  ++changes_.change_count;
  changes_.is_unacknowledged = false;
}

void DiscardRecorder::set_mapped(bool is_mapped) {
  if (is_mapped && mapped_inode_id_ == 0) mapped_inode_id_ = add_dirty_file(node_.get_id());
  if (!is_mapped && mapped_inode_id_ != 0) table_.remove_dirty_file(std::exchange(mapped_inode_id_, 0), node_.get_id());
}

InodeId DiscardRecorder::add_dirty_file(std::optional<KernelInodeId> mapped_node_id,
                                        std::optional<DiscardLog::Target> target) {
  const InodeState state = inodes_.get_state(node_);
  table_.add_dirty_file(state.inode.id, state.last_name.parent, is_database_journal(), mapped_node_id,
                        std::move(target));
  return state.inode.id;
}

std::optional<DiscardLog::Target> DiscardRecorder::find_target() const {
  const InodeState::Open open = inodes_.get_state(node_).open;
  if (changes_.is_journal || open.has_lock_requests || open.opened_name.name.empty()) return std::nullopt;
  return DiscardLog::Target{open.opened_name, changes_.logged_time};
}

bool DiscardRecorder::is_database_journal() const {
  EntryName name = inodes_.get_state(node_).last_name;
  if (!is_journal_name(name.name)) return false;
  if (is_reader_table_name(name.name)) return true;
  name.name.erase(name.name.rfind('-'));
  return inodes_.get_names().find_bound_inode(name).id != 0;
}

void DiscardRecorder::record_close(ProcessTime time, bool may_be_continued) {
  changes_.close_time = std::max(time, changes_.close_time.value_or(time));
  changes_.may_be_continued |= may_be_continued;
}

void DiscardRecorder::record_failed_flush(ProcessId process_id) {
  if (changes_.informed_processes.size() < kMaxInformedProcessCount) changes_.informed_processes.insert(process_id);
}

void DiscardRecorder::record_successful_flush() {
  changes_.informed_processes.clear();
  changes_.may_be_continued = false;
  has_flushed_ = true;
}

void DiscardRecorder::record_clean_file() {
  last_closer_.reset();
  if (const InodeId inode_id = std::exchange(changes_, {}).inode_id; inode_id != 0) table_.remove_dirty_file(inode_id);
}

DiscardTable::DraftCallback DiscardRecorder::record_discard(ClosePhase phase, std::optional<ProcessTime> death_time,
                                                            ProcessTime current_time, bool is_caused_by_stop) {
  // In this order, so that a concurrent utime(2) shows in the file or differs from `stored_mtime`.
  const InodeState state = inodes_.get_state(node_);
  const overlay::FileState file = state.open.file->get_state();
  const bool is_unsynced_close = phase == ClosePhase::kUnsynced && !death_time;
  const ProcessTime close_time =
      phase == ClosePhase::kWritebackFailed ? current_time : changes_.close_time.value_or(current_time);
  DiscardEntry entry{.death_time = death_time.value_or(close_time),
                     .facts = {.is_unsynced_close = is_unsynced_close,
                               .has_empty_base = is_unsynced_close && file.committed_size == 0,
                               .applies_to_later_processes =
                                   !death_time && changes_.may_be_continued && changes_.informed_processes.empty(),
                               .is_reported_by_close = death_time ? is_caused_by_stop : !is_unsynced_close},
                     .mtime = file.mtime,
                     .directory_id = state.last_name.parent,
                     .stored_mtime = state.inode.mtime};
  if (changes_.is_journal && !death_time) {
    entry.facts.was_written_since = true;
    entry.facts.applies_to_later_processes = false;
  }
  // A writer that has called fsync knows that its later writes are unsynced.
  const bool relies_on_later_sync =
      is_unsynced_close && !has_flushed_ && changes_.informed_processes.empty() && file.committed_size > 0;
  if (relies_on_later_sync) {
    entry.closed_size = file.size;
    entry.closed_ranges = state.open.file->list_overwritten_ranges(kMaxRangeCount);
  }
  if (std::exchange(has_flushed_, false) && is_unsynced_close) {
    entry.ranges_after_sync = state.open.file->list_overwritten_ranges(kMaxRangeCount);
  }
  if (!death_time) entry.informed_processes = changes_.informed_processes;
  // LMDB syncs each transaction, and has aborted one whose sync a conflict refused.
  const bool is_aborted_transaction = changes_.has_conflict && !changes_.informed_processes.empty() &&
                                      may_hold_lmdb_data(state.inode.policy, state.last_name.name);
  const bool loses_no_byte =
      (phase == ClosePhase::kCloseFailed && (changes_.is_unacknowledged || is_aborted_transaction)) ||
      (is_unsynced_close && file.size == 0 && file.committed_size == 0);
  DiscardTable::DraftCallback on_saved =
      loses_no_byte ? nullptr : table_.record_discard(state.inode.id, std::move(entry));
  if (relies_on_later_sync && last_closer_) table_.watch_closer(state.inode.id, last_closer_);
  // A replacement never gets the changes of a death.
  if (const auto target = find_target(); target && !loses_no_byte && !death_time)
    table_.record_target(state.inode.id, *target);
  record_clean_file();
  return on_saved;
}

}  // namespace sparsefs::vfs
