#include "fuse/crash_recovery.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "fuse/connection_keeper.h"
#include "fuse/dentry_cache.h"
#include "fuse/raw_request.h"
#include "fuse/unlock_request.h"

namespace sparsefs::fuse {
namespace {

// The node IDs between two crashes. At 100,000 new nodes a second they would last for over a year.
constexpr uint64_t kNodeIdsPerCrash = uint64_t{1} << 42;
constexpr size_t kMaxRestoredFileCount = 4096;  // Each costs a read of etcd, during which calls wait.

bool is_node_lost(const ConnectionState& connection, uint64_t node_id) {
  return node_id > vfs::kRootKernelInodeId && vfs::remove_generation(node_id) < connection.first_node_id &&
         !std::ranges::binary_search(connection.restored_node_ids, vfs::remove_generation(node_id));
}

// Selects the newest node of each file that the kernel still uses. A node that had a handle stays lost, because that
// handle would read the pages of later revisions.
std::map<uint64_t, RecoveryTable::FileNode> select_restored_files(RecoveryTable::Contents contents,
                                                                  const File& device) {
  for (const uint64_t node_id : contents.open_node_ids) contents.files.erase(vfs::remove_generation(node_id));
  std::map<uint64_t, RecoveryTable::FileNode> files;
  std::set<uint64_t> inode_ids;
  for (const auto& [node_id, file] : contents.files | std::views::reverse) {
    if (!invalidate_inode(device.descriptor(), node_id, kAttributesOnly) || !inode_ids.insert(file.inode_id).second)
      continue;
    if (files.size() == kMaxRestoredFileCount) {
      spdlog::warn("the kernel has over {} files cached, so a mount on one of them may be detached", files.size());
      break;
    }
    files[node_id] = file;
  }
  return files;
}

// Repeats the lookup of `name`, which binds it to the restored node that it leads to. An open through a bind mount of a
// file has no lookup, but its commits need the name once another host replaces the file. Returns that node's ID, or 0.
uint64_t restore_name(vfs::Filesystem& filesystem, const metadata::EntryName& name) {
  const vfs::KernelInodePointer parent = filesystem.get_inodes().find_current_node(name.parent);
  if (!parent) return 0;
  const auto entry = filesystem.get_name_resolver().lookup_entry(parent->get_id(), name.name, {});
  if (!entry) return 0;
  filesystem.get_inodes().forget_node(entry->id, 1);
  return entry->id;
}

// Replaces the placeholder attributes of a restored node, or removes the node if its file is gone.
bool load_restored_file(Server& server, uint64_t node_id, const metadata::EntryName& name) {
  if (restore_name(server.filesystem, name) == node_id) return true;
  vfs::InodeTable& inodes = server.filesystem.get_inodes();
  const auto description = server.filesystem.get_attribute_operations().get_attributes(*inodes.get_node(node_id), {});
  if (description && !S_ISDIR(description->attributes.st_mode)) return true;
  inodes.forget_node(node_id, inodes.get_state(*inodes.get_node(node_id)).lookup_count);
  return false;
}

vfs::RestoredNode make_restored_directory(const RecoveryTable::DirectoryNode& directory) {
  return {.inode = {.id = directory.inode_id,
                    .mode = S_IFDIR | directory.permissions.mode,
                    .uid = directory.permissions.uid,
                    .gid = directory.permissions.gid,
                    .atime = directory.atime,
                    .mtime = directory.mtime,
                    .ctime = directory.ctime},
          // The kernel never reads a removed directory again, so one that a restore brings back needs another node.
          .is_superseded = directory.is_removed != 0};
}

void restore_nodes(Server& server, const RecoveryTable::Contents& contents, const File& device) {
  const std::map<uint64_t, RecoveryTable::FileNode> files = select_restored_files(contents, device);
  std::map<uint64_t, vfs::RestoredNode> nodes;
  for (const auto& [node_id, file] : files) nodes[node_id] = {.inode = {.id = file.inode_id, .mode = S_IFDIR}};
  for (const auto& [node_id, directory] : contents.directories) {
    nodes[node_id] = make_restored_directory(directory);
    server.recovery_table.set_directory(node_id, directory);
  }
  server.filesystem.get_inodes().restore_nodes(nodes, server.connection.first_node_id);
  for (const uint64_t node_id : nodes | std::views::keys) {
    if (const auto file = files.find(node_id); file != files.end()) {
      if (!load_restored_file(server, node_id, file->second.name)) continue;
      server.recovery_table.set_file(node_id, file->second);
    }
    server.connection.restored_node_ids.push_back(node_id);
  }
}

void write_node(Server& server, vfs::KernelInode& node) {
  vfs::InodeTable& inodes = server.filesystem.get_inodes();
  const metadata::Inode inode = inodes.get_inode(node);
  if (S_ISDIR(inode.mode)) {
    return server.recovery_table.set_directory(node.get_id(), {.inode_id = inode.id,
                                                               .atime = inode.atime,
                                                               .mtime = inode.mtime,
                                                               .ctime = inode.ctime,
                                                               .permissions = inode.get_permissions(),
                                                               .is_removed = inodes.is_superseded(node) ? 1U : 0U});
  }
  // With several names, an open without a lookup has none either.
  const std::vector<metadata::EntryName> names = inodes.get_names().list_names(node);
  server.recovery_table.set_file(node.get_id(), {inode.id, names.size() == 1 ? names.front() : metadata::EntryName()});
}

}  // namespace

Result<std::unique_ptr<KernelSession>> resume_crashed_mount(Server& server, const std::filesystem::path& mountpoint) {
  // Leaves the files that a mount or a descriptor uses. It needs the helper, which still answers requests.
  std::ignore = shrink_dentry_cache(mountpoint);
  KeptConnection kept = TRY(claim_kept_connection(server.connection.identity.device));
  const RecoveryTable::Contents contents = TRY(RecoveryTable::read_contents(kept.recovery_table));
  ConnectionState connection = contents.connection;
  TRY(check_same_identity(connection.identity, server.connection.identity));
  connection.first_node_id += kNodeIdsPerCrash;
  if (vfs::extract_generation(connection.first_node_id) != 0) {
    return make_error(ErrorCode::kTooLarge, "the connection has no node IDs left");
  }

  auto session = TRY(KernelSession::adopt(server, std::move(connection), kept.device, std::nullopt,
                                          AdoptionKind::kAfterCrash, mountpoint));
  for (const int32_t backing_id : contents.backing_ids) unregister_backing_file(kept.device.descriptor(), backing_id);
  server.handles.inherit_handles(server.connection.process_number, {});
  server.filesystem.get_committer().get_discards().resolve_crashed_mappings(contents.clean_node_ids);
  for (const vfs::LockOwnerId owner_id : contents.unlocked_owner_ids)
    server.filesystem.get_file_locks().get_guard_locks().record_lost_unlock(owner_id);
  restore_nodes(server, contents, kept.device);
  return session;
}

void record_node(Server& server, const vfs::InodeDescription& description) {
  // A restored node starts at generation 0, and must not reach the page cache of a later one.
  if (vfs::extract_generation(description.id) != 0) {
    return server.recovery_table.remove_node(vfs::remove_generation(description.id));
  }
  if (description.id <= vfs::kRootKernelInodeId) return;
  const vfs::KernelInodePointer node = server.filesystem.get_inodes().get_node(description.id);
  if (!node->is_virtual()) write_node(server, *node);
}

void record_name_change(Server& server, const vfs::KernelInodePointer& node) {
  if (node && server.recovery_table.has_node(node->get_id())) write_node(server, *node);
}

void record_forget(Server& server, vfs::KernelInode& node) {
  if (server.recovery_table.has_node(node.get_id()) &&
      server.filesystem.get_inodes().get_state(node).lookup_count == 0) {
    server.recovery_table.remove_node(node.get_id());
  }
}

int check_for_lost_state(const ConnectionState& connection, ByteSpan request) {
  constexpr size_t kTargetNodeOffset = 16;  // Of fuse_copy_file_range_in::nodeid_out.
  if (connection.first_node_id == 0) return 0;
  const fuse_in_header header = decode_header(request);
  if (!expects_reply(header.opcode) || decode_whole_file_unlock(request)) return 0;
  const bool is_lost = is_node_lost(connection, header.nodeid);
  // After ESTALE, the kernel resolves the path of a call again.
  switch (header.opcode) {
    case FUSE_OPEN:
    case FUSE_LOOKUP:
      return is_lost ? ESTALE : 0;
    case FUSE_LINK:
    case FUSE_RENAME:
    case FUSE_RENAME2:
      return is_lost || is_node_lost(connection, decode_argument<uint64_t>(request)) ? ESTALE : 0;
    case kCopyFileRangeOpcode:
    case kCopyFileRange64Opcode:
      return is_lost || is_node_lost(connection, decode_argument<uint64_t>(request, kTargetNodeOffset)) ? ENOTCONN : 0;
    // A directory is restored without its handles, so these are all the requests that name the handle of one.
    case FUSE_READDIR:
    case FUSE_READDIRPLUS:
    case FUSE_FSYNCDIR:
    case FUSE_RELEASEDIR:
    case FUSE_IOCTL:
      return is_lost || HandleTable::find_handle(decode_argument<uint64_t>(request)) == nullptr ? ENOTCONN : 0;
    default:
      return is_lost ? ENOTCONN : 0;
  }
}

}  // namespace sparsefs::fuse
