#pragma once

#include "vfs/control/history_view.h"
#include "vfs/inode/handle.h"
#include "vfs/inode/memory_reservation.h"
#include "vfs/names/listed_entries.h"

namespace sparsefs::vfs {

struct ObjectTables;
struct SavedDirectoryHandle;

// Receives the entries of one reply to a listing.
class DirectoryOutput {
 public:
  virtual ~DirectoryOutput() = default;

  // Whether the kernel counts each entry that has an ID as a lookup.
  virtual bool includes_attributes() const = 0;
  virtual bool has_capacity(const std::string& name) const = 0;
  virtual void append_entry(const std::string& name, const InodeDescription& description, uint64_t next_index) = 0;
};

// A cursor over the pages of a directory.
class DirectoryHandle : public Handle {
 public:
  DirectoryHandle(const Environment& environment, InodeTable& inodes, HistoryView& history, KernelInodePointer node);

  // Appends entries from `first_index` on, and none at the end of the directory.
  Status list_entries(uint64_t first_index, DirectoryOutput& output, const Caller& caller) EXCLUDES(mutex_);
  // Returns once every change that has been made to the directory, on any host, would survive the loss of etcd.
  Status sync_directory(const Caller& caller);

  // For a handover.
  SavedDirectoryHandle export_state(ObjectTables& tables) EXCLUDES(mutex_);
  void import_state(const SavedDirectoryHandle& saved) EXCLUDES(mutex_);

 private:
  // The page after `last_name_`, which is read while the caller works through the current one.
  struct Prefetch {
    std::future<Result<std::vector<metadata::DirectoryEntry>>> page;
    SteadyClock::time_point fetch_time;
    uint64_t change_count = 0;
  };

  // Returns null at the end of the directory.
  Result<const metadata::DirectoryEntry*> seek_entry(uint64_t index, const Caller& caller) REQUIRES(mutex_);
  // Fails with kStale if a new listing may give the entries other indexes.
  Status check_unchanged(const Caller& caller) REQUIRES(mutex_);
  Status fetch_next_page(const Caller& caller) REQUIRES(mutex_);
  // Drops all but the names and types of the entries from `first_index` to before `end_index`.
  void trim_page(uint64_t first_index, uint64_t end_index) REQUIRES(mutex_);
  Result<std::vector<metadata::DirectoryEntry>> read_stored_page(const Caller& caller) REQUIRES(mutex_);
  InodeDescription describe_entry(const metadata::DirectoryEntry& entry, bool counts_as_lookup) REQUIRES(mutex_);

  const Options& options_;
  const ContextFactory& contexts_;
  Clock& clock_;
  metadata::Namespace& directory_tree_;
  InodeTable& inodes_;
  HistoryView& history_;
  const Inode inode_;

  Mutex mutex_;
  std::vector<metadata::DirectoryEntry> page_ GUARDED_BY(mutex_);
  uint64_t page_index_ GUARDED_BY(mutex_) = 0;  // Of the page's first entry.
  bool is_at_end_ GUARDED_BY(mutex_) = false;
  std::string last_name_ GUARDED_BY(mutex_);
  std::optional<Prefetch> prefetch_ GUARDED_BY(mutex_);
  SteadyClock::time_point fetch_time_ GUARDED_BY(mutex_);
  uint64_t change_count_ GUARDED_BY(mutex_) = 0;
  ListedEntries listed_entries_ GUARDED_BY(mutex_);
  Timestamp listing_ctime_ GUARDED_BY(mutex_) = inode_.ctime;  // Of the directory, from before the first entry.
  MemoryReservation page_memory_ GUARDED_BY(mutex_);
  bool is_over_limit_ GUARDED_BY(mutex_) = false;  // The page has no reservation, and must not outlast the request.
};

}  // namespace sparsefs::vfs
