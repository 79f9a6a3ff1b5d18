#pragma once

#include <deque>

#include "base/metrics.h"
#include "base/timed_mutex.h"
#include "maintenance/log/etcd_records.h"
#include "maintenance/log/log_turn.h"
#include "store/chunk_store.h"

namespace sparsefs::maintenance {

struct LogServices {
  etcd::KeyValueStore& etcd;
  store::ChunkStore& store;
  store::Anchor& anchor;
};

prometheus::Counter& get_checkpoint_counter();

// Moves records to the end of `state.segments`, as many as fit in one chunk, and returns their number.
Result<size_t> add_log_segment(store::ChunkStore& store, std::span<const LogRecord> records, LogState& state,
                               const CallContext& context);

// Appends etcd's records to the log. Any number of writers may run at once: each update of the anchor is conditional.
// If the store has no log, an outdated copy or one without a checkpoint, an append first stores a checkpoint from etcd.
// Thread-safe.
class LogWriter {
 public:
  // Only a read from etcd shows that the cluster has left a store, so `accepts_chains` is for one that cannot move.
  explicit LogWriter(const LogServices& services, bool accepts_chains = false)
      : services_(services), accepts_chains_(accepts_chains), reader_(services.etcd) {}

  const LogServices& get_services() const { return services_; }

  // Returns once the log has `record`, which etcd has applied. Concurrent calls share appends. Fails with kConflict if
  // that cannot happen or cannot be proved any more, and with kNoSpace if the store is too full.
  Status confirm_record(const etcd::LogPosition& record, const CallContext& context,
                        const etcd::RecordChain& chain = {}) EXCLUDES(mutex_, cache_mutex_);
  // Appends what etcd has now. Fails with kConflict unless etcd has every confirmed update.
  Status append_records(const CallContext& context) EXCLUDES(mutex_, cache_mutex_);
  // Reads the anchor, which shows the updates of other processes.
  Result<LogState> reload_state(const CallContext& context) EXCLUDES(mutex_, cache_mutex_);
  // Makes no request. Returns null if the writer has not seen the anchor.
  std::shared_ptr<const VersionedLogState> get_last_state() const EXCLUDES(cache_mutex_);

  // Stores the result of `edit`, unless that returns false. `edit` runs again after a concurrent update.
  Status update_state(const std::function<bool(LogState&)>& edit, const CallContext& context)
      EXCLUDES(mutex_, cache_mutex_);
  // Has the next append give the log `segments`, unless its segments or its upload ID differ from those of `base` by
  // then. An update of its own would delay the next confirmation.
  void propose_segments(const LogState& base, std::vector<LogSegment> segments) EXCLUDES(cache_mutex_);
  bool has_proposed_segments() const EXCLUDES(cache_mutex_);

  // Deletes the appended records from etcd, except the last, once there are `min_count`. For one thread at a time.
  Status delete_appended_records(size_t min_count, const CallContext& context) EXCLUDES(cache_mutex_);

 private:
  struct SegmentProposal {
    format::UploadId upload_id = 0;
    std::vector<LogSegment> old_segments;
    std::vector<LogSegment> new_segments;
  };

  // These return false if the caller must try again.
  Result<bool> append_page(const std::shared_ptr<const VersionedLogState>& current, const CallContext& context)
      REQUIRES(mutex_);
  Result<bool> store_records(const VersionedLogState& current, LogState state, std::span<const LogRecord> records,
                             const CallContext& context) REQUIRES(mutex_);
  Result<bool> handle_divergence(const VersionedLogState& current, const PendingRecords& pending,
                                 const CallContext& context) REQUIRES(mutex_);
  Result<bool> store_state(const VersionedLogState* expected, LogState state, const CallContext& context)
      REQUIRES(mutex_);

  // Does nothing unless the log ends with one of the records of `chain`.
  Status append_chain(const etcd::RecordChain& chain, const CallContext& context) REQUIRES(mutex_);
  Status append_until(etcd::Sequence sequence, const CallContext& context) REQUIRES(mutex_);
  // Returns null if there is no anchor.
  Result<std::shared_ptr<const VersionedLogState>> load_state(const CallContext& context) REQUIRES(mutex_);
  Result<bool> take_restart_turn(const CallContext& context) REQUIRES(mutex_);
  // These two succeed without an effect if another writer is at work.
  Status replace_erased_anchor(const CallContext& context) REQUIRES(mutex_);
  Status restart_log(const VersionedLogState* outdated, const CallContext& context) REQUIRES(mutex_);
  Result<size_t> add_records(std::span<const LogRecord> records, LogState& state, const CallContext& context);
  bool apply_proposed_segments(LogState& state) EXCLUDES(cache_mutex_);
  bool has_appended(const etcd::LogPosition& record) const EXCLUDES(cache_mutex_);
  Status find_record(const LogState& state, const etcd::LogPosition& record, const CallContext& context)
      EXCLUDES(cache_mutex_);

  const LogServices services_;
  const bool accepts_chains_;
  TimedMutex mutex_;  // Held across requests.
  PendingRecordReader reader_ GUARDED_BY(mutex_);
  LogTurn restart_turn_{services_.etcd, "restart", std::chrono::seconds(3)};  // Used under `mutex_`.
  bool needs_reload_ GUARDED_BY(mutex_) = true;
  uint64_t conflict_count_ GUARDED_BY(mutex_) = 0;
  std::optional<etcd::Sequence> pause_revision_ GUARDED_BY(mutex_);  // Of the last read.

  mutable Mutex cache_mutex_;
  std::shared_ptr<const VersionedLogState> last_state_ GUARDED_BY(cache_mutex_);
  std::optional<SegmentProposal> proposal_ GUARDED_BY(cache_mutex_);
  std::deque<etcd::LogPosition> recent_records_ GUARDED_BY(cache_mutex_);  // Appended by this writer; oldest first.
  etcd::Sequence deleted_sequence_ GUARDED_BY(cache_mutex_) = 0;           // Those before it are gone from etcd.
  // The segment that find_record() has read last. A burst that another writer has appended asks for each of its
  // records.
  std::optional<LogSegment> read_segment_ GUARDED_BY(cache_mutex_);
  std::vector<etcd::LogPosition> read_segment_records_ GUARDED_BY(cache_mutex_);
  // etcd may hold appended records that `recent_records_` lacks.
  bool has_unknown_records_ GUARDED_BY(cache_mutex_) = false;
};

}  // namespace sparsefs::maintenance
