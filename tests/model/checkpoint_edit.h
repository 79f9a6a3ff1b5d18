#pragma once

#include <span>

#include "model/head_model.h"

namespace sparsefs::model {

enum class ChangeKind { kWrite, kTruncation, kStore };

struct Change {
  ChangeKind kind = ChangeKind::kWrite;
  uint64_t offset = 0;  // Of the first byte that it replaces or removes. UINT64_MAX if a truncation removes none.
};

struct Edit {
  const Bytes& base;
  Certainty is_base_synced;
  std::span<const Change> changes;
  const Bytes& contents;
  Certainty is_locked;
  bool are_zeros_holes = false;  // Otherwise a zero in `base` may be data.
};

// Whether the death of a writer must keep `edit` from becoming the head; see "Unfinished saves" in docs/semantics.md.
Certainty is_checkpoint_edit(const Edit& edit);

}  // namespace sparsefs::model
