#pragma once

#include "overlay/write_pipeline.h"

namespace sparsefs::overlay {

// Uncommitted changes that an OpenFile has given up. They are independent of that file, but must not outlive the
// Overlay. Destruction cancels their uploads, and frees their staging space and pins.
class DiscardedChanges {
 public:
  explicit DiscardedChanges(std::shared_ptr<WritePipeline> pipeline) : pipeline_(std::move(pipeline)) {}
  ~DiscardedChanges() { pipeline_->get_state().cancel(); }
  DiscardedChanges(const DiscardedChanges&) = delete;
  DiscardedChanges& operator=(const DiscardedChanges&) = delete;

  // Adds the base with all the changes to the file's history, without moving the head. First cancels a commit whose
  // outcome is unknown; if that commit had applied and has every change, it succeeds without a draft. Gives up when
  // `context` expires, and at once if the store is full. Call it at most once.
  // If the file was removed, the draft goes to the file that has `fallback.name`, unless that is empty.
  // Returns the sequence of the draft, or 0 without one.
  Result<etcd::Sequence> save_draft(const CallContext& context, const metadata::CommitFallback& fallback = {},
                                    DraftTimeout timeout = DraftTimeout::kFixed) {
    return pipeline_->save_draft(context, fallback, timeout);
  }
  // See WriteState::check_upload_access(). May be called during save_draft().
  Status check_upload_access(SteadyClock::time_point start) const {
    return pipeline_->get_state().access([&](const WriteState& state) { return state.check_upload_access(start); });
  }

 private:
  const std::shared_ptr<WritePipeline> pipeline_;
};

}  // namespace sparsefs::overlay
