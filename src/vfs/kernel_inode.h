#pragma once

#include <atomic>
#include <memory>
#include <set>

#include "metadata/inode.h"
#include "overlay/open_file.h"
#include "vfs/page_cache_guard.h"

namespace sparsefs::vfs {

using metadata::EntryName;
using metadata::Inode;
using metadata::InodeId;

using KernelInodeId = uint64_t;
inline constexpr KernelInodeId kRootKernelInodeId = 1;
inline constexpr uint32_t kPermissionBits = 07777;

enum class KernelInodeKind {
  kInode,
  kControlDirectory,    // DIRECTORY/.sparsefs
  kRevisionsDirectory,  // DIRECTORY/.sparsefs/revisions
  kHistoryDirectory,    // DIRECTORY/.sparsefs/revisions/NAME
  kRevisionFile,        // DIRECTORY/.sparsefs/revisions/NAME/SEQUENCE
};

// What InodeTable records of a kernel inode.
struct InodeState {
  // Reset when the last reference to the file is removed.
  struct Open {
    std::shared_ptr<overlay::OpenFile> file;
    // The names that the file was opened by, following local renames. They keep resolving to it, and the first is
    // where a commit goes if another host has removed the file.
    std::vector<EntryName> names;
    // Handles, reservations, opens that are not answered yet, and commits in the background.
    size_t reference_count = 0;
    bool is_displaced = false;  // Another host removed the file, and this one is creating its name again.

    EntryName get_name() const { return names.empty() ? EntryName{} : names.front(); }
    bool has_name(const EntryName& name) const { return std::ranges::contains(names, name); }
  };

  Inode inode;  // Of a virtual inode: the inode that it describes.
  SteadyClock::time_point fetch_time;
  uint64_t fetch_change_count = 0;  // The table's change count before the last fetch of the attributes alone.
  uint64_t lookup_count = 0;
  std::set<EntryName> names;  // By which this host knows a regular file.
  EntryName last_name;        // The most recent of them, kept after it is removed.
  bool is_outdated = false;   // Cannot be opened any more.
  bool is_unlinked = false;   // This host removed it.
  Open open;
};

// The kernel's cached size and pages cannot be replaced atomically, so the kernel inode of a regular file stands for
// the file at one base revision: a remote commit gives a new kernel inode, and only local commits advance one.
// Variables of this type are named `node`, to tell them from the `inode` of the metadata. Thread-safe.
class KernelInode {
 public:
  KernelInode(KernelInodeId id, KernelInodeKind kind) : id_(id), kind_(kind) {}

  KernelInodeId get_id() const { return id_; }
  KernelInodeKind get_kind() const { return kind_; }
  bool is_virtual() const { return kind_ != KernelInodeKind::kInode; }
  PageCacheGuard& get_page_cache() { return page_cache_; }

  // False if no handle was used since its last close, so that every handle may be about to be released.
  bool has_active_handles() const { return active_handle_count_ > 0; }
  bool has_set_id_bits() const { return has_set_id_bits_; }
  // The size changed without a successful reply that says so, and the kernel may append at the old size.
  bool has_unknown_kernel_size() const { return has_unknown_kernel_size_; }
  void mark_kernel_size_unknown() { has_unknown_kernel_size_ = true; }

 private:
  friend class FileHandle;
  friend class InodeTable;

  const KernelInodeId id_;
  const KernelInodeKind kind_;
  PageCacheGuard page_cache_;
  std::atomic<size_t> active_handle_count_ = 0;
  std::atomic<bool> has_set_id_bits_ = false;
  std::atomic<bool> has_unknown_kernel_size_ = false;
  InodeState state_;  // Reached only through InodeTable::access_state(), which requires the table's mutex.
};

using KernelInodePointer = std::shared_ptr<KernelInode>;

}  // namespace sparsefs::vfs
