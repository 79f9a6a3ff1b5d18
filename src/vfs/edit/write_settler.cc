#include "vfs/edit/write_settler.h"

#include <ranges>

#include "metadata/history/history.h"
#include "metadata/history/unsynced_writes.h"
#include "metadata/keys.h"
#include "metadata/namespace/subtree_files.h"
#include "metadata/records.h"
#include "metadata/session/pin_registry.h"
#include "net/retry.h"
#include "vfs/flush/file_committer.h"

namespace sparsefs::vfs {
namespace {

using metadata::UnsyncedCause;
namespace keys = metadata::keys;

// A host releases the pin of a closed file in the background. It cannot be told from a host that is still writing, or
// that has crashed with unsynced writes.
constexpr Duration kCloseTimeout{10000};
constexpr size_t kFilesPerRead = 32;
constexpr size_t kMaxLocatedFileCount = 64;

std::set<InodeId> list_ids(std::span<const EditedFile> files) {
  return files | std::views::transform(&EditedFile::id) | std::ranges::to<std::set>();
}

// In a working copy nothing excuses a loss. A clone may have been saved again since.
bool is_merge(const EditCall& call) { return call.edit.part_count == 0; }

std::unexpected<Error> make_loss_error(InodeId id, std::string_view host_name) {
  return make_error(ErrorCode::kIo, "host {} has writes to inode {} that were not committed",
                    metadata::quote_name(host_name), id);
}

Result<std::string> read_session_id(const EditCall& call) {
  const auto lease = TRY(call.services.session.pin_head(call.edit.get_lease_id(), {}, call.make_context()));
  return lease.pin->get_state().handle->get_registration().session_id;
}

Status flush_local_files(const EditCall& call, const std::set<InodeId>& ids) {
  FileCommitter& committer = call.mount.committer;
  TRY(committer.check_not_stopped());
  std::vector<KernelInodePointer> nodes = call.mount.inodes.list_open_nodes();
  std::erase_if(nodes, [&](const KernelInodePointer& node) {
    return node->is_virtual() || !ids.contains(call.mount.inodes.get_inode(*node).id);
  });
  // Read permission must not commit the unfinished changes of another user.
  const auto is_read_only = [&](const KernelInodePointer& node) {
    const Inode inode = call.mount.inodes.get_inode(*node);
    return inode.uid != call.caller.uid && !call.checker.has_access(inode.get_permissions(), S_IWOTH);
  };
  for (const KernelInodePointer& node : nodes | std::views::filter(is_read_only)) {
    if (call.may_have_changes(*node))
      return make_loss_error(call.mount.inodes.get_inode(*node).id, call.services.host_name);
  }
  std::erase_if(nodes, is_read_only);
  // A flush can report a discard, which removes its entry.
  const auto check_discards = [&]() -> Status {
    for (const InodeId id : ids) {
      const std::optional<DiscardEntry> entry = committer.get_discards().find_entry(id);
      if (entry && !(is_merge(call) && entry->facts.was_written_since)) {
        return make_loss_error(id, call.services.host_name);
      }
    }
    return {};
  };
  TRY(check_discards());
  TRY(call.mount.pool.run_parallel(nodes.size(), kEditConcurrency, [&](size_t index) -> Status {
    TRY(committer.discard_failed_changes(*nodes[index], std::nullopt, call.make_context()));
    return committer.flush_node(*nodes[index], call.caller);
  }));
  return check_discards();
}

// Returns nothing unless `name` is the only name of file `id`.
Result<std::optional<bool>> is_name_in_part(const EditCall& call, const EntryName& name, InodeId id,
                                            uint64_t part_index) {
  const std::optional<Inode> inode = name.name.empty() ? std::nullopt : TRY(call.find_inode(name));
  if (!inode || inode->id != id || inode->link_count != 1) return std::nullopt;
  const CallContext context = call.make_context();
  for (InodeId parent_id = name.parent; parent_id != call.edit.get_part_id(part_index);) {
    if (parent_id == metadata::kRootInodeId) return false;
    // get_inode() would count the subdirectories, of which there can be one for each rank.
    etcd::Transaction read;
    const auto inode_keys = read.add_get(metadata::make_inode_get(parent_id));
    const auto result = TRY(call.etcd.execute(read, context));
    if (result.get_keys(inode_keys).empty()) return std::nullopt;
    parent_id = TRY(metadata::decode_inode(parent_id, result.get_keys(inode_keys), 0)).inode.parent;
  }
  return true;
}

// Returns a set with each file of the part that this host may have to flush, or has discarded writes to, and with no
// file outside the part. Every rank asks, so it lists the part only if the names of those files do not tell.
Result<std::set<InodeId>> find_local_files(const EditCall& call, uint64_t part_index) {
  std::map<InodeId, EntryName> names;
  for (const KernelInodePointer& node : call.mount.inodes.list_open_nodes()) {
    if (node->is_virtual()) continue;
    const InodeState state = call.mount.inodes.get_state(*node);
    if (call.may_have_changes(*node) || !call.mount.committer.list_writable_nodes(state.inode.id).empty())
      names[state.inode.id] = state.last_name;
  }
  // A file that has left the open nodes has its entry by now. An entry has no name, and is rare.
  bool needs_listing = names.size() > kMaxLocatedFileCount || !call.mount.committer.get_discards().list_files().empty();
  std::set<InodeId> ids;
  for (const auto& [id, name] : names) {
    if (needs_listing) break;
    const std::optional<bool> is_in_part = TRY(is_name_in_part(call, name, id, part_index));
    needs_listing = !is_in_part;
    if (is_in_part.value_or(false)) ids.insert(id);
  }
  return needs_listing ? list_ids(TRY(list_part_files(call, part_index))) : ids;
}

// Waits until the files are closed on every other mount that has not synced their parts.
class CloseWaiter {
 public:
  explicit CloseWaiter(const EditCall& call) : call_(call) {}

