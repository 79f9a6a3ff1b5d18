#include "vfs/locks/database_locks.h"

#include "metadata/locks/lock_keys.h"
#include "vfs/flush/death_rules.h"
#include "vfs/process/ancestors.h"

namespace sparsefs::vfs {
namespace {

constexpr uint64_t kSqliteLockByteCount = 512;

// LMDB gives its reader table no other name.
bool may_be_reader_table(const InodeState& state) {
  return state.last_name.name == "lock.mdb" || state.last_name.name.ends_with("-lock");
}

bool locks_first_byte_alone(const FileLock& lock) { return lock.last == 0; }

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

// Programs that map a file for writing and lock parts of it, as SQLite does with its WAL index, expect the other
// holders to see their stores at once. SQLite's bytes in a database are states of one protocol, which admits one writer
// beside readers, and takes any lock on its reserved byte for a writer.
bool needs_whole_file(KernelInode& node, const FileLock& request) {
  return !is_sqlite_lock(request) || node.get_handles().has_handle(&FileHandle::may_have_writable_mapping);
}

}  // namespace

bool is_sqlite_lock(const FileLock& request) {
  return request.first >= kSqliteLockOffset && request.last < kSqliteLockOffset + kSqliteLockByteCount;
}

bool is_building_table(const LocalLocks& locks) {
  return locks.find_conflict({.mode = LockMode::kShared, .last = 0}).has_value();
}

DatabaseLocks::DatabaseLocks(const Environment& environment, LockedFileTable& table)
    : cluster_locks_(environment.services.cluster_locks),
      directory_tree_(environment.services.directory_tree),
      session_(environment.services.session),
      processes_(environment.services.processes),
      inodes_(table.inodes),
      table_(table) {}

LockScope DatabaseLocks::choose_scope(KernelInode& node) {
  if (session_.get_format_version() < metadata::kMinRangeLockFormatVersion) return LockScope::kWholeFile;
  const InodeState state = inodes_.get_state(node);
  // Before that version the policy cannot be set, and other mounts choose by the name.
  const bool has_local_table =
      session_.get_format_version() < metadata::kMinLockPolicyFormatVersion
          ? is_reader_table_name(state.last_name.name)
          : state.inode.policy.locks == metadata::LockPolicy::kLmdb && may_be_reader_table(state);
  if (has_local_table) return LockScope::kReaderTable;
  return LockScope::kByteRange;  // Until needs_whole_file() holds for a request.
}

Result<LockScope> DatabaseLocks::widen_scope(LockScope scope, FileHandle& handle, const FileLock& request,
                                             const std::stop_token& stop_token) {
  if (TRY(is_wal_database_lock(handle, request, stop_token))) return LockScope::kSingleHost;
  return scope == LockScope::kByteRange && needs_whole_file(*handle.get_node(), request) ? LockScope::kWholeFile
                                                                                         : scope;
}

bool DatabaseLocks::is_table_lock(KernelInode& node, const FileLock& request) {
  return request.mode && locks_first_byte_alone(request) && may_be_reader_table(inodes_.get_state(node));
}

bool DatabaseLocks::is_reader_table(const LockedFile& file) {
  if (file.scope == LockScope::kReaderTable) return true;
  // LMDB's read lock lasts for as long as the database is open.
  const auto is_read_lock = [](const FileLock& lock) {
    return lock.mode == LockMode::kShared && locks_first_byte_alone(lock);
  };
  return std::ranges::any_of(file.locks.list_locks(), is_read_lock) &&
         may_be_reader_table(inodes_.get_state(**file.nodes.begin()));
}

bool DatabaseLocks::has_revoked_mapper(LockedFile& file) {
  MutexLock lock(table_.mutex);
  const bool is_table = is_reader_table(file);
  return std::ranges::any_of(file.locks.list_locks(), [&](const FileLock& held_lock) {
    const auto* handle = static_cast<const FileHandle*>(held_lock.handle);  // Null from its release on.
    if (handle == nullptr || !handle->has_taken_range_lock() || handle->check_usable()) return false;
    return inodes_.get_state(*handle->get_node()).last_name.name.ends_with("-shm") || is_table;
  });
}

bool DatabaseLocks::may_have_concurrent_writer(KernelInode& node, const std::stop_token& stop_token) {
  std::set<ProcessId> range_holder_ids;
  std::set<ProcessId> table_holder_ids;
  {
    MutexLock lock(table_.mutex);
    const auto own_id = table_.index.file_ids.find(node.get_id());
    for (const auto& [id, file] : table_.index.files) {
      const bool is_table = is_reader_table(*file);
      const bool is_fenced = std::ranges::contains(file->fenced_nodes, &node, &KernelInodePointer::get);
      if (is_fenced && file->had_several_fenced_nodes) return true;
      if (own_id != table_.index.file_ids.end() && own_id->second == id && (is_table || file->had_write_range)) {
        return file->had_write_range;
      }
      if (!is_table && !file->had_write_range) continue;
      for (const FileLock& held_lock : file->locks.list_locks()) {
        if (is_table) table_holder_ids.insert(held_lock.process_id);
        if (file->had_write_range && held_lock.mode == LockMode::kExclusive)
          range_holder_ids.insert(held_lock.process_id);
      }
    }
  }
  return may_be_opened_by(node, range_holder_ids) ||
         (may_be_opened_by(node, table_holder_ids) && may_be_lmdb_data_file(inodes_.get_state(node), stop_token));
}

bool DatabaseLocks::may_be_opened_by(KernelInode& node, const std::set<ProcessId>& process_ids) {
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

bool DatabaseLocks::has_stale_reader_table(KernelInode& node, const std::stop_token& stop_token) {
  std::set<KernelInodePointer> table_nodes;
  {
    MutexLock lock(table_.mutex);
    for (const auto& [id, file] : table_.index.files) {
      if (!is_reader_table(*file) || file->locks.list_locks().empty() || is_building_table(file->locks)) continue;
      const auto is_holder = [&locks = file->locks](const FileHandle& handle) {
        return std::ranges::contains(locks.list_locks(), &handle, &FileLock::handle);
      };
      // With `visibility=open`, a refused request may have come through another revision of the table.
      for (const KernelInodePointer& table_node : file->nodes) {
        if (table_node->get_handles().has_handle(is_holder)) table_nodes.insert(table_node);
      }
    }
  }
  return std::ranges::any_of(table_nodes, [&](const KernelInodePointer& table_node) {
    const InodeState data = inodes_.get_state(node);
    const InodeState table = inodes_.get_state(*table_node);
    return table.last_name == make_reader_table_name(data.last_name) &&
           table.open.table_init_time < data.foreign_base_time && may_be_lmdb_data_file(data, stop_token);
  });
}

std::optional<DatabaseLock> DatabaseLocks::find_database_lock(const EntryName& name) {
  const std::optional<EntryName> database_name = make_database_name(name);
  if (!database_name) return std::nullopt;
  const auto has_name = [&](const KernelInodePointer& node) {
    return inodes_.get_state(*node).last_name == *database_name;
  };
  MutexLock lock(table_.mutex);
  const LockedFile* database = nullptr;
  for (const auto& [id, file] : table_.index.files) {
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
Result<bool> DatabaseLocks::is_lost(const DatabaseLock& database_lock, const CallContext& context) {
  if (TRY(cluster_locks_.has_key(database_lock.key, context))) return false;
  MutexLock lock(table_.mutex);
  const auto found = table_.index.files.find(database_lock.inode_id);
  return found != table_.index.files.end() && found->second->fencing_key == database_lock.key;
}

Result<LockKeyPointer> DatabaseLocks::try_reacquire_key(const DatabaseLock& database_lock, const CallContext& context) {
  LockKeyPointer key =
      TRY(cluster_locks_.try_acquire(database_lock.inode_id, {LockMode::kExclusive}, nullptr, context));
  if (!key) return nullptr;
  const Result<bool> has_head = has_database_head(database_lock, context);
  if (has_error_code(has_head, ErrorCode::kNotFound) || !TRY(has_head)) return nullptr;
  return key;
}

Result<bool> DatabaseLocks::has_database_head(const DatabaseLock& database_lock, const CallContext& context) {
  const metadata::Head head = TRY(directory_tree_.get_inode(database_lock.inode_id, context)).head;
  return std::ranges::all_of(database_lock.nodes, [&](const KernelInodePointer& node) {
    // Compaction replaces the revision and keeps the sequence.
    const metadata::Head base = inodes_.get_inode(*node).head;
    return base.sequence == head.sequence || base.revision == head.revision;
  });
}

// SQLite unlinks a log once it has copied it to the database, whose commit the lost lock refuses.
Result<std::vector<etcd::Compare>> DatabaseLocks::check_database_lock(const EntryName& name, const Caller& caller,
                                                                      const CallContext& context) {
  const std::optional<DatabaseLock> database_lock = find_database_lock(name);
  if (!database_lock || !TRY(is_lost(*database_lock, context)) ||
      !database_lock->holder_ids.contains(processes_.get_process_status(caller.thread_id).id)) {
    return {};
  }
  const bool has_uncommitted_changes = std::ranges::any_of(database_lock->nodes, [&](const KernelInodePointer& node) {
    const auto file = inodes_.get_file(*node);
    return (file && file->get_state().is_dirty) || node->get_handles().has_handle(&FileHandle::has_lost_changes);
  });
  const Result<bool> has_head = has_database_head(*database_lock, context);
  if (has_error_code(has_head, ErrorCode::kNotFound) || (TRY(has_head) && !has_uncommitted_changes)) {
    const std::string token_key = metadata::keys::format_lock_token(database_lock->key);
    if (auto conditions = TRY(cluster_locks_.check_token(database_lock->inode_id, token_key, context)))
      return *std::move(conditions);
  }
  return make_error(ErrorCode::kStale, "this host has lost its lock on the database in inode {}",
                    database_lock->inode_id);
}

}  // namespace sparsefs::vfs
