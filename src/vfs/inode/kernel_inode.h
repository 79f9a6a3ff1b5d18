#pragma once

#include <array>
#include <atomic>
#include <memory>

#include "base/timed_mutex.h"
#include "metadata/inode.h"
#include "overlay/open_file.h"
#include "vfs/data/page_cache_guard.h"
#include "vfs/data/page_fault_table.h"
#include "vfs/data/partial_write_table.h"
#include "vfs/data/tail_reader_table.h"
#include "vfs/data/write_gate.h"
#include "vfs/inode/handle_set.h"

namespace sparsefs::vfs {

struct SavedNode;
struct ObjectTables;

using metadata::EntryName;
using metadata::Inode;
using metadata::InodeId;

inline constexpr KernelInodeId kRootKernelInodeId = 1;
inline constexpr uint32_t kPermissionBits = 07777;
inline constexpr uint32_t kReadBits = 0444;
inline constexpr uint32_t kWriteBits = 0222;

enum class KernelInodeKind {
  kInode,
  kControlDirectory,            // DIRECTORY/.sparsefs
  kRevisionsDirectory,          // DIRECTORY/.sparsefs/revisions
  kHistoryDirectory,            // DIRECTORY/.sparsefs/revisions/NAME
  kRevisionFile,                // DIRECTORY/.sparsefs/revisions/NAME/SEQUENCE
  kSnapshotsDirectory,          // DIRECTORY/.sparsefs/snapshots
  kDetachedSnapshotsDirectory,  // DIRECTORY/.sparsefs/detached-snapshots
  kSnapshotEntry,               // Anything below those two.
};

inline bool is_snapshot_kind(KernelInodeKind kind) {
  return kind >= KernelInodeKind::kSnapshotsDirectory && kind <= KernelInodeKind::kSnapshotEntry;
}
// Whether an inode can have several nodes of this kind, which differ in `head.sequence`.
inline bool has_fixed_sequence(KernelInodeKind kind) {
  return kind == KernelInodeKind::kRevisionFile || kind == KernelInodeKind::kSnapshotEntry;
}

// The virtual directories, which have the owner and the mode of a directory or file outside the views.
inline constexpr std::array kViewDirectoryKinds{
    KernelInodeKind::kControlDirectory, KernelInodeKind::kRevisionsDirectory, KernelInodeKind::kHistoryDirectory,
    KernelInodeKind::kSnapshotsDirectory, KernelInodeKind::kDetachedSnapshotsDirectory};

// What InodeTable records of a kernel inode.
struct InodeState {
  // Reset when the last reference to the file is removed.
  struct Open {
    std::shared_ptr<overlay::OpenFile> file;
    size_t reference_count = 0;  // Handles, opens that are not answered yet, and commits in the background.
    // If not empty, commits are conditional on this key: the changes were made under that lock.
    std::string lock_key;
    bool is_lock_released = false;  // That of `lock_key`.
    bool has_lock_requests = false;
    Deadline reopen_deadline;  // See InodeLockTable::record_stale_lock_request().
    // The base comes from the history of the file that replaced this one, which a commit would overwrite.
    bool is_pinned_by_successor = false;
    // Set by an open whose name led to this removed file only because it was already open: the file that had the name
    // in the metadata, or 0.
    std::optional<InodeId> replacement_id;
    bool is_locked_after_removal = false;     // It has no name and no link from then on.
    SteadyClock::time_point table_init_time;  // Of an LMDB reader table: when a process of this host last built it.
    bool is_table_remote = false;             // See LockChanger::check_table_not_remote().
    // The owner and group at the opens for writing, with every mode bit that one of them saw. If those differed in
    // owner or group, the uid is kNoUserId.
    std::optional<metadata::Permissions> writer_permissions;
    std::optional<metadata::WriterCredentials> writer_credentials;
    // After this host's last chmod or chown, whose reply the kernel has applied.
    std::optional<metadata::Permissions> locally_set_permissions;
    bool has_writer_before_removal = true;  // Some writer may have opened the file while it had its name.
    // The next three are reset by a writable open that finds no other writable handle.
    // The last `conflict` other than kReplace that a writable open or a commit has seen.
    metadata::ConflictPolicy conflict_policy = metadata::ConflictPolicy::kReplace;
    // The name of that open. It follows this host's renames and removals, but unlike a binding no other host's.
    EntryName opened_name;
    bool is_truncating_creation = false;  // The file was created with O_TRUNC, and has had no commit from this host.
    std::vector<metadata::GuardLock> guard_locks;  // Only GuardLockTable changes them.
    // With `is_lock_released`: the holder was killed, and the changes are those of a living writer. They may still be
    // committed while their base is the head and no host has a write lock.
    bool was_holder_idle = false;
    // The truncations to 0 less the flushes since. Concurrent saves each have one of both, in any order. An append, a
    // new base and a first writable open reset it.
    size_t unflushed_truncation_count = 0;
  };