  Status wait_for_closes(std::span<const EditedFile> files) {
    const CallContext context = call_.make_context();
    Deadline deadline = make_deadline(kCloseTimeout);
    std::vector<EditedFile> open_files(files.begin(), files.end());
    for (net::Backoff backoff(Duration(5), Duration(100));;) {
      open_files = TRY(select_open_files(open_files, context));
      if (open_files.empty()) return {};
      const auto writes = TRY(metadata::list_unsynced_writes(call_.etcd, list_ids(open_files), context));
      if (std::ranges::contains(writes, UnsyncedCause::kBackgroundCommit, &metadata::UnsyncedWrite::cause)) {
        deadline = make_deadline(kCloseTimeout);
      }
      if (SteadyClock::now() >= deadline || !backoff.wait(context)) break;
    }
    if (context.stop_token.stop_requested()) return metadata::check_context(context, "waiting for other hosts");
    return make_error(ErrorCode::kIo, "host {} has inode {} open or has crashed, so its writes may be incomplete",
                      metadata::quote_name(holder_name_), open_files.back().id);
  }

 private:
  Result<std::vector<EditedFile>> select_open_files(std::span<const EditedFile> files, const CallContext& context) {
    std::vector<EditedFile> open_files;
    for (const auto batch : files | std::views::chunk(kFilesPerRead)) {
      etcd::Transaction read;
      for (const EditedFile& file : batch) {
        read.add_get(etcd::make_prefix_get(keys::format_prefix(keys::kReaders, file.id)));
      }
      const auto result = TRY(call_.etcd.execute(read, context));
      for (const auto& [file, readers] : std::views::zip(batch, result.results)) {
        if (TRY(has_unsynced_holder(file, readers, context))) open_files.push_back(file);
      }
    }
    return open_files;
  }

