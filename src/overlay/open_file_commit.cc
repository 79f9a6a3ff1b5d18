#include "base/metrics.h"
#include "overlay/open_file.h"

namespace sparsefs::overlay {
namespace {

// Epochs whose flush failed join the next commit, up to what one etcd transaction can compare and delete.
constexpr size_t kMaxInheritedPinCount = 16;

prometheus::Histogram& get_phase_histogram(const std::string& phase) {
  return get_latency_histogram("flush_" + phase + "_seconds", "Time of the " + phase + " phase of a flush");
}

std::vector<format::RangeEdit> list_edits(const DirtyRangeMap& ranges, uint64_t size) {
  std::vector<format::RangeEdit> edits;
  edits.reserve(ranges.range_count());
  ranges.visit({0, size}, [&](ByteRange range, const DirtyValue& value) {
    CHECK(!std::holds_alternative<StagedBytes>(value.source));
    const auto* stored = std::get_if<StoredBytes>(&value.source);
    edits.push_back(stored != nullptr ? format::RangeEdit{range, stored->chunk, stored->offset}
                                      : format::RangeEdit{range});
  });
  return edits;
}

}  // namespace

Cut::Cut(std::shared_ptr<OpenFile> file, std::shared_ptr<WriteEpoch> epoch)
    : file_(std::move(file)), epoch_(std::move(epoch)) {}

Cut::~Cut() {
  if (!epoch_) return;
  MutexLock lock(file_->mutex_);
  --epoch_->flusher_count;
  file_->state_changed_.notify_all();
}

Cut OpenFile::take_cut(bool refuse_later_changes) {
  MutexLock lock(mutex_);
  refuses_changes_ |= refuse_later_changes;
  return end_epoch();
}

std::optional<Cut> OpenFile::try_take_cut(WriterId caller) {
  MutexLock lock(mutex_);
  const bool may_be_writing = writer_ && (*writer_ != caller || caller == kUnknownWriter);
  if (may_be_writing && !is_unlinked_) return std::nullopt;
  return end_epoch();
}

Cut OpenFile::end_epoch() {
  // An unlinked file keeps one epoch for ever, since only the oldest epoch can be folded.
  if (is_unlinked_) return {shared_from_this(), nullptr};
  if (const std::shared_ptr<WriteEpoch> epoch = epochs_.back(); epoch->is_modified) {
    seal_layer(active_layer_.take_ranges());
    epochs_.push_back(std::make_shared<WriteEpoch>(WriteEpoch{.number = epoch->number + 1, .size = epoch->size}));
    writer_.reset();
  }
  if (epochs_.size() == 1) return {shared_from_this(), nullptr};
  const std::shared_ptr<WriteEpoch> last_cut_epoch = epochs_[epochs_.size() - 2];
  ++last_cut_epoch->flusher_count;
  return {shared_from_this(), last_cut_epoch};
}

Status OpenFile::flush(Cut cut) {
  if (!cut.epoch_) return {};
  static auto& total_time = get_phase_histogram("total");
  const ScopedTimer timer(total_time);
  const auto start = SteadyClock::now();
  MutexLock lock(mutex_);
  while (epochs_.front()->number <= cut.epoch_->number && !is_unlinked_) {
    const WriteEpoch& oldest = *epochs_.front();
    const bool is_own_epoch = &oldest == cut.epoch_.get();
    const bool is_ready = oldest.sealed_layers.empty() && !is_composing_ && !permanent_error_;
    if (!is_ready || (!is_own_epoch && oldest.flusher_count > 0)) {
      TRY(wait_for_progress(start));
      continue;
    }
    is_composing_ = true;
    Status status = fold_oldest_epoch();
    if (status && can_defer_oldest_epoch()) {
      defer_oldest_epoch();
    } else if (status && !is_unlinked_) {
      status = commit_oldest_epoch();
    }
    is_composing_ = false;
    state_changed_.notify_all();
    if (!status && !is_unlinked_) return status;
  }
  return {};
}

void OpenFile::start_fold_if_large() {
  if (is_composing_ || permanent_error_ || count_uploaded_ranges() < options_.max_uploaded_range_count) return;
  const WriteEpoch& oldest = *epochs_.front();
  if (oldest.uploaded.empty() && !fold_ && !can_defer_oldest_epoch()) return;
  is_composing_ = true;
  overlay_.tree_pool_.submit([self = shared_from_this()] {
    MutexLock lock(self->mutex_);
    if (const Status status = self->fold_oldest_epoch(); !status) {
      self->last_background_error_ = status.error();
      self->mutex_.unlock();
      net::Backoff().wait(self->make_context(Priority::kCommit));
      self->mutex_.lock();
    } else if (self->epochs_.front()->uploaded.empty() && self->can_defer_oldest_epoch()) {
      self->defer_oldest_epoch();
    }
    self->is_composing_ = false;
    self->state_changed_.notify_all();
  });
}

bool OpenFile::can_defer_oldest_epoch() const {
  const WriteEpoch& oldest = *epochs_.front();
  if (epochs_.size() == 1 || oldest.flusher_count > 0 || !oldest.sealed_layers.empty()) return false;
  return is_unlinked_ || (!pending_commit_ && oldest.inherited_upload_pins.size() < kMaxInheritedPinCount);
}

void OpenFile::defer_oldest_epoch() {
  const std::shared_ptr<WriteEpoch> epoch = epochs_.front();
  epochs_.pop_front();
  epochs_.front()->is_modified = true;
  epochs_.front()->inherited_upload_pins = epoch->list_upload_pins();
  std::ranges::move(epoch->clone_sources, std::back_inserter(epochs_.front()->clone_sources));
}

Status OpenFile::fold_oldest_epoch() {
  const std::shared_ptr<WriteEpoch> epoch = epochs_.front();
  // A fold left over from a failure goes first, since it lies below the epoch's uploaded ranges.
  for (bool is_last_fold = false; !is_last_fold;) {
    if (!fold_) {
      if (epoch->uploaded.empty() && epoch->size == tree_.size) break;
      fold_ = std::make_shared<Fold>(std::exchange(epoch->uploaded, {}), epoch->size);
      is_last_fold = true;
    }
    const std::shared_ptr<const Fold> fold = fold_;
    const format::Revision tree = tree_;
    mutex_.unlock();
    const Result<format::Revision> folded = compose_tree(tree, *fold, *epoch);
    mutex_.lock();
    tree_ = TRY(folded);
    fold_.reset();
    record_progress();
  }
  return {};
}

Result<format::Revision> OpenFile::compose_tree(const format::Revision& tree, const Fold& fold, WriteEpoch& epoch) {
  static auto& compose_time = get_phase_histogram("compose");
  const ScopedTimer timer(compose_time);
  const format::UploadId upload_id = TRY(get_upload_id(epoch));
  const format::TreeNodeWriter writer = [&](const format::VerifiedBlocks& node) {
    return services_.store.put(upload_id, node, make_context(Priority::kCommit));
  };
  return services_.trees.compose(tree, list_edits(fold.ranges, fold.size), fold.size, upload_id, writer,
                                 make_context(Priority::kCommit));
}

Status OpenFile::commit_oldest_epoch() {
  const std::shared_ptr<WriteEpoch> epoch = epochs_.front();
  if (!pending_commit_) {
    const std::optional<RebasedTree> rebased = try_rebase_on_compaction(*epoch);
    pending_commit_ = {.commit_id = generate_random_id(), .base_pin = base_pin_, .revision = tree_};
    if (rebased) {
      pending_commit_->revision = rebased->revision;
      pending_commit_->source_pins.push_back(rebased->source_pin);
    }
    pending_commit_->upload_pins = epoch->list_upload_pins();
    for (const CloneSource& source : epoch->clone_sources) pending_commit_->source_pins.push_back(source.pin);
  }
  metadata::CommitRequest request = *pending_commit_;
  mutex_.unlock();
  const Result<metadata::CommitResult> result = send_commit(std::move(request));
  mutex_.lock();
  if (has_error_code(result, ErrorCode::kFenced)) fail_permanently(result.error());
  base_commit_ = TRY(result);
  base_ = tree_ = pending_commit_->revision;
  pending_commit_.reset();
  epochs_.pop_front();
  record_progress();
  return {};
}

Result<metadata::CommitResult> OpenFile::send_commit(metadata::CommitRequest request) {
  static auto& commit_time = get_phase_histogram("commit");
  static auto& commit_count = get_counter("commits", "Revisions that this host has committed");
  const ScopedTimer timer(commit_time);
  const CallContext context = make_context(Priority::kCommit);
  Result<metadata::CommitResult> result = commit_(request, context);
  if (has_error_code(result, ErrorCode::kFenced)) {
    // Pins of retained revisions can be renewed. Upload pins cannot: their chunks may be gone.
    TRY(services_.session.renew_pin(*request.base_pin, context));
    for (const auto& pin : request.source_pins) TRY(services_.session.renew_pin(*pin, context));
    result = commit_(request, context);
  }
  if (result) commit_count.Increment();
  return result;
}

}  // namespace sparsefs::overlay
