#pragma once

// The open files of a mount in a handover. Overlay::drain_staging() must have returned true: unsynced writes are
// carried as references to chunks in the store, with their pins.

#include "metadata/session/saved_session.h"
#include "overlay/open_file.h"

namespace sparsefs::overlay {

struct SavedPinnedRevision {
  format::Revision revision;
  ObjectIndex base_pin = 0;
};

struct SavedPinSet {
  std::vector<ObjectIndex> lazy_pins;
  std::vector<SavedPinnedRevision> revisions;
};

struct SavedRange {
  ByteRange range;
  std::optional<StoredBytes> bytes;  // Absent for zeros.
};

// The fields of the next three are those of PinnedTree, Fold and an epoch of LayerStack.
struct SavedTree {
  format::Revision revision;
  SavedPinSet pins;
};

struct SavedFold {
  std::vector<SavedRange> ranges;
  SavedPinSet pins;
  uint64_t size = 0;
  uint64_t stored_bytes = 0;
  ObjectIndex lazy_pin = 0;
  bool has_garbage = false;
};

struct SavedEpoch {
  ChangeNumber last_change = 0;
  uint64_t size = 0;
  uint64_t first_changed_offset = 0;
  std::vector<SavedRange> ranges;
  SavedPinSet pins;
  uint64_t live_bytes = 0;
  uint64_t garbage_bytes = 0;
  ObjectIndex lazy_pin = 0;
  std::optional<Timestamp> mtime;
  ObjectIndex lazy_garbage_pin = 0;
  bool was_emptied = false;
};

struct SavedLayers {
  format::Revision base;
  std::vector<SavedTree> trees;
  std::optional<SavedFold> fold;
  std::vector<SavedEpoch> epochs;
  SavedPinSet active_pins;
  uint64_t last_layer_id = 0;
  ChangeNumber committed_change = 0;
  ChangeNumber last_truncation = 0;
  ChangeNumber last_truncation_to_zero = 0;
  ObjectIndex pending_commit = 0;
  bool is_unlinked = false;
  RangeSet folded_ranges;
  bool are_folded_ranges_known = true;
};

struct SavedFile {
  WriteRecord record;
  SavedLayers layers;
  ObjectIndex base_pin = 0;
  ObjectIndex discarded_commit = 0;
  ObjectIndex moved_append_pin = 0;
  RevisionCommitter::FoldTotals folded;
  bool is_abandoned = false;
};

struct SavedCommit {
  metadata::CommitRequest request;
  ObjectIndex base_pin = 0;
  std::vector<ObjectIndex> upload_pins;
  std::vector<ObjectIndex> source_pins;
  std::optional<std::optional<metadata::CommitResult>> outcome;  // Of its cancellation.
};

struct SavedLazyPin {
  ObjectIndex upload_pin = 0;
  ObjectIndex reference_pin = 0;
};

// The objects to which a SavedFile refers, besides the pins of the session.
struct SavedOverlay {
  std::vector<SavedLazyPin> lazy_pins;
  std::vector<SavedCommit> commits;
};

struct FileTables : metadata::PinTables {
  ObjectTable<LazyUploadPin> lazy_pins;
  ObjectTable<PendingCommit> commits;
};

// Follows the export of every file, and precedes metadata::export_session().
SavedOverlay export_overlay(FileTables& tables);
// Follows metadata::import_session(), and precedes the import of every file.
void import_overlay(const SavedOverlay& saved, FileTables& tables);

}  // namespace sparsefs::overlay
