#pragma once

// What a handover carries of a Filesystem. A struct named SavedX has the fields of the class or struct X, whose header
// describes them, with an ObjectIndex in place of each pointer. See fuse/mount_state.h before changing one.

#include "overlay/saved_file.h"
#include "vfs/filesystem.h"

namespace sparsefs::vfs {

// Nodes.

struct SavedPageCache {
  RangeSet cached;
  RangeSet stale;
  RangeSet older_stale;
  RangeSet deferred;
};

struct SavedPageFaults {
  RangeMap<PageFaultTable::Fault> faults;
  std::set<uint32_t> storing_processes;
};

struct SavedPartialWrite {
  ObjectIndex handle = 0;
  ByteRange remainder;
};

struct SavedPartialWrites {
  std::map<ThreadId, SavedPartialWrite> writes;
  uint64_t unknown_end = UINT64_MAX;
  uint64_t unknown_short_end = UINT64_MAX;
};

struct SavedHandleSet {
  size_t active_count = 0;
  uint64_t open_count = 0;
  CacheGeneration generation = 0;
  uint64_t retirement_count = 0;
};

struct SavedNode {
  KernelInodeId id = 0;
  KernelInodeKind kind = KernelInodeKind::kInode;
  InodeState state;
  ObjectIndex file = 0;
  SavedPageCache page_cache;
  SavedPageFaults page_faults;
  SavedPartialWrites partial_writes;
  SavedHandleSet handles;
  uint32_t last_holder_id = 0;
  bool is_locked = false;
  bool has_only_shared_locks = false;
  metadata::CommitPolicy commit_policy = metadata::CommitPolicy::kClose;
  bool has_positioned_writes = false;
  bool has_set_id_bits = false;
  bool has_unknown_kernel_size = false;
  bool has_stale_kernel_cache = false;
  bool is_size_change_pending = false;
  bool was_size_withheld = false;
  bool has_current_kernel_permissions = false;
  std::optional<ThreadId> write_gate_writer_id;
};

struct SavedBinding {
  EntryName name;
  ObjectIndex node = 0;
  SteadyClock::time_point fetch_time;
  NameUse use = NameUse::kNone;
  SteadyClock::time_point extension_time;
};

struct SavedNodeIndex {
  KernelInodeId next_node_id = 0;
  std::vector<ObjectIndex> nodes;
  std::map<std::tuple<KernelInodeKind, InodeId, etcd::Sequence>, ObjectIndex> current_nodes;
  std::vector<SavedBinding> names;  // Those of one node are in the order in which they were bound.
};

struct SavedInodeTable {
  SavedNodeIndex index;
  uint64_t change_count = 0;
  std::vector<uint64_t> last_changes;
};

// A system call can have its LOOKUP before the handover, and its OPEN or RENAME after it.
struct SavedLookup {
  LookupHistory::Record record;
  ObjectIndex base_pin = 0;  // Of `record.pinned_head`.
  bool has_id_reservation = false;
  Deadline expiry;
};

struct SavedLookupHistory {
  std::map<LookupHistory::Key, SavedLookup> records;
  std::map<LookupHistory::Key, LookupHistory::Expiring<KernelInodeId>> retries;
};

// Open files and handles.

struct SavedOpenFile {
  ObjectIndex node = 0;  // It receives the commits. The file of a revoked handle may no longer be that node's.
  overlay::SavedFile contents;
};

struct SavedFileHandle {
  ObjectIndex node = 0;
  ObjectIndex file = 0;
  std::string control_reply;
  Caller opener;
  OpenerFacts opener_facts;
  int open_flags = 0;
  HandleMode mode = HandleMode::kDirect;
  CacheGeneration generation = 0;
  std::optional<metadata::Author> author;
  bool has_accessed = false;
  bool is_appending = false;
  bool is_active = false;
  bool has_read_pages = false;
  bool is_mapped = false;
  bool has_requested_lock = false;
  bool has_taken_range_lock = false;
  bool has_taken_non_sqlite_lock = false;
  bool is_revoked = false;
  bool has_lost_changes = false;
  bool may_lack_edit = false;
};

struct SavedDirectoryHandle {
  ObjectIndex node = 0;
  std::string control_reply;
  std::vector<metadata::DirectoryEntry> page;
  uint64_t page_index = 0;
  bool is_at_end = false;
  std::string last_name;
  SteadyClock::time_point fetch_time;
  uint64_t change_count = 0;
  Timestamp listing_ctime;
};

using HandleIndexesByNode = std::map<KernelInodeId, std::vector<ObjectIndex>>;

struct SavedPrefiller {
  HandleIndexesByNode writers;
};

struct SavedMappableFiles {
  HandleIndexesByNode handles;
  std::set<KernelInodeId> cached_files;
  HandleIndexesByNode clone_targets;
};

struct SavedDataPath {
  SavedPrefiller prefiller;
  SavedMappableFiles mappable_files;
};

// Flushes.

struct SavedDiscardRecorder {
  DiscardRecorder::Changes changes;
  InodeId mapped_inode_id = 0;
  bool has_flushed = false;
};

struct SavedWriteMarker {
  bool is_first_save_checked = false;
  bool is_first_save_closed = false;
};

struct SavedFlushExecutor {
  ObjectIndex node = 0;
  std::vector<ObjectIndex> handles;
  FlushState state;
  std::map<ObjectIndex, HandleId> handle_ids;
  std::set<ProcessId> watched_process_ids;
  SteadyClock::duration release_timeout{};  // The awaited RELEASE cannot arrive during the handover.
  SavedDiscardRecorder discards;
  SavedWriteMarker marker;
  bool has_periodic_commits = false;
};

struct SavedDiscardTable {
  std::map<InodeId, DiscardEntry> entries;
  uint64_t unsynced_close_count = 0;
  std::map<InodeId, DiscardTable::DirtyFile> dirty_files;
  std::map<InodeId, DiscardTable::UncheckedTarget> unchecked_names;
};

struct SavedFileCommitter {
  std::vector<SavedFlushExecutor> files;
  SavedDiscardTable discards;
};

// Locks. Each waiting request is repeated, and the keys in etcd and the files of GrantDirectory stay.

struct SavedLockHolder {
  std::string id;
  etcd::Sequence create_revision = 0;
  etcd::Sequence heartbeat = 0;
  bool is_revoked = false;
  bool is_lost_in_restore = false;
};

struct SavedLockKey {
  metadata::LockKeyState state;
  ObjectIndex holder = 0;
};

struct SavedHeldLock {
  InodeId inode_id = 0;
  LockRange range;
  ObjectIndex holder = 0;
  std::optional<SavedLockKey> reclaimed_key;
  std::string token_key;
};

struct SavedClusterLocks {
  uint64_t key_count = 0;
  ObjectIndex holder = 0;
  std::map<std::string, SavedHeldLock> held_locks;
  std::vector<std::string> dropped_keys;
  Deadline reaping_end_time;
};

struct SavedFileLock {
  FileLock lock;
  ObjectIndex handle = 0;
};

struct SavedLockedFile {
  InodeId inode_id = 0;
  std::map<LockRange, std::optional<SavedLockKey>> keys;
  std::string fencing_key;
  std::set<KernelInodeId> validated_nodes;
  bool had_failed_flush = false;
  std::vector<SavedFileLock> locks;
  LockScope scope = LockScope::kWholeFile;
  bool had_write_range = false;
  std::vector<ObjectIndex> nodes;
  std::map<ObjectIndex, ClosedHandle> closed_handles;
  std::vector<ObjectIndex> fenced_nodes;
  bool had_several_fenced_nodes = false;
  SteadyClock::time_point lock_time;
};

struct SavedGuardGrant {
  GuardGrant grant;
  ObjectIndex holder = 0;
  std::vector<ObjectIndex> guarded_nodes;
};

struct SavedLocks {
  std::vector<SavedLockHolder> holders;
  SavedClusterLocks cluster;
  std::map<InodeId, SavedLockedFile> files;
  std::map<KernelInodeId, InodeId> file_ids;
  uint64_t detached_owner_count = 0;
  std::map<InodeId, SavedGuardGrant> guard_grants;
  std::vector<SavedGuardGrant> lost_guard_grants;
};

struct SavedFilesystem {
  metadata::SavedSession session;
  overlay::SavedOverlay overlay;
  std::vector<SavedNode> nodes;
  std::vector<SavedOpenFile> files;
  std::vector<SavedFileHandle> file_handles;
  // These two are by the number that the kernel knows a handle by.
  std::map<uint64_t, ObjectIndex> open_file_handles;
  std::map<uint64_t, SavedDirectoryHandle> open_directory_handles;
  SavedInodeTable inodes;
  SavedLookupHistory lookups;
  SavedDataPath data_path;
  SavedFileCommitter committer;
  SavedLocks locks;
};

}  // namespace sparsefs::vfs
