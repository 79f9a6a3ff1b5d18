#include "metadata/watch/path_timeline.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "metadata/history/history_copy.h"

namespace sparsefs::metadata {
namespace {

// Oldest first. It leaves out a synced revision that is retained behind a gap.
std::vector<HistoryEntry> list_heads(const Inode& file, std::span<const HistorySegment> segments) {
  std::vector<HistoryEntry> heads;
  std::set<etcd::Sequence> sequences;
  for (const HistorySegment& segment : segments) {
    for (const StoredHistoryEntry& stored : segment.entries) {
      const etcd::Sequence sequence = stored.entry.head.sequence;
      if (stored.entry.was_head && sequence > segment.trimmed_head.value_or(0) && sequences.insert(sequence).second) {
        heads.push_back(stored.entry);
      }
    }
  }
  std::ranges::reverse(heads);
  // A file without a commit has emptied the path by a rename.
  if (!heads.empty() && heads.back().inode_id != file.id) heads.push_back({.head = file.head, .inode_id = file.id});
  return heads;
}

// For a replaced file, the history has only a lower bound of the rename that gave it the path. So a reader can be taken
// to have one revision too many, and none is ever repeated.
std::vector<PathRevision> assign_positions(std::span<const HistoryEntry> heads, InodeId file_id,
                                           etcd::Sequence name_sequence, etcd::Sequence first_sequence) {
  std::vector<PathRevision> revisions;
  etcd::Sequence start_sequence = first_sequence;  // From which the inode of `entry` had the path.
  for (const HistoryEntry& entry : heads) {
    if (!revisions.empty() && revisions.back().entry.inode_id != entry.inode_id) {
      start_sequence = std::max(revisions.back().entry.end_sequence, revisions.back().position);
    }
    const etcd::Sequence position = entry.inode_id == file_id
                                        ? std::max(entry.head.sequence, name_sequence)
                                        : std::min(std::max(entry.head.sequence, start_sequence), name_sequence);
    revisions.push_back({entry, position});
  }
  return revisions;
}

// `entry` is a head in `segments`. Without the reader's inode, a sequence that two files have identifies neither.
bool is_head_of_reader(const HistoryEntry& entry, std::span<const HistorySegment> segments, ReaderPosition reader) {
  if (entry.head.sequence != reader.head_sequence) return false;
  const auto is_inherited = [&](const StoredHistoryEntry& stored) {
    return stored.entry.head.sequence == entry.head.sequence && is_inherited_commit(stored);
  };
  if (std::ranges::any_of(segments | std::views::transform(&HistorySegment::entries) | std::views::join, is_inherited))
    return true;
  if (reader.head_inode_id != 0) return entry.inode_id == reader.head_inode_id;
  return std::ranges::none_of(segments | std::views::transform(&HistorySegment::entries) | std::views::join,
                              [&](const StoredHistoryEntry& other) {
                                return other.entry.head.sequence == entry.head.sequence &&
                                       other.entry.inode_id != entry.inode_id;
                              });
}

}  // namespace

// A segment from before the directory had its path was at this path only in a directory that an edit has replaced, or
// if a metadata restore has rewritten the entries. The reader's revision is the evidence for that.
etcd::Sequence remove_foreign_segments(std::vector<HistorySegment>& segments, const PathName& name,
                                       ReaderPosition reader) {
  const auto has_head_of_reader = [&](const HistorySegment& segment) {
    return std::ranges::any_of(segment.entries, [&](const StoredHistoryEntry& stored) {
      return stored.entry.head.sequence == reader.head_sequence;
    });
  };
  const bool continues_reader = std::ranges::any_of(segments, has_head_of_reader);
  std::erase_if(segments, [&](const HistorySegment& segment) {
    const HistoryLink& link = segment.link;
    if (link.name_hash == 0 || has_head_of_reader(segment)) return false;
    return link.sequence >= name.directory_sequence ? link.name_hash != name.hash : !continues_reader;
  });
  const etcd::Sequence first_sequence = std::max(name.creation_sequence, name.directory_sequence);
  return !continues_reader && first_sequence <= segments.back().link.sequence ? first_sequence : 0;
}

std::vector<PathRevision> list_new_revisions(const Inode& file, etcd::Sequence name_sequence,
                                             std::span<const HistorySegment> segments, ReaderPosition reader,
                                             etcd::Sequence first_sequence) {
  const std::vector<PathRevision> revisions =
      assign_positions(list_heads(file, segments), file.id, name_sequence, first_sequence);
  auto next = std::ranges::find_if(
      revisions, [&](const PathRevision& revision) { return is_head_of_reader(revision.entry, segments, reader); });
  std::optional<HistoryEntry> previous;
  if (next != revisions.end()) {
    previous = (next++)->entry;
  } else {
    const auto is_new = [&](const PathRevision& revision) { return revision.position > reader.cursor; };
    next = std::ranges::find_if(revisions, is_new);
    if (name_sequence <= reader.cursor && next != revisions.begin()) {
      // The reader is behind its cursor if the file has refused it for a while.
      const HistoryEntry& last = std::prev(next)->entry;
      if (reader.head_inode_id != 0 || (reader.head_sequence != 0 && reader.head_sequence < last.head.sequence)) {
        --next;
      } else if (last.inode_id == file.id) {
        previous = last;
      }
    }
  }
  // The commits of a temporary file before its rename never had the path. Those of the reader's own file did.
  const InodeId known_id = previous ? previous->inode_id : 0;
  std::vector<PathRevision> new_revisions;
  for (; next != revisions.end(); ++next) {
    const auto successor = std::next(next);
    const bool precedes_rename = successor != revisions.end() && successor->position == next->position &&
                                 successor->entry.inode_id == next->entry.inode_id;
    if (precedes_rename && next->entry.inode_id != known_id) continue;
    new_revisions.push_back(
        {next->entry, std::max(next->position, reader.cursor + 1), std::exchange(previous, next->entry)});
  }
  return new_revisions;
}

}  // namespace sparsefs::metadata
