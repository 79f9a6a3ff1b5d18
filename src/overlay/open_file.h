#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "net/retry.h"
#include "overlay/active_layer.h"
#include "overlay/chunk_plan.h"
#include "overlay/overlay.h"
#include "overlay/write_epoch.h"

namespace sparsefs::overlay {

// The thread that issued a write. One write() may arrive as several pieces, and a cut must not fall between them.
using WriterId = uint32_t;
inline constexpr WriterId kUnknownWriter = 0;

// A point between whole writes. While it lives, no flush commits past it without first committing exactly up to it.
class Cut {
 public:
  Cut(Cut&&) = default;
  ~Cut();

 private:
  friend class OpenFile;
  Cut(std::shared_ptr<OpenFile> file, std::shared_ptr<WriteEpoch> epoch);

  std::shared_ptr<OpenFile> file_;
  std::shared_ptr<WriteEpoch> epoch_;  // Null if everything before the cut is committed.
};

struct PreparedClone {
  CloneSource source;
  ByteRange range;  // In the source, clipped to its size.
  std::vector<format::Extent> extents;
};

struct FileState {
  uint64_t size = 0;
  uint64_t data_bytes = 0;  // An upper bound while the file is dirty.
  bool is_dirty = false;
  Timestamp mtime;
  Timestamp change_time;  // Of the last local change of the contents.
};

// One file on one host, shared by all its handles: a pinned base revision under the host's uncommitted changes.
// Only its own commits advance the base. From top to bottom, a byte comes from the active layer, from the sealed
// layers and uploaded ranges of each epoch (newest first), from the ranges being folded, or from the tree.
// Every layer reads as zeros at and past its epoch's size. Thread-safe.
//
// open_file.cc has the changes, open_file_read.cc the reads, open_file_upload.cc the path from a layer to chunks, and
// open_file_commit.cc the path from chunks to a revision.
class OpenFile : public std::enable_shared_from_this<OpenFile> {
 public:
  OpenFile(Overlay& overlay, metadata::PinnedInode base, CommitFunction commit);

  // A write is stage_bytes(), which may wait for uploads, then apply_write(), which never waits and is atomic.
  Result<StagedBytes> stage_bytes(ByteSpan bytes) EXCLUDES(mutex_);
  // `writer` is absent for page writeback, which no application expects to be atomic.
  Status apply_write(const StagedRange& write, std::optional<WriterId> writer) EXCLUDES(mutex_);
  Status truncate(uint64_t size) EXCLUDES(mutex_);
  // Waits until the file has room for more ranges.
  Status wait_for_backlog() EXCLUDES(mutex_);
  // Makes `range` read as zeros if `clear` is set, and grows the file to its end if `extend` is set. Never waits.
  Status allocate_range(ByteRange range, bool clear, bool extend) EXCLUDES(mutex_);
  // A clone is prepare_clone(), which fails with kUnsupported if `source` is dirty, then apply_clone(), which never
  // waits, and makes the bytes from `offset` on share the chunks of `source_range`.
  Result<PreparedClone> prepare_clone(OpenFile& source, ByteRange source_range) EXCLUDES(mutex_);
  Status apply_clone(const PreparedClone& clone, uint64_t offset) EXCLUDES(mutex_);
  void set_mtime(Timestamp mtime) EXCLUDES(mutex_);
  // Makes the next flush commit even if nothing changes.
  void mark_dirty() EXCLUDES(mutex_);

  // The result is short only at the end of the file. It may share the memory of the cache.
  Result<Buffer> read(ByteRange range) EXCLUDES(mutex_);
  // Tells read-ahead that the file is read through the page cache.
  void mark_mapped() { reader_->mark_mapped(); }
  // Return the first such offset from `offset` on, or the size if there is none.
  Result<uint64_t> find_data(uint64_t offset) EXCLUDES(mutex_);
  Result<uint64_t> find_hole(uint64_t offset) EXCLUDES(mutex_);
  FileState get_state() EXCLUDES(mutex_);

  // The caller guarantees that no write() is partly applied. With `refuse_later_changes` it is the file's last cut.
  Cut take_cut(bool refuse_later_changes = false) EXCLUDES(mutex_);
  // Takes a cut only if no thread but `caller`, which is not writing now, has written since the last one.
  std::optional<Cut> try_take_cut(WriterId caller) EXCLUDES(mutex_);
  // Returns once everything before `cut` is committed. After a failure it stays readable and dirty.
  Status flush(Cut cut) EXCLUDES(mutex_);

  // The file was unlinked on this host: from now on, flushes succeed and commit nothing.
  void mark_unlinked() EXCLUDES(mutex_);
  // Cancels the I/O in flight, and fails all later calls. Uncommitted changes are lost.
  void abandon() EXCLUDES(mutex_);
  // True if no flush can ever succeed again.
  bool has_failed() EXCLUDES(mutex_);

  void seal_if_idle(bool is_short_of_space) EXCLUDES(mutex_);

 private:
  friend class Cut;

  struct Upload {
    std::shared_ptr<WriteEpoch> epoch;
    std::shared_ptr<SealedLayer> layer;
    ChunkPlan plan;
    net::Backoff backoff;
  };

  // Uploaded ranges on their way into the tree. Immutable, so that compose() can run without the lock.
  struct Fold {
    DirtyRangeMap ranges;
    uint64_t size = 0;
  };

  struct RebasedTree {
    format::Revision revision;
    std::shared_ptr<metadata::BasePin> source_pin;
  };

  // Where the bytes of a range are, as of one instant. What no member covers is zeros.
  struct Resolution {
    uint64_t size = 0;
    format::Revision tree;
    std::vector<StagedRange> staged;
    std::vector<format::Extent> extents;
    std::vector<ByteRange> tree_ranges;
  };

