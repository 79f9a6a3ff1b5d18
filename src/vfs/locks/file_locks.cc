#include "vfs/locks/file_locks.h"

#include "base/metrics.h"
#include "base/stop_token_union.h"
#include "vfs/flush/death_rules.h"
#include "vfs/flush/policy_rules.h"
#include "vfs/io_error.h"
#include "vfs/process/ancestors.h"

namespace sparsefs::vfs {
namespace {

constexpr size_t kMaxMapperCount = 256;
constexpr Duration kMaxPollInterval{50};
constexpr Duration kPollIntervalPerQueuedRequest{5};
constexpr Duration kMaxQueuedPollInterval{1000};
constexpr int kHolderRetryDivisor = 10;
// How long an unlock waits for etcd before it leaves the deletion to the background.
constexpr Duration kReleaseTimeout{5000};
constexpr uint64_t kSqliteLockOffset = kGiB;
constexpr uint64_t kSqliteLockByteCount = 512;
constexpr uint64_t kSqliteReservedOffset = kSqliteLockOffset + 1;

EntryName make_reader_table_name(const EntryName& data_name) {
  return {data_name.parent, data_name.name == "data.mdb" ? "lock.mdb" : data_name.name + "-lock"};
}

// The name alone does not tell, because "data.mdb" may be a symlink.
bool may_be_lmdb_data_file(const InodeState& state, const std::stop_token& stop_token) {
  constexpr uint64_t kMagicOffset = 16;
  constexpr std::string_view kMagic = "\xde\xc0\xef\xbe";
  if (state.last_name.name.ends_with("mdb") || !state.open.file) return true;
  const Result<Buffer> bytes = state.open.file->read({kMagicOffset, kMagic.size()}, stop_token);
  return !bytes || as_string_view(bytes->span()) == kMagic;
}

// LMDB builds its reader table under a write lock on byte 0.
bool is_building_table(const LocalLocks& locks) {
  return locks.find_conflict({.mode = LockMode::kShared, .last = 0}).has_value();
}

bool has_write_lock(const LocalLocks& locks) {
  return std::ranges::contains(locks.list_locks(), LockMode::kExclusive, &FileLock::mode);
}

void update_lock_state(KernelInode& node, const LocalLocks& locks) {
  node.set_only_shared_locks(!has_write_lock(locks));
  node.set_locked(!locks.list_locks().empty());
}

bool is_sqlite_lock(const FileLock& request) {
  return request.first >= kSqliteLockOffset && request.last < kSqliteLockOffset + kSqliteLockByteCount;
}

std::optional<EntryName> make_database_name(const EntryName& name) {
  for (const std::string_view suffix : {"-journal", "-wal", "-shm"}) {
    if (name.name.ends_with(suffix))
      return EntryName{name.parent, name.name.substr(0, name.name.size() - suffix.size())};
  }
  return std::nullopt;
}

// Whether `request` is SQLite's lock on a database in WAL mode that it may write.
Result<bool> is_wal_database_lock(FileHandle& handle, const FileLock& request, const std::stop_token& stop_token) {
  constexpr size_t kWriteVersionOffset = 18;
  constexpr char kWalVersion = 2;
  if (!is_sqlite_lock(request) || !is_open_for_writing(handle.get_open_flags())) {
    return false;
  }
  TRY(handle.check_usable());
  const Buffer bytes = TRY(handle.get_file()->read({0, kWriteVersionOffset + 1}, stop_token));
  const std::string_view header = as_string_view(bytes.span());
  return header.size() > kWriteVersionOffset && header.starts_with("SQLite format 3") && header.back() == kWalVersion;
}

bool holds_any_lock(const LocalLocks& locks, const FileLock& owner) {
  return std::ranges::any_of(locks.list_locks(), [&](const FileLock& lock) { return lock.has_same_owner(owner); });
}

bool has_exclusive_lock(const LocalLocks& locks, const FileHandle& handle) {
  return std::ranges::any_of(locks.list_locks(), [&](const FileLock& lock) {
    return lock.handle == &handle && lock.mode == LockMode::kExclusive;
  });
}

// Whether `owner` holds a lock that it took through a handle of another kernel inode than `node`.
bool has_lock_elsewhere(const LocalLocks& locks, const FileLock& owner, KernelInode& node) {
  return std::ranges::any_of(locks.list_locks(), [&](const FileLock& lock) {
    return lock.has_same_owner(owner) &&
           !node.get_handles().has_handle([&](const FileHandle& handle) { return &handle == lock.handle; });
  });
}

bool has_changes(const InodeState::Open& open) { return open.file && open.file->get_state().is_dirty; }

// With `commit=fsync`, a close that releases a lock may be that of an interrupted save.
bool is_flushed_by_close(const KernelInodePointer& node) {
  return node->get_commit_policy() != metadata::CommitPolicy::kFsync;
}

// Whether `owner` waits, directly or through other owners, for `target`.
bool waits_for_owner(const std::multimap<uint64_t, uint64_t>& blocking_owners, uint64_t owner, uint64_t target) {
  std::set<uint64_t> visited{owner};
  for (std::vector<uint64_t> pending{owner}; !pending.empty();) {
    auto [edge, last] = blocking_owners.equal_range(pending.back());
    for (pending.pop_back(); edge != last; ++edge) {
      if (visited.insert(edge->second).second) pending.push_back(edge->second);
    }
  }
  return visited.contains(target);
}

bool may_have_other_stores(FileHandle& handle) {
  KernelInode& node = *handle.get_node();
  return node.get_page_cache().may_have_cached_pages() && node.get_handles().has_handle([&](const FileHandle& other) {
    return &other != &handle && other.is_mappable();
  });
}

}  // namespace

FileLocks::FileLocks(const Environment& environment, InodeTable& inodes, FileCommitter& committer,
                     LockValidator& validator)
    : options_(environment.options),
      contexts_(environment.contexts),
      clock_(environment.services.clock),
      cluster_locks_(environment.services.cluster_locks),
      directory_tree_(environment.services.directory_tree),
      session_(environment.services.session),
      processes_(environment.services.processes),
      inodes_(inodes),
      committer_(committer),
      validator_(validator),
      guard_locks_(environment, inodes) {}

// close() returns before the RELEASE that ends its flock, so a conflict counts only once it has lasted a moment.
Status FileLocks::try_set_lock(FileHandle& handle, FileLock request, const Caller& caller) {
  TRY(committer_.check_not_stopped());
  LockedFilePointer file = request.mode ? get_or_add_file(handle.get_node()) : find_file(*handle.get_node());
  if (!file) return {};
  Attempt attempt{handle, request, caller};
  const Status status = retry_until_granted(*file, attempt);
  remove_if_unused(std::move(file));
  return status;
}

Status FileLocks::wait_for_lock(FileHandle& handle, FileLock request, const Caller& caller,
                                const std::stop_token& interrupt_token) {
  static auto& wait_time = get_latency_histogram("lock_wait_seconds", "Time to get a file lock in a blocking call");
  if (!request.mode) return try_set_lock(handle, request, caller);
  TRY(committer_.check_not_stopped());
  LockedFilePointer file = get_or_add_file(handle.get_node());
  const LocalLocks locks = get_locks(*file);
  const bool is_release = locks.releases_exclusive_lock(request);
  Status status;
  // flock gives up a shared lock before it waits for an exclusive one, so that two upgrades cannot deadlock.
  if (request.family == LockFamily::kFlock && request.mode == LockMode::kExclusive && holds_any_lock(locks, request) &&
      !locks.releases_exclusive_lock({request.family, request.owner})) {
    status = try_set_lock(handle, {request.family, request.owner}, caller);
  }

  const StopTokenUnion stop_tokens(caller.stop_token, interrupt_token);
  Caller interruptible_caller = caller;
  if (!is_release) interruptible_caller.stop_token = stop_tokens.get_token();  // No signal interrupts a flush.
  metadata::LockWait wait{.is_upgrade = holds_any_lock(get_locks(*file), request)};
  Attempt attempt{handle, request, interruptible_caller, &wait};
  if (status) {
    const ScopedTimer timer(wait_time);
    status = retry_until_granted(*file, attempt);
  }
  leave_queue(wait);
  remove_if_unused(std::move(file));
  if (status || !interruptible_caller.stop_token.stop_requested()) return status;
  return make_error(ErrorCode::kCancelled, "the wait for a lock was interrupted");
}

Result<std::optional<FileLock>> FileLocks::find_conflict(FileHandle& handle, const FileLock& request,
                                                         const Caller& caller) {
  KernelInode& node = *handle.get_node();
  if (LockedFilePointer file = find_file(node)) {
    const std::optional<FileLock> conflict = get_locks(*file).find_conflict(request);
    remove_if_unused(std::move(file));
    if (conflict) return conflict;
  }
  if (!request.mode || node.is_virtual() || request.is_host_local(choose_scope(node))) return std::nullopt;
  LockRange query = request.get_range();
  // SQLite would take a reader whose key covers the whole file for a writer, and not roll back a killed one's journal.
  if (query.first == kSqliteReservedOffset && query.last == query.first) query.mode = LockMode::kShared;
  const std::optional<LockRange> range = TRY(convert_io_result(cluster_locks_.find_conflict(
      get_locked_inode_number(node), query, contexts_.make_caller_context(caller.stop_token))));
  return range ? std::optional(FileLock{.mode = range->mode, .first = range->first, .last = range->last})
               : std::nullopt;
}

void FileLocks::add_handle(FileHandle& handle) {
  if (!is_open_for_writing(handle.get_open_flags())) return guard_locks_.add_read_only_handle(handle);
  if (const std::optional<ProcessTime> grant_time = guard_locks_.add_writable_handle(handle)) {
    committer_.get_discards().record_lock_holder(inodes_.get_inode(*handle.get_node()).id,
                                                 handle.get_opener().thread_id, *grant_time);
  }
  LockedFilePointer file = find_file(*handle.get_node());
  if (!file) return;
  {
    MutexLock lock(mutex_);
    fence_node(*file, handle.get_node());
  }
  remove_if_unused(std::move(file));
}

Status FileLocks::close_descriptor(FileHandle& handle, const Caller& caller, CloserStatus& closer_status,
                                   Status close_status) {
  LockedFilePointer file = find_file(*handle.get_node());
  if (!file) return close_status;
  const FileLock unlock{LockFamily::kRecord, caller.lock_owner};
  const LocalLocks locks = get_locks(*file);
  const ProcessStatus process = closer_status.get_process_status();
  const bool has_handle_lock = std::ranges::contains(locks.list_locks(), &handle, &FileLock::handle);
  const bool excludes_other_hosts =
      locks.releases_exclusive_lock(unlock) || has_exclusive_lock(locks, handle) ||
      (get_scope(*file) == LockScope::kSingleHost && (has_handle_lock || holds_any_lock(locks, unlock)));
  // An exit closes descriptors in the order of their numbers, and the lock may protect the files that come later.
  const bool closes_all_files = process.phase != ProcessPhase::kRunning && excludes_other_hosts;
  if (closes_all_files) committer_.close_remaining_files(caller, closer_status);
  // A process that is killed during this request leaves commits running too, and so does the stop of the mount.
  const bool is_killed =
      process.phase == ProcessPhase::kKilled || caller.stop_token.stop_requested() || !committer_.check_not_stopped();
  const bool waits_for_all_files = is_killed || closes_all_files;
  const std::vector<KernelInodePointer> other_nodes = list_other_fenced_nodes(*file, handle);
  const bool is_idle = close_status && committer_.has_only_foreign_edit(handle, caller);
  const bool may_flush = !is_killed && (is_idle || is_flushed_by_close(handle.get_node())) &&
                         std::ranges::all_of(other_nodes, is_flushed_by_close);
  if (may_flush && close_status && locks.releases_exclusive_lock(unlock)) {
    if (!is_idle) close_status = flush_changes(handle, caller);
    if (close_status) close_status = flush_nodes(other_nodes, caller);
  }
  const bool is_wal_database = get_scope(*file) == LockScope::kSingleHost;
  const bool releases_database_lock = is_wal_database ? holds_any_lock(locks, unlock)
                                                      : locks.releases_exclusive_lock(unlock) &&
                                                            std::ranges::any_of(locks.list_locks(), is_sqlite_lock);
  if (releases_database_lock && !waits_for_all_files) {
    const Status log_status = flush_database_log(*handle.get_node(), is_wal_database ? "-wal" : "-journal", caller);
    if (close_status) close_status = log_status;
  }
  CloseOutcome outcome = is_killed ? CloseOutcome::kKilled : CloseOutcome::kFailed;
  if (close_status && (may_flush || (is_idle && other_nodes.empty()))) {
    outcome = is_idle ? CloseOutcome::kIdle : CloseOutcome::kSucceeded;
  }
  if (has_handle_lock) {
    const bool is_exclusive = has_exclusive_lock(locks, handle);
    const bool may_be_mapped = is_exclusive && may_keep_mapping(handle, caller, process);
    const bool is_file_clean = is_exclusive && close_status && !is_killed && other_nodes.empty() &&
                               !handle.get_file()->get_state().is_dirty && !may_have_other_stores(handle);
    MutexLock lock(mutex_);
    ClosedHandle& closed_handle =
        file->closed_handles.try_emplace(&handle, ClosedHandle{.mapper_ids = {}}).first->second;
    closed_handle.outcome = outcome;
    closed_handle.had_killed_process |= waits_for_all_files;
    closed_handle.was_file_clean = is_file_clean;
    std::set<ProcessId>& mapper_ids = closed_handle.mapper_ids;
    // No close removes kUnknownProcess.
    if (may_be_mapped) mapper_ids.insert(mapper_ids.size() < kMaxMapperCount ? process.id : kUnknownProcess);
    if (is_exclusive && !may_be_mapped) mapper_ids.erase(process.id);
  }
  if (!holds_any_lock(locks, unlock)) {
    remove_if_unused(std::move(file));
    return close_status;
  }
  const auto is_selected = [&](const FileLock& lock) { return lock.has_same_owner(unlock); };
  const auto lock_time = get_lock_time(*file);
  std::function<void()> release_locks = detach_locks(std::move(file), handle, is_selected, outcome);
  if (waits_for_all_files || !other_nodes.empty()) {
    committer_.run_after_all_tasks(lock_time, std::move(release_locks));
  } else if (outcome != CloseOutcome::kFailed) {
    release_locks();
  } else {
    committer_.run_after_pending_tasks(*handle.get_node(), std::move(release_locks));
  }
  return close_status;
}

// An exit or an exec ends every mapping, and an exec would delay the read of them.
bool FileLocks::may_keep_mapping(FileHandle& handle, const Caller& caller, const ProcessStatus& process) {
  if (process.id == kUnknownProcess) return true;
  if (process.phase != ProcessPhase::kRunning || processes_.is_in_exec(caller.thread_id)) return false;
  return processes_.has_mapping(process.id, inodes_.get_inode(*handle.get_node()).id).value_or(true);
}

void FileLocks::release_handle(FileHandle& handle) {
  const KernelInodePointer node = handle.get_node();
  LockedFilePointer file = find_file(*node);
  if (!file) return committer_.release_handle(handle);
  ClosedHandle closed_handle;  // The kernel sends no FLUSH after a failed page writeback.
  {
    MutexLock lock(mutex_);
    if (const auto closed = file->closed_handles.extract(&handle)) closed_handle = closed.mapped();
  }
  // close() returns before RELEASE. Unless a mapping has kept the handle, later changes were not made under its lock.
  const bool is_unused = closed_handle.was_file_clean && closed_handle.mapper_ids.empty() && !handle.is_active() &&
                         !handle.may_have_writable_mapping();
  CloseOutcome outcome = is_unused ? CloseOutcome::kIdle : closed_handle.outcome;
  if (committer_.has_failed_changes(handle)) outcome = CloseOutcome::kFailed;
  const auto is_selected = [&](const FileLock& lock) { return lock.handle == &handle; };
  const LocalLocks locks = get_locks(*file);
  // The close of a handle that wrote was a flush already, but a mapping may have outlived it.
  const bool needs_flush = !committer_.has_written(handle) || !closed_handle.mapper_ids.empty() ||
                           node->get_page_cache().may_have_cached_pages();
  const auto other_nodes = is_unused ? std::vector<KernelInodePointer>() : list_other_fenced_nodes(*file, handle);
  if (has_exclusive_lock(locks, handle) && (outcome == CloseOutcome::kSucceeded || outcome == CloseOutcome::kIdle)) {
    const Caller caller{.stop_token = contexts_.get_stop_token()};
    const bool is_flushed = (outcome == CloseOutcome::kIdle || !needs_flush || flush_changes(handle, caller)) &&
                            std::ranges::all_of(other_nodes, is_flushed_by_close) && flush_nodes(other_nodes, caller);
    if (!is_flushed) outcome = CloseOutcome::kFailed;
  }
  if (std::ranges::none_of(locks.list_locks(), is_selected)) {
    remove_if_unused(std::move(file));
    return committer_.release_handle(handle);
  }
  const auto lock_time = get_lock_time(*file);
  std::function<void()> release_locks = detach_locks(std::move(file), handle, is_selected, outcome);
  committer_.release_handle(handle);
  // The lock may protect other files, whose commits on behalf of a killed process must precede the next holder's.
  if (closed_handle.had_killed_process || !other_nodes.empty())
    return committer_.run_after_all_tasks(lock_time, std::move(release_locks));
  committer_.run_after_pending_tasks(*node, std::move(release_locks));
}

bool FileLocks::may_have_concurrent_writer(KernelInode& node, const std::stop_token& stop_token) {
  std::set<ProcessId> range_holder_ids;
  std::set<ProcessId> table_holder_ids;
  {
    MutexLock lock(mutex_);
    const auto own_id = file_ids_.find(node.get_id());
    for (const auto& [id, file] : files_) {
      const bool is_reader_table = file->scope == LockScope::kReaderTable;
      const bool is_fenced = std::ranges::contains(file->fenced_nodes, &node, &KernelInodePointer::get);
      if (is_fenced && file->had_several_fenced_nodes) return true;
      if (own_id != file_ids_.end() && own_id->second == id && (is_reader_table || file->had_write_range)) {
        return file->had_write_range;
      }
      if (!is_reader_table && !file->had_write_range) continue;
      for (const FileLock& held_lock : file->locks.list_locks()) {
        if (is_reader_table) table_holder_ids.insert(held_lock.process_id);
        if (file->had_write_range && held_lock.mode == LockMode::kExclusive)
          range_holder_ids.insert(held_lock.process_id);
      }
    }
  }
  return may_be_opened_by(node, range_holder_ids) ||
         (may_be_opened_by(node, table_holder_ids) && may_be_lmdb_data_file(inodes_.get_state(node), stop_token));
}

bool FileLocks::may_be_opened_by(KernelInode& node, const std::set<ProcessId>& process_ids) {
  if (process_ids.empty()) return false;
  std::set<ProcessId> opener_ids;
  node.get_handles().has_handle([&](const FileHandle& handle) {
    if (handle.get_author()) opener_ids.insert(handle.get_author()->process_id);
    return false;
  });
  for (const ProcessId opener_id : opener_ids) {
    for (const ProcessId id : list_process_and_ancestors(processes_, opener_id)) {
      if (process_ids.contains(id)) return true;
    }
  }
  return opener_ids.contains(kUnknownProcess);
}

bool FileLocks::has_stale_reader_table(KernelInode& node) {
  std::set<KernelInodePointer> table_nodes;
  {
    MutexLock lock(mutex_);
    for (const auto& [id, file] : files_) {
      if (file->scope != LockScope::kReaderTable || file->locks.list_locks().empty() || is_building_table(file->locks))
        continue;
      table_nodes.insert(file->nodes.begin(), file->nodes.end());
    }
  }
  return std::ranges::any_of(table_nodes, [&](const KernelInodePointer& table_node) {
    const InodeState data = inodes_.get_state(node);
    const InodeState table = inodes_.get_state(*table_node);
    return table.last_name == make_reader_table_name(data.last_name) &&
           table.open.table_init_time < data.foreign_base_time;
  });
}

std::optional<FileLocks::DatabaseLock> FileLocks::find_database_lock(const EntryName& name) {
  const std::optional<EntryName> database_name = make_database_name(name);
  if (!database_name) return std::nullopt;
  const auto has_name = [&](const KernelInodePointer& node) {
    return inodes_.get_state(*node).last_name == *database_name;
  };
  MutexLock lock(mutex_);
  const LockedFile* database = nullptr;
  for (const auto& [id, file] : files_) {
    // An older lock can be that on a removed database of the same name.
    if (database != nullptr && file->lock_time < database->lock_time) continue;
    if (std::ranges::any_of(file->locks.list_locks(), is_sqlite_lock) && std::ranges::any_of(file->nodes, has_name))
      database = file.get();
  }
  if (database == nullptr || database->fencing_key.empty()) return std::nullopt;
  DatabaseLock database_lock{database->inode_id, database->fencing_key, database->nodes};
  for (const FileLock& held_lock : database->locks.list_locks()) database_lock.holder_ids.insert(held_lock.process_id);
  return database_lock;
}

// A release replaces `fencing_key` before it deletes that key.
Result<bool> FileLocks::is_lost(const DatabaseLock& database_lock, const CallContext& context) {
  if (TRY(cluster_locks_.has_key(database_lock.key, context))) return false;
  MutexLock lock(mutex_);
  const auto found = files_.find(database_lock.inode_id);
  return found != files_.end() && found->second->fencing_key == database_lock.key;
}

Result<LockKeyPointer> FileLocks::try_reacquire_key(const DatabaseLock& database_lock, const CallContext& context) {
  LockKeyPointer key =
      TRY(cluster_locks_.try_acquire(database_lock.inode_id, {LockMode::kExclusive}, nullptr, context));
  if (!key) return nullptr;
  const Result<Inode> database = directory_tree_.get_inode(database_lock.inode_id, context);
  if (has_error_code(database, ErrorCode::kNotFound)) return nullptr;
  const metadata::Head head = TRY(database).head;
  for (const KernelInodePointer& node : database_lock.nodes) {
    // Compaction replaces the revision and keeps the sequence.
    const metadata::Head base = inodes_.get_inode(*node).head;
    if (base.sequence != head.sequence && base.revision != head.revision) return nullptr;
  }
  return key;
}

Status FileLocks::check_database_lock(const EntryName& name, const Caller& caller, const CallContext& context) {
  const std::optional<DatabaseLock> database_lock = find_database_lock(name);
  if (!database_lock || !TRY(is_lost(*database_lock, context)) ||
      !database_lock->holder_ids.contains(processes_.get_process_status(caller.thread_id).id)) {
    return {};
  }
  return make_error(ErrorCode::kStale, "this host has lost its lock on the database in inode {}",
                    database_lock->inode_id);
}

bool FileLocks::is_idle() {
  MutexLock lock(mutex_);
  return std::ranges::all_of(files_, [](const auto& entry) { return entry.second.use_count() == 1; });
}

InodeId FileLocks::get_locked_inode_number(KernelInode& node) {
  const struct stat attributes = inodes_.describe_node(node).attributes;
  const InodeId replacement_id = inodes_.get_state(node).open.replacement_id.value_or(0);
  return replacement_id != 0 && attributes.st_size == 0 ? replacement_id : attributes.st_ino;
}

FileLocks::LockedFilePointer FileLocks::find_file(KernelInode& node) {
  {
    MutexLock lock(mutex_);
    if (const auto id = file_ids_.find(node.get_id()); id != file_ids_.end()) return files_.at(id->second);
    if (files_.empty() || node.is_virtual()) return nullptr;
  }
  const InodeId inode_number = get_locked_inode_number(node);  // Another kernel inode of the file may have the locks.
  MutexLock lock(mutex_);
  const auto found = files_.find(inode_number);
  return found == files_.end() || found->second->inode_id == 0 ? nullptr : found->second;
}

FileLocks::LockedFilePointer FileLocks::get_or_add_file(const KernelInodePointer& node) {
  inodes_.get_locks().record_lock_request(*node);
  const InodeId inode_number = get_locked_inode_number(*node);
  const LockScope scope = choose_scope(*node);
  MutexLock lock(mutex_);
  LockedFilePointer& file = files_[file_ids_.emplace(node->get_id(), inode_number).first->second];
  if (!file) {
    file = std::make_shared<LockedFile>(node->is_virtual() ? 0 : inode_number);
    file->scope = scope;
  }
  file->nodes.insert(node);
  return file;
}

// Pointers are copied from the table and dropped only under the mutex, so their count is exact here.
void FileLocks::remove_if_unused(LockedFilePointer file) {
  MutexLock lock(mutex_);
  if (file.use_count() == 2 && file->locks.list_locks().empty()) {
    files_.erase(file_ids_.at((*file->nodes.begin())->get_id()));
    for (const KernelInodePointer& node : file->nodes) file_ids_.erase(node->get_id());
  }
  file.reset();
}

LocalLocks FileLocks::get_locks(LockedFile& file) {
  MutexLock lock(mutex_);
  return file.locks;
}

SteadyClock::time_point FileLocks::get_lock_time(LockedFile& file) {
  MutexLock lock(mutex_);
  return file.lock_time;
}

LockScope FileLocks::get_scope(LockedFile& file) {
  MutexLock lock(mutex_);
  return file.scope;
}

LockScope FileLocks::choose_scope(KernelInode& node) {
  if (session_.get_format_version() < metadata::kMinRangeLockFormatVersion) return LockScope::kWholeFile;
  if (is_reader_table_name(inodes_.get_state(node).last_name.name)) return LockScope::kReaderTable;
  return LockScope::kByteRange;  // Until needs_whole_file() holds for a request.
}

// Programs that map a file for writing and lock parts of it, as SQLite does with its WAL index, expect the other
// holders to see their stores at once. SQLite's bytes in a database are states of one protocol, which admits one writer
// beside readers, and takes any lock on its reserved byte for a writer.
bool FileLocks::needs_whole_file(KernelInode& node, const FileLock& request) {
  return !is_sqlite_lock(request) || node.get_handles().has_handle(&FileHandle::may_have_writable_mapping);
}

bool FileLocks::has_revoked_mapper(LockedFile& file) {
  MutexLock lock(mutex_);
  return std::ranges::any_of(file.locks.list_locks(), [&](const FileLock& held_lock) {
    const auto* handle = static_cast<const FileHandle*>(held_lock.handle);  // Null from its release on.
    if (handle == nullptr || !handle->has_taken_range_lock() || handle->check_usable()) return false;
    const std::string name = inodes_.get_state(*handle->get_node()).last_name.name;
    return name.ends_with("-shm") || is_reader_table_name(name);
  });
}

Status FileLocks::retry_until_granted(LockedFile& file, Attempt& attempt) {
  attempt.request.handle = &attempt.handle;
  attempt.handle.record_lock_request();
  const FileLock& request = attempt.request;
  if (request.mode) guard_locks_.record_request(file.inode_id, *attempt.handle.get_node(), attempt.caller.thread_id);
  const bool is_range_lock = request.mode && !request.get_range().is_whole_file();
  // The host in the way may be waiting for the owner's other ranges, as a SQLite writer waits for a reader.
  const Duration remote_timeout =
      options_.release_timeout / (is_range_lock && holds_any_lock(get_locks(file), request) ? kHolderRetryDivisor : 1);
  const auto start_time = clock_.now();
  while (!TRY(try_change(file, attempt))) {
    const auto waited_time = std::chrono::duration_cast<Duration>(clock_.now() - start_time);
    const Duration timeout = attempt.local_conflict ? options_.release_timeout : remote_timeout;
    if (attempt.wait == nullptr && waited_time >= timeout) {
      return make_error(ErrorCode::kWouldBlock, "a conflicting lock is held");
    }
    const size_t queue_position = attempt.wait != nullptr ? attempt.wait->queue_position : 0;
    const Duration pause = std::clamp(waited_time / 8, Duration(1), kMaxPollInterval) +
                           std::min<Duration>(kPollIntervalPerQueuedRequest * queue_position, kMaxQueuedPollInterval);
    TRY(pause_after_conflict(file, attempt, pause));
  }
  if (is_range_lock && !is_sqlite_lock(request)) attempt.handle.record_non_sqlite_lock();
  if (is_range_lock) attempt.handle.record_range_lock();
  return {};
}

Status FileLocks::pause_after_conflict(LockedFile& file, const Attempt& attempt, Duration pause) {
  const std::stop_token& stop_token = attempt.caller.stop_token;
  if (stop_token.stop_requested()) return make_error(ErrorCode::kCancelled, "the lock call was cancelled");
  if (!attempt.local_conflict) {
    clock_.sleep_for(pause, stop_token);
    return {};
  }
  if (attempt.wait != nullptr) leave_queue(*attempt.wait);  // It must not keep other hosts waiting meanwhile.
  MutexLock lock(mutex_);
  const FileLock& request = attempt.request;
  while (const std::optional<FileLock> conflict = file.locks.find_conflict(request)) {
    if (attempt.wait == nullptr) {
      if (conflict->handle != nullptr && !file.closed_handles.contains(conflict->handle)) {
        return make_error(ErrorCode::kWouldBlock, "process {} holds a conflicting lock", conflict->process_id);
      }
      lock_released_.wait_until(mutex_, make_deadline(pause));
      break;
    }
    if (stop_token.stop_requested()) break;
    const bool is_record = request.family == LockFamily::kRecord;
    if (is_record && waits_for_owner(blocking_owners_, conflict->owner, request.owner)) {
      return make_error(ErrorCode::kDeadlock, "process {} waits for the caller's lock", conflict->process_id);
    }
    const auto edge = is_record ? blocking_owners_.emplace(request.owner, conflict->owner) : blocking_owners_.end();
    lock_released_.wait_until(mutex_, make_deadline(kMaxPollInterval));
    if (is_record) blocking_owners_.erase(edge);
  }
  return {};
}

void FileLocks::leave_queue(metadata::LockWait& wait) {
  std::vector<LockKeyPointer> queue_entries;
  queue_entries.push_back(std::move(wait.queue_entry));
  cluster_locks_.release(std::move(queue_entries), contexts_.make_context().with_timeout(options_.cache_timeout));
}

Result<bool> FileLocks::try_change(LockedFile& file, Attempt& attempt) {
  const FileLock& request = attempt.request;
  // Checked first too, so that a conflict is reported at once while its holder's unlock is flushing.
  attempt.local_conflict = get_locks(file).find_conflict(request);
  if (attempt.local_conflict) return false;
  const CallContext context{Deadline::max(), Priority::kCommit, attempt.caller.stop_token};
  auto ownership = TRY(file.change_mutex.lock(context));
  const TimedMutexLock change_lock(file.change_mutex, std::move(ownership));
  const LocalLocks previous_locks = get_locks(file);
  attempt.local_conflict = previous_locks.find_conflict(request);
  if (attempt.local_conflict) return false;
  LocalLocks locks = previous_locks;
  locks.apply_request(request);
  if (locks.list_locks().size() > kMaxLockCount) {
    return make_error(ErrorCode::kTooLarge, "a file can have at most {} locks on one host", kMaxLockCount);
  }
  // A database trusts its shared memory while another process has it locked, but the discard has set it back.
  if (request.mode && has_revoked_mapper(file)) {
    return make_error(ErrorCode::kIo, "a holder of a lock on inode {} has lost its mapping in a discard",
                      file.inode_id);
  }
  if (file.inode_id != 0 && request.mode && !request.is_host_local(file.scope)) {
    LockScope scope = file.scope;
    if (scope == LockScope::kByteRange && needs_whole_file(*attempt.handle.get_node(), request))
      scope = LockScope::kWholeFile;
    if (TRY(convert_io_result(is_wal_database_lock(attempt.handle, request, attempt.caller.stop_token)))) {
      scope = LockScope::kSingleHost;
    }
    Result<bool> is_granted = try_extend_grant(file, attempt, locks.get_cluster_range(request, scope));
    // A connection locks the database only once, so no later call would show it the writes to another kernel inode.
    if (is_granted.value_or(false) && scope == LockScope::kSingleHost &&
        has_open_visibility(inodes_.get_inode(*attempt.handle.get_node()).policy) &&
        !inodes_.get_locks().try_make_current(attempt.handle.get_node())) {
      is_granted = make_error(ErrorCode::kStale, "this host has opened the database in inode {} again", file.inode_id);
    }
    if (!is_granted.value_or(false)) {
      apply_change(file, {}, /*has_failed_flush=*/true);  // Returns a key that was acquired for the request.
      return has_error_code(is_granted, ErrorCode::kDeadlock) ? is_granted : convert_io_result(is_granted);
    }
    MutexLock lock(mutex_);
    file.scope = scope;
  }
  if (request.mode == LockMode::kExclusive && previous_locks.list_locks().empty()) {
    FileCommitter::write_back_unlocked_stores(attempt.handle, attempt.caller);
  }
  Status flushed;
  Status earlier_writes;
  if (previous_locks.releases_exclusive_lock(request)) {
    if (!committer_.has_only_foreign_edit(attempt.handle, attempt.caller)) {
      flushed = flush_changes(attempt.handle, attempt.caller);
    }
    if (flushed) flushed = flush_nodes(list_other_fenced_nodes(file, attempt.handle), attempt.caller);
    // A database recovers by itself from the loss of a file whose ranges it locks.
    if (flushed && !attempt.handle.has_taken_range_lock() && file.inode_id != 0) {
      earlier_writes = committer_.get_discards().check_unlock(
          file.inode_id, attempt.caller.thread_id, get_lock_time(file), committer_.has_written(attempt.handle));
    }
  }
  if (file.scope == LockScope::kReaderTable && is_building_table(previous_locks)) {
    inodes_.get_locks().record_table_init(*attempt.handle.get_node());
  }
  apply_change(file, {request}, !flushed);
  TRY(flushed);
  TRY(earlier_writes);
  // Holders of ranges may work at the same time.
  const auto key = file.grant.keys.find({LockMode::kExclusive});
  if (request.mode == LockMode::kExclusive && key != file.grant.keys.end() && !is_sqlite_lock(request)) {
    guard_locks_.record_grant(file.inode_id, *key->second, attempt.handle, attempt.caller.thread_id,
                              make_lock_owner_id(attempt.handle.get_node()->get_id(), request.family, request.owner));
  }
  return true;
}

Result<bool> FileLocks::try_extend_grant(LockedFile& file, Attempt& attempt, const LockRange& range) {
  LockGrant& grant = file.grant;
  const KernelInodePointer& node = attempt.handle.get_node();
  // After a pause, this request can precede the heartbeat that finds the key of the earlier holders lost.
  if (grant.covers(range) && !grant.is_revoked() && !holds_any_lock(get_locks(file), attempt.request)) {
    TRY(cluster_locks_.refresh_holder(*grant.keys.begin()->second->get_holder(),
                                      contexts_.make_caller_context(attempt.caller.stop_token)));
  }
  if (!grant.covers(range) && !grant.is_revoked()) {
    LockKeyPointer key = TRY(cluster_locks_.try_acquire(file.inode_id, range, attempt.wait,
                                                        contexts_.make_caller_context(attempt.caller.stop_token)));
    if (!grant.is_revoked()) {
      if (!key) return false;
      grant.keys[range] = std::move(key);
      file.validated_nodes.clear();
    }
  }
  if (grant.is_revoked())
    return make_error(ErrorCode::kStale, "this host has lost its lock on inode {}", file.inode_id);

  TRY(attempt.handle.check_usable());
  const bool becomes_exclusive = file.fencing_key.empty() && !grant.find_exclusive_key().empty();
  bool had_several_fenced_nodes = false;
  {
    MutexLock lock(mutex_);
    if (becomes_exclusive) file.fencing_key = grant.find_exclusive_key();
    had_several_fenced_nodes = file.had_several_fenced_nodes;
  }
  const InodeState state = inodes_.get_state(*node);
  const InodeState::Open& open = state.open;
  if (!open.lock_key.empty() && open.lock_key != file.fencing_key && open.file->get_state().is_dirty) {
    return make_error(ErrorCode::kStale, "inode {} has changes that were made under an earlier lock", file.inode_id);
  }
  // Another node of the file may have committed under this grant.
  const bool may_be_behind =
      has_open_visibility(state.inode.policy) && (file.validated_nodes.size() > 1 || had_several_fenced_nodes);
  if (may_be_behind || !file.validated_nodes.contains(node->get_id())) {
    TRY(validator_.validate_base(attempt.handle, file.inode_id,
                                 has_lock_elsewhere(get_locks(file), attempt.request, *node), attempt.caller));
  }
  file.validated_nodes.insert(node->get_id());
  inodes_.get_locks().set_lock_key(*node, file.fencing_key);
  std::vector<KernelInodePointer> writable_nodes;
  if (becomes_exclusive) writable_nodes = committer_.list_writable_nodes(file.inode_id);
  MutexLock lock(mutex_);
  fence_node(file, node);
  for (const KernelInodePointer& writable_node : writable_nodes) {
    if (!has_changes(inodes_.get_state(*writable_node).open)) fence_node(file, writable_node);
  }
  return true;
}

void FileLocks::fence_node(LockedFile& file, const KernelInodePointer& node) {
  const InodeState::Open open = inodes_.get_state(*node).open;
  if (file.fencing_key.empty() || (!open.lock_key.empty() && open.lock_key != file.fencing_key && has_changes(open)))
    return;
  inodes_.get_locks().set_lock_key(*node, file.fencing_key);
  update_lock_state(*node, file.locks);  // A first lock counts only after write_back_unlocked_stores().
  file.fenced_nodes.insert(node);
  file.had_several_fenced_nodes |= file.fenced_nodes.size() > 1;
  std::erase_if(file.fenced_nodes, [&](const KernelInodePointer& other) {
    if (inodes_.get_file(*other)) return false;
    other->set_locked(false);
    return true;
  });
}

std::vector<KernelInodePointer> FileLocks::list_other_fenced_nodes(LockedFile& file, const FileHandle& handle) {
  std::vector<KernelInodePointer> nodes;
  MutexLock lock(mutex_);
  const LocalLocks& locks = file.locks;
  const auto is_holder = [&](const FileHandle& other) { return has_exclusive_lock(locks, other); };
  for (const KernelInodePointer& node : file.fenced_nodes) {
    if (node == handle.get_node() || inodes_.get_state(*node).open.lock_key != file.fencing_key) continue;
    if (!is_holder(handle) || !node->get_handles().has_handle(is_holder)) nodes.push_back(node);
  }
  return nodes;
}

Status FileLocks::flush_database_log(KernelInode& database, const std::string& suffix, const Caller& caller) {
  const EntryName name = inodes_.get_state(database).last_name;
  const KernelInodePointer log = inodes_.get_names().find_bound_open_node({name.parent, name.name + suffix});
  return log && is_flushed_by_close(log) ? committer_.flush_node(*log, caller) : Status();
}

Status FileLocks::flush_nodes(std::span<const KernelInodePointer> nodes, const Caller& caller) {
  for (const KernelInodePointer& node : nodes) TRY(committer_.flush_node(*node, caller));
  return {};
}

Status FileLocks::flush_changes(FileHandle& handle, const Caller& caller) {
  if (Status status = handle.check_usable(); !status) {
    return handle.has_lost_changes() || handle.may_have_writable_mapping() ? status : Status();
  }
  const bool may_have_changes =
      handle.get_file()->get_state().is_dirty || handle.get_node()->get_page_cache().may_have_cached_pages();
  return may_have_changes ? committer_.flush_file(handle, caller) : Status();
}

void FileLocks::apply_change(LockedFile& file, std::initializer_list<FileLock> requests, bool has_failed_flush,
                             bool was_holder_idle) {
  LocalLocks locks = get_locks(file);
  for (const FileLock& request : requests) locks.apply_request(request);
  was_holder_idle &= !file.had_failed_flush;
  if (!file.fencing_key.empty() && has_failed_flush && requests.size() > 0) file.had_failed_flush = true;
  const CallContext context = contexts_.make_context().with_timeout(kReleaseTimeout);
  std::vector<LockKeyPointer> released_keys =
      file.grant.reduce_keys(locks.list_cluster_ranges(file.scope), cluster_locks_, file.inode_id, context);
  if (std::ranges::contains(released_keys, file.fencing_key, &metadata::LockKey::get_key)) {
    replace_fencing_key(file, has_failed_flush, was_holder_idle, context);
  }
  if (!file.grant.keys.contains({LockMode::kExclusive})) guard_locks_.record_release(file.inode_id);
  const bool has_write_range = file.grant.has_write_range();
  {
    MutexLock lock(mutex_);  // Before the release admits another writer.
    file.had_write_range = has_write_range || (file.had_write_range && !file.fencing_key.empty());
  }
  cluster_locks_.release(std::move(released_keys), context);
  MutexLock lock(mutex_);
  if (file.locks.list_locks().empty()) file.lock_time = SteadyClock::now();
  for (const FileLock& request : requests) file.locks.apply_request(request);  // Owners may have changed meanwhile.
  for (const KernelInodePointer& node : file.list_all_nodes()) update_lock_state(*node, file.locks);
  lock_released_.notify_all();
}

void FileLocks::replace_fencing_key(LockedFile& file, bool has_failed_flush, bool was_holder_idle,
                                    const CallContext& context) {
  std::string previous_key;
  std::set<KernelInodePointer> nodes;
  {
    MutexLock lock(mutex_);
    previous_key = std::exchange(file.fencing_key, file.grant.find_exclusive_key());
    nodes = file.list_all_nodes();
    if (file.fencing_key.empty()) {
      for (const KernelInodePointer& node : std::exchange(file.fenced_nodes, {}))
        node->set_locked(file.nodes.contains(node));
      file.had_several_fenced_nodes = false;
    }
  }
  const bool keeps_previous_key =
      file.fencing_key.empty() && (std::exchange(file.had_failed_flush, false) || has_failed_flush);
  for (const KernelInodePointer& node : nodes) {
    const InodeState state = inodes_.get_state(*node);
    const InodeState::Open& open = state.open;
    if (open.lock_key != previous_key) continue;
    // The truncation of an empty lock file has no byte that could overwrite the next holder's.
    const overlay::FileState contents = open.file->get_state();
    // Nor have the rows of a logger that uses no lock, which go to the end of the head.
    const bool is_unlocked_append =
        !open.has_lock_requests && !node->has_positioned_writes() && !contents.overwrites_committed_bytes &&
        choose_conflict_policy(state.inode.policy, open.conflict_policy) == metadata::ConflictPolicy::kAppend;
    if (keeps_previous_key && contents.is_dirty && !is_unlocked_append &&
        (contents.size > 0 || contents.committed_size > 0)) {
      inodes_.get_locks().record_lock_release(*node, was_holder_idle);
      if (open.file->get_state().is_dirty) continue;  // Otherwise a discard has overtaken the call.
    }
    validator_.replace_lock_key(*node, file.fencing_key, context);
  }
}

std::function<void()> FileLocks::detach_locks(LockedFilePointer file, FileHandle& handle,
                                              const std::function<bool(const FileLock&)>& is_selected,
                                              CloseOutcome outcome) {
  uint64_t owner = 0;
  std::set<KernelInodePointer> unflushed_nodes;
  {
    MutexLock lock(mutex_);
    owner = ++detached_owner_count_;  // The kernel's owners are random 64-bit numbers.
    file->locks.transfer_locks(is_selected, owner);
    if (outcome == CloseOutcome::kFailed || outcome == CloseOutcome::kKilled) unflushed_nodes = file->list_all_nodes();
  }
  // A restarted job can write before the release, and those writes are not the holder's.
  std::vector<std::function<bool()>> watchers;
  watchers.reserve(unflushed_nodes.size());
  for (const KernelInodePointer& node : unflushed_nodes) watchers.push_back(committer_.watch_changes(*node));
  if (outcome != CloseOutcome::kKilled || committer_.has_written(handle)) unflushed_nodes.clear();
  return [this, file = std::move(file), owner, watchers = std::move(watchers),
          nodes = std::move(unflushed_nodes)]() mutable {
    const bool was_holder_idle = !nodes.empty() && std::ranges::none_of(nodes, [&](const KernelInodePointer& node) {
      return committer_.has_failed_changes(*node);
    });
    {
      LockedFile& locked_file = *file;
      const TimedMutexLock change_lock(locked_file.change_mutex, locked_file.change_mutex.lock_without_deadline());
      apply_change(locked_file, {{LockFamily::kFlock, owner}, {LockFamily::kRecord, owner}},
                   std::ranges::any_of(watchers, [](const auto& has_pending_change) { return has_pending_change(); }),
                   was_holder_idle);
    }
    remove_if_unused(std::move(file));
  };
}

}  // namespace sparsefs::vfs
