#include "overlay/saved_file.h"

// The structured bindings stop compiling if a struct gains a field that its saved form lacks.

namespace sparsefs::overlay {
namespace {

SavedPinSet export_pins(const PinSet& pins, FileTables& tables) {
  const auto& [uploads, revisions] = pins;
  SavedPinSet saved{tables.lazy_pins.add_objects(uploads)};
  for (const auto& [revision, pin] : revisions) saved.revisions.push_back({revision, tables.base_pins.add_object(pin)});
  return saved;
}

PinSet import_pins(const SavedPinSet& saved, const FileTables& tables) {
  PinSet pins{tables.lazy_pins.get_objects(saved.lazy_pins)};
  for (const auto& [revision, pin] : saved.revisions)
    pins.revisions.push_back({revision, tables.base_pins.get_object(pin)});
  return pins;
}

// For uploaded ranges, none of which is staged.
std::vector<SavedRange> export_ranges(const DirtyRangeMap& ranges) {
  std::vector<SavedRange> saved;
  ranges.visit({0, UINT64_MAX}, [&](ByteRange range, const DirtyValue& value) {
    const auto* stored = std::get_if<StoredBytes>(&value.source);
    CHECK(stored != nullptr || std::holds_alternative<Zeros>(value.source));
    saved.push_back({range, stored != nullptr ? std::optional(*stored) : std::nullopt});
  });
  return saved;
}

DirtyRangeMap import_ranges(const std::vector<SavedRange>& saved) {
  DirtyRangeMap ranges;
  for (const auto& [range, bytes] : saved) ranges.assign(range, bytes ? DirtyValue{*bytes} : DirtyValue{Zeros()});
  return ranges;
}

SavedFold export_fold(const Fold& fold, FileTables& tables) {
  const auto& [ranges, pins, size, stored_bytes, upload_pin, has_garbage] = fold;
  return {.ranges = export_ranges(ranges),
          .pins = export_pins(pins, tables),
          .size = size,
          .stored_bytes = stored_bytes,
          .lazy_pin = tables.lazy_pins.add_object(upload_pin),
          .has_garbage = has_garbage};
}

Fold import_fold(const SavedFold& saved, const FileTables& tables) {
  return {.ranges = import_ranges(saved.ranges),
          .pins = import_pins(saved.pins, tables),
          .size = saved.size,
          .stored_bytes = saved.stored_bytes,
          .upload_pin = tables.lazy_pins.get_object(saved.lazy_pin),
          .has_garbage = saved.has_garbage};
}

}  // namespace

// Not carried, because they are empty: active_layer_, new_uploads_, held_cuts_.
Result<SavedLayers> LayerStack::export_state(FileTables& tables) const {
  if (has_staged_layers()) return make_error(ErrorCode::kUnsupported, "an open file has writes that are not uploaded");
  if (!held_cuts_.empty()) return make_error(ErrorCode::kUnsupported, "a flush is running");
  SavedLayers saved{.base = base_,
                    .active_pins = export_pins(active_pins_, tables),
                    .last_layer_id = last_layer_id_,
                    .committed_change = committed_change_,
                    .last_truncation = last_truncation_,
                    .last_truncation_to_zero = last_truncation_to_zero_,
                    .pending_commit = tables.commits.add_object(pending_commit_),
                    .is_unlinked = is_unlinked_,
                    .folded_ranges = folded_ranges_,
                    .are_folded_ranges_known = are_folded_ranges_known_};
  for (const auto& [revision, pins] : *trees_) saved.trees.push_back({revision, export_pins(pins, tables)});
  if (fold_) saved.fold = export_fold(*fold_, tables);
  for (const auto& [last_change, size, first_changed_offset, sealed_layers, uploaded, live_bytes, garbage_bytes,
                    upload_pin, mtime, garbage_pin, was_emptied] : epochs_) {
    saved.epochs.push_back({.last_change = last_change,
                            .size = size,
                            .first_changed_offset = first_changed_offset,
                            .ranges = export_ranges(uploaded.ranges),
                            .pins = export_pins(uploaded.pins, tables),
                            .live_bytes = live_bytes,
                            .garbage_bytes = garbage_bytes,
                            .lazy_pin = tables.lazy_pins.add_object(upload_pin),
                            .mtime = mtime,
                            .lazy_garbage_pin = tables.lazy_pins.add_object(garbage_pin),
                            .was_emptied = was_emptied});
  }
  return saved;
}

void LayerStack::import_state(const SavedLayers& saved, const FileTables& tables) {
  base_ = saved.base;
  TreeStack trees;
  for (const auto& [revision, pins] : saved.trees) trees.push_back({revision, import_pins(pins, tables)});
  trees_ = std::make_shared<TreeStack>(std::move(trees));
  if (saved.fold) fold_ = std::make_shared<Fold>(import_fold(*saved.fold, tables));
  epochs_.clear();
  for (const SavedEpoch& epoch : saved.epochs) {
    epochs_.push_back({.last_change = epoch.last_change,
                       .size = epoch.size,
                       .first_changed_offset = epoch.first_changed_offset,
                       .uploaded = {import_ranges(epoch.ranges), import_pins(epoch.pins, tables)},
                       .live_bytes = epoch.live_bytes,
                       .garbage_bytes = epoch.garbage_bytes,
                       .upload_pin = tables.lazy_pins.get_object(epoch.lazy_pin),
                       .mtime = epoch.mtime,
                       .garbage_pin = tables.lazy_pins.get_object(epoch.lazy_garbage_pin),
                       .was_emptied = epoch.was_emptied});
  }
  active_pins_ = import_pins(saved.active_pins, tables);
  last_layer_id_ = saved.last_layer_id;
  committed_change_ = saved.committed_change;
  last_truncation_ = saved.last_truncation;
  last_truncation_to_zero_ = saved.last_truncation_to_zero;
  pending_commit_ = tables.commits.get_object(saved.pending_commit);
  is_unlinked_ = saved.is_unlinked;
  folded_ranges_ = saved.folded_ranges;
  are_folded_ranges_known_ = saved.are_folded_ranges_known;
}

// No fold or commit runs during a handover. Not carried: prefetch_count_, last_compaction_check_time_, adopted_base_,
// prediction_, and max_step_count_, whose loss extends a timeout once.
RevisionCommitter::FoldTotals RevisionCommitter::export_state() const THREAD_ANNOTATION(no_thread_safety_analysis) {
  return folded_;
}

void RevisionCommitter::import_state(const FoldTotals& saved) THREAD_ANNOTATION(no_thread_safety_analysis) {
  folded_ = saved;
}

// Not carried: uploader_ is idle, and WriteState::put_trace only explains a slow flush in the log.
Result<SavedFile> WritePipeline::export_state(FileTables& tables) const {
  return state_->access([&](const WriteState& state) -> Result<SavedFile> {
    if (state.permanent_error && state.layers.has_staged_layers()) {
      return make_error(ErrorCode::kUnsupported,
                        "inode {} has unsynced writes that cannot be uploaded ({}); close it first",
                        state.base_commit.inode_id, state.permanent_error->message);
    }
    if (state.is_fold_scheduled) return make_error(ErrorCode::kUnsupported, "a fold is running");
    SavedLayers layers = TRY(state.layers.export_state(tables));
    return SavedFile{.record = static_cast<const WriteRecord&>(state),
                     .layers = std::move(layers),
                     .base_pin = tables.base_pins.add_object(state.base_pin),
                     .discarded_commit = tables.commits.add_object(state.discarded_commit),
                     .moved_append_pin = tables.base_pins.add_object(state.moved_append_pin),
                     .folded = committer_->export_state()};
  });
}

void WritePipeline::import_state(const SavedFile& saved, const FileTables& tables) {
  committer_->import_state(saved.folded);
  state_->update([&](WriteState& state) {
    static_cast<WriteRecord&>(state) = saved.record;
    state.layers.import_state(saved.layers, tables);
    state.base_pin = tables.base_pins.get_object(saved.base_pin);
    state.discarded_commit = tables.commits.get_object(saved.discarded_commit);
    state.moved_append_pin = tables.base_pins.get_object(saved.moved_append_pin);
  });
}

// The rest is in pipeline_. Not carried: reader_ has only the state of read-ahead, and read_interruption_source_ and
// discard_count_ concern only running calls.
Result<SavedFile> OpenFile::export_state(FileTables& tables) {
  SavedFile saved = TRY(get_pipeline()->export_state(tables));
  saved.is_abandoned = stop_source_.stop_requested();
  return saved;
}

void OpenFile::import_state(const SavedFile& saved, const FileTables& tables) {
  get_pipeline()->import_state(saved, tables);
  if (saved.is_abandoned) abandon();
}

// No cancellation runs during a handover.
SavedCommit PendingCommit::export_state(FileTables& tables) const THREAD_ANNOTATION(no_thread_safety_analysis) {
  SavedCommit saved{.request = request_, .outcome = outcome_};
  saved.base_pin = tables.base_pins.add_object(std::exchange(saved.request.base_pin, nullptr));
  saved.upload_pins = tables.upload_pins.add_objects(std::exchange(saved.request.upload_pins, {}));
  saved.source_pins = tables.base_pins.add_objects(std::exchange(saved.request.source_pins, {}));
  return saved;
}

// Not carried: composed_tree_ only saves a put.
SavedLazyPin LazyUploadPin::export_state(FileTables& tables) const {
  return {tables.upload_pins.add_object(pin_), tables.base_pins.add_object(reference_pin_)};
}

void LazyUploadPin::import_state(const SavedLazyPin& saved, const FileTables& tables) {
  pin_ = tables.upload_pins.get_object(saved.upload_pin);
  reference_pin_ = tables.base_pins.get_object(saved.reference_pin);
}

SavedOverlay export_overlay(FileTables& tables) {
  SavedOverlay saved;
  for (const auto& pin : tables.lazy_pins.list_objects()) saved.lazy_pins.push_back(pin->export_state(tables));
  for (const auto& commit : tables.commits.list_objects()) saved.commits.push_back(commit->export_state(tables));
  return saved;
}

void import_overlay(const SavedOverlay& saved, FileTables& tables) {
  for (const SavedLazyPin& saved_pin : saved.lazy_pins) {
    const auto pin = std::make_shared<LazyUploadPin>();
    pin->import_state(saved_pin, tables);
    tables.lazy_pins.add_object(pin);
  }
  for (const SavedCommit& commit : saved.commits) {
    metadata::CommitRequest request = commit.request;
    request.base_pin = tables.base_pins.get_object(commit.base_pin);
    request.upload_pins = tables.upload_pins.get_objects(commit.upload_pins);
    request.source_pins = tables.base_pins.get_objects(commit.source_pins);
    tables.commits.add_object(std::make_shared<PendingCommit>(std::move(request), commit.outcome));
  }
}

}  // namespace sparsefs::overlay