  CallContext make_context(Priority priority) const;
  Status check_change(ByteRange range) const REQUIRES(mutex_);
  void record_change(uint64_t size) REQUIRES(mutex_);
  bool is_dirty() const REQUIRES(mutex_);
  size_t count_uploaded_ranges() const REQUIRES(mutex_);
  bool has_backlog() const REQUIRES(mutex_);
  // Waits for any change of state. Fails once io_timeout has passed since `start` and since the last progress.
  Status wait_for_progress(SteadyClock::time_point start) REQUIRES(mutex_);
  void record_progress() REQUIRES(mutex_);
  void fail_permanently(const Error& error) REQUIRES(mutex_);

  Resolution resolve_layers(ByteRange range) EXCLUDES(mutex_);
  Status resolve_tree(Resolution& resolution, const CallContext& context);
  Result<Buffer> read_resolved(Resolution& resolution, ByteRange request);
  Result<uint64_t> find_boundary(uint64_t offset, bool is_data_expected);

  void seal_if_full() REQUIRES(mutex_);
  void seal_layer(DirtyRangeMap ranges) REQUIRES(mutex_);
  void prefetch_tree(const DirtyRangeMap& ranges) REQUIRES(mutex_);
  void start_uploaders() REQUIRES(mutex_);
  void run_uploader() EXCLUDES(mutex_);
  // Removes from `upload` and its layer the bytes that a later layer of the same epoch has replaced.
  void drop_overwritten_bytes(Upload& upload) REQUIRES(mutex_);
  Result<format::ChunkRef> store_chunk(const Upload& upload, const Buffer& data) EXCLUDES(mutex_);
  std::optional<format::ChunkRef> find_in_base(const Upload& upload, const format::VerifiedBlocks& chunk)
      EXCLUDES(mutex_);
  void finish_upload(const Upload& upload, const format::ChunkRef& chunk) REQUIRES(mutex_);
  void retire_upload(const Upload& upload) REQUIRES(mutex_);
  Result<format::UploadId> get_upload_id(WriteEpoch& epoch) EXCLUDES(mutex_);

  Cut end_epoch() REQUIRES(mutex_);
  void start_fold_if_large() REQUIRES(mutex_);
  // An epoch that no flush waits for any more is folded, and then committed as part of the next one.
  bool can_defer_oldest_epoch() const REQUIRES(mutex_);
  void defer_oldest_epoch() REQUIRES(mutex_);
  // These need is_composing_, and release the lock while they wait for the network.
  Status fold_oldest_epoch() REQUIRES(mutex_);
  Status commit_oldest_epoch() REQUIRES(mutex_);
  Result<format::Revision> compose_tree(const format::Revision& tree, const Fold& fold, WriteEpoch& epoch)
      EXCLUDES(mutex_);
  Result<metadata::CommitResult> send_commit(metadata::CommitRequest request) EXCLUDES(mutex_);
  // If maintenance has compacted the base, returns the same bytes as `tree_` on top of the result, so that the commit
  // does not undo the compaction. Moves no file data. Best effort; releases the lock.
  std::optional<RebasedTree> try_rebase_on_compaction(WriteEpoch& epoch) REQUIRES(mutex_);
  Result<std::optional<RebasedTree>> rebase_on_compaction(const metadata::CommitResult& base_commit,
                                                          const format::Revision& base, const format::Revision& tree,
                                                          WriteEpoch& epoch) EXCLUDES(mutex_);

  Overlay& overlay_;
  const OverlayOptions& options_;
  const OverlayServices& services_;
  const CommitFunction commit_;
  const std::shared_ptr<metadata::BasePin> base_pin_;
  const std::unique_ptr<cache::FileChunkReader> reader_;
  std::stop_source stop_source_;

  Mutex mutex_;
  ConditionVariable state_changed_;
  format::Revision base_ GUARDED_BY(mutex_);
  metadata::CommitResult base_commit_ GUARDED_BY(mutex_);  // Names the history entry of the base.
  SteadyClock::time_point last_compaction_check_time_ GUARDED_BY(mutex_) = SteadyClock::now();
  format::Revision tree_ GUARDED_BY(mutex_);  // The base, plus what has been folded but not committed.
  std::shared_ptr<const Fold> fold_ GUARDED_BY(mutex_);
  std::deque<std::shared_ptr<WriteEpoch>> epochs_ GUARDED_BY(mutex_);  // Oldest first; the last one is not cut yet.
  ActiveLayer active_layer_ GUARDED_BY(mutex_);
  Timestamp mtime_ GUARDED_BY(mutex_);
  Timestamp change_time_ GUARDED_BY(mutex_);
  // The only writer since the last cut; kUnknownWriter if there were several.
  std::optional<WriterId> writer_ GUARDED_BY(mutex_);

  std::deque<Upload> upload_queue_ GUARDED_BY(mutex_);
  size_t uploader_count_ GUARDED_BY(mutex_) = 0;
  size_t prefetch_count_ GUARDED_BY(mutex_) = 0;
  bool is_composing_ GUARDED_BY(mutex_) = false;
  // The commit of the oldest epoch, from its first attempt on. It may have been applied, so it is repeated as it is.
  std::optional<metadata::CommitRequest> pending_commit_ GUARDED_BY(mutex_);

  SteadyClock::time_point last_progress_time_ GUARDED_BY(mutex_);
  std::optional<Error> last_background_error_ GUARDED_BY(mutex_);
  std::optional<Error> permanent_error_ GUARDED_BY(mutex_);
  bool is_unlinked_ GUARDED_BY(mutex_) = false;
  bool refuses_changes_ GUARDED_BY(mutex_) = false;
};

}  // namespace sparsefs::overlay
