#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "overlay/open_file.h"

namespace sparsefs::overlay {
namespace {

// A layer that stays small is sealed once writes pause, or at the latest at this age.
constexpr Duration kLayerIdleTime{500};
constexpr Duration kMaxLayerAge{5000};
constexpr size_t kMaxPrefetchCount = 2;
// A chunk of more pieces holds tiny writes, and a lookup of each in every layer would delay the writers.
constexpr size_t kMaxCheckedPieceCount = 256;

}  // namespace

void OpenFile::seal_if_full() {
  const uint64_t max_bytes = upload_queue_.empty() ? options_.min_layer_bytes : UINT64_MAX;
  if (active_layer_.ranges().range_count() >= options_.max_layer_range_count) {
    seal_layer(active_layer_.take_ranges());
  } else if (active_layer_.staged_bytes() >= std::min(max_bytes, options_.staging_size / 4)) {
    seal_layer(active_layer_.take_finished_ranges(options_.chunk_size));
  }
}

void OpenFile::seal_if_idle(bool is_short_of_space) {
  MutexLock lock(mutex_);
  if (active_layer_.ranges().empty() || !upload_queue_.empty() || has_backlog() || permanent_error_) return;
  const auto now = SteadyClock::now();
  if (is_short_of_space || now - active_layer_.last_update_time() >= kLayerIdleTime ||
      now - active_layer_.first_update_time() >= kMaxLayerAge) {
    seal_layer(active_layer_.take_ranges());
  } else {
    seal_if_full();
  }
}

void OpenFile::seal_layer(DirtyRangeMap ranges) {
  static auto& sealed_layer_count = get_counter("sealed_layers", "Staging layers sealed for upload");
  if (ranges.empty()) return;
  sealed_layer_count.Increment();
  std::vector<ChunkPlan> plans = plan_chunks(ranges, options_.chunk_size);
  const auto layer = std::make_shared<SealedLayer>(std::move(ranges), plans.size());
  const std::shared_ptr<WriteEpoch> epoch = epochs_.back();
  epoch->sealed_layers.push_back(layer);
  for (ChunkPlan& plan : plans) upload_queue_.push_back({epoch, layer, std::move(plan)});
  start_uploaders();
  prefetch_tree(layer->ranges);
  epoch->merge_uploaded_layers();
  start_fold_if_large();
}

void OpenFile::prefetch_tree(const DirtyRangeMap& ranges) {
  if (!tree_.root || prefetch_count_ == kMaxPrefetchCount) return;
  ++prefetch_count_;
  std::vector<ByteRange> touched;
  ranges.visit({0, tree_.size}, [&](ByteRange range, const DirtyValue&) { touched.push_back(range); });
  overlay_.tree_pool_.submit([self = shared_from_this(), tree = tree_, touched = std::move(touched)] {
    // A failure costs only time: compose() loads whatever is missing.
    std::ignore = self->services_.trees.prefetch(tree, touched, self->make_context(Priority::kCommit));
    MutexLock lock(self->mutex_);
    --self->prefetch_count_;
  });
}

void OpenFile::start_uploaders() {
  // Some threads stay free for other files while this one's uploads hang.
  const size_t limit = options_.upload_concurrency - options_.upload_concurrency / 8;
  for (size_t started = 0; started < upload_queue_.size() && uploader_count_ < limit; ++started) {
    ++uploader_count_;
    overlay_.upload_pool_.submit([self = shared_from_this()] { self->run_uploader(); });
  }
}

// Uploads one chunk and then queues again, so that files take turns.
void OpenFile::run_uploader() {
  Upload upload;
  {
    MutexLock lock(mutex_);
    while (upload.plan.length == 0) {
      if (upload_queue_.empty()) {
        --uploader_count_;
        return;
      }
      upload = std::move(upload_queue_.front());
      upload_queue_.pop_front();
      drop_overwritten_bytes(upload);
      if (upload.plan.length == 0) retire_upload(upload);
    }
  }
  const Result<Buffer> data = upload.plan.read_data();
  const Result<format::ChunkRef> chunk = data.and_then([&](const Buffer& bytes) { return store_chunk(upload, bytes); });
  if (data && !chunk) upload.backoff.wait(make_context(Priority::kCommit));

  MutexLock lock(mutex_);
  if (chunk) {
    finish_upload(upload, *chunk);
  } else if (!data) {
    fail_permanently(data.error());
  } else if (!permanent_error_) {
    if (!last_background_error_) spdlog::warn("an upload failed and will be retried: {}", chunk.error().message);
    last_background_error_ = chunk.error();
    upload_queue_.push_front(std::move(upload));
  }
  overlay_.upload_pool_.submit([self = shared_from_this()] { self->run_uploader(); });
}

void OpenFile::drop_overwritten_bytes(Upload& upload) {
  static auto& overwritten_bytes = get_counter("overwritten_bytes", "Bytes not uploaded because they were replaced");
  if (upload.plan.pieces.size() > kMaxCheckedPieceCount) return;
  std::vector<const DirtyRangeMap*> later_layers;
  if (upload.epoch == epochs_.back()) later_layers.push_back(&active_layer_.ranges());
  const auto& layers = upload.epoch->sealed_layers;
  for (auto layer = layers.rbegin(); *layer != upload.layer; ++layer) later_layers.push_back(&(*layer)->ranges);

  ChunkPlan remainder;
  DirtyRangeMap& ranges = upload.layer->ranges;
  for (const StagedRange& piece : upload.plan.pieces) {
    for (const DirtyRangeMap* later : later_layers) {
      later->visit(piece.range, [&](ByteRange range, const DirtyValue&) { ranges.erase(range); });
    }
    ranges.visit(piece.range, [&](ByteRange range, const DirtyValue& value) {
      remainder.pieces.push_back({range, std::get<StagedBytes>(value.source)});
      remainder.length += range.length;
    });
  }
  overwritten_bytes.Increment(upload.plan.length - remainder.length);
  upload.plan = std::move(remainder);
}

Result<format::ChunkRef> OpenFile::store_chunk(const Upload& upload, const Buffer& data) {
  static auto& uploaded_bytes = get_counter("uploaded_bytes", "File bytes stored, before redundancy");
  static auto& unchanged_bytes = get_counter("unchanged_bytes", "Bytes not uploaded because the base has them");
  const format::VerifiedBlocks chunk = format::VerifiedBlocks::create_chunk(data);
  if (const auto existing = find_in_base(upload, chunk)) {
    unchanged_bytes.Increment(upload.plan.length);
    return *existing;
  }
  const format::UploadId upload_id = TRY(get_upload_id(*upload.epoch));
  // A flush stops waiting after io_timeout, but a put that is merely slow must still be able to finish.
  CallContext context = make_context(Priority::kCommit);
  context.deadline += std::chrono::minutes(1);
  TRY(services_.store.put(upload_id, chunk, context));
  uploaded_bytes.Increment(upload.plan.length);
  return format::ChunkRef{{upload_id, chunk.chunk_id()}, upload.plan.length};
}

std::optional<format::ChunkRef> OpenFile::find_in_base(const Upload& upload, const format::VerifiedBlocks& chunk) {
  // Looking costs a tree lookup before the upload, which a short chunk does not repay.
  const auto range = upload.plan.find_contiguous_range();
  if (!range || range->length < options_.chunk_size / 8) return std::nullopt;
  format::Revision base;
  {
    // The base stays pinned until the oldest epoch is committed, but not until a later one is.
    MutexLock lock(mutex_);
    if (upload.epoch != epochs_.front()) return std::nullopt;
    base = base_;
  }
  if (range->offset >= base.size) return std::nullopt;
  const auto extents = services_.trees.find_extents(base, *range, make_context(Priority::kCommit), 1);
  if (!extents || extents->empty() || extents->front().chunk.key.id != chunk.chunk_id()) return std::nullopt;
  // Writing a good copy over a damaged file must repair it.
  const CallContext context = make_context(Priority::kCommit).with_timeout(std::chrono::seconds(5));
  if (!services_.store.is_stored(extents->front().chunk, context)) return std::nullopt;
  return extents->front().chunk;
}

void OpenFile::finish_upload(const Upload& upload, const format::ChunkRef& chunk) {
  uint32_t chunk_offset = 0;
  for (const StagedRange& piece : upload.plan.pieces) {
    upload.layer->ranges.assign(piece.range, {StoredBytes{chunk, chunk_offset}});
    chunk_offset += piece.range.length;
  }
  record_progress();
  retire_upload(upload);
}

void OpenFile::retire_upload(const Upload& upload) {
  if (--upload.layer->pending_chunk_count > 0) return;
  upload.epoch->merge_uploaded_layers();
  start_fold_if_large();
  state_changed_.notify_all();
}

Result<format::UploadId> OpenFile::get_upload_id(WriteEpoch& epoch) {
  const auto start = SteadyClock::now();
  {
    MutexLock lock(mutex_);
    while (epoch.is_creating_upload_pin) TRY(wait_for_progress(start));
    if (epoch.upload_pin) return epoch.upload_pin->get_upload_id();
    epoch.is_creating_upload_pin = true;
  }
  const auto pin = services_.session.create_upload_pin(make_context(Priority::kCommit));
  MutexLock lock(mutex_);
  epoch.is_creating_upload_pin = false;
  state_changed_.notify_all();
  epoch.upload_pin = TRY(pin);
  return epoch.upload_pin->get_upload_id();
}

}  // namespace sparsefs::overlay
