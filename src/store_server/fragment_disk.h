#pragma once

#include <deque>

#include "base/extent_allocator.h"
#include "base/thread_pool.h"
#include "store_server/async_writer.h"
#include "store_server/fragment_index.h"
#include "store_server/index_entry.h"
#include "store_server/probe_file.h"
#include "store_server/synced_file.h"

namespace sparsefs::store_server {

struct DiskUsage {
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;
  uint64_t available_bytes = 0;
  uint64_t fragment_count = 0;  // With the writes in progress.
  uint64_t damaged_fragment_count = 0;
  bool is_writable = false;
  uint64_t change_token = 0;  // Changes whenever list() would, and is random at the start.
  std::string error;          // Empty unless the disk has failed or is hung.
  bool is_hung = false;
  bool has_chunks_without_parity = false;  // At any time since open().
};

// The fragments of one node: records in a few sparse data files, and a table of fixed-size entries that locates them.
// A record is durable before its entry is written, and an entry is durably cleared before its space is reused, so no
// crash leaves an entry without its record (docs/store.md). Thread-safe.
class FragmentDisk {
 public:
  using WriteCallback = std::move_only_function<void(Status)>;

  // `capacity` limits the stored bytes; 0 is no limit. The caller keeps other processes out of `directory`.
  static Result<std::unique_ptr<FragmentDisk>> open(const std::filesystem::path& directory, uint64_t capacity,
                                                    Duration timeout = DiskHealth::kDefaultTimeout);
  ~FragmentDisk() { wait_for_writes(); }

  // Stores a verified record durably, replacing an earlier one, and does not wait for the disk. `record` is
  // 4 KiB-aligned if it has 4 KiB or more. `callback` runs once, on any thread, and must not block.
  // Fails with kNoSpace if the stored records would exceed `max_used_bytes`.
  void start_write(const store::FragmentId& id, const Buffer& record, WriteCallback callback,
                   uint64_t max_used_bytes = UINT64_MAX) EXCLUDES(mutex_);
  // Returns once the callback of every started write has run.
  void wait_for_writes() EXCLUDES(mutex_);
  bool uses_io_uring() const { return writer_->uses_io_uring(); }
  // Returns the verified `range` of the payload. On kCorrupt the fragment is marked damaged, but kept for the sake of
  // its other blocks.
  Result<store::FragmentRecord> read(const store::FragmentId& id, ByteRange range) EXCLUDES(mutex_);
  // Reads the fragment's entry from the disk, where only a restart would need it, and rewrites a damaged one. If that
  // fails, the fragment is marked damaged and the result is kCorrupt. An absent fragment is ignored.
  Status repair_index_entry(const store::FragmentId& id) EXCLUDES(mutex_, index_mutex_);
  // Returns the bytes freed. Absent fragments are ignored. A sweep, and nothing else, passes its sequence.
  Result<uint64_t> remove(std::span<const store::FragmentId> ids, uint64_t sweep_sequence = 0) EXCLUDES(mutex_);

  std::vector<store::StoredFragment> locate(const format::ChunkKey& key) const;
  // In the order of FragmentId.
  std::vector<store::StoredFragment> list(store::GroupRange groups) const;
  store::CellListing list_cells(const store::CellListRequest& request) const;
  // Returns one summary, or one for each cell.
  std::vector<IndexSummary> summarize_group(uint32_t group, bool is_by_cell,
                                            std::span<const uint64_t> sweep_cutoffs) const;
  std::vector<uint64_t> list_sweep_sequences() const { return index_.list_sweep_sequences(); }
  // After a failure the open files still serve what reads they can, but writes fail and every fragment is listed as
  // damaged.
  DiskHealth& health() { return health_; }
  // Makes the disk fail if a file is no longer in the directory, where a restart would look for it. Fails with kIo if
  // the disk has failed for any reason.
  Status check_files();
  // Calls check_files() and ProbeFile::probe_disk().
  Status probe_disk();
  // From now on, marks of damage are stored in the index, those made so far included.
  void enable_durable_marks() EXCLUDES(mutex_, index_mutex_);
  DiskUsage get_usage() const EXCLUDES(mutex_);
  // Returns preallocated space to the filesystem if nothing was written for `idle_time`.
  void trim_if_idle(Duration idle_time) EXCLUDES(mutex_);
  // Writes that begin afterwards fail with kReadOnly.
  void set_read_only(bool is_read_only) EXCLUDES(mutex_);

