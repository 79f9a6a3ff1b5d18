#include "model/checkpoint_edit.h"

#include <algorithm>
#include <ranges>

namespace sparsefs::model {
namespace {

Certainty changes_committed_data(const Edit& edit) {
  for (const auto [old_byte, new_byte] : std::views::zip(edit.base, edit.contents)) {
    if (old_byte != '\0' && old_byte != new_byte) return true;
  }
  // On a base with no hole, a rewrite of equal bytes may count as a change.
  return kUnknown & (!edit.are_zeros_holes || !edit.base.contains('\0'));
}

// One that removes nothing and leaves the size as it was may be ignored.
Certainty has_truncation(std::span<const Change> changes, uint64_t base_size) {
  Certainty result;
  for (const Change& change : changes) {
    if (change.kind == ChangeKind::kTruncation) result = result | kUnknown | (change.offset < base_size);
  }
  return result;
}

}  // namespace

Certainty is_checkpoint_edit(const Edit& edit) {
  const uint64_t base_size = edit.base.size();
  if (std::ranges::all_of(edit.changes, [&](const Change& change) { return change.offset >= base_size; })) return false;
  if (edit.contents.size() != base_size) return edit.is_base_synced;
  return edit.is_base_synced |
         (changes_committed_data(edit) & !(has_truncation(edit.changes, base_size) | edit.is_locked));
}

}  // namespace sparsefs::model
