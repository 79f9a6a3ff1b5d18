#pragma once

#include <thread>

#include "maintenance/log/log_compactor.h"
#include "maintenance/log/log_service_client.h"
#include "store/store_factory.h"

namespace sparsefs::maintenance {

// A process's access to the metadata log. It has a writer of its own, which it opens at the first use, and two threads
// that compact the log after that writer's appends. Thread-safe.
class MetadataLog {
 public:
  MetadataLog(net::HttpClient& http, etcd::KeyValueStore& etcd, store::StoreOptions store_options);
  ~MetadataLog();

  // Spares the writer a store of its own. Call it before any other method.
  void share_store(store::ChunkStore& store) { shared_store_ = &store; }

  // As LogWriter::confirm_record(). It asks the log services, and if none of them works, takes turns with the other
  // processes in appending.
  Status confirm_record(const etcd::AwaitedRecord& record, const CallContext& context) EXCLUDES(fallback_mutex_);
  // The second part of that. A log service calls it without `asks_services`.
  Status confirm_in_turn(const etcd::AwaitedRecord& record, bool asks_services, const CallContext& context)
      EXCLUDES(fallback_mutex_);

  // Call it before metadata::raise_format_version(). The version stays at 4 until the store is ready for the anchor,
  // which needs an answer from every store node, or a bucket with conditional writes. That case is no error.
  Status prepare_store(const CallContext& context);
  // For a collection before format version 5. Fails with kStale if the bucket has a log: the version has just risen, or
  // etcd has started from an old disk. Store nodes make that check themselves.
  Status check_no_log(const CallContext& context);

  // As KeyValueStore::check_no_rollback(). It needs etcd unless open_writer() has succeeded before.
  Status check_no_rollback(etcd::Sequence sequence, const CallContext& context);

  Result<LogWriter*> open_writer(const CallContext& context) EXCLUDES(open_mutex_);
  // Call it after a use of the writer. With `is_idle`, even a single appended record is deleted from etcd.
  void schedule_compaction(bool is_idle) EXCLUDES(mutex_);

 private:
  // Returns false if another process has the turn. Updates the addresses in `record`.
  Result<bool> try_confirm_record(etcd::AwaitedRecord& record, bool asks_services, const CallContext& context)
      REQUIRES(fallback_mutex_);
  void run_compactions(const std::stop_token& stop_token) EXCLUDES(mutex_);
  void run_checkpoints(const std::stop_token& stop_token) EXCLUDES(mutex_);

  net::HttpClient& http_;
  etcd::KeyValueStore& etcd_;
  store::StoreOptions store_options_;
  const LogCompactionOptions options_;
  store::ChunkStore* shared_store_ = nullptr;
  LogServiceClient services_;

  TimedMutex fallback_mutex_;  // Held across requests, and taken before `open_mutex_`.
  LogTurn append_turn_{etcd_, "append", std::chrono::seconds(1)};  // Used under `fallback_mutex_`.

  TimedMutex open_mutex_;
  std::unique_ptr<store::StoreBackend> own_store_ GUARDED_BY(open_mutex_);
  std::unique_ptr<store::Anchor> anchor_ GUARDED_BY(open_mutex_);
  std::unique_ptr<LogWriter> owned_writer_ GUARDED_BY(open_mutex_);
  std::atomic<LogWriter*> writer_ = nullptr;
  std::atomic<bool> has_failed_preparation_ = false;

  Mutex mutex_;
  ConditionVariable compaction_condition_;
  ConditionVariable checkpoint_condition_;
  bool needs_compaction_ GUARDED_BY(mutex_) = false;
  bool is_idle_ GUARDED_BY(mutex_) = false;
  bool needs_checkpoint_ GUARDED_BY(mutex_) = false;
  std::jthread compaction_thread_;
  std::jthread checkpoint_thread_;
};

}  // namespace sparsefs::maintenance