 private:
  static constexpr size_t kCommitThreadCount = 16;

  // Preallocated space for the next records. Writes into it do not lock the inode, merge in the block layer, and share
  // their syncs (journal/store-disk-layout.md).
  struct Run {
    uint8_t file_index = 0;
    ByteRange range;
  };

  struct Reservation {
    Location location;
    ByteRange new_run_range;  // Empty unless the record starts a run that has space for more.
    Run old_run;              // The unused end of the previous run.
  };

  struct PendingWrite {
    IndexedFragment entry;
    WriteCallback callback;
    Status status;
    DiskHealth::Operation operation;
    uint64_t failure_count = 0;  // The data file's failure count before the write.
  };

  FragmentDisk(std::filesystem::path directory, File index_file, uint64_t capacity, Duration timeout);

  Status load_entries() EXCLUDES(mutex_);
  Result<Reservation> reserve_space(const store::FragmentId& id, uint64_t max_used_bytes) EXCLUDES(mutex_);
  void discard_run(const Run& run) EXCLUDES(mutex_);
  // Syncs the records in `batch_`, then writes and syncs their entries, then calls their callbacks.
  void commit_batch() EXCLUDES(mutex_);
  void sync_records(std::span<PendingWrite> writes) EXCLUDES(mutex_);
  Status write_index_entry(const IndexedFragment& entry) const;
  bool has_intact_index_entry(const store::FragmentId& id, const Location& location) const;
  void store_damage_mark(const store::FragmentId& id) EXCLUDES(mutex_, index_mutex_);
  void publish_write(PendingWrite write) EXCLUDES(mutex_);
  void finish_write(PendingWrite write) EXCLUDES(mutex_);
  Result<store::FragmentRecord> read_record(const store::FragmentId& id, const Location& location,
                                            ByteRange range) const;
  Status sync_file(SyncedFile& file, uint64_t failure_count);
  Status clear_index_slot(uint32_t slot) EXCLUDES(index_mutex_);
  Status clear_index_entries(std::span<const IndexedFragment> entries) EXCLUDES(index_mutex_);
  void release_space(std::span<const IndexedFragment> entries) EXCLUDES(mutex_);
  void punch_hole(size_t file_index, ByteRange range) const;
  std::vector<store::StoredFragment> apply_disk_failure(std::vector<store::StoredFragment> fragments) const;

  const std::filesystem::path directory_;
  SyncedFile index_file_;
  std::deque<SyncedFile> data_files_;
  const uint64_t capacity_;
  const bool uses_runs_;
  mutable DiskHealth health_;
  ProbeFile probe_file_{directory_ / "probe", health_};
  std::atomic<bool> has_durable_marks_ = false;
  const uint64_t initial_change_token_;
  FragmentIndex index_;

  // Held while a published entry is rewritten or cleared, so that a mark cannot revive it. Taken before the lock of
  // `index_`.
  Mutex index_mutex_;
  mutable Mutex mutex_;
  std::array<ExtentAllocator, kDataFileCount> data_allocators_ GUARDED_BY(mutex_);
  Run run_ GUARDED_BY(mutex_);
  ExtentAllocator slot_allocator_ GUARDED_BY(mutex_);
  SteadyClock::time_point last_write_time_ GUARDED_BY(mutex_);
  uint64_t used_bytes_ GUARDED_BY(mutex_) = 0;
  uint64_t allocated_record_count_ GUARDED_BY(mutex_) = 0;
  bool is_read_only_ GUARDED_BY(mutex_) = false;
  size_t pending_write_count_ GUARDED_BY(mutex_) = 0;
  ConditionVariable writes_finished_;
  std::vector<PendingWrite> batch_;  // Accessed only on the completion thread of `writer_`.
  ThreadPool punch_pool_{"store-punch", kDataFileCount};
  ThreadPool commit_pool_{"store-commit", kCommitThreadCount};  // For what must not delay the next batch.
  std::unique_ptr<AsyncWriter> writer_;
};

}  // namespace sparsefs::store_server
