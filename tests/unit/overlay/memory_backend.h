#pragma once

#include <gtest/gtest.h>

#include <set>

#include "overlay/open_file.h"
#include "support/faulty_chunk_store.h"

namespace sparsefs::overlay {

using Bytes = std::vector<uint8_t>;

// The store and the metadata of one file in memory. Every commit deletes each data chunk that the pin protocol does
// not protect, and each read of a revision goes through the real tree. Thread-safe.
class MemoryBackend : public cache::ChunkReader, public metadata::Session {
 public:
  MemoryBackend()
      : trees([this](const format::ChunkRef& chunk, const CallContext&) { return get_chunk(chunk); }, kMiB,
              kTreeFanOut) {}

  std::unique_ptr<cache::FileChunkReader> open_file(metadata::InodeId) override {
    return std::make_unique<Reader>(*this);
  }

  Result<metadata::PinnedInode> pin_head(metadata::InodeId, std::span<const metadata::EntryName>,
                                         const CallContext&) override {
    MutexLock lock(mutex_);
    return metadata::PinnedInode{std::make_shared<metadata::BasePin>(), {.head = {head_}}};
  }
  // A commit asks whether its base has been compacted.
  Result<metadata::PinnedInode> pin_history(metadata::InodeId, etcd::Sequence, const CallContext&) override {
    return make_error(ErrorCode::kNotFound, "no history is retained");
  }
  Result<std::shared_ptr<metadata::BasePin>> copy_pin(metadata::BasePin&, const format::Revision& revision,
                                                      const CallContext&) override {
    auto pin = std::make_shared<metadata::BasePin>();
    MutexLock lock(mutex_);
    source_pins_.emplace_back(pin, revision);
    return pin;
  }
  Result<std::shared_ptr<metadata::BasePin>> pin_uncommitted_revision(const metadata::RevisionPinRequest& request,
                                                                      const CallContext& context) override {
    return copy_pin(*request.base_pin, request.revision, context);
  }
  Result<std::optional<metadata::CommitResult>> cancel_commit(const metadata::CommitRequest& request,
                                                              const CallContext&) override {
    MutexLock lock(mutex_);
    return last_commit_id_ == request.commit_id ? std::optional(metadata::CommitResult{}) : std::nullopt;
  }
  bool is_compaction_pending(metadata::InodeId) override { return false; }
  Status renew_pin(metadata::BasePin&, const CallContext&) override { return {}; }
  Result<std::shared_ptr<metadata::UploadPin>> create_upload_pin(const CallContext&) override {
    MutexLock lock(mutex_);
    pinned_upload_ids_.insert(++last_upload_id_);
    return std::make_shared<metadata::UploadPin>(last_upload_id_);
  }

  Result<metadata::CommitResult> commit(const metadata::CommitRequest& request, const CallContext&) override {
    if (is_fenced) return make_error(ErrorCode::kFenced, "injected");
    Bytes contents = TRY(read_revision(request.revision));
    {
      MutexLock lock(mutex_);
      if (std::exchange(last_commit_id_, request.commit_id) != request.commit_id) {
        for (const auto& pin : request.upload_pins) EXPECT_EQ(pinned_upload_ids_.erase(pin->get_upload_id()), 1);
        head_ = request.revision;
        history_.push_back(std::move(contents));
      }
    }
    TRY(collect_data_chunks(request.revision));
    if (drops_commit_replies) return make_error(ErrorCode::kUnavailable, "injected");
    return metadata::CommitResult{};
  }

  std::vector<Bytes> get_history() {
    MutexLock lock(mutex_);
    return history_;
  }

  FaultyChunkStore store;
  format::ExtentTrees trees;
  std::atomic<bool> drops_commit_replies = false;
  std::atomic<bool> is_fenced = false;

 private:
  static constexpr size_t kTreeFanOut = 8;

  struct Reader : cache::FileChunkReader {
    explicit Reader(MemoryBackend& backend) : backend(backend) {}
    Status read(const format::Revision&, std::span<const format::Extent> extents, uint64_t offset,
                MutableByteSpan output, const CallContext&) override {
      for (const format::Extent& extent : extents) {
        const Buffer chunk = TRY(backend.get_chunk(extent.chunk));
        std::ranges::copy(chunk.slice(extent.chunk_offset, extent.range.length).span(),
                          &output[extent.range.offset - offset]);
      }
      return {};
    }
    MemoryBackend& backend;
  };

  Result<Buffer> get_chunk(const format::ChunkRef& chunk) const {
    const auto found = store.find_chunk(chunk);
    if (!found) return make_error(ErrorCode::kNotFound, "the chunk was collected");
    return found->data();
  }

  Result<std::vector<format::Extent>> list_extents(const format::Revision& revision) {
    return trees.find_extents(revision, {0, revision.size}, {Deadline::max()});
  }

  Result<Bytes> read_revision(const format::Revision& revision) {
    Bytes contents(revision.size);
    TRY(Reader(*this).read(revision, TRY(list_extents(revision)), 0, contents, {}));
    return contents;
  }

  // Only chunks that a committed extent has referred to are known to be data and not tree nodes.
  Status collect_data_chunks(const format::Revision& head) {
    std::vector<format::Revision> roots{head};
    {
      MutexLock lock(mutex_);
      for (const auto& [pin, revision] : source_pins_) {
        if (!pin.expired()) roots.push_back(revision);
      }
    }
    std::set<format::ChunkRef> marked;
    for (const format::Revision& root : roots) {
      for (const format::Extent& extent : TRY(list_extents(root))) marked.insert(extent.chunk);
    }
    MutexLock lock(mutex_);
    std::set<format::ChunkKey> garbage;
    for (const format::ChunkRef& chunk : std::exchange(data_chunks_, marked)) {
      if (!marked.contains(chunk) && !pinned_upload_ids_.contains(chunk.key.upload_id)) garbage.insert(chunk.key);
    }
    store.delete_chunks([&](const format::ChunkKey& key) { return garbage.contains(key); });
    return {};
  }

  Mutex mutex_;
  std::set<format::ChunkRef> data_chunks_ GUARDED_BY(mutex_);
  std::set<format::UploadId> pinned_upload_ids_ GUARDED_BY(mutex_);
  std::vector<std::pair<std::weak_ptr<metadata::BasePin>, format::Revision>> source_pins_ GUARDED_BY(mutex_);
  format::UploadId last_upload_id_ GUARDED_BY(mutex_) = 0;
  std::string last_commit_id_ GUARDED_BY(mutex_);
  format::Revision head_ GUARDED_BY(mutex_);
  std::vector<Bytes> history_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::overlay
