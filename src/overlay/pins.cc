#include "overlay/pins.h"

#include <algorithm>

namespace sparsefs::overlay {
namespace {

template <typename Element>
void append_missing(std::vector<Element>& target, const std::vector<Element>& source) {
  for (const Element& element : source) {
    if (!std::ranges::contains(target, element)) target.push_back(element);
  }
}

}  // namespace

Result<format::UploadId> LazyUploadPin::get_upload_id(metadata::Session& session, const CallContext& context) {
  while (!mutex_.try_lock_briefly()) TRY(metadata::check_context(context, "waiting for an upload pin"));
  const TimedMutexLock lock(mutex_, std::adopt_lock);
  if (!pin_.load()) pin_ = TRY(session.create_upload_pin(context));
  return pin_.load()->get_upload_id();
}

void PinSet::merge(const PinSet& other) {
  append_missing(uploads, other.uploads);
  append_missing(revisions, other.revisions);
}

std::vector<std::shared_ptr<metadata::UploadPin>> PinSet::list_upload_pins() const {
  std::vector<std::shared_ptr<metadata::UploadPin>> pins;
  for (const auto& upload : uploads) {
    if (auto pin = upload->find_pin()) pins.push_back(std::move(pin));
  }
  return pins;
}

std::vector<std::shared_ptr<metadata::BasePin>> PinSet::list_revision_pins() const {
  std::vector<std::shared_ptr<metadata::BasePin>> pins(revisions.size());
  std::ranges::transform(revisions, pins.begin(), &PinnedRevision::pin);
  return pins;
}

Result<std::optional<metadata::CommitResult>> PendingCommit::cancel(metadata::Session& session,
                                                                    const CallContext& context) {
  while (!mutex_.try_lock_briefly()) TRY(metadata::check_context(context, "waiting for the cancellation of a commit"));
  const TimedMutexLock lock(mutex_, std::adopt_lock);
  if (!outcome_) outcome_.emplace(TRY(session.cancel_commit(request_, context)));
  return *outcome_;
}

}  // namespace sparsefs::overlay