  Inode inode;  // Of a virtual inode: the inode that it describes.
  SteadyClock::time_point fetch_time;
  SteadyClock::time_point change_time;  // When this host last changed the entries of the directory.
  // Of the root: when this host last got any lock or an event of a watch, which expires all cached names.
  SteadyClock::time_point lock_time;
  uint64_t lookup_count = 0;
  EntryName last_name;                        // The most recent name, kept after it is removed.
  etcd::Sequence min_base_order = 0;          // The newest head that this host has opened or committed.
  bool is_min_base_foreign = false;           // With `visibility=open`, a fetch has raised `min_base_order`.
  bool is_unlinked = false;                   // This host removed it.
  SteadyClock::time_point foreign_base_time;  // When it last got a base that it had not opened or committed before.
  Open open;
  // When a fetch last failed. The cached attributes are used as if fetched then, but every later reply replaces them.
  SteadyClock::time_point extension_time;
  // Of a directory: how often this host has seen that another host moved it, and how many of those moves the kernel is
  // known to have followed.
  uint64_t move_count = 0;
  uint64_t followed_move_count = 0;

  // The kernel ignores attributes that a write has overtaken, so beside a writer it may check a former mode or owner.
  bool may_have_outdated_kernel_permissions() const {
    const metadata::Permissions permissions = inode.get_permissions();
    return open.writer_permissions.value_or(permissions) != permissions && open.locally_set_permissions != permissions;
  }
  metadata::WriteAuthorization get_authorized_permissions() const {
    metadata::Permissions permissions = open.writer_permissions.value_or(inode.get_permissions());
    permissions.mode = (permissions.mode & kWriteBits) | (inode.mode & kReadBits);
    return {permissions, open.writer_credentials,
            open.has_writer_before_removal || !open.file || !open.file->get_state().was_emptied};
  }

  bool is_alias = false;  // See InodeTable::lookup_alias().
  // The recipients of descriptions with `may_change_size`, until an open has waited for them.
  std::vector<ThreadId> truncating_thread_ids;
  // If set, every page that the kernel has holds the bytes of this revision. It is set by the last close, and ends with
  // the next open, before that can read or change a page.
  std::optional<metadata::Head> page_head;
  // A lock call cannot move a node with cached pages to the head, and the reopen after its ESTALE must drop them.
  bool has_had_lock_request = false;
};

// A file has one current kernel inode, which follows its head while it is closed. Another one is superseded: lookups
// no longer return it, and its remaining handles and mappings keep their own revision.
// Variables of this type are named `node`, to tell them from the `inode` of the metadata. Thread-safe.
class KernelInode {
 public:
  KernelInode(KernelInodeId id, KernelInodeKind kind) : id_(id), kind_(kind) {}

  KernelInodeId get_id() const { return id_; }
  // The ID that lookups give to the kernel: get_id() with the current cache generation.
  KernelInodeId get_current_id() const { return add_generation(id_, handles_.get_generation()); }
  KernelInodeKind get_kind() const { return kind_; }
  bool is_virtual() const { return kind_ != KernelInodeKind::kInode; }
  PageCacheGuard& get_page_cache() { return page_cache_; }
  PageFaultTable& get_page_faults() { return page_faults_; }
  PartialWriteTable& get_partial_writes() { return partial_writes_; }
  TailReaderTable& get_tail_readers() { return tail_readers_; }
  WriteGate& get_write_gate() { return write_gate_; }
  // Held from a change of the file's size until the inode with the page cache has it. Taken after a RunningChange.
  TimedMutex& get_size_mutex() { return size_mutex_; }
  HandleSet& get_handles() { return handles_; }

