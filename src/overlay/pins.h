#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "base/timed_mutex.h"
#include "format/extent_tree.h"
#include "metadata/session/session.h"

namespace sparsefs::overlay {

struct SavedLazyPin;
struct FileTables;
struct SavedCommit;

// The arguments and the result of one ExtentTrees::compose().
struct ComposedTree {
  format::Revision base;
  std::vector<format::RangeEdit> edits;
  format::Revision result;
};

// An upload pin that the first upload creates. Thread-safe.
class LazyUploadPin {
 public:
  Result<format::UploadId> get_upload_id(metadata::Session& session, const CallContext& context) EXCLUDES(mutex_);
  // Returns null if nothing was uploaded under this pin.
  std::shared_ptr<metadata::UploadPin> find_pin() const { return pin_; }

  // Adds the pin of a revision whose chunks replace uploads. Fails if it has another such pin.
  bool try_set_reference_pin(const std::shared_ptr<metadata::BasePin>& pin);
  std::shared_ptr<metadata::BasePin> find_reference_pin() const { return reference_pin_; }

  // The new nodes of `tree` are durable under this pin. The chunks of its edits need not be.
  void set_composed_tree(ComposedTree tree);
  // Returns the result of that tree if it was composed from the same arguments.
  std::optional<format::Revision> find_composed_tree(const format::Revision& base,
                                                     std::span<const format::RangeEdit> edits, uint64_t size) const;

  // For a handover.
  SavedLazyPin export_state(FileTables& tables) const;
  void import_state(const SavedLazyPin& saved, const FileTables& tables);

 private:
  TimedMutex mutex_;  // Held while the pin is created.
  std::atomic<std::shared_ptr<metadata::UploadPin>> pin_;
  std::atomic<std::shared_ptr<metadata::BasePin>> reference_pin_;
  std::atomic<std::shared_ptr<const ComposedTree>> composed_tree_;
};

// The source of a clone, or an uncommitted tree.
struct PinnedRevision {
  format::Revision revision;
  std::shared_ptr<metadata::BasePin> pin;

  bool operator==(const PinnedRevision&) const = default;
};

// What keeps the chunks of some uncommitted ranges from collection, apart from the pin of the file's base.
struct PinSet {
  std::vector<std::shared_ptr<LazyUploadPin>> uploads;
  std::vector<PinnedRevision> revisions;

  void merge(const PinSet& other);
  std::vector<std::shared_ptr<metadata::UploadPin>> list_upload_pins() const;
  std::vector<std::shared_ptr<metadata::BasePin>> list_revision_pins() const;
};

// A commit from its first attempt on. It may have been applied, so it is repeated as it is, or cancelled. Thread-safe.
class PendingCommit {
 public:
  // `outcome` is the result of an earlier cancel().
  explicit PendingCommit(metadata::CommitRequest request,
                         std::optional<std::optional<metadata::CommitResult>> outcome = std::nullopt)
      : request_(std::move(request)), outcome_(outcome) {}

  const metadata::CommitRequest& get_request() const { return request_; }
  // After success the commit can no longer apply. Returns its result if it had applied.
  Result<std::optional<metadata::CommitResult>> cancel(metadata::Session& session, const CallContext& context)
      EXCLUDES(mutex_);

  // For a handover.
  SavedCommit export_state(FileTables& tables) const;

 private:
  const metadata::CommitRequest request_;
  TimedMutex mutex_;  // Held during the cancellation.
  std::optional<std::optional<metadata::CommitResult>> outcome_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::overlay
