#pragma once

#include <gtest/gtest.h>

#include <random>

#include "maintenance/backup/backup_manager.h"
#include "maintenance/collection/collection.h"
#include "maintenance/compaction/compaction_services.h"
#include "support/etcd_fixture.h"
#include "support/faulty_chunk_store.h"
#include "support/memory_key_value_store.h"

namespace sparsefs::maintenance {

// Remembers the last list that was published.
class MemoryBackupCatalog final : public BackupCatalog {
 public:
  Status publish_backups(const metadata::ImageRootList& list, const CallContext& /*context*/) override {
    if (refuses_changes && list.roots != backups) return make_error(ErrorCode::kUnavailable, "injected");
    backups = list.roots;
    return {};
  }
  Result<std::vector<metadata::ImageRoot>> read_backups(const CallContext& /*context*/) override { return backups; }
  Result<RecoverySource> read_recovery_source(Duration, const CallContext&) override { return RecoverySource{backups}; }

  std::vector<metadata::ImageRoot> backups;
  bool refuses_changes = false;
};

// Replaces `range` by `bytes`, or by a hole if that is empty.
struct FileWrite {
  ByteRange range;
  std::string bytes;
};

// A filesystem whose etcd and chunk store are in memory, with one writing host. Its histories, compaction, backups and
// collection are the real ones.
class MemoryCluster {
 public:
  explicit MemoryCluster(uint64_t capacity_bytes = kMiB * kGiB) : store(capacity_bytes) {}

  metadata::InodeId create_file(const std::string& name) {
    return unwrap(names->create({metadata::kRootInodeId, name}, {.mode = S_IFREG | 0644}, context)).id;
  }

  std::string generate_bytes(size_t length) {
    std::string bytes(length, 0);
    for (size_t offset = 0; offset < length; offset += sizeof(uint64_t)) {
      const uint64_t word = random();
      std::memcpy(bytes.data() + offset, &word, std::min(sizeof word, length - offset));
    }
    return bytes;
  }

  // Packs the sorted, disjoint `writes` into full chunks, as a mount does.
  etcd::Sequence commit_writes(const metadata::PinnedInode& base, const std::vector<FileWrite>& writes, uint64_t size,
                               bool is_draft = false) {
    const auto pin = unwrap(session->create_upload_pin(context));
    std::string data;
    for (const FileWrite& write : writes) data += write.bytes;
    std::vector<format::ChunkRef> chunks;
    for (size_t offset = 0; offset < data.size(); offset += format::kMaxChunkSize) {
      const Buffer bytes =
          Buffer::copy_from(as_byte_span(std::string_view(data).substr(offset, format::kMaxChunkSize)));
      chunks.push_back(store.add_chunk(format::VerifiedBlocks::create_chunk(bytes), pin->get_upload_id()));
    }
    std::vector<format::RangeEdit> edits;
    uint64_t position = 0;
    for (const FileWrite& write : writes) {
      if (write.bytes.empty()) edits.push_back({write.range});
      for (uint64_t done = 0; done < write.bytes.size();) {
        const auto chunk_offset = static_cast<uint32_t>(position % format::kMaxChunkSize);
        const uint64_t length = std::min<uint64_t>(write.bytes.size() - done, format::kMaxChunkSize - chunk_offset);
        edits.push_back({{write.range.offset + done, length}, chunks[position / format::kMaxChunkSize], chunk_offset});
        done += length;
        position += length;
      }
    }
    const format::Revision revision =
        unwrap(services.trees.compose(base.inode.head.revision, edits, size, pin->get_upload_id(),
                                      services.make_writer(pin->get_upload_id()), context));
    const metadata::CommitRequest request{.commit_id = generate_random_id(),
                                          .base_pin = base.pin,
                                          .revision = revision,
                                          .upload_pins = {pin},
                                          .is_draft = is_draft};
    return unwrap(session->commit(request, context)).sequence;
  }

  // Returns the new contents.
  std::string overwrite_file(metadata::InodeId id, size_t size) {
    std::string contents = generate_bytes(size);
    commit_writes(unwrap(session->pin_head(id, {}, context)), {{{0, size}, contents}}, size);
    return contents;
  }

  // Bypasses every cache.
  std::string read_revision(const format::Revision& revision) {
    format::ExtentTrees trees(make_store_loader(store, contexts.get_timeout()), kMiB);
    const auto extents = unwrap(trees.find_extents(revision, {0, revision.size}, context));
    const Buffer data = unwrap(format::read_extents(extents, services.make_reader(contexts)));
    std::string contents(revision.size, 0);
    const uint8_t* next = data.data();
    for (const format::Extent& extent : extents) {
      std::memcpy(contents.data() + extent.range.offset, next, extent.range.length);
      next += extent.range.length;
    }
    return contents;
  }

  // Pins are released in the background.
  void wait_for_unpinning() {
    wait_until([&] {
      const auto snapshot = unwrap(metadata::read_root_snapshot(etcd, context));
      return !std::ranges::contains(snapshot.roots, metadata::CollectionRoot::Kind::kBasePin,
                                    &metadata::CollectionRoot::kind) &&
             std::ranges::all_of(snapshot.pinned_upload_ids, [&](format::UploadId id) { return !has_chunks(id); });
    });
  }

  CollectionReport collect_unpinned_garbage(const CollectionOptions& options = {
                                                .retention = metadata::RetentionPolicy()}) {
    wait_for_unpinning();
    return unwrap(collect_garbage(etcd, store, options, contexts));
  }

  const CallContext context = make_context();
  const ContextFactory contexts{std::chrono::minutes(2), Priority::kMaintenance};
  std::mt19937_64 random;
  MemoryKeyValueStore etcd;
  FaultyChunkStore store;
  MemoryBackupCatalog catalog;
  std::unique_ptr<metadata::Namespace> names = unwrap(metadata::Namespace::open(etcd, context));
  std::unique_ptr<metadata::Session> session = unwrap(metadata::start_session(etcd, {"host"}, context));
  CompactionServices services{etcd, *session, store, contexts};
  BackupManager backups{etcd, store, catalog, contexts};

 private:
  bool has_chunks(format::UploadId upload_id) {
    bool is_found = false;
    store.delete_chunks([&](const format::ChunkKey& key) {
      is_found |= key.upload_id == upload_id;
      return false;
    });
    return is_found;
  }
};

}  // namespace sparsefs::maintenance
