#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "base/state_codec.h"
#include "base/timed_mutex.h"
#include "metadata/session/session.h"

namespace sparsefs::overlay {

// An upload pin that the first upload creates. Thread-safe.
class LazyUploadPin {
 public:
  Result<format::UploadId> get_upload_id(metadata::Session& session, const CallContext& context) EXCLUDES(mutex_);
  // Returns null if nothing was uploaded under this pin.
  std::shared_ptr<metadata::UploadPin> find_pin() const { return pin_; }

 private:
  friend StateCodec<LazyUploadPin>;

  TimedMutex mutex_;  // Held while the pin is created.
  std::atomic<std::shared_ptr<metadata::UploadPin>> pin_;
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
  explicit PendingCommit(metadata::CommitRequest request) : request_(std::move(request)) {}

  const metadata::CommitRequest& get_request() const { return request_; }
  // After success the commit can no longer apply. Returns its result if it had applied.
  Result<std::optional<metadata::CommitResult>> cancel(metadata::Session& session, const CallContext& context)
      EXCLUDES(mutex_);

 private:
  friend StateCodec<PendingCommit>;

  const metadata::CommitRequest request_;
  TimedMutex mutex_;  // Held during the cancellation.
  std::optional<std::optional<metadata::CommitResult>> outcome_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::overlay
