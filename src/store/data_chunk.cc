#include "store/data_chunk.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"

namespace sparsefs::store {

DataChunk::DataChunk(ChunkStore& store, BufferList plain, bool should_compress, uint64_t format_version)
    : store_(store),
      plain_(std::move(plain)),
      has_version_3_(format_version >= 3),
      stored_(should_compress && has_version_3_ ? format::compress_chunk(plain_) : format::StoredChunk{plain_}),
      prepared_(store.prepare_chunk(stored_.data)) {}

bool DataChunk::is_equal_to(const format::ChunkRef& chunk) const {
  if (chunk.encoding == stored_.encoding) return chunk.key.id == prepared_->get_id();
  // `chunk` may predate compression.
  return !chunk.is_encoded() && chunk.length == plain_.size() && chunk.key.id == format::compute_plain_chunk_id(plain_);
}

Result<format::ChunkRef> DataChunk::put(format::UploadId upload_id, const CallContext& context) {
  static auto& saved_bytes = get_counter("compression_saved_bytes", "File bytes that compression kept from the store");
  static auto& failure_count = get_counter("compression_failures", "Encoded chunks that failed the check before a put");
  // The check follows the hashing, so it also detects a bit flip between encoding and hashing.
  if (const Status status = format::verify_encoding(stored_); !status) {
    spdlog::error("storing a chunk uncompressed, which suggests faulty memory on this host: {}",
                  status.error().message);
    failure_count.Increment();
    stored_ = {plain_};
    prepared_ = store_.prepare_chunk(plain_);
  }
  if (requires_full_redundancy_) prepared_->require_full_redundancy();
  TRY(prepared_->put(upload_id, context));
  saved_bytes.Increment(plain_.size() - stored_.data.size());
  return get_reference(upload_id);
}

format::ChunkRef DataChunk::get_reference(format::UploadId upload_id) const {
  return {{upload_id, prepared_->get_id()},
          static_cast<uint32_t>(stored_.data.size()),
          has_version_3_ ? prepared_->get_scheme_hint() : format::SchemeHint(),
          stored_.encoding};
}

}  // namespace sparsefs::store
