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

// The comparison of chunk references ignores it, but a wrong hint would slow every read of the chunk.
std::pair<uint8_t, uint8_t> get_scheme(const format::RangeEdit& edit) {
  const format::SchemeHint hint = edit.chunk.value_or(format::ChunkRef()).scheme_hint;
  return {hint.data_fragments, hint.parity_fragments};
}

}  // namespace

Result<format::UploadId> LazyUploadPin::get_upload_id(metadata::Session& session, const CallContext& context) {
  auto ownership = TRY(mutex_.lock(context));
  const TimedMutexLock lock(mutex_, std::move(ownership));
  if (!pin_.load()) pin_ = TRY(session.create_upload_pin(context));
  return pin_.load()->get_upload_id();
}

bool LazyUploadPin::try_set_reference_pin(const std::shared_ptr<metadata::BasePin>& pin) {
  std::shared_ptr<metadata::BasePin> previous;
  return reference_pin_.compare_exchange_strong(previous, pin) || previous == pin;
}

void LazyUploadPin::set_composed_tree(ComposedTree tree) {
  composed_tree_ = std::make_shared<const ComposedTree>(std::move(tree));
}

std::optional<format::Revision> LazyUploadPin::find_composed_tree(const format::Revision& base,
                                                                  std::span<const format::RangeEdit> edits,
                                                                  uint64_t size) const {
  const auto is_same_edit = [](const format::RangeEdit& left, const format::RangeEdit& right) {
    const auto& [range, chunk, chunk_offset, origin] = left;
    return range == right.range && chunk == right.chunk && chunk_offset == right.chunk_offset &&
           origin == right.origin && get_scheme(left) == get_scheme(right);
  };
  const std::shared_ptr<const ComposedTree> tree = composed_tree_;
  if (!tree || tree->base != base || tree->result.size != size) return std::nullopt;
  return std::ranges::equal(tree->edits, edits, is_same_edit) ? std::optional(tree->result) : std::nullopt;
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
  for (const auto& upload : uploads) {
    if (auto pin = upload->find_reference_pin()) append_missing(pins, {std::move(pin)});
  }
  return pins;
}

Result<std::optional<metadata::CommitResult>> PendingCommit::cancel(metadata::Session& session,
                                                                    const CallContext& context) {
  auto ownership = TRY(mutex_.lock(context));
  const TimedMutexLock lock(mutex_, std::move(ownership));
  if (!outcome_) outcome_.emplace(TRY(session.cancel_commit(request_, context)));
  return *outcome_;
}

}  // namespace sparsefs::overlay
