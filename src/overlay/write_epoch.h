#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "format/revision.h"
#include "metadata/session.h"
#include "overlay/dirty_range_map.h"

namespace sparsefs::overlay {

// Its contents are final; each upload only turns staged ranges into stored ones.
struct SealedLayer {
  DirtyRangeMap ranges;
  size_t pending_chunk_count = 0;
};

// A committed revision of another file whose extents were cloned.
struct CloneSource {
  format::Revision revision;
  std::shared_ptr<metadata::BasePin> pin;
};

// The changes to a file between two cuts. Guarded by the mutex of its OpenFile.
struct WriteEpoch {
  uint64_t number = 0;
  uint64_t size = 0;
  bool is_modified = false;
  size_t flusher_count = 0;  // Live Cut objects that end with this epoch.

  std::deque<std::shared_ptr<SealedLayer>> sealed_layers;  // Oldest first.
  DirtyRangeMap uploaded;                                  // Below the sealed layers; has no staged range.

  std::shared_ptr<metadata::UploadPin> upload_pin;
  bool is_creating_upload_pin = false;
  // Of earlier epochs whose flush failed, and which are committed together with this one.
  std::vector<std::shared_ptr<metadata::UploadPin>> inherited_upload_pins;
  std::vector<CloneSource> clone_sources;

  std::vector<std::shared_ptr<metadata::UploadPin>> list_upload_pins() const {
    auto pins = inherited_upload_pins;
    if (upload_pin) pins.push_back(upload_pin);
    return pins;
  }

  // Moves the oldest layers into `uploaded` once they have no pending chunk.
  void merge_uploaded_layers() {
    for (; !sealed_layers.empty() && sealed_layers.front()->pending_chunk_count == 0; sealed_layers.pop_front()) {
      sealed_layers.front()->ranges.visit({0, format::kMaxFileSize}, [&](ByteRange range, DirtyValue value) {
        uploaded.assign(range, std::move(value));
      });
    }
  }
};

}  // namespace sparsefs::overlay
