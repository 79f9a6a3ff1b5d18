#pragma once

#include "metadata/history/unsynced_writes.h"
#include "overlay/open_file.h"

// With `commit=fsync`, a close stores a draft. If that is a first save, the release of the file's last writable handle
// publishes it (docs/policies.md). Other hosts learn of it by its metadata::UnsyncedWrite.

namespace sparsefs::vfs {

// How long after a close other hosts wait for its publication. It does not come while a duplicate is open.
inline constexpr Duration kPublicationTimeout{5000};

// False if no save of the file can be a first one.
bool may_have_first_save(const metadata::Inode& inode);
// Whether the uncommitted changes of `file` may replace `head`, their base, without an fsync. `writes` are the keys of
// the file, and `mount_name` is the UnsyncedWrite::host_name of this mount.
bool is_first_save(const overlay::FileState& file, const metadata::Head& head,
                   std::span<const metadata::UnsyncedWrite> writes, std::string_view mount_name);
// Whether `write` is a closed and unsynced edit of `head`, a first save that nothing has confirmed. That head may then
// only be the layout which the edit has filled. `writes` are keys of any files.
bool is_edit_of_first_save(const metadata::UnsyncedWrite& write, const metadata::Head& head,
                           std::span<const metadata::UnsyncedWrite> writes);
// Whether that holds for any key of `inode`.
Result<bool> has_edit_of_first_save(etcd::KeyValueStore& etcd, const metadata::Inode& inode,
                                    const CallContext& context);
// Returns another mount's write that the file would lack if that of `own_write` were published, or null.
const metadata::UnsyncedWrite* find_other_part(std::span<const metadata::UnsyncedWrite> writes,
                                               const metadata::UnsyncedWrite& own_write);

using UnsyncedWriteLister = std::function<Result<std::vector<metadata::UnsyncedWrite>>()>;

// Calls `list_writes` until no write is about to be published, for kPublicationTimeout at most. Until
// `open_save_deadline`, also waits for the writes of files that are still open. Returns the last result.
Result<std::vector<metadata::UnsyncedWrite>> wait_for_publications(const UnsyncedWriteLister& list_writes,
                                                                   const CallContext& context,
                                                                   Deadline open_save_deadline = {});
// The same for one file that was just read. Returns whether its head may have moved since.
Result<bool> wait_for_new_head(etcd::KeyValueStore& etcd, const metadata::Inode& inode, const CallContext& context,
                               Deadline open_save_deadline = {});

}  // namespace sparsefs::vfs
