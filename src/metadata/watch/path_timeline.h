#pragma once

#include "metadata/history/history.h"

// Which revisions a path has had, from the history of the file that has it now. No I/O.
namespace sparsefs::metadata {

struct PathRevision {
  HistoryEntry entry;
  etcd::Sequence position = 0;  // The commit or the rename that gave it the path.
  // What the reader has until then. Absent if that is unknown or no longer retained.
  std::optional<HistoryEntry> previous;
};

// What a reader knows about a path.
struct ReaderPosition {
  etcd::Sequence cursor = 0;  // It has every revision that the path had until then.
  // The last of those, or 0 if it is unknown. It takes precedence if it is retained.
  etcd::Sequence head_sequence = 0;
  // The inode of that revision, or 0 if it is unknown. The files of one directory edit share a sequence.
  InodeId head_inode_id = 0;
};

// Returns the revisions that the reader lacks, oldest first, with positions after its cursor. The path has led to
// `file` since `name_sequence`, and `segments` are that file's.
std::vector<PathRevision> list_new_revisions(const Inode& file, etcd::Sequence name_sequence,
                                             std::span<const HistorySegment> segments, ReaderPosition reader);

}  // namespace sparsefs::metadata