  Result<bool> has_unsynced_holder(const EditedFile& file, std::span<const etcd::KeyValue> readers,
                                   const CallContext& context) {
    for (const etcd::KeyValue& reader : readers) {
      if (own_session_id_.empty()) {
        own_session_id_ = TRY(read_session_id(call_));
        synced_parts_ =
            TRY(metadata::list_edit_members(call_.etcd, call_.edit, metadata::EditSet::kSyncedParts, context));
      }
      const std::string pin_id = reader.key.substr(keys::format_reader(file.id, "").size());
      const std::string session_id = pin_id.substr(0, pin_id.rfind('/'));
      if (session_id == own_session_id_ || synced_parts_.contains(std::format("{}/{}", file.part_index, session_id))) {
        continue;
      }
      // Compaction pins files too. The key of a fenced host stays until the next collection.
      const auto host = TRY(call_.etcd.get(keys::format_host(session_id), context));
      if (host && TRY(metadata::decode_heartbeat(*host)).role != Role::kMount) continue;
      holder_name_ = TRY(metadata::decode_host(reader)).name;
      return true;
    }
    return false;
  }

  const EditCall& call_;
  std::string own_session_id_;
  std::set<std::string> synced_parts_;
  std::string holder_name_;  // Of the last open file.
};

// A host that discards writes stores a key until the next commit, and a draft if it can.
Status check_remote_discards(const EditCall& call, std::span<const EditedFile> files) {
  for (const auto& write : TRY(metadata::list_unsynced_writes(call.etcd, list_ids(files), call.make_context()))) {
    const bool is_loss = write.cause == UnsyncedCause::kPolicy || write.cause == UnsyncedCause::kFailedClose;
    if (is_loss &&
        TRY(call.directory_tree.get_inode(write.inode_id, call.make_context())).head.sequence == write.base_sequence) {
      return make_loss_error(write.inode_id, write.host_name);
    }
  }
  return call.mount.pool.run_parallel(files.size(), kEditConcurrency, [&](size_t index) -> Status {
    const auto history = TRY(call.directory_tree.list_history(files[index].id, call.make_context()));
    for (const metadata::HistoryEntry& entry : history) {
      // The entries of a replaced file follow those of this one.
      if (entry.inode_id != files[index].id || (entry.was_head && is_merge(call))) break;
      if (!entry.was_head) return make_loss_error(entry.inode_id, entry.host);
    }
    return {};
  });
}

}  // namespace

Result<std::vector<EditedFile>> list_part_files(const EditCall& call, uint64_t part_index) {
  const auto files = TRY(metadata::list_subtree_files(call.etcd, call.edit.get_part_id(part_index),
                                                      2 * metadata::kMaxTreeEntryCount, call.make_context()));
  if (!files.is_complete) {
    return make_error(ErrorCode::kTooLarge, "the working copy has more than {} entries", metadata::kMaxTreeEntryCount);
  }
  std::vector<EditedFile> part_files;
  part_files.reserve(files.ids.size());
  for (const InodeId id : files.ids) part_files.push_back({id, part_index});
  return part_files;
}

Status sync_part(const EditCall& call, uint64_t part_index) {
  if (part_index >= call.edit.part_count) {
    return make_error(ErrorCode::kInvalidArgument, "part {} is not below part_count = {}", part_index,
                      call.edit.part_count);
  }
  const std::string member = std::format("{}/{}", part_index, TRY(read_session_id(call)));
  TRY(flush_local_files(call, TRY(find_local_files(call, part_index))));
  return metadata::add_edit_members(call.etcd, call.edit, metadata::EditSet::kSyncedParts, {&member, 1},
                                    call.make_context());
}

Status settle_writes(const EditCall& call, std::span<const EditedFile> files) {
  TRY(flush_local_files(call, list_ids(files)));
  TRY(CloseWaiter(call).wait_for_closes(files));
  return check_remote_discards(call, files);
}

}  // namespace sparsefs::vfs
