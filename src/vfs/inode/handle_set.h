#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <set>

#include "base/mutex.h"
#include "overlay/open_file.h"
#include "vfs/inode/cache_generation.h"
#include "vfs/process/caller.h"

namespace sparsefs::vfs {

class FileHandle;
struct SavedHandleSet;

using HandlePredicate = std::function<bool(const FileHandle&)>;

// The handles of one kernel inode, and the opens that are about to add one. Every usable writable handle belongs to
// the current cache generation. Thread-safe.
class HandleSet {
 public:
  // Counts as an active handle from the start of an open until its FileHandle exists.
  class PendingOpen {
   public:
    explicit PendingOpen(HandleSet& handles);
    PendingOpen(PendingOpen&& other) noexcept
        : handles_(std::exchange(other.handles_, nullptr)),
          generation_(other.generation_),
          is_for_writing_(other.is_for_writing_) {}
    ~PendingOpen();

    // Fixes the generation of the handle: `generation`, or the current one if absent. A retired one becomes current
    // again for a writer. Fails if that is needed while the current one has a writer.
    bool try_join_generation(std::optional<CacheGeneration> generation, bool is_for_writing);
    CacheGeneration get_generation() const { return generation_; }

   private:
    HandleSet* handles_;
    CacheGeneration generation_ = 0;
    bool is_for_writing_ = false;
  };

  // Lives from the lookup of a repeated open until its OPEN, which the kernel would not repeat again. Meanwhile no
  // discard changes the node ID.
  using IdReservation = std::shared_ptr<bool>;

  // False if no handle was used since its last close, so that every handle may be about to be released.
  bool has_active_handles() const { return active_count_ > 0; }
  // Grows with each open.
  uint64_t get_open_count() const { return open_count_; }
  // Grows with each writable handle, before that can change the file. A handover resets it.
  uint64_t get_total_writer_count() const { return total_writer_count_; }
  // Revoked handles are left out. `predicate` must not block.
  bool has_handle(const HandlePredicate& predicate) EXCLUDES(mutex_);
  // The thread that opened the only handle of the current generation, revoked or not. Nothing for any other count.
  std::optional<ThreadId> find_only_opener() EXCLUDES(mutex_);
  // Whether `generation` has a revoked handle that may be mapped.
  bool may_have_revoked_mapping(CacheGeneration generation) EXCLUDES(mutex_);

  CacheGeneration get_generation() const { return generation_; }
  // Starts a new generation if a revoked handle of the current one may be mapped, no writer uses it, and its ID is not
  // reserved.
  void retire_revoked_mappings() EXCLUDES(mutex_);
  IdReservation reserve_current_id() EXCLUDES(mutex_);
  // Calls retire_revoked_mappings() first.
  IdReservation reserve_id() EXCLUDES(mutex_);
  bool is_id_reserved() EXCLUDES(mutex_);
  // The other generations that have a usable handle. Takes no lock unless a generation was ever retired.
  std::set<CacheGeneration> list_retired_generations() EXCLUDES(mutex_);

  // Calls `create_file`, and gives its result to every handle, as one step with respect to
  // FileHandle::mark_accessed(). Returns false, and does neither, if `keeps_revision` holds for a handle or an open is
  // pending; also if the result is null.
  bool try_replace_file(const HandlePredicate& keeps_revision,
                        const std::function<std::shared_ptr<overlay::OpenFile>()>& create_file) EXCLUDES(mutex_);

  // For a handover.
  SavedHandleSet export_state() const;
  void import_state(const SavedHandleSet& saved);

 private:
  friend class FileHandle;

  bool has_writer() const REQUIRES(mutex_);
  bool has_revoked_mappable_handle(CacheGeneration generation) const REQUIRES(mutex_);

  std::atomic<size_t> active_count_ = 0;
  std::atomic<uint64_t> open_count_ = 0;
  // These three change only under mutex_.
  std::atomic<uint64_t> total_writer_count_ = 0;
  std::atomic<CacheGeneration> generation_ = 0;
  std::atomic<uint64_t> retirement_count_ = 0;
  Mutex mutex_;
  std::set<FileHandle*> handles_ GUARDED_BY(mutex_);
  IdReservation::weak_type id_reservation_ GUARDED_BY(mutex_);
  size_t pending_open_count_ GUARDED_BY(mutex_) = 0;
  size_t pending_writer_count_ GUARDED_BY(mutex_) = 0;  // Those that have joined the current generation for writing.
};

}  // namespace sparsefs::vfs
