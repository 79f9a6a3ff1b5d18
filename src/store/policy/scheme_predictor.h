#pragma once

#include <map>

#include "base/mutex.h"
#include "store/cluster/fragment.h"

namespace sparsefs::store {

// Predicts the scheme under which a chunk is stored. A wrong prediction costs a search. The hint of a reference never
// changes, but repair converts chunks, so the prediction is the scheme of the last chunk with that hint. Thread-safe.
class SchemePredictor {
 public:
  // `configured_scheme` is the first prediction for references without a hint.
  explicit SchemePredictor(ErasureScheme configured_scheme) : schemes_by_hint_{{get_hint({}), configured_scheme}} {}

  ErasureScheme predict_scheme(const format::ChunkRef& chunk) const EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    const auto entry = schemes_by_hint_.find(get_hint(chunk));
    return entry == schemes_by_hint_.end() ? get_hint(chunk) : entry->second;
  }

  void record_layout(const ChunkLayout& layout) EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    schemes_by_hint_[get_hint(layout.chunk)] = layout.scheme;
  }

 private:
  static ErasureScheme get_hint(const format::ChunkRef& chunk) {
    const format::SchemeHint hint = chunk.scheme_hint;
    return hint.is_known() ? ErasureScheme{hint.data_fragments, hint.parity_fragments} : ErasureScheme{0, 0};
  }

  mutable Mutex mutex_;
  std::map<ErasureScheme, ErasureScheme> schemes_by_hint_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::store
