#pragma once

#include "metadata/history/history.h"
#include "metadata/session/update_applier.h"

// Gives a new file the whole history of the file that it replaces, in as many transactions as that needs.
namespace sparsefs::metadata {

// The commit ID of a head that a new inode has taken over from its predecessor, with its sequence.
std::string format_inherited_commit_id(etcd::Sequence sequence);
// Whether `stored` is such a head, or a copy of one. Several inodes have then had that commit.
bool is_inherited_commit(const StoredHistoryEntry& stored);

struct EntryCopy {
  StoredHistoryEntry source;
  HistoryLink link;  // Of the segment that gets the copy. Without `owner_id`, that is a file's own segment.
};

// Returns the copies that list in the order of `history`, which was read at `sequence`, in the history of `owner_id`.
std::vector<EntryCopy> plan_history_copy(std::span<const StoredHistoryEntry> history, InodeId owner_id,
                                         etcd::Sequence sequence, const std::optional<Permissions>& permissions);

// Adds the first `copies` to `update`, up to `max_write_count` writes in all, and returns their number. The update
// fails if one of their sources has changed.
size_t add_entry_copies(std::span<const EntryCopy> copies, size_t max_write_count, Update& update);

// Reads the sources of `copies` again, and leaves out those that were trimmed.
Result<std::vector<EntryCopy>> refresh_entry_copies(etcd::KeyValueStore& etcd, std::span<const EntryCopy> copies,
                                                    const CallContext& context);

}  // namespace sparsefs::metadata
