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

// The entry that a path leads to now.
struct PathName {
  uint64_t hash = 0;  // See hash_name().
  etcd::Sequence creation_sequence = 0;
  etcd::Sequence directory_sequence = 0;  // Since which its directory has had its path.
};

// Removes the segments that were replaced under another path, before their file came to this one. Returns a lower
// bound of the sequence from which the oldest remaining one had the path.
etcd::Sequence remove_foreign_segments(std::vector<HistorySegment>& segments, const PathName& name,
                                       ReaderPosition reader);

// Returns the revisions that the reader lacks, oldest first, with positions after its cursor. The path has led to
// `file` since `name_sequence`, and `segments` are that file's. `first_sequence` is the result of
// remove_foreign_segments().
std::vector<PathRevision> list_new_revisions(const Inode& file, etcd::Sequence name_sequence,
                                             std::span<const HistorySegment> segments, ReaderPosition reader,
                                             etcd::Sequence first_sequence = 0);

}  // namespace sparsefs::metadata
