#pragma once

// The handover of a mount's open files. Overlay::drain_staging() must have returned true: unsynced writes are carried
// as references to chunks in the store, with their pins.

#include "metadata/state_codecs.h"
#include "overlay/open_file.h"
#include "overlay/overlay.h"

namespace sparsefs {

template <>
struct StateCodec<overlay::StagedBytes> {
  static void transfer(StateArchive& archive, overlay::StagedBytes&) {
    archive.record_failure("staged bytes cannot be carried");
  }
};

// Not carried, because they are empty: active_layer_, new_uploads_, held_cuts_.
template <>
struct StateCodec<overlay::LayerStack> {
  using SealedLayer = overlay::LayerStack::SealedLayer;

  static void transfer(StateArchive& archive, overlay::LayerStack& self);
};

// A stack that has one is refused.
template <>
struct StateCodec<StateCodec<overlay::LayerStack>::SealedLayer> {
  static void transfer(StateArchive&, auto&) {}
};

inline void StateCodec<overlay::LayerStack>::transfer(StateArchive& archive, overlay::LayerStack& self) {
  if (self.has_staged_layers()) archive.record_failure("an open file has writes that are not uploaded");
  if (!self.held_cuts_.empty()) archive.record_failure("a flush is running");
  TRANSFER_MEMBER(base_);
  TRANSFER_MEMBER(trees_);
  TRANSFER_MEMBER(fold_);
  TRANSFER_MEMBER(epochs_);
  TRANSFER_MEMBER(active_pins_);
  TRANSFER_MEMBER(last_layer_id_);
  TRANSFER_MEMBER(committed_change_);
  TRANSFER_MEMBER(last_truncation_);
  TRANSFER_MEMBER(last_truncation_to_zero_);
  TRANSFER_MEMBER(pending_commit_);
  TRANSFER_MEMBER(is_unlinked_);
  TRANSFER_MEMBER(folded_ranges_);
  TRANSFER_MEMBER(are_folded_ranges_known_);
}

// Not carried: composed_tree_ only saves a put.
template <>
struct StateCodec<overlay::LazyUploadPin> {
  static void transfer(StateArchive& archive, overlay::LazyUploadPin& self) {
    TRANSFER_MEMBER(pin_);
    TRANSFER_MEMBER(reference_pin_);
  }
};

template <>
struct StateCodec<overlay::PendingCommit> {
  using PendingCommit = overlay::PendingCommit;

  static std::unique_ptr<PendingCommit> create(StateArchive& archive, const PendingCommit* saved) {
    auto request = archive.transfer_argument("request", saved, &PendingCommit::request_);
    return archive.should_create() ? std::make_unique<PendingCommit>(std::move(request)) : nullptr;
  }

  // No cancellation runs during a handover.
  static void transfer(StateArchive& archive, PendingCommit& self) THREAD_ANNOTATION(no_thread_safety_analysis) {
    TRANSFER_MEMBER(outcome_);
  }
};

// It only explains a slow flush in the log.
template <>
struct StateCodec<store::PutTrace> {
  static void transfer(StateArchive&, store::PutTrace&) {}
};

// Not carried: prefetch_count_, last_compaction_check_time_.
template <>
struct StateCodec<overlay::RevisionCommitter> {
  // No fold or commit runs during a handover.
  static void transfer(StateArchive& archive, overlay::RevisionCommitter& self)
      THREAD_ANNOTATION(no_thread_safety_analysis) {
    TRANSFER_MEMBER(folded_);
    // Not carried: max_step_count_, whose loss extends a timeout once.
  }
};

// Not carried: uploader_ is idle.
template <>
struct StateCodec<overlay::WritePipeline> {
  static void transfer(StateArchive& archive, overlay::WritePipeline& self) {
    archive.transfer_field("committer", *self.committer_);
    self.state_->update([&](overlay::WriteState& state) {
      if (state.permanent_error && state.layers.has_staged_layers()) {
        archive.record_failure(std::format("inode {} has unsynced writes that cannot be uploaded ({}); close it first",
                                           state.base_commit.inode_id, state.permanent_error->message));
      }
      if (state.is_fold_scheduled) archive.record_failure("a fold is running");
      archive.transfer_field("state", state);
    });
  }
};

// Needs the Overlay and the file's CommitFunction as contexts.
// Not carried: reader_ has only the state of read-ahead, and read_interruption_source_ and discard_count_ concern only
// running calls.
template <>
struct StateCodec<overlay::OpenFile> {
  using OpenFile = overlay::OpenFile;

  static std::unique_ptr<OpenFile> create(StateArchive& archive, const OpenFile* saved) {
    metadata::PinnedInode base;
    if (saved != nullptr) {
      base.inode.id = const_cast<OpenFile*>(saved)->get_pipeline()->get_state().access(
          [](const overlay::WriteState& state) { return state.base_commit.inode_id; });
    }
    archive.transfer_field("inode_id", base.inode.id);
    if (!archive.should_create()) return nullptr;
    return std::make_unique<OpenFile>(archive.get_context<overlay::Overlay>(), std::move(base),
                                      archive.get_context<overlay::CommitFunction>());
  }

  static void transfer(StateArchive& archive, OpenFile& self) {
    archive.transfer_field("pipeline_", *self.get_pipeline());
    bool is_abandoned = self.stop_source_.stop_requested();
    archive.transfer_field("is_abandoned", is_abandoned);
    if (is_abandoned) self.abandon();
  }
};

}  // namespace sparsefs
