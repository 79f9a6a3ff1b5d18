#include "vfs/edit/target_path.h"

#include <ranges>

#include "etcd/compaction_hold.h"
#include "metadata/edit/edit_collection.h"
#include "metadata/keys.h"
#include "metadata/records.h"
#include "net/retry.h"
#include "vfs/inode/inode_table.h"

namespace sparsefs::vfs {
namespace {

namespace keys = metadata::keys;

// The commit of a large merge has room for no more conditions.
constexpr size_t kMaxComparedEntryCount = 6;
constexpr Duration kLookupTimeout{10000};

struct DirectoryPath {
  std::vector<etcd::KeyValue> entries;  // That of the directory first, and then those of its ancestors.
  InodeId top_id = 0;                   // The root of the mount or of the filesystem, or kEditRootId.
};

// An inode does not store its name, so the parent is scanned unless this host's last name of it is current.
Result<etcd::KeyValue> read_entry(const EditCall& call, const Inode& directory, const CallContext& context) {
  std::optional<etcd::KeyValue> found;
  const auto match_entry = [&](const etcd::KeyValue& key) -> Status {
    if (TRY(metadata::decode_entry(key)).id == directory.id) found = key;
    return {};
  };
  if (const KernelInodePointer node = call.mount.inodes.find_current_node(directory.id)) {
    const std::string name = call.mount.inodes.get_state(*node).last_name.name;
    if (const auto key = TRY(call.etcd.get(keys::format_entry({directory.parent, name}), context)))
      TRY(match_entry(*key));
  }
  if (!found) {
    TRY(etcd::retry_with_compaction_hold(call.etcd, context, [&](const CallContext& attempt) {
      return call.etcd.scan(keys::format_prefix(keys::kEntries, directory.parent), 0, match_entry, attempt);
    }));
  }
  if (!found) return make_error(ErrorCode::kConflict, "directory {} has just been moved or removed", directory.id);
  return *std::move(found);
}

Result<DirectoryPath> read_directory_path(const EditCall& call, InodeId id) {
  const InodeId root_id = call.mount.inodes.get_inode(*call.mount.inodes.get_node(kRootKernelInodeId)).id;
  const CallContext context = call.make_context();
  DirectoryPath path{.top_id = id};
  while (path.top_id != root_id && path.top_id != metadata::kRootInodeId && path.top_id != metadata::kEditRootId) {
    TRY(metadata::check_context(context, "reading the ancestors of a directory"));
    const Inode directory = TRY(call.directory_tree.get_inode(path.top_id, context));
    path.entries.push_back(TRY(read_entry(call, directory, context)));
    path.top_id = directory.parent;
  }
  return path;
}

std::string get_entry_name(const etcd::KeyValue& entry) {
  return entry.key.substr(keys::kEntries.size() + keys::kNumberLength + 1);
}

}  // namespace

Result<PathConditions> check_target_path(const EditCall& call) {
  const DirectoryPath path = TRY(read_directory_path(call, call.edit.target.parent));
  if (path.top_id != metadata::kRootInodeId) TRY(check_not_replaced(call, call.edit.target.parent));
  PathConditions result{.is_complete =
                            path.top_id == metadata::kRootInodeId && path.entries.size() <= kMaxComparedEntryCount};
  for (const etcd::KeyValue& entry : path.entries) {
    if (entry.mod_revision > call.edit.start_sequence) {
      return make_error(ErrorCode::kConflict, "a directory above {} has been renamed to {} since the edit began",
                        metadata::quote_name(call.edit.target.name), metadata::quote_name(get_entry_name(entry)));
    }
    if (result.conditions.size() < kMaxComparedEntryCount) {
      result.conditions.push_back(etcd::require_mod_revision(entry.key, entry.mod_revision));
    }
  }
  return result;
}

Status check_not_replaced(const EditCall& call, InodeId id) {
  if (!TRY(metadata::is_in_previous_state(call.etcd, id, call.make_context()))) return {};
  return make_error(ErrorCode::kConflict, "another edit has replaced a directory above the target");
}

Status locate_directory(const EditCall& call, InodeId id) {
  TRY(check_not_replaced(call, id));
  const CallContext context = call.make_context().with_timeout(kLookupTimeout);
  for (net::Backoff backoff;;) {
    const DirectoryPath directories = TRY(read_directory_path(call, id));
    if (directories.top_id != call.mount.inodes.get_inode(*call.mount.inodes.get_node(kRootKernelInodeId)).id) {
      return make_error(ErrorCode::kConflict, "directory {} has moved, and has no path on this mount", id);
    }
    std::filesystem::path path;
    for (const etcd::KeyValue& entry : directories.entries | std::views::reverse) path /= get_entry_name(entry);
    Status status = call.services.barrier.resolve_directory(path, context);
    const bool may_retry = has_error_code(status, ErrorCode::kStale) || has_error_code(status, ErrorCode::kNotFound);
    if (!may_retry || !backoff.wait(context)) return status;
  }
}

}  // namespace sparsefs::vfs
