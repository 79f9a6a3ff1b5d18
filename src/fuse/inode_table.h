#pragma once

#include <array>
#include <atomic>
#include <map>
#include <memory>
#include <set>
#include <unordered_map>

#include "fuse/page_cache_guard.h"
#include "metadata/inode.h"
#include "overlay/open_file.h"

namespace sparsefs::fuse {

using KernelInodeId = uint64_t;
inline constexpr KernelInodeId kRootKernelInodeId = 1;
// The longest that a name or an attribute is cached, in the kernel and here together.
inline constexpr Duration kCacheTimeout{1000};

enum class KernelInodeKind {
  kInode,
  kControlDirectory,    // DIRECTORY/.sparsefs
  kRevisionsDirectory,  // DIRECTORY/.sparsefs/revisions
  kHistoryDirectory,    // DIRECTORY/.sparsefs/revisions/NAME
  kRevisionFile,        // DIRECTORY/.sparsefs/revisions/NAME/SEQUENCE
};

struct FileHandle;

// What a node has while it has a file.
struct OpenState {
  // The names that the file was opened by, following local renames. They keep resolving to it, and the first is where
  // a commit goes if another host has removed the file.
  std::vector<metadata::EntryName> names;
  std::set<FileHandle*> handles;
  size_t handle_count = 0;  // Also counts reservations, and opens that are not answered yet.
  size_t writer_count = 0;
  uint64_t adoption_count = 0;
  bool is_displaced = false;  // Another host removed it, and this one is creating its name again.
  bool has_failed_flush = false;
  bool is_committing_after_close = false;
  bool is_commit_abandoned = false;       // Nothing more is tried until a writer arrives.
  bool is_late_retry = false;             // The commit in progress must not replace a newer one.
  bool has_lost_to_newer_commit = false;  // The last commit went to the history only.

  metadata::EntryName get_name() const { return names.empty() ? metadata::EntryName{} : names.front(); }
  bool has_name(const metadata::EntryName& name) const { return std::ranges::contains(names, name); }
};

// One kernel inode. The kernel's cached size and pages cannot be replaced atomically, so the node of a regular file
// stands for the file at one base revision: a remote commit gives a new node, and only local commits advance one.
struct KernelInode {
  const KernelInodeId id;
  const KernelInodeKind kind;
  PageCacheGuard page_cache;
  // Handles that have been used since their last FLUSH. At zero, every handle may be about to be released.
  std::atomic<size_t> active_handle_count = 0;
  std::atomic<bool> has_set_id_bits = false;
  // A truncation was applied but reported as failed, so the kernel may append at the old size.
  std::atomic<bool> has_unknown_kernel_size = false;

  // The rest is guarded by InodeTable::mutex.
  metadata::Inode inode;  // Of a virtual node: the inode that it describes.
  SteadyClock::time_point fetch_time;
  uint64_t fetch_change_count = 0;  // InodeTable::change_count before the last fetch of the attributes alone.
  uint64_t lookup_count = 0;
  std::set<metadata::EntryName> names;  // By which this host knows a regular file.
  metadata::EntryName last_name;        // The most recent of them, kept after it is removed.
  bool is_outdated = false;             // Cannot be opened any more.
  bool is_unlinked = false;             // This host removed it.

  std::shared_ptr<overlay::OpenFile> file;  // While it has handles or an unfinished last close.
  OpenState open;
};

using KernelInodePointer = std::shared_ptr<KernelInode>;

// The nodes that the kernel knows, and the names that lead to regular files. Does no I/O.
class InodeTable {
 public:
  explicit InodeTable(const metadata::Inode& root);

  KernelInodePointer get_node(KernelInodeId id) REQUIRES(mutex);
  // Returns the node that `name` must resolve to because it is open, whatever other hosts did to the name.
  KernelInodePointer find_open_node(const metadata::EntryName& name) REQUIRES(mutex);
  KernelInodePointer find_current_node(metadata::InodeId id) REQUIRES(mutex);
  std::vector<KernelInodePointer> list_open_nodes() REQUIRES(mutex);

  // Returns the node for `name`, which named `inode` at some instant after `fetch_time`. Under the same lock, the
  // caller must raise its lookup_count, open it, or pass it to remove_if_unused().
  KernelInodePointer bind_name(const metadata::EntryName& name, const metadata::Inode& inode,
                               SteadyClock::time_point fetch_time) REQUIRES(mutex);
  KernelInodePointer bind_virtual_node(KernelInodeKind kind, const metadata::Inode& inode) REQUIRES(mutex);
  // Takes newer attributes. The contents of an open file stay local.
  void update_inode(KernelInode& node, const metadata::Inode& inode, SteadyClock::time_point fetch_time)
      REQUIRES(mutex);
  // Records that a commit of `node` went to `inode_id`.
  void move_to_inode(const KernelInodePointer& node, metadata::InodeId inode_id) REQUIRES(mutex);

  void add_name(const KernelInodePointer& node, const metadata::EntryName& name, bool is_open_name) REQUIRES(mutex);
  // Returns the node that had the name, if any.
  KernelInodePointer remove_name(const metadata::EntryName& name) REQUIRES(mutex);
  void remove_names(KernelInode& node) REQUIRES(mutex);
  void remove_if_unused(KernelInode& node) REQUIRES(mutex);

  // Held across a metadata request on `name` and the update of this table, so that both see one order. Taken before
  // `mutex`; two are taken in address order.
  Mutex& get_name_mutex(const metadata::EntryName& name);

  Mutex mutex;
  ConditionVariable node_closed;
  // Counts this host's metadata changes, which make directory pages read before them unusable as lookups.
  std::atomic<uint64_t> change_count = 0;

 private:
  // A revision file also has its sequence.
  using KernelInodeKey = std::tuple<KernelInodeKind, metadata::InodeId, etcd::Sequence>;

  static KernelInodeKey make_key(KernelInodeKind kind, const metadata::Inode& inode);
  KernelInodePointer create_node(KernelInodeKind kind, const metadata::Inode& inode) REQUIRES(mutex);
  void remove_from_current(const KernelInode& node) REQUIRES(mutex);

  KernelInodeId next_node_id_ GUARDED_BY(mutex) = kRootKernelInodeId;
  std::unordered_map<KernelInodeId, KernelInodePointer> nodes_ GUARDED_BY(mutex);
  std::map<KernelInodeKey, KernelInodePointer> current_nodes_ GUARDED_BY(mutex);
  std::map<metadata::EntryName, KernelInodePointer> named_nodes_ GUARDED_BY(mutex);
  std::array<Mutex, 1024> name_mutexes_;
};

}  // namespace sparsefs::fuse
