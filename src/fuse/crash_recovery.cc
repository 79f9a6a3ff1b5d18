#include "fuse/crash_recovery.h"

#include "fuse/connection_keeper.h"
#include "fuse/raw_request.h"

namespace sparsefs::fuse {
namespace {

// The node IDs between two crashes. At 100,000 new nodes a second they would last for over a year.
constexpr uint64_t kNodeIdsPerCrash = uint64_t{1} << 42;

bool is_node_lost(const ConnectionState& connection, uint64_t node_id) {
  return node_id > vfs::kRootKernelInodeId && vfs::remove_generation(node_id) < connection.first_node_id &&
         !std::ranges::binary_search(connection.restored_node_ids, node_id);
}

}  // namespace

Result<std::unique_ptr<KernelSession>> resume_crashed_mount(Server& server, const std::filesystem::path& mountpoint) {
  KeptConnection kept = TRY(claim_kept_connection(server.connection.identity.device));
  auto [connection, directories, written_node_ids] = TRY(RecoveryTable::read_contents(kept.recovery_table));
  TRY(check_same_identity(connection.identity, server.connection.identity));
  connection.first_node_id += kNodeIdsPerCrash;
  if (vfs::extract_generation(connection.first_node_id) != 0) {
    return make_error(ErrorCode::kTooLarge, "the connection has no node IDs left");
  }
  for (const auto& [node_id, inode_id] : directories) connection.restored_node_ids.push_back(node_id);

  auto session = TRY(KernelSession::adopt(server, std::move(connection), kept.device, mountpoint));
  server.handles.inherit_handles(server.connection.process_number, {});
  server.filesystem.get_inodes().restore_directories(directories, server.connection.first_node_id);
  for (const auto& [node_id, inode_id] : directories) server.recovery_table.add_directory(node_id, inode_id);
  return session;
}

void record_directory(Server& server, const vfs::InodeDescription& description) {
  if (!S_ISDIR(description.attributes.st_mode) || description.id <= vfs::kRootKernelInodeId) return;
  if (server.recovery_table.has_directory(description.id)) return;
  if (server.filesystem.get_inodes().get_node(description.id)->is_virtual()) return;
  server.recovery_table.add_directory(description.id, description.attributes.st_ino);
}

int check_for_lost_state(const ConnectionState& connection, ByteSpan request) {
  constexpr size_t kTargetNodeOffset = 16;  // Of fuse_copy_file_range_in::nodeid_out.
  if (connection.first_node_id == 0) return 0;
  const fuse_in_header header = decode_header(request);
  if (!expects_reply(header.opcode)) return 0;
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
    case FUSE_READDIR:
    case FUSE_READDIRPLUS:
    case FUSE_RELEASEDIR:
    case FUSE_IOCTL:
      return is_lost || HandleTable::find_handle(decode_argument<uint64_t>(request)) == nullptr ? ENOTCONN : 0;
    default:
      return is_lost ? ENOTCONN : 0;
  }
}

}  // namespace sparsefs::fuse