  bool has_active_handles() const { return handles_.has_active_handles(); }
  // The kernel does not wait for read-ahead in a close, but sends the handle's RELEASE only after it.
  bool has_running_page_reads() const { return page_read_count_ > 0; }
  void begin_page_read() { ++page_read_count_; }
  void end_page_read() { --page_read_count_; }
  // The thread in which CloseDetector last found a descriptor, or 0.
  uint32_t get_last_holder() const { return last_holder_id_; }
  void set_last_holder(uint32_t thread_id) { last_holder_id_ = thread_id; }
  // Whether a process of this host holds a lock of any kind on the file.
  bool is_locked() const { return is_locked_; }
  void set_locked(bool is_locked) { is_locked_ = is_locked; }
  bool is_write_locked() const { return is_locked_ && !has_only_shared_locks_; }
  void set_only_shared_locks(bool has_only_shared_locks) { has_only_shared_locks_ = has_only_shared_locks; }
  // That of the file when the first of its present writable handles was opened.
  metadata::CommitPolicy get_commit_policy() const { return commit_policy_; }
  void set_commit_policy(metadata::CommitPolicy policy) { commit_policy_ = policy; }
  // Whether an unsynced write may have come from a handle without O_APPEND.
  bool has_positioned_writes() const { return has_positioned_writes_; }
  void set_positioned_writes(bool has_writes) {
    if (has_positioned_writes_ != has_writes) has_positioned_writes_ = has_writes;
  }
  bool has_set_id_bits() const { return has_set_id_bits_; }
  // The size changed without a successful reply that says so, and the kernel may append at the old size.
  bool has_unknown_kernel_size() const { return has_unknown_kernel_size_ || has_stale_kernel_cache_; }
  void mark_kernel_size_unknown() { has_unknown_kernel_size_ = true; }
  // A passthrough write raises the outer inode's size only if its FSYNC succeeds, and a killed caller may send none.
  // The first two calls precede and follow that FSYNC. The third is for any other write, which shows that it has
  // failed.
  void record_unconfirmed_extension() { has_unconfirmed_extension_ = true; }
  void confirm_extension() { has_unconfirmed_extension_ = false; }
  void detect_failed_extension() {
    if (!has_unconfirmed_extension_) return;
    mark_kernel_size_unknown();
    has_unconfirmed_extension_ = false;
  }
  // Makes the next open replace the kernel's pages and size.
  void mark_kernel_cache_stale() { has_stale_kernel_cache_ = true; }
  // A reply that changes the kernel's size makes its caller truncate the page cache with no lock, possibly after a
  // later job has stored to a mapping. So the size of another revision reaches the kernel only through FileOpener, and
  // the kernel must ignore other replies until then, unless it needs them to check permissions.
  bool should_withhold_attributes() const { return is_size_change_pending_ && has_current_kernel_permissions_; }
  bool has_current_kernel_permissions() const { return has_current_kernel_permissions_; }
  // Call before describing the node in a reply that the kernel always applies.
  void mark_kernel_permissions_current() { has_current_kernel_permissions_ = true; }
  // The previous size, from before an extending direct write is applied until the kernel has the new size. The kernel's
  // inode lock permits one such write at a time.
  std::optional<uint64_t> get_size_before_extension() const {
    const uint64_t size = size_before_extension_;
    return size == kNoExtension ? std::nullopt : std::optional(size);
  }
  void begin_extension(uint64_t previous_size) { size_before_extension_ = previous_size; }
  void end_extension() { size_before_extension_ = kNoExtension; }

  // For InodeTable::export_node() and import_node().
  SavedNode export_state(ObjectTables& tables);
  void import_state(const SavedNode& saved, const ObjectTables& tables);

 private:
  friend class FileOpener;
  friend class InodeTable;
  friend struct InodeTableState;
  friend class NodeIndex;

  static constexpr uint64_t kNoExtension = UINT64_MAX;

  const KernelInodeId id_;
  const KernelInodeKind kind_;
  PageCacheGuard page_cache_;
  PageFaultTable page_faults_;
  PartialWriteTable partial_writes_;
  TailReaderTable tail_readers_;
  WriteGate write_gate_;
  TimedMutex size_mutex_;
  HandleSet handles_;
  std::atomic<size_t> page_read_count_ = 0;
  std::atomic<uint32_t> last_holder_id_ = 0;
  std::atomic<bool> is_locked_ = false;
  std::atomic<bool> has_only_shared_locks_ = false;
  std::atomic<metadata::CommitPolicy> commit_policy_ = metadata::CommitPolicy::kClose;
  std::atomic<bool> has_positioned_writes_ = false;
  std::atomic<bool> has_set_id_bits_ = false;
  std::atomic<bool> has_unknown_kernel_size_ = false;
  std::atomic<bool> has_unconfirmed_extension_ = false;
  std::atomic<uint64_t> size_before_extension_ = kNoExtension;
  // The kernel's pages and size may be those of another revision. FileOpener clears it under `refresh_mutex_`.
  std::atomic<bool> has_stale_kernel_cache_ = false;
  std::atomic<bool> is_size_change_pending_ = false;
  std::atomic<bool> was_size_withheld_ = false;  // From a reply, since FileOpener last tried to replace it.
  std::atomic<bool> has_current_kernel_permissions_ = false;  // The mode, the owner, the group and the link count.
  TimedMutex refresh_mutex_;
  InodeState state_;  // Guarded by the mutex of InodeTable.
};

using KernelInodePointer = std::shared_ptr<KernelInode>;

}  // namespace sparsefs::vfs
