#pragma once

#include "format/extent_tree.h"
#include "metadata/history/retention.h"
#include "metadata/records.h"
#include "metadata/session/etcd_session.h"
#include "model/head_model.h"
#include "support/memory_chunk_store.h"
#include "support/memory_key_value_store.h"

namespace sparsefs::model {

// A history entry that etcd has applied, with the contents that the store had for it at that instant.
struct AppliedCommit {
  metadata::CommitRecord record;
  Result<Bytes> contents;
};

// etcd and the chunk store in memory, with the real maintenance functions, and a log of every commit. Thread-safe.
class SimulatedCluster final : public etcd::KeyValueStore {
 public:
  SimulatedCluster();

  Result<etcd::TransactionResult> execute(const etcd::Transaction& transaction, const CallContext& context) override
      EXCLUDES(mutex_);
  Status check_sequence(etcd::Sequence sequence, const CallContext& context) override;
  uint64_t get_format_version() override { return etcd::kSupportedFormatVersion; }

  MemoryChunkStore& get_store() { return store_; }
  // Oldest first.
  std::vector<AppliedCommit> take_commits() EXCLUDES(mutex_);
  // Uses no cache, so it fails if a chunk or a tree node was collected.
  Result<Bytes> read_revision(const format::Revision& revision);

  void collect_garbage(const metadata::RetentionPolicy& retention);
  // Copies the data in `window` of the head to one new chunk.
  void compact_head(metadata::InodeId id, ByteRange window);
  void fence_host(const std::string& name);

 private:
  etcd::Sequence get_sequence_offset() override { return 0; }
  format::TreeNodeLoader make_node_loader();

  MemoryKeyValueStore etcd_;
  MemoryChunkStore store_;
  Mutex mutex_;  // Held for each transaction.
  std::vector<AppliedCommit> commits_ GUARDED_BY(mutex_);
  std::unique_ptr<metadata::Session> maintenance_session_;
};

}  // namespace sparsefs::model
