#pragma once

#include <map>

#include "metadata/records.h"

// A file's history consists of segments. Its own segment holds the commits to its inode. A rename over another file
// adds that file's segments by links, so no entry moves, and the cost does not depend on the length of a history.
namespace sparsefs::metadata {

struct HistoryLink {
  InodeId owner_id = 0;  // The file, or another of its segments.
  InodeId segment_id = 0;
  etcd::Sequence sequence = 0;  // Of the rename; it orders the segments.
  // Who could read the segment before the rename. Absent if that preceded format version 4.
  std::optional<Permissions> permissions;
  // Of the entry at which the segment was replaced. 0 if it is unknown: release 0.5.0 neither writes nor keeps it.
  uint64_t name_hash = 0;
};
uint64_t hash_name(const EntryName& name);
// Returns the permissions of entries that had `permissions` when a file with `limit` was replaced.
std::optional<Permissions> inherit_permissions(const std::optional<Permissions>& permissions,
                                               const std::optional<Permissions>& limit);
etcd::Put make_link_put(const HistoryLink& link);
Result<HistoryLink> decode_link(const etcd::KeyValue& key);

struct StoredHistoryEntry {
  HistoryEntry entry;
  std::string key;
  etcd::Sequence mod_revision = 0;
};

struct HistorySegment {
  HistoryLink link;                            // The file's own segment has only `segment_id`.
  std::vector<StoredHistoryEntry> entries;     // Newest first.
  etcd::Sequence trimmed_head_revision = 0;    // The mod_revision of keys::format_trimmed_head.
  std::optional<etcd::Sequence> trimmed_head;  // Its value. A retained synced revision may be older.
};

std::string encode_trimmed_head(etcd::Sequence sequence);

// Returns the file's own segment and then the others, the last replaced first, as of `revision` (0: now). A segment
// comes before those that it links to, and its permissions limit theirs and those of its entries.
Result<std::vector<HistorySegment>> read_history_segments(etcd::KeyValueStore& etcd, InodeId id,
                                                          etcd::Sequence revision, const CallContext& context);
// Returns the entries of those segments in that order, each sequence once.
Result<std::vector<StoredHistoryEntry>> read_history(etcd::KeyValueStore& etcd, InodeId id, etcd::Sequence revision,
                                                     const CallContext& context);

// Maps each linked segment to the inode whose history includes it. Reads every link.
Result<std::map<InodeId, InodeId>> read_segment_owners(etcd::KeyValueStore& etcd, const CallContext& context);

}  // namespace sparsefs::metadata
